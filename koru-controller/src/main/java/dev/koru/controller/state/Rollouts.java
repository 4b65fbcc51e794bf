package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.RolloutRecordOrBuilder;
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
