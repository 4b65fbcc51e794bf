package dev.koru.controller.state;

import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.RolloutSummary;
import dev.koru.controller.proto.StoredPlan;
import dev.koru.controller.proto.StoredSpec;
import dev.koru.protocol.wire.ModelManifest;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Watches a lost promotion whose rollout no log has. The baseline that declares it saves a promoted rollout, which the leader
 * then plans.
 */
final class ReconstructedRollouts {
    /** A log rule must not depend on the API's defaults, which can change. */
    private static final StoredSpec DEFAULT_SPEC = StoredSpec.newBuilder()
            .addAllStages(Stream.of(1, 10, 50, 100)
                    .map(percent ->
                            StoredSpec.Stage.newBuilder().setPercent(percent).build())
                    .toList())
            .setProbes(true)
            .setWatchSeconds(Duration.ofDays(7).toSeconds())
            .setMaxSwitches(60)
            .build();

    private ReconstructedRollouts() {}

    /** Runs after a baseline of {@code digest}, once the rollouts that the state has are promoted again. */
    static void watchBaseline(Transaction transaction, String digest) {
        ControllerState.Builder state = transaction.getState();
        BitSet declared = Cohorts.intersect(
                findDeclaredCohorts(state, digest),
                Lineages.findCohorts(
                        transaction.getPreviousState().getLineages(),
                        lineage -> LostPromotions.lacksPromotion(lineage, digest)));
        if (declared.isEmpty()) {
            return;
        }
        groupBySummary(state, digest, declared).forEach((summary, cohortIds) -> {
            long rolloutId = summary.getSpec().getWatchSeconds() == 0
                    ? 0
                    : findWatch(state, summary)
                            .map(watch -> extendWatch(state, watch, cohortIds))
                            .orElseGet(() -> addRollout(transaction, summary, cohortIds));
            LostPromotions.setPromotingRollout(state, cohortIds, digest, rolloutId);
        });
    }

    /** Returns the cohorts that have a fallback, and have {@code digest} as their known-good model only by a baseline. It needs no feature level. */
    static BitSet findDeclaredCohorts(ControllerStateOrBuilder state, String digest) {
        Set<Long> reconstructedIds = state.getRolloutsList().stream()
                .filter(RolloutRecord::getReconstructed)
                .map(RolloutRecord::getId)
                .collect(Collectors.toSet());
        return Lineages.findCohorts(
                state.getLineages(),
                lineage -> Lineages.isKnownGood(lineage, digest)
                        && !Lineages.listFallbacks(lineage).isEmpty()
                        && (Lineages.getPromotingRolloutId(lineage) == 0
                                || reconstructedIds.contains(Lineages.getPromotingRolloutId(lineage))));
    }

    /**
     * Gives each cohort the latest returned rollout of the model that selects it. The others get one that had no watch, or else
     * the latest, whose promotion they may have copied.
     */
    private static Map<RolloutSummary, BitSet> groupBySummary(
            ControllerState.Builder state, String digest, BitSet cohortIds) {
        List<RolloutSummary> summaries = state.getReturnedRolloutsList().stream()
                .filter(summary -> summary.getDigest().equals(digest))
                .toList();
        Map<RolloutSummary, BitSet> groups = new LinkedHashMap<>();
        BitSet unmatched = (BitSet) cohortIds.clone();
        for (int index = summaries.size() - 1; index >= 0; index--) {
            RolloutSummary summary = summaries.get(index);
            if (summary.hasSpec()) {
                BitSet selected = Cohorts.matchCohorts(
                        state.getInventory(),
                        RollbackScope.readSelector(summary.getSpec().getSelector()));
                groups.put(summary, Cohorts.intersect(selected, unmatched));
                unmatched.andNot(selected);
            }
        }
        RolloutSummary remainder = summaries.stream()
                .reduce((earlier, later) -> earlier.hasSpec() ? later : earlier)
                .orElseGet(() -> RolloutSummary.newBuilder()
                        .setDigest(digest)
                        .setSpec(assumeSpec(state))
                        .build());
        groups.merge(remainder, unmatched, Cohorts::unite);
        groups.values().removeIf(BitSet::isEmpty);
        return groups;
    }

