package dev.koru.ingest.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.runtime.EventLoop;
import dev.koru.testkit.Simulation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A backlog passes a log that has a fixed round trip, and one bottleneck that summaries would share. Time is virtual. */
class BulkWindowTest {
    private static final int BATCH_BYTES = 128 << 10;
    private static final int QUEUED_BATCH_COUNT = 200;
    private static final int DURATION_SECONDS = 120;

    private final Simulation simulation = new Simulation(3);
    private final EventLoop eventLoop = simulation.addMachine("leader").start().createEventLoop("partition");
    private final BulkLane lane = new BulkLane(eventLoop::getTimeMillis);
    private long bottleneckEndMillis = eventLoop.getTimeMillis();
    private long maxQueueMillis;
    private long appliedCount;

    @ParameterizedTest
    @CsvSource({"5, 4", "85, 4", "145, 4", "300, 8", "85, 12", "300, 20"})
    void saturatesTheBottleneckWithAShortQueue(int roundTripMillis, int millisPerBatch) {
        IntStream.range(0, QUEUED_BATCH_COUNT).forEach(index -> submitBatch(roundTripMillis, millisPerBatch));

        simulation.runFor(Duration.ofSeconds(DURATION_SECONDS));

        assertThat(appliedCount * millisPerBatch).isGreaterThan(DURATION_SECONDS * 900L);
        assertThat(maxQueueMillis).isLessThan(120 + roundTripMillis);
    }

    private void submitBatch(int roundTripMillis, int millisPerBatch) {
        lane.submitBatch(BATCH_BYTES, () -> proposeBatch(roundTripMillis, millisPerBatch))
                .thenRun(() -> submitBatch(roundTripMillis, millisPerBatch));
    }

    private CompletableFuture<Long> proposeBatch(int roundTripMillis, int millisPerBatch) {
        long nowMillis = eventLoop.getTimeMillis();
        maxQueueMillis = Math.max(maxQueueMillis, bottleneckEndMillis - nowMillis);
        bottleneckEndMillis = Math.max(bottleneckEndMillis, nowMillis) + millisPerBatch;
        CompletableFuture<Long> applied = new CompletableFuture<>();
        eventLoop.schedule(
                Duration.ofMillis(bottleneckEndMillis + roundTripMillis - nowMillis),
                () -> applied.complete(++appliedCount));
        return applied;
    }
}
