package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.controller.migration.ControllerFeature;
import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.LineageTable;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.RolloutRecordOrBuilder;
import dev.koru.protocol.ModelDigests;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;

/** Queries on rollouts. Each returned set is a new instance. */
public final class Rollouts {
    private Rollouts() {}

    /** Returns the rollout with this name or id, or throws {@link ApiException}. */
    public static RolloutRecord getRollout(ControllerStateOrBuilder state, String nameOrId) {
        return state.getRollouts(getIndex(state, nameOrId));
    }

    /** An id takes precedence, so a rollout that is named like the id of another cannot receive its decisions. */
    public static int getIndex(ControllerStateOrBuilder state, String nameOrId) {
        return findIndex(state, nameOrId)
                .orElseThrow(() -> ApiException.notFound("rollout " + Validation.quote(nameOrId) + " does not exist"));
    }

    static OptionalInt findIndex(ControllerStateOrBuilder state, String nameOrId) {
        List<RolloutRecord> rollouts = state.getRolloutsList();
        OptionalInt index =
                Lists.findIndex(rollouts, rollout -> formatId(rollout).equals(nameOrId));
        return index.isPresent()
                ? index
                : Lists.findIndex(rollouts, rollout -> rollout.getName().equals(nameOrId));
    }

    /**
     * Returns the positive id of a new rollout. Every attempt of a start gets the same one, so the order of a replica whose log
     * has an attempt that was never committed still matches the robots. Once such an order is settled, the id changes, because
     * the orders of the new rollout would otherwise count as settled too.
     */
    public static long computeId(ControllerStateOrBuilder state, String name, String digest) {
        // Saving that order has revoked the model, unless a cohort has it.
        boolean mayHaveOrder = state.getLineages().getLineagesList().stream()
                .anyMatch(lineage -> lineage.getRevokedDigestsList().contains(digest)
                        || Lineages.hasModel(ClearedHistories.getLastKnownLineage(lineage), digest));
        int orderCount = mayHaveOrder ? state.getRevocations().getSettledOrderIdsCount() : 0;
        String key = String.join(
                "\0",
                state.getSettings().getClusterId(),
                Long.toString(state.getStamp().getGeneration()),
                name,
                digest);
        key += orderCount == 0 ? "" : "\0" + orderCount;
        return (ModelDigests.toModelId(ModelDigests.computeDigest(key.getBytes(StandardCharsets.UTF_8))) >>> 1) | 1;
    }

    public static String formatId(RolloutRecordOrBuilder rollout) {
        return HexFormat.of().toHexDigits(rollout.getId());
    }

    /** Returns false for a recall that ends no rollout. Its rollout index is invalid. */
    public static boolean hasRollout(DecisionRecord decision) {
        return decision.getModelDigest().isEmpty();
    }

    public static boolean isActive(RolloutRecordOrBuilder rollout) {
        return rollout.getState() == RolloutRecord.State.RUNNING || rollout.getState() == RolloutRecord.State.PAUSED;
    }

    /** Lists the active rollouts of the selected component. */
    public static List<RolloutRecord> listSelectedActive(ControllerStateOrBuilder state) {
        return listActive(state).stream()
                .filter(rollout -> ComponentStates.isSelected(state, rollout))
                .toList();
    }

    /** Lists those of all components. */
    public static List<RolloutRecord> listActive(ControllerStateOrBuilder state) {
        return state.getRolloutsList().stream().filter(Rollouts::isActive).toList();
    }

    /** Returns whether the rollout is promoted and its gate still runs. */
    public static boolean isWatched(RolloutRecordOrBuilder rollout) {
        return rollout.getWatchEndEpochMillis() > 0;
    }

    public static boolean isMonitored(RolloutRecordOrBuilder rollout) {
        return isActive(rollout) || isWatched(rollout);
    }

