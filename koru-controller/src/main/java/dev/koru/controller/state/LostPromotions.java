package dev.koru.controller.state;

import dev.koru.controller.migration.ControllerFeature;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.Lineage;
import dev.koru.controller.proto.LineageTable;
import dev.koru.controller.proto.RolloutRecord;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Watches a promotion that a restore has lost. A baseline of an interrupted rollout's model declares that promotion, so it
 * promotes the rollout again.
 */
final class LostPromotions {
    /** Saved decisions have this text, and {@link #isLostStart} compares it, so it must not change. */
    private static final String LOST_START_REASON =
            "The backup lacks this rollout, which the restored node's own log had.";

    private LostPromotions() {}

    /** Keeps the gate plans of the rollouts that were active in {@code survivor}, and that the restore has ended. */
    static void keepPlans(ControllerState.Builder state, ControllerState survivor) {
        for (int index = 0; index < survivor.getRolloutsCount(); index++) {
            RolloutRecord rollout = survivor.getRollouts(index);
            if (Rollouts.isActive(rollout) && rollout.getWatchMillis() > 0) {
                state.setRollouts(index, state.getRollouts(index).toBuilder().setGatePlan(rollout.getGatePlan()));
            }
        }
    }

    /** Returns {@code backup} with the monitored rollouts of its {@code successor} whose cohorts and metrics it has. */
    static ControllerState addLostRollouts(ControllerState backup, ControllerState successor) {
        if (!ControllerFeature.LOST_PROMOTIONS.isSupportedBy(backup)
                || !Metrics.listDefinitions(backup).containsAll(Metrics.listDefinitions(successor))) {
            return backup;
        }
        int cohortCount = backup.getInventory().getTable().getCohortsCount();
        return backup.toBuilder()
                .clearLostRollouts()
                .addAllLostRollouts(Stream.concat(
                                successor.getLostRolloutsList().stream(), Rollouts.listMonitored(successor).stream())
                        .filter(rollout -> rollout.getWatchMillis() > 0
                                && !rollout.getGatePlan().isEmpty()
                                && Rollouts.getTargetCohorts(rollout).length() <= cohortCount
                                && backup.getRolloutsList().stream()
                                        .noneMatch(known -> known.getId() == rollout.getId()))
                        .toList())
                .build();
    }

    /** Runs after a baseline of {@code digest}. */
    static void resumeWatch(Transaction transaction, String digest) {
        ControllerState.Builder state = transaction.getState();
        BitSet declared = Cohorts.intersect(
                Lineages.findCohorts(state.getLineages(), lineage -> Lineages.isKnownGood(lineage, digest)),
                Lineages.findCohorts(
                        transaction.getPreviousState().getLineages(), lineage -> lacksPromotion(lineage, digest)));
        if (transaction.supports(ControllerFeature.RESUMED_HISTORIES)) {
            declared.or(findResumedCohorts(transaction, digest));
        } else {
            addLostRollouts(transaction, digest, declared);
        }
        groupByRollout(state, digest, declared).forEach((index, cohortIds) -> {
            RolloutRecord rollout = state.getRollouts(index);
            if (isInterrupted(state, rollout)) {
                resumeRollout(transaction, rollout, cohortIds);
            }
        });
        if (transaction.supports(ControllerFeature.RECONSTRUCTED_ROLLOUTS)) {
            ReconstructedRollouts.watchBaseline(transaction, digest);
        }
    }

    /**
     * Groups {@code cohortIds} by the index of the rollout that may have promoted {@code digest} in them. That
     * is the model's latest rollout of which a cohort is a member, if a restore has interrupted it. Otherwise it is the
     * model's latest rollout. The result is empty if the model has none.
     */
    static Map<Integer, BitSet> groupByRollout(ControllerStateOrBuilder state, String digest, BitSet cohortIds) {
        Map<Integer, BitSet> groups = new TreeMap<>();
        BitSet unmatched = (BitSet) cohortIds.clone();
        BitSet latestGroup = null;
        for (int index = state.getRolloutsCount() - 1; index >= 0; index--) {
            RolloutRecord rollout = state.getRollouts(index);
            if (!Rollouts.hasModel(rollout, digest)) {
                continue;
            }
            BitSet members = Cohorts.intersect(Rollouts.getMemberCohorts(rollout), unmatched);
            unmatched.andNot(members);
            if (latestGroup == null) {
                latestGroup = (BitSet) cohortIds.clone();
                groups.put(index, latestGroup);
            } else if (ControllerFeature.RESUMED_HISTORIES.isSupportedBy(state) && isInterrupted(state, rollout)) {
                latestGroup.andNot(members);
                groups.put(index, members);
            }
        }
        groups.values().removeIf(BitSet::isEmpty);
        return groups;
    }

