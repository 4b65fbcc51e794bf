package dev.koru.gate.state;

import dev.koru.count.RobotGauge;
import dev.koru.gate.experiment.Observations;

/**
 * The working time behind charts and onsets. Unlike that of the rules, it has samples wherever robots switched, because an
 * interpolation across a switch would move working time between the models. No decision depends on it.
 */
public final class ChartLog {
    private static final long SWITCH_SAMPLE_INTERVAL_MILLIS = 2000;

    /** Which models the reporting robots of a cohort run. */
    private enum ModelMix {
        OLD,
        BOTH,
        CANDIDATE
    }

    public final WorkLog workLog;
    private final Observations observations;
    private final ModelMix[] mixes;

    ChartLog(Observations observations, Assignments assignments) {
        this.observations = observations;
        workLog = new WorkLog(observations, assignments);
        mixes = observations.getLayout().streamCohorts().mapToObj(this::readMix).toArray(ModelMix[]::new);
    }

    public void onRobotChange(int cohort) {
        workLog.startCohort(cohort);
        if (observations.getCohort(cohort).getRobotCount(RobotGauge.REPORTING) > 0
                && readMix(cohort) != mixes[cohort]) {
            workLog.recordSample(SWITCH_SAMPLE_INTERVAL_MILLIS);
            workLog.markSwitch();
            if (mixes[cohort] != ModelMix.BOTH) {
                workLog.deferWork(cohort, mixes[cohort] == ModelMix.OLD);
            }
            mixes[cohort] = readMix(cohort);
        }
    }

    /** {@code intervalMillis} applies while no robot switches. */
    public void recordSample(long intervalMillis) {
        workLog.recordSample(workLog.hasOpenSwitch() ? SWITCH_SAMPLE_INTERVAL_MILLIS : intervalMillis);
    }

    private ModelMix readMix(int cohort) {
        int candidateCount = observations.getCandidate(cohort).getRobotCount(RobotGauge.REPORTING);
        if (candidateCount == 0) {
            return ModelMix.OLD;
        }
        return candidateCount < observations.getCohort(cohort).getRobotCount(RobotGauge.REPORTING)
                ? ModelMix.BOTH
                : ModelMix.CANDIDATE;
    }
}
