package dev.koru.gate.state;

import dev.koru.count.RobotGauge;
import dev.koru.gate.design.Baselines;
import dev.koru.gate.experiment.Observations;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToDoubleFunction;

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

    /** The baselines of one metric, by cohort, that applied until {@code endMillis}. */
    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    private record ReplacedRates(int metric, long endMillis, double[] rates) {}

    public final WorkLog workLog;
    private final List<ReplacedRates> replacedRates = new ArrayList<>();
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

    /** Keeps the present baselines of {@code metric}, which are about to follow a large rise on the old model. */
    public void keepRates(int metric, Baselines baselines) {
        replacedRates.add(new ReplacedRates(
                metric,
                observations.getTimeMillis(),
                observations
                        .getLayout()
                        .streamCohorts()
                        .mapToDouble(cohort -> baselines.getRate(metric, cohort))
                        .toArray()));
    }

    /** Returns, by cohort, the baselines for a chart that begins at {@code startMillis}. They include no large rise that followed. */
    public IntToDoubleFunction getRates(int metric, long startMillis, Baselines baselines) {
        for (ReplacedRates replaced : replacedRates) {
            if (replaced.metric() == metric && replaced.endMillis() > startMillis) {
                return cohort -> replaced.rates()[cohort];
            }
        }
        return cohort -> baselines.getRate(metric, cohort);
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
