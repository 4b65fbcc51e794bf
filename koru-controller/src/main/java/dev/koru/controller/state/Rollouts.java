package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.RolloutRecordOrBuilder;
import dev.koru.protocol.wire.ModelManifest;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Queries on rollouts. Each returned set is a new instance. */
public final class Rollouts {
    private Rollouts() {}

    /** Returns the rollout with this name or id, or throws {@link ApiException}. */
    public static RolloutRecord getRollout(ControllerStateOrBuilder state, String nameOrId) {
        return state.getRollouts(getIndex(state, nameOrId));
    }

    /** An id takes precedence, so a rollout that is named like the id of another cannot receive its decisions. */
    public static int getIndex(ControllerStateOrBuilder state, String nameOrId) {
        List<RolloutRecord> rollouts = state.getRolloutsList();
        return Lists.findIndex(rollouts, rollout -> formatId(rollout).equals(nameOrId))
                .orElseGet(() -> Lists.findIndex(
                                rollouts, rollout -> rollout.getName().equals(nameOrId))
                        .orElseThrow(() ->
                                ApiException.notFound("rollout " + Validation.quote(nameOrId) + " does not exist")));
    }

    public static String formatId(RolloutRecordOrBuilder rollout) {
        return HexFormat.of().toHexDigits(rollout.getId());
    }

    public static boolean isActive(RolloutRecordOrBuilder rollout) {
        return rollout.getState() == RolloutRecord.State.RUNNING || rollout.getState() == RolloutRecord.State.PAUSED;
    }

    public static List<RolloutRecord> listActive(ControllerStateOrBuilder state) {
        return state.getRolloutsList().stream().filter(Rollouts::isActive).toList();
    }

    public static boolean isAwaitingApproval(RolloutRecordOrBuilder rollout) {
        return isActive(rollout)
                && rollout.getStages(rollout.getStageIndex()).getRequiresApproval()
                && !rollout.getStageApproved();
    }

    /** Returns the cohorts of all stages. */
    public static BitSet getTargetCohorts(RolloutRecordOrBuilder rollout) {
        return collectCohorts(rollout.getStagesList());
    }

    /** Returns the cohorts of the stages that have begun. */
    public static BitSet getReachedCohorts(RolloutRecordOrBuilder rollout) {
        return collectCohorts(rollout.getStagesList().subList(0, rollout.getStageIndex() + 1));
    }

    /** Returns the cohorts to which the rollout's last decision assigns its model. */
    public static BitSet getCanaryCohorts(RolloutRecordOrBuilder rollout) {
        return rollout.getState() == RolloutRecord.State.ROLLED_BACK
                ? new BitSet()
                : removeRolledBack(getReachedCohorts(rollout), rollout);
    }

    /** Returns the cohorts that the next advance would add. */
    public static BitSet getNextCohorts(RolloutRecordOrBuilder rollout) {
        int nextIndex = rollout.getStageIndex() + 1;
        return nextIndex == rollout.getStagesCount()
                ? new BitSet()
                : removeRolledBack(collectCohorts(List.of(rollout.getStages(nextIndex))), rollout);
    }

    /** Throws {@link ApiException} unless a rollout with these properties may start. */
    public static void checkStart(
            ControllerStateOrBuilder state, String name, String digest, BitSet targets, boolean retry) {
        ModelManifest model = Models.getUsableModel(state, digest);
        if (state.getRolloutsList().stream()
                .anyMatch(rollout ->
                        rollout.getName().equals(name) || formatId(rollout).equals(name))) {
            throw ApiException.conflict("rollout '" + name + "' already exists");
        }
        for (RolloutRecord active : listActive(state)) {
            BitSet overlap = getTargetCohorts(active);
            overlap.and(targets);
            if (!overlap.isEmpty()) {
                throw ApiException.conflict("the targets overlap with active rollout '%s' in %d cohorts, such as %s"
                        .formatted(
                                active.getName(),
                                overlap.cardinality(),
                                Cohorts.formatName(state.getInventory().getTable(), overlap.nextSetBit(0))));
            }
        }
        checkKnownGoodModels(state, targets);
        Optional<RolloutRecord> rejecting = retry ? Optional.empty() : findRejectingRollout(state, digest, targets);
        if (rejecting.isPresent()) {
            throw ApiException.conflict(
                    "model '%s' was rolled back in rollout '%2$s'; to try it again, run: koru rollout retry %2$s"
                            .formatted(model.getName(), rejecting.get().getName()));
        }
    }

    /** Throws {@link ApiException} unless the rollout is running and has {@code expectedRevision}. */
    public static void checkAdvance(RolloutRecordOrBuilder rollout, long expectedRevision) {
        checkActive(rollout);
        checkRevision(rollout, expectedRevision);
        if (rollout.getState() == RolloutRecord.State.PAUSED) {
            throw ApiException.conflict(describeState(rollout) + "; resume it first");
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

    static boolean hasModel(RolloutRecord rollout, String digest) {
        return rollout.getModel().getDigest().equals(digest);
    }

    static Optional<RolloutRecord> findLatest(ControllerStateOrBuilder state, String digest) {
        return state.getRolloutsList().stream()
                .filter(rollout -> hasModel(rollout, digest))
                .reduce((earlier, later) -> later);
    }

    private static void checkKnownGoodModels(ControllerStateOrBuilder state, BitSet targets) {
        int[] cohortIds = targets.stream()
                .filter(cohortId -> Lineages.findKnownGood(Lineages.getLineage(state.getLineages(), cohortId))
                        .isEmpty())
                .toArray();
        if (cohortIds.length > 0) {
            throw ApiException.conflict(
                    ("%d target cohorts, such as %s, have no known-good model to roll back to; declare the model "
                                    + "that they run with 'koru model register FILE --name NAME --known-good' or 'koru model baseline MODEL'")
                            .formatted(
                                    cohortIds.length,
                                    Cohorts.formatName(state.getInventory().getTable(), cohortIds[0])));
        }
    }

    /** Finds the rollout whose rollback of the model no later promotion has superseded. */
    private static Optional<RolloutRecord> findRejectingRollout(
            ControllerStateOrBuilder state, String digest, BitSet targets) {
        BitSet revokedTargets = new BitSet();
        targets.stream()
                .filter(cohortId -> Lineages.getLineage(state.getLineages(), cohortId)
                        .getRevokedDigestsList()
                        .contains(digest))
                .forEach(revokedTargets::set);
        return findLatest(state, digest)
                .filter(latest -> latest.getState() == RolloutRecord.State.ROLLED_BACK)
                .or(() -> state.getRolloutsList().stream()
                        .filter(rollout -> hasModel(rollout, digest)
                                && getTargetCohorts(rollout).intersects(revokedTargets))
                        .reduce((earlier, later) -> later));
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

    private static BitSet removeRolledBack(BitSet cohortIds, RolloutRecordOrBuilder rollout) {
        rollout.getRolledBackCohortIdsList().forEach(cohortIds::clear);
        return cohortIds;
    }
}
