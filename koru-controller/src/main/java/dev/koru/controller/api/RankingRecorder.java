package dev.koru.controller.api;

import dev.koru.controller.peer.PartitionCaller;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.SaveRobotRankings;
import dev.koru.controller.replica.Replica;
import dev.koru.controller.state.Commands;
import dev.koru.controller.state.Rollouts;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves the worst robots of each rollout that had a rollback, once the gate has stopped monitoring it. The partitions'
 * counts expire with later models. Runs on the replica's event loop.
 */
public final class RankingRecorder {
    private static final Logger LOG = LoggerFactory.getLogger(RankingRecorder.class);
    /** A rollout is recorded at the second review that finds it, when its robots have reverted and reported. */
    private static final Duration REVIEW_PERIOD = Duration.ofSeconds(10);

    private final RequestExecutor requests;
    private final Replica replica;
    private final PartitionCaller partitions;
    private List<Long> previousIds = List.of();
    private CompletableFuture<?> attempt = CompletableFuture.allOf();

    private RankingRecorder(RequestExecutor requests, PartitionCaller partitions) {
        this.requests = requests;
        this.partitions = partitions;
        replica = requests.getReplica();
    }

    /** Thread-safe. */
    public static void start(RequestExecutor requests, PartitionCaller partitions) {
        requests.getReplica()
                .getEventLoop()
                .scheduleRepeating(REVIEW_PERIOD, new RankingRecorder(requests, partitions)::reviewRollouts);
    }

    private void reviewRollouts() {
        ControllerState state = replica.getState();
        List<RolloutRecord> unrecorded = state.getRolloutsList().stream()
                .filter(rollout -> !rollout.hasRobotRankings() && !Rollouts.isMonitored(rollout))
                .filter(rollout -> rollout.getState() == RolloutRecord.State.ROLLED_BACK
                        || rollout.getRolledBackCohortIdsCount() > 0)
                .toList();
        if (replica.canAppend() && attempt.isDone()) {
            unrecorded.stream()
                    .filter(rollout -> previousIds.contains(rollout.getId()))
                    .reduce((older, newer) -> newer)
                    .ifPresent(rollout -> attempt = saveRankings(state, rollout));
        }
        previousIds = unrecorded.stream().map(RolloutRecord::getId).toList();
    }

    private CompletableFuture<?> saveRankings(ControllerState state, RolloutRecord rollout) {
        return CompletableFuture.completedFuture(new RobotRanker(partitions, state, rollout))
                .thenComposeAsync(RobotRanker::fetchRankings, requests.getBulkWorker())
                .thenCompose(rankings -> requests.saveCommand(Commands.createCommand(Commands.SYSTEM_ACTOR)
                        .setSaveRobotRankings(SaveRobotRankings.newBuilder()
                                .setRolloutId(rollout.getId())
                                .setRankings(rankings))))
                .whenComplete((saved, failure) -> {
                    if (failure != null) {
                        LOG.warn(
                                "Cannot save the worst robots of rollout {} yet: {}",
                                rollout.getName(),
                                failure.getMessage());
                    }
                });
    }
}
