package dev.koru.ingest.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.consensus.OutcomeUnknownException;
import dev.koru.consensus.RefusedException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BulkLaneTest {
    private final BulkLane lane = new BulkLane(() -> 0);
    private final CompletableFuture<String> firstCommit = new CompletableFuture<>();

    @BeforeEach
    void fillTheLog() {
        lane.submitBatch(BulkWindow.MIN_BYTES, () -> firstCommit);
    }

    @Test
    void proposesQueuedBatchesInOrderAfterEarlierOnesEnd() {
        List<Integer> proposed = new ArrayList<>();
        IntStream.range(0, 50_000)
                .forEach(index -> lane.submitBatch(1, () -> CompletableFuture.completedFuture(proposed.add(index))));
        assertThat(proposed).isEmpty();

        firstCommit.completeExceptionally(new OutcomeUnknownException("leadership ended"));

        assertThat(proposed).hasSize(50_000).isSorted();
    }

    @Test
    void defersBatchesWhileTheQueueIsFull() {
        Supplier<CompletableFuture<String>> proposal = () -> CompletableFuture.completedFuture("stored");
        lane.submitBatch(BulkLane.MAX_QUEUED_BYTES + 1, proposal);
        assertThatThrownBy(lane.submitBatch(1, proposal)::join).hasCauseInstanceOf(RefusedException.class);

        firstCommit.complete("stored");

        assertThat(lane.submitBatch(1, proposal)).isCompletedWithValue("stored");
    }
}