    /** Lists the active and the watched rollouts of all components. */
    public static List<RolloutRecord> listMonitored(ControllerStateOrBuilder state) {
        return state.getRolloutsList().stream().filter(Rollouts::isMonitored).toList();
    }

    /** Returns whether a cohort of an active rollout was rolled back since the operator's last acknowledgement. */
    public static boolean hasUnacknowledgedRollback(RolloutRecordOrBuilder rollout) {
        return isActive(rollout) && rollout.getRolledBackCohortIdsCount() > rollout.getAcknowledgedRollbackCount();
    }

    public static boolean isAwaitingApproval(RolloutRecordOrBuilder rollout) {
        return isActive(rollout)
                && rollout.getStages(rollout.getStageIndex()).getRequiresApproval()
                && !rollout.getStageApproved();
    }

    /** Returns the cohorts with which the rollout started. */
    public static BitSet getTargetCohorts(RolloutRecordOrBuilder rollout) {
        return Cohorts.unite(Cohorts.toSet(rollout.getTargetCohortIdsList()), collectCohorts(rollout.getStagesList()));
    }

    /** Returns the targets that are neither rolled back nor excluded. */
    public static BitSet getMemberCohorts(RolloutRecordOrBuilder rollout) {
        return removeFormerMembers(getTargetCohorts(rollout), rollout);
    }

    /** Returns the cohorts of the stages that have begun. */
    public static BitSet getReachedCohorts(RolloutRecordOrBuilder rollout) {
        return collectCohorts(rollout.getStagesList().subList(0, rollout.getStageIndex() + 1));
    }

    /** Returns the members that the stages have reached, including those that are in an old arm at present. */
    public static BitSet getCanaryCohorts(RolloutRecordOrBuilder rollout) {
        return rollout.getState() == RolloutRecord.State.ROLLED_BACK
                ? new BitSet()
                : removeFormerMembers(getReachedCohorts(rollout), rollout);
    }

    /** Returns the members that are no canaries yet, from which the next draw selects. */
    public static BitSet getNextCohorts(RolloutRecordOrBuilder rollout) {
        return Cohorts.subtract(getMemberCohorts(rollout), getReachedCohorts(rollout));
    }

    /** Returns the cohorts that are in a swap or a probe. */
    public static BitSet getCohortsWithArms(RolloutRecordOrBuilder rollout) {
        return Cohorts.unite(
                Cohorts.toSet(rollout.getOldArmCohortIdsList()), Cohorts.toSet(rollout.getCandidateArmCohortIdsList()));
    }

    /** Returns the targets to which the rollout has ever assigned its model. */
    public static BitSet getExposedCohorts(RolloutRecordOrBuilder rollout) {
        return Cohorts.unite(getReachedCohorts(rollout), Cohorts.toSet(rollout.getSwappedCohortIdsList()));
    }

    /**
     * Returns the cohorts that the gate may draw, probe and roll back. After the promotion, these are the members that still
     * have the model as their known-good one, have a fallback, and are not assigned the model of an active rollout. Before the
     * sixth feature level, they are not in its old arm either.
     */
    public static BitSet getMonitoredCohorts(ControllerStateOrBuilder state, RolloutRecordOrBuilder rollout) {
        if (!isWatched(rollout)) {
            return isActive(rollout) ? getMemberCohorts(rollout) : new BitSet();
        }
        BitSet cohortIds = getRevertibleCohorts(state, rollout);
        state.getRolloutsList().stream()
                .filter(other ->
                        isActive(other) && ComponentStates.isSelected(state, other) && hasAnyTarget(other, cohortIds))
                .forEach(active -> cohortIds.andNot(
                        ControllerFeature.WATCHED_OLD_ARMS.isSupportedBy(state)
                                ? getCandidateCohorts(active)
                                : Cohorts.unite(getCanaryCohorts(active), getCohortsWithArms(active))));
        return cohortIds;
    }