    /** The component's latest rollout is the best evidence of what the operator lets the gate do. */
    private static StoredSpec assumeSpec(ControllerState.Builder state) {
        StoredSpec latest = state.getRolloutsList().stream()
                .filter(rollout -> rollout.hasSpec() && ComponentStates.isSelected(state, rollout))
                .map(RolloutRecord::getSpec)
                .reduce(DEFAULT_SPEC, (earlier, later) -> later);
        return DEFAULT_SPEC.toBuilder()
                .addAllMetrics(latest.getMetricsList())
                .setShadow(latest.getShadow())
                .addAllFreezeWindows(latest.getFreezeWindowsList())
                .setWarmUpSeconds(latest.getWarmUpSeconds())
                .setProbes(latest.getProbes())
                .setWatchSeconds(latest.getWatchSeconds())
                .setMaxSwitches(latest.getMaxSwitches())
                .build();
    }

    /** Finds the watch that an earlier baseline of other cohorts has started. */
    private static Optional<RolloutRecord> findWatch(ControllerState.Builder state, RolloutSummary summary) {
        return state.getRolloutsList().stream()
                .filter(rollout -> rollout.getReconstructed()
                        && Rollouts.isWatched(rollout)
                        && Rollouts.hasModel(rollout, summary.getDigest())
                        && rollout.getSpec().equals(nameSpec(summary, rollout.getName(), rollout.getModel())))
                .findFirst();
    }

    /** Adds {@code cohortIds} and discards the plan, in which they would have no history. Returns the rollout's id. */
    private static long extendWatch(ControllerState.Builder state, RolloutRecord watch, BitSet cohortIds) {
        RolloutRecord.Builder extended = watch.toBuilder();
        GateStepControl.endMonitoring(extended);
        WatchCopies.addCopies(extended, Cohorts.toList(cohortIds));
        state.setRollouts(
                Rollouts.getIndex(state, Rollouts.formatId(watch)),
                extended.setWatchEndEpochMillis(watch.getWatchEndEpochMillis())
                        // This rejects the steps that were computed from the earlier plan.
                        .setGateStepCount(watch.getGateStepCount() + 1)
                        .setCanaryRobotCount(
                                Cohorts.countRobots(state.getInventory(), Rollouts.getCanaryCohorts(extended))));
        return watch.getId();
    }

    /** Returns the id of the new rollout. */
    private static long addRollout(Transaction transaction, RolloutSummary summary, BitSet cohortIds) {
        ControllerState.Builder state = transaction.getState();
        ModelManifest model = Models.getModel(state, summary.getDigest()).getManifest();
        int number = state.getRolloutsCount() + 1;
        // No rollout has a name with a slash, so the id is new.
        RolloutRecord.Builder rollout =
                RolloutRecord.newBuilder().setId(Rollouts.computeId(state, "restored/" + number, model.getDigest()));
        String name = Stream.of(summary.getSpec().getName(), "restored-" + number)
                .filter(candidate -> !candidate.isEmpty()
                        && state.getRolloutsList().stream()
                                .noneMatch(other -> other.getName().equals(candidate)))
                .findFirst()
                .orElseGet(() -> Rollouts.formatId(rollout));
        String reason = summary.getId() == 0
                ? "A restore has lost this rollout. Its watch has the settings of the latest known one, or the defaults."
                : "A restore has lost this rollout, and a node has returned its specification.";
        long nowMillis = transaction.getOrigin().getEpochMillis();
        rollout.setName(name)
                .setModel(model)
                .setReconstructed(true)
                .setStartGeneration(summary.getStartGeneration())
                .setSpec(nameSpec(summary, name, model))
                .setPlan(StoredPlan.newBuilder()
                        .setName(name)
                        .setModelDigest(model.getDigest())
                        .setTargetCohortCount(cohortIds.cardinality())
                        .setTargetRobotCount(Cohorts.countRobots(state.getInventory(), cohortIds))
                        .addNotes(reason))
                .addAllStages(Collections.nCopies(
                        summary.getSpec().getStagesCount(), RolloutRecord.Stage.getDefaultInstance()))
                .addAllTargetCohortIds(Cohorts.toList(cohortIds))
                .setWatchMillis(summary.getSpec().getWatchSeconds() * 1000)
                .setStartEpochMillis(nowMillis)
                .setStageStartEpochMillis(nowMillis)
                .setState(RolloutRecord.State.ROLLED_BACK);
        state.addInterruptedRolloutIds(rollout.getId()).addRollouts(rollout);
        transaction.withReason(reason).saveDecision(number - 1, rollout, DecisionRecord.Kind.START, new BitSet());
        LostPromotions.promoteRollout(transaction, rollout.build());
        return rollout.getId();
    }

    private static StoredSpec nameSpec(RolloutSummary summary, String name, ModelManifest model) {
        return summary.getSpec().toBuilder()
                .setName(name)
                .setModel(model.getName())
                .build();
    }
}
