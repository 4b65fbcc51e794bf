package dev.koru.api.rollout;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.koru.api.Stamp;
import dev.koru.api.fleet.ComponentQuery;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The saved state of a rollout.
 *
 * @param id the 64-bit rollout id, as 16 hex digits
 * @param name unique name of the rollout
 * @param state whether the rollout is active, or how it ended
 * @param revision increases with every decision
 * @param stage current stage, counted from 1
 * @param stages the stages of the specification
 * @param shadow whether the gate only records its verdicts
 * @param canaryCohortCount cohorts whose last decision is the candidate
 * @param canaryRobotCount robots of the canary cohorts
 * @param rolledBackCohortCount cohorts from which the model was withdrawn
 * @param awaitingApproval whether the stage still needs an approval
 * @param overdue whether the stage has exceeded its timeout
 * @param holdReasons what the next advance is waiting for
 * @param dataAgeMillis age of the gate's oldest input; absent if the gate has none
 * @param stageStartedAt start of the current stage
 * @param stamp stamp of the last decision
 * @param excludedCohortCount cohorts that left the rollout without a verdict
 * @param oldArmCohortCount cohorts that run the old model at present for a probe or a swap
 * @param awaitingAcknowledgement whether a cohort rollback holds the rollout until an operator acknowledges it
 * @param watchedUntil end of the gate's watch; absent unless the rollout is promoted and still watched
 * @param omittedCohorts only in the response to a rollback: the cohorts that it covers and that keep the model, because they have no fallback or, if the request selects cohorts, because another decision assigns the model
 * @param assignedCohortCount cohorts that the rollout assigns its model now: without those that a probe or swap has on the old model, or a later rollout on its own
 * @param assignedRobotCount robots of those cohorts
 */
public record RolloutStatus(
        String id,
        String name,
        String modelName,
        String modelDigest,
        RolloutState state,
        long revision,
        int stage,
        List<StageSpec> stages,
        boolean shadow,
        int targetCohortCount,
        int canaryCohortCount,
        int canaryRobotCount,
        int rolledBackCohortCount,
        boolean awaitingApproval,
        boolean overdue,
        List<String> holdReasons,
        @Nullable Long dataAgeMillis,
        Instant startedAt,
        Instant stageStartedAt,
        Stamp stamp,
        int excludedCohortCount,
        int oldArmCohortCount,
        boolean awaitingAcknowledgement,
        @Nullable Instant watchedUntil,
        List<String> omittedCohorts,
        @Nullable Integer assignedCohortCount,
        @Nullable Integer assignedRobotCount,
        @JsonSetter(nulls = Nulls.SET) String component) {
    /** A release that predates components omits {@code component}. */
    public RolloutStatus {
        component = Objects.requireNonNullElse(component, ComponentQuery.MAIN_NAME);
    }

    public RolloutStatus withOmittedCohorts(List<String> cohortNames) {
        return new RolloutStatus(
                id,
                name,
                modelName,
                modelDigest,
                state,
                revision,
                stage,
                stages,
                shadow,
                targetCohortCount,
                canaryCohortCount,
                canaryRobotCount,
                rolledBackCohortCount,
                awaitingApproval,
                overdue,
                holdReasons,
                dataAgeMillis,
                startedAt,
                stageStartedAt,
                stamp,
                excludedCohortCount,
                oldArmCohortCount,
                awaitingAcknowledgement,
                watchedUntil,
                cohortNames,
                assignedCohortCount,
                assignedRobotCount,
                component);
    }
}