    /** Returns whether a restore has ended {@code rollout} before its promotion. A baseline may have promoted it since. */
    static boolean mayHaveLostPromotion(ControllerStateOrBuilder state, RolloutRecord rollout) {
        return isInterrupted(state, rollout)
                && (rollout.getState() != RolloutRecord.State.PROMOTED || wasPromotedSinceRestore(state, rollout));
    }

    /** Returns whether one of {@code rolloutIds} had promoted {@code digest} in the cohort, in the restored node's own log. */
    static boolean hasPromotion(ControllerStateOrBuilder state, int cohortId, String digest, Set<Long> rolloutIds) {
        return state.getLostRolloutsList().stream()
                .anyMatch(lost -> rolloutIds.contains(lost.getId())
                        && lost.getState() == RolloutRecord.State.PROMOTED
                        && Rollouts.hasModel(lost, digest)
                        && Rollouts.getMemberCohorts(lost).get(cohortId));
    }

    /** Forgets the lost rollouts that the start of {@code rollout} supersedes, which would otherwise count as the later ones. */
    static void removeLostRollouts(ControllerState.Builder state, RolloutRecord rollout) {
        List<RolloutRecord> remaining = Lists.removeMatches(
                state.getLostRolloutsList(),
                lost -> Rollouts.hasModel(lost, rollout.getModel().getDigest())
                        && Rollouts.getMemberCohorts(lost).intersects(Rollouts.getTargetCohorts(rollout)));
        state.clearLostRollouts().addAllLostRollouts(remaining);
    }

    /** Returns the cohorts to which the baseline has given a promotion that their cleared history lacked. */
    private static BitSet findResumedCohorts(Transaction transaction, String digest) {
        LineageTable previous = transaction.getPreviousState().getLineages();
        LineageTable table = transaction.getState().getLineages();
        return Cohorts.toSet(Lineages.findCohorts(previous, lineage -> lineage.getPromotionsCount() == 0).stream()
                .filter(cohortId -> Lineages.findKnownGood(Lineages.getLineage(table, cohortId))
                        .filter(promotion -> promotion.getDigest().equals(digest)
                                && promotion.getRolloutId() != 0
                                && !Lineages.getLineage(previous, cohortId)
                                        .getClearedPromotionsList()
                                        .contains(promotion))
                        .isPresent()));
    }

    static boolean isInterrupted(ControllerStateOrBuilder state, RolloutRecord rollout) {
        return state.getInterruptedRolloutIdsList().contains(rollout.getId());
    }

    /** Returns whether a baseline saved {@code start} for a rollout of an earlier generation. */
    static boolean isLostStart(DecisionRecord start) {
        return start.getReason().equals(LOST_START_REASON);
    }

    private static void resumeRollout(Transaction transaction, RolloutRecord rollout, BitSet declared) {
        ControllerState.Builder state = transaction.getState();
        String digest = rollout.getModel().getDigest();
        boolean resumes = rollout.getState() == RolloutRecord.State.ROLLED_BACK
                && !rollout.getGatePlan().isEmpty()
                && Rollouts.getMemberCohorts(rollout).intersects(declared);
        if (resumes) {
            promoteRollout(transaction, rollout);
        }
        if (resumes || wasPromotedSinceRestore(state, rollout)) {
            setPromotingRollout(state, declared, digest, rollout.getId());
        }
    }

