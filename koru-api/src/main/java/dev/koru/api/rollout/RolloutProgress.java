package dev.koru.api.rollout;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Desired against observed models, over the robots of every cohort that has received the candidate.
 *
 * @param desiredCandidateCount robots whose cohort's last decision is the candidate
 * @param observedCandidateCount robots that last reported the candidate
 * @param unreachableCount robots that are not connected
 * @param unrevertedCount robots of rolled-back cohorts that have not confirmed the rollback
 * @param expiredLeaseCount the unreverted robots that hold no lease: they have never connected, or the model is neither promoted by this rollout nor their known-good one, and they have been silent for longer than a lease
 * @param divergentRobots at most {@link #MAX_LISTED_ROBOTS} robots: the unreverted ones first, and those that lack the candidate last
 * @param missingCandidateCount robots that should run the candidate and have not reported it
 * @param remainingCount robots within the reach of a rollback that keep the model however long one waits: another decision assigns it, or they were retired while they ran it without a lease
 * @param outOfServiceCount connected robots of rolled-back cohorts that have no model to run
 * @param revokedCount robots that were revoked before they confirmed the rollback; no other count of a rollback includes them
 * @param revertConfirmed whether no robot is unreverted, remaining or revoked, so that none can have a rolled-back model
 * @param unsupportedCount robots whose agents predate components, and so never receive the model; no other count includes them
 */
public record RolloutProgress(
        int robotCount,
        int desiredCandidateCount,
        int observedCandidateCount,
        int unreachableCount,
        int unrevertedCount,
        int expiredLeaseCount,
        List<DivergentRobot> divergentRobots,
        int missingCandidateCount,
        int remainingCount,
        int outOfServiceCount,
        int revokedCount,
        boolean revertConfirmed,
        int unsupportedCount) {
    public static final int MAX_LISTED_ROBOTS = 1000;

    /** What is known of the robots of a rollout's rollbacks. The CLI, the gauges and {@code revertConfirmed} derive from it. */
    public enum RevertState {
        /** A robot may still run the model, and is expected to leave it. */
        PENDING,
        /** A robot keeps the model however long one waits. */
        INCOMPLETE,
        /** Every robot has confirmed, except some that are revoked or hold no lease. */
        UNCONFIRMED,
        CONFIRMED;

        private static RevertState of(
                int unrevertedCount, int expiredLeaseCount, int remainingCount, int revokedCount) {
            if (unrevertedCount > expiredLeaseCount) {
                return PENDING;
            }
            if (remainingCount > 0) {
                return INCOMPLETE;
            }
            return unrevertedCount + revokedCount > 0 ? UNCONFIRMED : CONFIRMED;
        }
    }

    /** Derives {@code revertConfirmed} from the counts, also for the response of a release that lacks the field. */
    public RolloutProgress {
        revertConfirmed = RevertState.of(unrevertedCount, expiredLeaseCount, remainingCount, revokedCount)
                == RevertState.CONFIRMED;
    }

    public RevertState computeRevertState() {
        return RevertState.of(unrevertedCount, expiredLeaseCount, remainingCount, revokedCount);
    }

    /** Returns the number of robots that may still run the model although their cohort was rolled back. */
    public int countPendingReverts() {
        return computeRevertState() == RevertState.PENDING ? unrevertedCount - expiredLeaseCount : 0;
    }

    /**
     * A robot that has not confirmed its desired model.
     *
     * @param desiredModel digest of the model that its cohort should run
     * @param observedModel digest or digest prefix; absent if the robot has never reported
     * @param lastReportAgeMillis absent if the robot has never reported
     * @param condition {@code offline}, {@code retired}, {@code revoked}, {@code duplicate_id}, {@code assigned_by_other_decision}, or what the agent last reported, such as {@code downloading} or {@code missing_grants}
     */
    public record DivergentRobot(
            String robotId,
            String site,
            int cohortId,
            String desiredModel,
            @Nullable String observedModel,
            @Nullable Long lastReportAgeMillis,
            String condition) {}
}
