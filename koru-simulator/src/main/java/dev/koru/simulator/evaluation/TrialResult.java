package dev.koru.simulator.evaluation;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The end of one trial. A time is infinite if its event did not occur. Times and costs are those of the harmful component, or else of
 * the first.
 *
 * @param rollbacks the final rollbacks in any scope; probes and undecided probes are none
 * @param promoted whether the gate passed every stage that the trial runs, before any rollback
 * @param passSeconds for each stage that started, the time from its start until the gate would advance
 * @param fullExposureSeconds the time from the start of the rollout to the decision to run the candidate everywhere
 * @param harm null if no harmful effect applied to any robot
 * @param wrongComponent whether a harmless component was rolled back beside a harmful one
 */
public record TrialResult(
        List<Rollback> rollbacks,
        boolean promoted,
        List<Double> passSeconds,
        double fullExposureSeconds,
        @Nullable Harm harm,
        Costs costs,
        boolean wrongComponent) {

    /**
     * One rollback.
     *
     * @param label the stage, the kind of scope and the metric
     * @param rule the gate's rule that decided it
     * @param isFalse whether none of its cohorts had been harmed
     */
    public record Rollback(String component, String label, String rule, boolean isFalse) {}

    /**
     * The course of the harm. Times count from the moment at which a harmful effect first applied to a robot.
     *
     * @param detectionSeconds until the first final rollback of a harmed cohort
     * @param cutSeconds until at most half of the harmed robots ran the candidate, relative to the peak
     * @param revertSeconds until the last reachable harmed robot ran the old model for good
     * @param escaped whether a harmed cohort still had the candidate at the end
     */
    public record Harm(
            double detectionSeconds,
            double cutSeconds,
            double revertSeconds,
            double excessIncidents,
            boolean escaped) {}

    /**
     * What the gate's probes and swaps cost.
     *
     * @param probeTimeFraction the share of the watch's robot time on the old model without a rollback; null without a watch
     * @param switchesPerRobot the mean number of assigned switches, the first one included
     * @param leftRobotFraction the share of unharmed robots that undecided probes left on the old model
     * @param outageCount the uplink outages that a site node watched
     * @param holdCount those in which it placed a hold
     */
    public record Costs(
            @Nullable Double probeTimeFraction,
            double switchesPerRobot,
            double leftRobotFraction,
            int pageCount,
            int outageCount,
            int holdCount) {}

    public boolean hasFalseRollback() {
        return rollbacks.stream().anyMatch(Rollback::isFalse);
    }
}