    /** Returns the cohorts to which the stages and arms assign the rollout's model at present. */
    public static BitSet getCandidateCohorts(RolloutRecordOrBuilder rollout) {
        return Cohorts.subtract(
                Cohorts.unite(getCanaryCohorts(rollout), Cohorts.toSet(rollout.getCandidateArmCohortIdsList())),
                Cohorts.toSet(rollout.getOldArmCohortIdsList()));
    }

    /** Returns the canaries whose known-good model is the rollout's promotion and has a fallback. */
    static BitSet getRevertibleCohorts(ControllerStateOrBuilder state, RolloutRecordOrBuilder rollout) {
        LineageTable table = state.getLineages();
        Map<Integer, Boolean> resultsByLineage = new HashMap<>();
        return Cohorts.toSet(getCanaryCohorts(rollout).stream()
                .filter(cohortId -> resultsByLineage.computeIfAbsent(
                        table.getCohortLineageIndexes(cohortId),
                        index -> Lineages.getPromotingRolloutId(table.getLineages(index)) == rollout.getId()
                                && !Lineages.listFallbacks(table.getLineages(index))
                                        .isEmpty())));
    }

    /** Throws {@link ApiException} unless the rollout is running and has {@code expectedRevision}. */
    public static void checkAdvance(RolloutRecordOrBuilder rollout, long expectedRevision) {
        checkActive(rollout);
        checkRevision(rollout, expectedRevision);
        if (rollout.getState() == RolloutRecord.State.PAUSED) {
            throw ApiException.conflict(describeState(rollout) + "; resume it first");
        }
    }

    static void checkApproval(RolloutRecordOrBuilder rollout) {
        if (isAwaitingApproval(rollout)) {
            throw ApiException.conflict("stage %d needs approval first; run: koru rollout approve %s"
                    .formatted(rollout.getStageIndex() + 1, rollout.getName()));
        }
    }

    static void checkActive(RolloutRecordOrBuilder rollout) {
        if (!isActive(rollout)) {
            throw ApiException.conflict(describeState(rollout));
        }
    }

    static void checkRevision(RolloutRecordOrBuilder rollout, long expectedRevision) {
        if (rollout.getRevision() != expectedRevision) {
            throw ApiException.conflict("rollout '%s' has revision %d, but the request expects revision %d"
                    .formatted(rollout.getName(), rollout.getRevision(), expectedRevision));
        }
    }

    public static String describeState(RolloutRecordOrBuilder rollout) {
        return "rollout '" + rollout.getName() + "' is "
                + rollout.getState().name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }

    public static boolean hasModel(RolloutRecord rollout, String digest) {
        return rollout.getModel().getDigest().equals(digest);
    }

    static Optional<RolloutRecord> findLatest(ControllerStateOrBuilder state, String digest) {
        return state.getRolloutsList().stream()
                .filter(rollout -> hasModel(rollout, digest))
                .reduce((earlier, later) -> later);
    }

    /** Allocates nothing, because every entry calls it for each pair of a watched and an active rollout. */
    private static boolean hasAnyTarget(RolloutRecord rollout, BitSet cohortIds) {
        for (int index = 0; index < rollout.getTargetCohortIdsCount(); index++) {
            if (cohortIds.get(rollout.getTargetCohortIds(index))) {
                return true;
            }
        }
        return false;
    }

    private static BitSet collectCohorts(List<RolloutRecord.Stage> stages) {
        BitSet cohortIds = new BitSet();
        for (RolloutRecord.Stage stage : stages) {
            for (int index = 0; index < stage.getAddedCohortIdsCount(); index++) {
                cohortIds.set(stage.getAddedCohortIds(index));
            }
        }
        return cohortIds;
    }

    private static BitSet removeFormerMembers(BitSet cohortIds, RolloutRecordOrBuilder rollout) {
        rollout.getExcludedCohortIdsList().forEach(cohortIds::clear);
        rollout.getRolledBackCohortIdsList().forEach(cohortIds::clear);
        return cohortIds;
    }
}