    /** {@code digest} must be the known-good model of {@code cohortIds}. */
    static void setPromotingRollout(ControllerState.Builder state, BitSet cohortIds, String digest, long rolloutId) {
        Lineages.changeCohorts(
                state,
                cohortIds::get,
                lineage -> lineage.toBuilder()
                        .setPromotions(
                                lineage.getPromotionsCount() - 1,
                                Lineage.Promotion.newBuilder().setDigest(digest).setRolloutId(rolloutId))
                        .build());
    }

    /** Returns whether a restore has cleared a history in which {@code digest} does not occur. */
    static boolean lacksPromotion(Lineage lineage, String digest) {
        Lineage lastKnown = ClearedHistories.getLastKnownLineage(lineage);
        return lineage.getPromotionsCount() == 0
                && lastKnown.getPromotionsCount() > 0
                && !Lineages.hasModel(lastKnown, digest);
    }

    /** Adds each declared cohort's last lost rollout of the model.  */
    static void addLostRollouts(Transaction transaction, String digest, BitSet declared) {
        List<RolloutRecord> lostRollouts = transaction.getState().getLostRolloutsList();
        Deque<RolloutRecord> selected = new ArrayDeque<>();
        BitSet unmatched = (BitSet) declared.clone();
        for (int index = lostRollouts.size() - 1; index >= 0; index--) {
            RolloutRecord lost = lostRollouts.get(index);
            if (Rollouts.hasModel(lost, digest)
                    && Rollouts.getMemberCohorts(lost).intersects(unmatched)
                    && (selected.isEmpty() || transaction.supports(ControllerFeature.RESUMED_HISTORIES))) {
                selected.addFirst(lost);
                unmatched.andNot(Rollouts.getMemberCohorts(lost));
            }
        }
        selected.forEach(lost -> addLostRollout(transaction, lost));
    }

    /** Adds {@code lost} in the state in which the restore left the rollouts of the backup. */
    private static void addLostRollout(Transaction transaction, RolloutRecord lost) {
        ControllerState.Builder state = transaction.getState();
        RolloutRecord.Builder rollout = lost.toBuilder()
                .setState(RolloutRecord.State.ROLLED_BACK)
                .setModel(Models.getModel(state, lost.getModel().getDigest()).getManifest());
        GateStepControl.endMonitoring(rollout);
        if (state.getRolloutsList().stream().anyMatch(other -> other.getName().equals(lost.getName()))) {
            rollout.setName(Rollouts.formatId(lost));
        }
        List<RolloutRecord> remaining = Lists.removeMatches(state.getLostRolloutsList(), lost::equals);
        state.clearLostRollouts()
                .addAllLostRollouts(remaining)
                .addInterruptedRolloutIds(lost.getId())
                .addRollouts(rollout.setGatePlan(lost.getGatePlan()));
        transaction
                .withReason(LOST_START_REASON)
                .saveDecision(state.getRolloutsCount() - 1, rollout, DecisionRecord.Kind.START, new BitSet());
    }

    /** The evidence of the stages is lost, so the gate starts from its plan. */
    static void promoteRollout(Transaction transaction, RolloutRecord interrupted) {
        int lastIndex = interrupted.getStagesCount() - 1;
        RolloutRecord.Builder rollout = interrupted.toBuilder()
                .setState(RolloutRecord.State.PROMOTED)
                .setStageIndex(lastIndex)
                .setWatchEndEpochMillis(transaction.getOrigin().getEpochMillis() + interrupted.getWatchMillis())
                .clearGateTimeMillis()
                .clearRobotRankings();
        WatchCopies.addCopies(rollout, Cohorts.toList(Rollouts.getNextCohorts(rollout)));
        transaction
                .withReason("The baseline declares the promotion that a restore has lost.")
                .saveDecision(
                        Rollouts.getIndex(transaction.getState(), Rollouts.formatId(rollout)),
                        rollout,
                        DecisionRecord.Kind.PROMOTE,
                        Rollouts.getCanaryCohorts(rollout));
    }

    private static boolean wasPromotedSinceRestore(ControllerStateOrBuilder state, RolloutRecord rollout) {
        return Withdrawal.listDecisions(state, rollout).stream()
                .anyMatch(decision -> decision.getKind() == DecisionRecord.Kind.PROMOTE
                        && decision.getStamp().getGeneration()
                                == state.getStamp().getGeneration());
    }
}
