package dev.koru.simulator.robot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.protobuf.ByteString;
import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.ReportBlock;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.SequenceRange;
import dev.koru.runtime.EventLoop;
import dev.koru.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SiteUplinkTest {
    private static final int ROUND_TRIP_MILLIS = 80;

    private final Simulation simulation = new Simulation(1);
    private final EventLoop eventLoop = simulation.addMachine("site").start().createEventLoop("robots");
    private final SiteUplink uplink = new SiteUplink(simulation::getTimeMillis);
    private final List<Long> delaysMillis = new ArrayList<>();

    @Test
    void delaysNothingWithoutALimitAndMeasuresTheLoadWithHeaders() {
        startSenders(100, 908);

        simulation.runFor(Duration.ofSeconds(20));

        assertThat(uplink.measureLoad()).isCloseTo(100 * 1_000, withinPercentage(1));
        assertThat(delaysMillis).containsOnly(0L);
    }

    @Test
    void fillsItsCapacityAndLeavesTheExcessInTheSendersBuffers() {
        uplink.setLimit(80_000, 32_000);
        startSenders(100, 908);

        simulation.runFor(Duration.ofSeconds(100));

        assertThat(uplink.getCounters().carriedBytes()).isCloseTo(100 * 80_000, withinPercentage(2));
        assertThat(uplink.getCounters().droppedPacketCount()).isPositive();
        assertThat(delaysMillis).hasSizeBetween(7_500, 8_500).anyMatch(millis -> millis > 10_000);
    }

    @Test
    void delaysAMessageByTheEarlierOnesOfItsConnectionButOthersOnlyByTheQueue() {
        uplink.setLimit(100_000, 20_000);
        UplinkSender bulk = createSender();
        bulk.addMessage(1_000_000, (queueMillis, wireBytes) -> {});
        simulation.runFor(Duration.ofSeconds(1));

        sendMessage(bulk, 100);
        sendMessage(createSender(), 100);
        simulation.runFor(Duration.ofSeconds(30));

        assertThat(delaysMillis.get(0)).isLessThan(1_000);
        assertThat(delaysMillis.get(1)).isBetween(9_400L, 11_000L);
    }

    @Test
    void creditsAResentBlockOnce() {
        uplink.setLimit(100_000, 20_000);
        StoredBytesMeter meter = new StoredBytesMeter(uplink);
        ReportBlock block = ReportBlock.newBuilder()
                .setFirstSequence(1)
                .setReports(ByteString.copyFrom(new byte[400]))
                .build();
        ReportFrame frame = ReportFrame.newBuilder()
                .addBlocks(block)
                .addBlocks(block.toBuilder().setFirstSequence(2))
                .build();
        Acknowledgement firstBlockStored = Acknowledgement.newBuilder()
                .addRanges(SequenceRange.newBuilder().setFirstSequence(1))
                .build();

        meter.recordFrame(frame, 1_000);
        meter.recordFrame(frame, 1_000);
        meter.recordAcknowledgement(firstBlockStored);
        meter.recordAcknowledgement(firstBlockStored);

        assertThat(uplink.getCounters().storedBytes()).isEqualTo(500);
    }

    /** Each sender sends one message per second. */
    private void startSenders(int senderCount, int messageBytes) {
        IntStream.range(0, senderCount).forEach(index -> {
            UplinkSender sender = createSender();
            eventLoop.schedule(
                    Duration.ofMillis(1_000L * index / senderCount),
                    () -> eventLoop.scheduleRepeating(Duration.ofSeconds(1), () -> sendMessage(sender, messageBytes)));
        });
    }

    private UplinkSender createSender() {
        return new UplinkSender(uplink, eventLoop, () -> true, ROUND_TRIP_MILLIS);
    }

    private void sendMessage(UplinkSender sender, int sizeBytes) {
        long startMillis = simulation.getTimeMillis();
        sender.addMessage(
                sizeBytes,
                (queueMillis, wireBytes) -> delaysMillis.add(simulation.getTimeMillis() - startMillis + queueMillis));
    }
}
