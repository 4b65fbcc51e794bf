package dev.koru.controller.api;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.MutationContext;
import dev.koru.api.Validation;
import dev.koru.cluster.SitePartitions;
import dev.koru.controller.peer.Futures;
import dev.koru.controller.peer.PartitionCaller;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.SplitPartitions;
import dev.koru.controller.state.Commands;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.protocol.wire.PartitionStatusQuery;
import dev.koru.protocol.wire.Topology;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Takes the controllers through a split. Once it is committed, the partitions finish it by themselves. */
record SplitCoordinator(RequestExecutor requests, PartitionCaller partitions, MutationContext context) {
    CompletableFuture<List<IngestResponse>> splitPartitions(
            ControllerState state, StoredPartitions stored, int targetCount) {
        int count = state.getTopology().getPartitionsCount();
        if (targetCount == count) {
            return awaitPartitions(state);
        }
        Validation.require(
                targetCount == 2 * count,
                "partition_count is %d, but a split of %d partitions gives %d"
                        .formatted(targetCount, count, 2 * count));
        return queryStatuses(0, count, 0).thenCompose(statuses -> {
            int storedCount = statuses.stream()
                    .mapToInt(response -> response.getPartitionStatus().getPartitionCount())
                    .reduce(stored.countPartitions(), Math::max);
            if (storedCount <= count) {
                requireKnownPartitions(state, stored);
            }
            // After a restore from a backup that predates a split, the new partitions exist and must not be created
            // again.
            long generation = storedCount > count ? 0 : selectGeneration(state.getTopology());
            return saveSplit(SplitPartitions.newBuilder()
                            .setPartitionCount(count)
                            .setGeneration(generation)
                            .build())
                    .thenCompose(saved -> storedCount > targetCount
                            ? CompletableFuture.completedFuture(statuses)
                            : awaitPartitions(saved));
        });
    }

    /** If a parent has lost its data too, only the nodes of its child know of a split that the controllers have lost. */
    private static void requireKnownPartitions(ControllerState state, StoredPartitions stored) {
        List<String> silentNames = stored.listSilentNodes();
        if (state.getStamp().getGeneration() > 1 && !silentNames.isEmpty()) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "the ingest nodes %s may have partitions from before the restore of the controllers; start, upgrade or remove them"
                            .formatted(silentNames));
        }
    }

    private CompletableFuture<ControllerState> saveSplit(SplitPartitions split) {
        int count = split.getPartitionCount();
        return requests.saveCommand(
                        Commands.createCommand(Commands.SYSTEM_ACTOR).setPrepareSplit(split))
                .thenCompose(prepared -> queryStatuses(count, 2 * count, split.getGeneration()))
                .thenCompose(statuses -> requests.saveCommand(
                        requests.createCommand(context, "cluster.split", 2 * count + " partitions", "")
                                .setCommitSplit(split)));
    }

    private CompletableFuture<List<IngestResponse>> awaitPartitions(ControllerState state) {
        return partitions.sendToAll(state, IngestRequest.newBuilder()).exceptionally(failure -> {
            throw new ApiException(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "the split is saved, but a partition has not finished it yet; see 'koru cluster status'");
        });
    }

    private long selectGeneration(Topology topology) {
        return Math.max(
                requests.getWallTime().getEpochSecond(),
                SitePartitions.getPartition(topology, topology.getPartitionsCount())
                                .getFirstGeneration()
                        + 1);
    }

    /** A nonzero {@code generation} waits for complete groups of that attempt. Those of an earlier one may still run. */
    private CompletableFuture<List<IngestResponse>> queryStatuses(int firstId, int endId, long generation) {
        IngestRequest request = IngestRequest.newBuilder()
                .setMinGeneration(generation)
                .setPartitionStatusQuery(PartitionStatusQuery.newBuilder().setAwaitFullReplication(generation != 0))
                .build();
        return Futures.collectResults(
                IntStream.range(firstId, endId).boxed().toList(),
                id -> partitions.sendRequest(id, request, PartitionCaller.QUERY_TIMEOUT));
    }
}
