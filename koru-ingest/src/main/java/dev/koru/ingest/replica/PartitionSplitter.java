package dev.koru.ingest.replica;

import com.google.protobuf.ByteString;
import dev.koru.cluster.PartitionClient;
import dev.koru.cluster.SitePartitions;
import dev.koru.ingest.proto.PartitionEntry;
import dev.koru.ingest.segment.BlockingWorker;
import dev.koru.ingest.state.ApplyResult;
import dev.koru.ingest.state.SplitState;
import dev.koru.protocol.wire.HandoffChunk;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.protocol.wire.PartitionSplit;
import dev.koru.protocol.wire.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The leader's part in a split: starts it when the view has a new child, and sends the child its handoff. */
final class PartitionSplitter {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionSplitter.class);
    private static final int CHUNK_BYTES = 4 << 20;
    private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(5);

    /** Lets the frames arrive that gateways sent before the view changed. A later one makes its robot reconnect. */
    private static final Duration DRAIN_DELAY = Duration.ofMillis(140);

    private final ReplicaContext context;
    private final PartitionLog log;
    private final BlockingWorker worker;
    private final Map<Integer, PartitionClient> children = new HashMap<>();
    private boolean busy;

    PartitionSplitter(ReplicaContext context, PartitionLog log, BlockingWorker worker) {
        this.context = context;
        this.log = log;
        this.worker = worker;
    }

    /** A partition that was recovered by force cannot expect a handoff, and starts empty. */
    boolean isAwaitingHandoff() {
        return log.getState().getSplits().getPartitionCount() == 0
                && context.getPartition().getFirstGeneration()
                        >= log.getGroup().getStatus().generation();
    }

    /** Returns true if the partition has exactly the splits that {@code topology} implies, and so can apply its view. */
    boolean matchesTopology(Topology topology) {
        return !isAwaitingHandoff()
                && context.partitionId() < topology.getPartitionsCount()
                && log.getState().getSplits().getPartitionCount() <= topology.getPartitionsCount()
                && findDueSplit(topology).isEmpty();
    }

    void continueSplit() {
        if (busy || !log.isLeader() || isAwaitingHandoff()) {
            return;
        }
        log.getState()
                .getSplits()
                .findHandoff()
                .map(this::sendHandoff)
                .or(() -> context.services()
                        .controllers()
                        .findView()
                        .flatMap(view -> findDueSplit(view.topology()))
                        .map(this::proposeSplit))
                .ifPresent(step -> {
                    busy = true;
                    step.whenCompleteAsync((result, failure) -> completeStep(failure), context.eventLoop());
                });
    }

    private void completeStep(@Nullable Throwable failure) {
        busy = false;
        if (failure == null) {
            continueSplit();
        } else {
            LOG.info("The split of partition {} will be retried: {}", context.partitionId(), failure.getMessage());
        }
    }

    private Optional<PartitionSplit> findDueSplit(Topology topology) {
        return IntStream.range(0, topology.getPartitionsCount())
                .filter(id -> topology.getPartitions(id).hasParentId()
                        && topology.getPartitions(id).getParentId() == context.partitionId())
                .mapToObj(id -> PartitionSplit.newBuilder()
                        .setParentId(context.partitionId())
                        .setChildId(id)
                        .build())
                .filter(split -> SplitState.countPartitions(split)
                        > log.getState().getSplits().getPartitionCount())
                .findFirst();
    }

    private CompletableFuture<ApplyResult> proposeSplit(PartitionSplit split) {
        CompletableFuture<PartitionEntry.Builder> drained = new CompletableFuture<>();
        context.eventLoop()
                .schedule(
                        DRAIN_DELAY,
                        () -> drained.complete(PartitionEntry.newBuilder().setSplit(split)));
        return drained.thenCompose(log::proposeEntry);
    }

    private CompletableFuture<ApplyResult> sendHandoff(SplitState.Handoff handoff) {
        HandoffChunk header = HandoffChunk.newBuilder()
                .setSplit(handoff.split())
                .setTerm(log.getGroup().getStatus().term())
                .build();
        return worker.submitTask(handoff.content())
                .thenCompose(content -> sendChunks(header, content, 0))
                .thenCompose(sent -> log.proposeEntry(PartitionEntry.newBuilder()
                        .setReleasedChildId(handoff.split().getChildId())));
    }

    private CompletableFuture<Void> sendChunks(HandoffChunk header, ByteString content, int offset) {
        int endOffset = Math.min(content.size(), offset + CHUNK_BYTES);
        HandoffChunk chunk = header.toBuilder()
                .setOffset(offset)
                .setContent(content.substring(offset, endOffset))
                .setLast(endOffset == content.size())
                .build();
        Topology.Partition child = SitePartitions.getPartition(
                context.services().context().directory().getTopology(),
                header.getSplit().getChildId());
        return children.computeIfAbsent(
                        header.getSplit().getChildId(),
                        id -> new PartitionClient(context.services().context(), context.eventLoop(), id))
                .send(
                        IngestRequest.newBuilder()
                                .setMinGeneration(child.getFirstGeneration())
                                .setHandoffChunk(chunk),
                        CHUNK_TIMEOUT)
                .thenCompose(response -> {
                    if (response.getStatus() != IngestResponse.Status.STATUS_OK) {
                        return CompletableFuture.failedFuture(new IOException(response.getErrorMessage()));
                    }
                    return chunk.getLast() ? CompletableFuture.allOf() : sendChunks(header, content, endOffset);
                });
    }
}
