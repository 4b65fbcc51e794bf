package dev.koru.agent.link;

import static dev.koru.agent.FakeCluster.MODEL_A;
import static dev.koru.agent.FakeCluster.MODEL_B;
import static dev.koru.agent.FakeCluster.ROLLOUT_ID;
import static dev.koru.agent.FakeCluster.createCanaryState;
import static dev.koru.agent.FakeCluster.createStableState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.FakeCluster;
import dev.koru.agent.FakeGateway;
import dev.koru.agent.SimulatedRobot;
import dev.koru.protocol.report.HealthReport;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GatewayLinkTest {
    private static final int ROBOT_COUNT = 150;

    private final FakeCluster cluster = new FakeCluster(2);
    private final FakeGateway firstGateway = cluster.gateways.get(0);
    private final List<SimulatedRobot> robots = IntStream.range(0, ROBOT_COUNT)
            .mapToObj(index -> new SimulatedRobot(cluster, "robot" + index))
            .toList();

    @BeforeEach
    void startRobots() {
        robots.forEach(SimulatedRobot::start);
        cluster.runSeconds(10);
        assertEvenSpread();
        cluster.helloCount = 0;
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void leavesKilledGatewayAtOnceAndReturnsAfterItsRestart(boolean hasStandby) {
        configureStandby(hasStandby);
        firstGateway.machine.kill();
        assertFailoverWithin(Duration.ofMillis(100));
        firstGateway.start();
        cluster.runSeconds(1200);
        assertEvenSpread();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void leavesFrozenGatewayAfterTheSilenceTimeout(boolean hasStandby) {
        configureStandby(hasStandby);
        firstGateway.machine.pause();
        assertFailoverWithin(Duration.ofMillis(3100));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void leavesDegradedGateway(boolean hasStandby) {
        configureStandby(hasStandby);
        firstGateway.degraded = true;
        assertFailoverWithin(Duration.ofMillis(2300));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void movesAsSoonAsAProbedGatewayRecovers(boolean hasStandby) {
        configureStandby(hasStandby);
        cluster.gateways.forEach(gateway -> gateway.degraded = true);
        cluster.runSeconds(2);
        cluster.gateways.subList(1, 3).forEach(gateway -> gateway.degraded = false);
        cluster.helloCount = 0;
        assertFailoverWithin(Duration.ofMillis(1600));
    }

    @Test
    void probeOutlastsALongQueueOfHandshakes() {
        configureStandby(false);
        cluster.helloDelay = Duration.ofSeconds(6);
        firstGateway.degraded = true;
        assertFailoverWithin(Duration.ofSeconds(8));
    }

    @Test
    void staysConnectedAndProbesRarelyWhenNoGatewayIsHealthy() {
        firstGateway.machine.pause();
        cluster.gateways.forEach(gateway -> gateway.degraded = true);
        cluster.runSeconds(4);
        cluster.helloCount = 0;
        for (int step = 0; step < 1200; step++) {
            cluster.simulation.runFor(Duration.ofMillis(100));
            assertThat(robots).allMatch(robot -> robot.agent.findGateway().isPresent());
        }
        assertThat(cluster.helloCount).isLessThan(6 * ROBOT_COUNT);
    }

    @Test
    void standbyConnectionDeliversARollbackWhileTheGatewayIsFrozen() {
        cluster.publishState(createCanaryState(MODEL_A, MODEL_B, ROLLOUT_ID));
        cluster.runSeconds(30);
        cluster.helloCount = 0;
        firstGateway.machine.pause();
        cluster.directive = cluster.directive.toBuilder()
                .setDesired(createStableState(MODEL_A, MODEL_B))
                .build();
        cluster.gateways.subList(1, 3).forEach(gateway -> gateway.broadcastDirective(cluster.directive));
        cluster.simulation.runFor(Duration.ofMillis(10));
        robots.forEach(robot -> robot.assertSwitches(MODEL_A, MODEL_B, MODEL_A));
        assertFailoverWithin(Duration.ofMillis(3100));
        assertThat(cluster.helloCount).isZero();
    }

    @Test
    void opensItsStandbyAtOnceIfTheGatewayIsQuiet() {
        cluster.gateways.forEach(gateway -> gateway.machine.kill());
        cluster.simulation.runFor(Duration.ofMillis(20));
        for (FakeGateway gateway : cluster.gateways) {
            gateway.quiet = true;
            gateway.start();
        }
        cluster.helloCount = 0;

        cluster.runSeconds(1);

        assertThat(cluster.helloCount).isEqualTo(2 * robots.size());
    }

    @Test
    void keepsItsConnectionsWhileAllGatewaysWaitForAnElection() {
        cluster.gateways.forEach(gateway -> gateway.degraded = true);
        cluster.runSeconds(3);
        cluster.gateways.forEach(gateway -> gateway.degraded = false);
        cluster.runSeconds(300);

        assertThat(cluster.helloCount).isLessThan(ROBOT_COUNT / 20);
    }

    @Test
    void reconnectsWhenBothOfItsGatewaysAreKilled() {
        firstGateway.machine.kill();
        cluster.gateways.get(1).machine.kill();
        cluster.runSeconds(2);

        assertThat(countRobots(cluster.gateways.get(2))).isEqualTo(ROBOT_COUNT);
    }

    @Test
    void waitsMinutesBeforeItReplacesARejectedStandby() {
        long activeCount = countRobots(firstGateway);
        firstGateway.rejectConnections();
        cluster.runSeconds(1);
        firstGateway.machine.kill();
        cluster.runSeconds(500);
        assertThat(cluster.helloCount).isEqualTo(activeCount);

        cluster.runSeconds(800);
        assertThat((long) cluster.helloCount).isGreaterThan(activeCount);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 60, 1300})
    void findsTheHealthyGatewayWhenOneIsDegradedAndAnotherIsKilled(int degradedSeconds) {
        firstGateway.degraded = true;
        cluster.runSeconds(degradedSeconds);
        cluster.gateways.get(1).machine.kill();
        long startMillis = cluster.simulation.getTimeMillis();
        cluster.simulation.runUntil(() -> countRobots(cluster.gateways.get(2)) == ROBOT_COUNT, Duration.ofSeconds(60));

        assertThat(cluster.simulation.getTimeMillis() - startMillis).isLessThan(1000);
    }

    @Test
    void findsTheHealthyGatewayWhenTheStandbyFrozeBeforeTheActiveGateway() {
        firstGateway.machine.pause();
        cluster.runSeconds(5);
        cluster.gateways.get(1).machine.pause();
        long startMillis = cluster.simulation.getTimeMillis();
        cluster.simulation.runUntil(() -> countRobots(cluster.gateways.get(2)) == ROBOT_COUNT, Duration.ofSeconds(60));

        assertThat(cluster.simulation.getTimeMillis() - startMillis).isLessThan(7000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1300})
    void findsTheHealthyGatewayWhenTheOtherTwoBecomeDegraded(int intervalSeconds) {
        firstGateway.degraded = true;
        cluster.runSeconds(intervalSeconds);
        cluster.gateways.get(1).degraded = true;
        long startMillis = cluster.simulation.getTimeMillis();
        cluster.simulation.runUntil(() -> countRobots(cluster.gateways.get(2)) == ROBOT_COUNT, Duration.ofSeconds(60));

        assertThat(cluster.simulation.getTimeMillis() - startMillis).isLessThan(12100);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 500, 1000, 1500})
    void usesAGrantThatArrivesAfterItsGatewayBecameTheStandby(int phaseMillis) {
        cluster.simulation.runFor(Duration.ofMillis(phaseMillis));
        cluster.grantDelay = Duration.ofMillis(900);
        cluster.grantCount = 0;

        cluster.publishState(createCanaryState(MODEL_A, MODEL_B, ROLLOUT_ID));

        cluster.acknowledgementDelay = () -> Duration.ofSeconds(1);
        cluster.runSeconds(10);

        robots.forEach(robot -> robot.assertSwitches(MODEL_A, MODEL_B));
        assertThat(cluster.grantCount).isEqualTo(ROBOT_COUNT);
    }

    private void configureStandby(boolean hasStandby) {
        if (!hasStandby) {
            cluster.gateways.forEach(FakeGateway::rejectStandbyConnections);
            cluster.simulation.runFor(Duration.ofMillis(10));
        }
    }

    private void assertFailoverWithin(Duration timeout) {
        cluster.simulation.runFor(timeout);
        assertThat(countRobots(firstGateway)).isZero();
        assertThat(countRobots(cluster.gateways.get(1))).isBetween(55L, 95L);
        assertThat(cluster.helloCount).isLessThan(ROBOT_COUNT / 2);
    }

    private void assertEvenSpread() {
        assertThat(cluster.gateways)
                .allSatisfy(gateway -> assertThat(countRobots(gateway)).isBetween(33L, 67L));
    }

    private long countRobots(FakeGateway gateway) {
        return robots.stream()
                .filter(robot -> robot.agent.findGateway().isPresent() && robot.getGateway() == gateway)
                .count();
    }

    @Test
    void evidenceBypassesAFrozenGatewayWithinHalfASecond() {
        firstGateway.machine.pause();
        cluster.frames.clear();
        robots.forEach(robot -> robot.agent.submitReport(new HealthReport(1000, true, 0, 0, 1, 0, 0)));

        assertFailoverWithin(Duration.ofMillis(500));
        assertThat(cluster.listSummaries()).hasSize(ROBOT_COUNT);
        firstGateway.machine.resume();
        cluster.runSeconds(60);
        assertThat(cluster.helloCount).isZero();
    }

    @Test
    void leavesAFrozenGatewayAtItsNextFrameWhileItWaitsForAStandby() {
        robots.forEach(SimulatedRobot::start);
        cluster.simulation.runFor(Duration.ofMillis(100));
        firstGateway.machine.pause();
        cluster.helloCount = 0;
        robots.forEach(robot -> robot.agent.submitReport(SimulatedRobot.NORMAL_REPORT));

        assertFailoverWithin(Duration.ofMillis(400));
    }

    @Test
    void opensItsStandbyWithinSecondsOfASlowHandshake() {
        cluster.gateways.forEach(gateway -> gateway.machine.pause());
        robots.forEach(SimulatedRobot::start);
        cluster.runSeconds(8);
        firstGateway.machine.resume();
        cluster.runSeconds(1);
        cluster.gateways.subList(1, 3).forEach(gateway -> gateway.machine.resume());
        cluster.runSeconds(21);
        firstGateway.machine.kill();
        cluster.handshakeCount = 0;
        cluster.simulation.runFor(Duration.ofMillis(20));

        assertThat(robots).allMatch(robot -> robot.agent.findGateway().isPresent());
        assertThat(cluster.handshakeCount).isZero();
    }

    /** The gateway adds that time to the ages of the reports, and would flag timely ones as late. */
    @ParameterizedTest
    @ValueSource(ints = {2, 5, 8, 11, 14, 20})
    void framesThatFollowAnOutageShowNoTimeInTransit(int outageSeconds) {
        robots.forEach(SimulatedRobot::disconnect);
        cluster.runSeconds(outageSeconds);
        cluster.firstFrameTransitMillis.clear();
        cluster.simulation.getNetwork().heal();
        cluster.runSeconds(10);

        assertThat(robots).allMatch(robot -> robot.agent.findGateway().isPresent());
        assertThat(cluster.firstFrameTransitMillis).allMatch(millis -> millis < 100);
    }

    @Test
    void connectsPastTwoFrozenGateways() {
        firstGateway.machine.pause();
        cluster.gateways.get(1).machine.pause();
        robots.forEach(SimulatedRobot::start);
        cluster.simulation.runFor(Duration.ofMillis(1600));

        assertThat(countRobots(cluster.gateways.get(2))).isEqualTo(ROBOT_COUNT);
    }

    @Test
    void retransmissionDelaysCauseFewHandshakes() {
        RandomGenerator random = cluster.simulation.getRandom();
        cluster.simulation.getNetwork().setLatency(Duration.ofMillis(100));
        // With 5% loss each way, one exchange in ten needs a retransmission, whose timeout doubles.
        cluster.acknowledgementDelay = () -> {
            long delayMillis = 0;
            while (random.nextInt(10) == 0) {
                delayMillis = 2 * delayMillis + 400;
            }
            return Duration.ofMillis(delayMillis);
        };
        cluster.handshakeCount = 0;
        cluster.runSeconds(300);

        assertThat(cluster.handshakeCount).isLessThan(ROBOT_COUNT);
    }

    @Test
    void reportingRobotsNeedOneAcknowledgementInTwoSeconds() {
        cluster.acknowledgementCount = 0;
        for (int second = 0; second < 60; second++) {
            robots.forEach(robot -> robot.agent.submitReport(SimulatedRobot.NORMAL_REPORT));
            cluster.runSeconds(1);
        }

        assertThat(cluster.acknowledgementCount).isBetween(30 * ROBOT_COUNT, 33 * ROBOT_COUNT);
    }
}
