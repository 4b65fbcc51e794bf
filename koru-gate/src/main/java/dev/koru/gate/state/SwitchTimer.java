package dev.koru.gate.state;

import dev.koru.count.RobotGauge;
import dev.koru.gate.experiment.Observations;
import java.util.Arrays;
import java.util.BitSet;

/** Measures how long cohorts take to start the candidate. Each replica keeps its own. */
public final class SwitchTimer {
    private static final double SWITCHED_SHARE = 0.8;
    private static final int SAMPLE_COUNT = 16;
    private static final long INITIAL_MILLIS = 2000;

    /** A longer time includes a download, or robots that were switched off. */
    private static final long MAX_MILLIS = 600_000;

    private final Observations observations;
    private final Assignments assignments;

    /** The cohorts that have been seen on the old model since their last measurement. */
    private final BitSet unswitchedCohorts = new BitSet();

    private final long[] samples = new long[SAMPLE_COUNT];
    private long sampleCount;

    SwitchTimer(Observations observations, Assignments assignments) {
        this.observations = observations;
        this.assignments = assignments;
    }

    /** Must be called when the assignment or the reporting robots of {@code cohort} change. */
    public void updateCohort(int cohort) {
        int reportingCount = observations.getCohort(cohort).getRobotCount(RobotGauge.REPORTING);
        int candidateCount = observations.getCandidate(cohort).getRobotCount(RobotGauge.REPORTING);
        if (reportingCount > 0 && candidateCount == 0) {
            unswitchedCohorts.set(cohort);
        } else if (unswitchedCohorts.get(cohort)
                && candidateCount >= SWITCHED_SHARE * Math.max(1, reportingCount)
                && assignments.isOnCandidate(cohort)) {
            unswitchedCohorts.clear(cohort);
            if (assignments.getMillisSinceSwitch(cohort) <= MAX_MILLIS) {
                samples[(int) (sampleCount++ % SAMPLE_COUNT)] = assignments.getMillisSinceSwitch(cohort);
            }
        }
    }

    /** Returns the median of the latest measurements. */
    public long getSwitchMillis() {
        long[] sorted = Arrays.copyOf(samples, (int) Math.min(SAMPLE_COUNT, sampleCount));
        Arrays.sort(sorted);
        return sorted.length == 0 ? INITIAL_MILLIS : sorted[sorted.length / 2];
    }
}
