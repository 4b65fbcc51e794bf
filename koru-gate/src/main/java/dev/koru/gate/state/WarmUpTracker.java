package dev.koru.gate.state;

import dev.koru.count.CohortCounts;
import dev.koru.count.RobotGauge;
import dev.koru.gate.experiment.Observations;
import java.util.BitSet;

/**
 * Infers each cohort's declared warm-up from the models that its robots report. A replica that is cut off from the leader
 * still acts on alarms, but lacks the later stages, swaps and probes.
 */
final class WarmUpTracker {
    private final Observations observations;
    private final long warmUpMillis;

    /** The cohorts whose reporting robots last ran only other models. */
    private final BitSet oldModelCohorts = new BitSet();

    // By cohort, for its latest switch to the candidate.
    private final int[] peakRobotCounts;
    private final long[] switchEndTimesMillis;
    private final long[] warmUpEndTimesMillis;

    WarmUpTracker(Observations observations) {
        this.observations = observations;
        warmUpMillis = observations.getLayout().getSpec().getWarmUpMillis();
        peakRobotCounts = new int[observations.getLayout().getCohortCount()];
        switchEndTimesMillis = new long[peakRobotCounts.length];
        warmUpEndTimesMillis = new long[peakRobotCounts.length];
        observations.getLayout().streamCohorts().forEach(this::updateCohort);
    }

    boolean isWarmingUp(int cohort) {
        return warmUpMillis > 0 && observations.getTimeMillis() < warmUpEndTimesMillis[cohort];
    }

    void updateCohort(int cohort) {
        CohortCounts counts = observations.getCohort(cohort);
        if (warmUpMillis == 0 || !counts.isKnown() || counts.getRobotCount(RobotGauge.REPORTING) == 0) {
            return;
        }
        long nowMillis = observations.getTimeMillis();
        int robotCount = observations.getCandidate(cohort).getRobotCount(RobotGauge.REPORTING);
        if (robotCount > 0 && oldModelCohorts.get(cohort)) {
            peakRobotCounts[cohort] = 0;
            switchEndTimesMillis[cohort] = nowMillis + Assignments.MAX_SWITCH_MILLIS;
        }
        oldModelCohorts.set(cohort, robotCount == 0);
        if (robotCount > peakRobotCounts[cohort] && nowMillis < switchEndTimesMillis[cohort]) {
            peakRobotCounts[cohort] = robotCount;
            warmUpEndTimesMillis[cohort] = nowMillis + warmUpMillis;
        }
    }
}
