package dev.koru.controller.gate;

import dev.koru.api.rollout.RolloutSpec;
import dev.koru.controller.peer.PartitionCaller;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.StepRollout;
import dev.koru.controller.proto.StoredSpec;
import dev.koru.controller.replica.Replica;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.Commands;
import dev.koru.controller.state.Metrics;
import dev.koru.controller.state.Rollouts;
import dev.koru.controller.state.StoredDocuments;
import dev.koru.count.history.FleetHistory;
import dev.koru.count.proto.CohortDay;
import dev.koru.protocol.wire.GateStep;
import dev.koru.protocol.wire.MetricDefinition;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plans the monitored rollouts whose plans an upgrade has discarded or a restore has lost, while this replica leads. They keep
 * their stage and canaries, and their evidence starts anew. Runs on the replica's event loop.
 */
public final class RolloutAdopter {
    private static final Logger LOG = LoggerFactory.getLogger(RolloutAdopter.class);
    private static final Duration REVIEW_PERIOD = Duration.ofSeconds(1);

    /** A reconstructed rollout of an idle fleet can wait hours for its history, and each review reads that of every partition. */
    private static final Duration HISTORY_POLL_PERIOD = Duration.ofSeconds(10);

    /** Harm that begins before the plan becomes part of its history, so this must be short. */
    private static final Duration MIN_WORKING_TIME = Duration.ofMinutes(2);

    private static final int MIN_DAY_COUNT = 3;

    private final Replica replica;
    private final PartitionCaller partitions;
    private final Executor worker;
    private CompletableFuture<?> pendingAdoption = CompletableFuture.allOf();
    private long nextReviewMillis = Long.MIN_VALUE;

    public RolloutAdopter(Replica replica, PartitionCaller partitions, Executor worker) {
        this.replica = replica;
        this.partitions = partitions;
        this.worker = worker;
    }

    /** Thread-safe. */
    public void start() {
        replica.getEventLoop().scheduleRepeating(REVIEW_PERIOD, this::adoptRollouts);
    }

    private void adoptRollouts() {
        long nowMillis = replica.getEventLoop().getTimeMillis();
        if (!replica.canAppend() || !pendingAdoption.isDone() || nowMillis < nextReviewMillis) {
            return;
        }
        ControllerState state = replica.getState();
        List<RolloutRecord> rollouts = Rollouts.listMonitored(state).stream()
                .filter(rollout -> rollout.getGatePlan().isEmpty())
                .toList();
        if (rollouts.isEmpty()) {
            return;
        }
        if (rollouts.stream().allMatch(RolloutRecord::getReconstructed)) {
            nextReviewMillis = nowMillis + HISTORY_POLL_PERIOD.toMillis();
        }
        BitSet targets = new BitSet();
        rollouts.forEach(rollout -> targets.or(Rollouts.getTargetCohorts(rollout)));
        pendingAdoption = GatePlans.fetchHistory(partitions, state, targets, worker)
                .thenApplyAsync(
                        history -> rollouts.stream()
                                .filter(rollout -> !rollout.getReconstructed() || hasHistory(state, rollout, history))
                                .map(rollout -> createCommand(state, rollout, history))
                                .toList(),
                        worker)
                .thenComposeAsync(
                        commands -> CompletableFuture.allOf(
                                commands.stream().map(replica::propose).toArray(CompletableFuture[]::new)),
                        replica.getEventLoop())
                .whenComplete((result, failure) -> {
                    if (failure != null) {
                        LOG.warn("Cannot plan the monitored rollouts yet: {}", failure.getMessage());
                    }
                });
    }

    /**
     * Returns whether the cohorts of most target robots have a history. A watch has no controls from which to learn the rates,
     * so without one it would take any rate above the default for harm.
     */
    private static boolean hasHistory(ControllerState state, RolloutRecord rollout, FleetHistory history) {
        BitSet targets = Rollouts.getTargetCohorts(rollout);
        BitSet covered = Cohorts.toSet(targets.stream().filter(cohortId -> {
            List<CohortDay> days = history.getDays(cohortId);
            return days.size() >= MIN_DAY_COUNT
                    || days.stream().mapToDouble(CohortDay::getWorkingSeconds).sum()
                            >= (double) MIN_WORKING_TIME.toSeconds()
                                    * state.getInventory().getCohortRobotCounts(cohortId);
        }));
        return 2L * Cohorts.countRobots(state.getInventory(), covered)
                > Cohorts.countRobots(state.getInventory(), targets);
    }

    /** Omits what applies only before the promotion, and the metrics that the restore has erased. */
    private static RolloutSpec createWatchSpec(ControllerState state, RolloutRecord rollout) {
        Set<String> definedNames = Metrics.listDefinitions(state).stream()
                .map(MetricDefinition::getName)
                .collect(Collectors.toSet());
        StoredSpec.Builder spec =
                rollout.getSpec().toBuilder().clearCriticalEvents().clearMetrics();
        rollout.getSpec().getMetricsList().stream()
                .filter(definedNames::contains)
                .forEach(spec::addMetrics);
        if (spec.getStagesList().stream().anyMatch(stage -> stage.getLabelsCount() > 0)) {
            // The labels may match other cohorts now, and the watch needs only the number of stages.
            for (int index = 0; index < spec.getStagesCount(); index++) {
                spec.setStages(
                        index, StoredSpec.Stage.newBuilder().setPercent(100.0 * (index + 1) / spec.getStagesCount()));
            }
        }
        spec.getStagesBuilderList()
                .forEach(stage ->
                        stage.clearPilotSites().clearMaxFleetRateRatio().clearMaxClassRateRatio());
        return StoredDocuments.readDocument(spec.build(), RolloutSpec.class);
    }

    private static Command createCommand(ControllerState state, RolloutRecord rollout, FleetHistory history) {
        return Commands.createCommand(Commands.SYSTEM_ACTOR)
                .setStepRollout(StepRollout.newBuilder()
                        .setRolloutId(rollout.getId())
                        .setStep(GateStep.newBuilder().setExpectedStepCount(rollout.getGateStepCount()))
                        .setGatePlan(GatePlans.createPlan(
                                        state,
                                        rollout.getReconstructed()
                                                ? createWatchSpec(state, rollout)
                                                : StoredDocuments.readSpec(rollout),
                                        rollout.getModel().getDigest(),
                                        Rollouts.getTargetCohorts(rollout),
                                        history,
                                        rollout.getId())
                                .toByteString()))
                .build();
    }
}
