package dev.koru.agent.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.report.RobotLimits;
import dev.koru.runtime.EventLoop;
import dev.koru.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The pacers of one site behind an uplink with an unbounded queue. */
class BlockPacerTest {
    private static final int SUMMARY_FRAME_BYTES = 200;
    private static final int MAX_BLOCK_BYTES = 4096;

    private final Simulation simulation = new Simulation(1);
    private final RandomGenerator random = simulation.getRandom();
    private final EventLoop eventLoop = simulation.addMachine("site").start().createEventLoop("site");
    private final List<Long> queueingDelaysMillis = new ArrayList<>();
    private List<Robot> robots = List.of();
    private double linkBytesPerSecond = 1e9;
    private double linkFreeMillis = Double.NEGATIVE_INFINITY;
    private long linkBytes;
    private int reportBytesPerSecond;
    private int roundTripMillis = 80;
    private double lossProbability;

    @ParameterizedTest
    @CsvSource({"1000, 560, 80", "1000, 560, 300", "1000, 110, 80", "1000, 20, 80", "20, 5000, 80", "100, 560, 300"})
    void keepsTheQueueShortAndTheLinkBusyAtEightyPercentOfTheLoad(int robotCount, int reportBytes, int roundTrip) {
        roundTripMillis = roundTrip;
        reportBytesPerSecond = reportBytes;
        startRobots(robotCount);
        runSeconds(20);
        linkBytesPerSecond = 0.8 * robotCount * (SUMMARY_FRAME_BYTES + reportBytes);

        // The control is coarser where robots must halve their summaries, or one block is a large part of the queue.
        assertQueueAndUtilization(reportBytes > 100 && robotCount >= 100 ? 0.85 : 0.8);
    }

    @ParameterizedTest
    @CsvSource({"1000, 625, 80", "1000, 2500, 300", "50, 12500, 80"})
    void replayOfAWholeSiteKeepsTheQueueShort(int robotCount, int bytesPerRobotSecond, int roundTrip) {
        roundTripMillis = roundTrip;
        reportBytesPerSecond = 110;
        linkBytesPerSecond = (double) robotCount * bytesPerRobotSecond;
        startRobots(robotCount);
        for (Robot robot : robots) {
            robot.pacer.restartAfterOutage(eventLoop.getTimeMillis());
            eventLoop.schedule(Duration.ofMillis(random.nextInt(10_000)), () -> robot.unsentBytes = 10_000_000);
        }

        assertQueueAndUtilization(0.85);
    }

    @Test
    void randomLossDoesNotHoldBackAStorm() {
        lossProbability = 0.06;
        reportBytesPerSecond = 5000;
        startRobots(200);
        runSeconds(120);

        assertThat(robots.stream()
                        .mapToLong(robot -> robot.unsentBytes)
                        .average()
                        .orElseThrow())
                .isLessThan(2 * reportBytesPerSecond);
    }

    @Test
    void drainsABacklogWithinSecondsOnAFreeLink() {
        startRobots(1);
        robots.get(0).pacer.restartAfterOutage(eventLoop.getTimeMillis());
        robots.get(0).unsentBytes = 100_000;
        runSeconds(15);

        assertThat(robots.get(0).unsentBytes).isZero();
    }

    private void assertQueueAndUtilization(double minUtilization) {
        queueingDelaysMillis.clear();
        linkBytes = 0;
        runSeconds(120);

        List<Long> delays = queueingDelaysMillis.stream().sorted().toList();
        assertThat(delays.get(delays.size() / 2)).isLessThan(250);
        assertThat(delays.get(delays.size() - 1)).isLessThan(1500);
        assertThat(linkBytes / (120 * linkBytesPerSecond)).isGreaterThan(minUtilization);
    }

    private void startRobots(int robotCount) {
        robots = IntStream.range(0, robotCount).mapToObj(index -> new Robot()).toList();
        robots.forEach(robot -> eventLoop.schedule(Duration.ofMillis(random.nextInt(2000)), robot::sendSummary));
    }

    private void runSeconds(int seconds) {
        simulation.runFor(Duration.ofSeconds(seconds));
    }

    /** Returns the time in the link's queue. */
    private long transmit(int sizeBytes) {
        long nowMillis = eventLoop.getTimeMillis();
        linkFreeMillis = Math.max(linkFreeMillis, (double) nowMillis) + 1000 * sizeBytes / linkBytesPerSecond;
        linkBytes += sizeBytes;
        return (long) (linkFreeMillis - nowMillis);
    }

    private final class Robot {
        final BlockPacer pacer = new BlockPacer(random, eventLoop.getTimeMillis());
        long unsentBytes;
        private long pingTimeMillis = Long.MIN_VALUE;
        private boolean answered;

        void sendSummary() {
            int periodSeconds = pacer.isSaturated() ? 2 : 1;
            unsentBytes += (long) periodSeconds * reportBytesPerSecond;
            long delayMillis = transmit(SUMMARY_FRAME_BYTES + (answered ? takeBlockBytes() : 0));
            queueingDelaysMillis.add(delayMillis);
            if (pacer.needsSample() || eventLoop.getTimeMillis() >= pingTimeMillis) {
                pingTimeMillis = eventLoop.getTimeMillis() + 1100;
                long sampleMillis = delayMillis + (random.nextDouble() < lossProbability ? 200 + roundTripMillis : 0);
                eventLoop.schedule(Duration.ofMillis(roundTripMillis + sampleMillis), () -> {
                    answered = true;
                    pacer.recordQueueingDelay(sampleMillis, eventLoop.getTimeMillis());
                    transmit(takeBlockBytes());
                });
            }
            eventLoop.schedule(Duration.ofSeconds(periodSeconds), this::sendSummary);
        }

        private int takeBlockBytes() {
            long previousBytes = unsentBytes;
            while (unsentBytes > 0
                    && previousBytes - unsentBytes < RobotLimits.BULK_WINDOW_BYTES - MAX_BLOCK_BYTES
                    && pacer.tryAdmitBlock(
                            (int) Math.min(MAX_BLOCK_BYTES, unsentBytes),
                            unsentBytes > 10L * reportBytesPerSecond,
                            eventLoop.getTimeMillis())) {
                unsentBytes -= Math.min(MAX_BLOCK_BYTES, unsentBytes);
            }
            return (int) (previousBytes - unsentBytes);
        }
    }
}
