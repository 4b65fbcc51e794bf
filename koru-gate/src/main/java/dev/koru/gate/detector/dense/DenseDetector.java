package dev.koru.gate.detector.dense;

import dev.koru.count.MetricSums;
import dev.koru.gate.design.Layout;
import dev.koru.gate.design.Tolerances;
import dev.koru.gate.experiment.DenseArms;
import dev.koru.gate.experiment.DenseBaselines;
import dev.koru.gate.state.Assignments.Arm;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.MetricDefinition;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Raises an anomaly when one dense metric of the cohorts on the candidate falls away from their last minutes, in a pooled
 * scope. It is a CUSUM whose allowance and threshold follow the noise of the last hour.
 */
final class DenseDetector {
    private static final int MIN_SAMPLE_COUNT = 12;
    private static final int NOISE_SAMPLE_COUNT = 360;

    /** The standard deviation of a normal variable over its mean magnitude. */
    private static final double DEVIATION_FACTOR = 1.25;

    private static final double ALLOWANCE_DEVIATIONS = 1.5;
    private static final double THRESHOLD_DEVIATIONS = 8;

    /** Per interval, the decay of the sums that show which sites share a change. */
    private static final float DECAY = 0.7f;

    /** A change in the fleet of this severity that starts no probe is judged again once most dips in demand have ended. */
    private static final double MIN_DEFERRED_SEVERITY = 0.5;

    static final long DEFERRAL_MILLIS = 2_400_000;

    /** Robots may need this long after their assignment to switch and to resume their work. */
    private static final long SWITCH_PAUSE_MILLIS = 30_000;

    private static final class State {
        int sampleCount;

        /** The mean magnitude of the relative change, times the square root of the number of cohorts. */
        double noise;

        double score;
        final ArmSums candidate = new ArmSums();
        final ArmSums control = new ArmSums();

        ArmSums getSums(Arm arm) {
            return arm == Arm.CANDIDATE ? candidate : control;
        }
    }

    /** The sums of one arm in the current interval, and in the run of intervals since the score was last 0. */
    private static final class ArmSums {
        double intervalObserved;
        double intervalExpected;
        double earlierObserved;
        double earlierExpected;
        double runEventCount;
        int cohortCount;

        void addCohort(double observed, double expected, double eventCount) {
            runEventCount += eventCount;
            intervalObserved += observed;
            intervalExpected += expected;
            cohortCount++;
        }

        DenseChange getRunChange() {
            return new DenseChange(
                    earlierObserved + intervalObserved, earlierExpected + intervalExpected, runEventCount);
        }

        double getRunRatio() {
            return getRunChange().getRatio();
        }

        void startInterval(boolean runContinues) {
            earlierObserved = runContinues ? earlierObserved + intervalObserved : 0;
            earlierExpected = runContinues ? earlierExpected + intervalExpected : 0;
            runEventCount = runContinues ? runEventCount : 0;
            intervalObserved = 0;
            intervalExpected = 0;
            cohortCount = 0;
        }
    }

    private final RolloutContext context;
    private final Consumer<Finding> reporter;
    private final Layout layout;
    private final int metric;
    private final int metricId;
    private final DenseBaselines denseBaselines;
    private final MetricDefinition definition;
    private final State[] states;

    /** By cohort, the indexes in {@link #states} of its hardware revision and its task. */
    private final int[] classIndexes;

    // By cohort, at the start of the interval. The baseline is 0 if the cohort was not wholly on the candidate.
    private final double[] numerators;
    private final double[] denominators;
    private final double[] baselines;

    // By cohort, the decaying sums of the last intervals.
    private final float[] decayingObserved;
    private final float[] decayingExpected;

    private @Nullable DenseSnapshot deferredSnapshot;

    DenseDetector(RolloutContext context, Consumer<Finding> reporter, int metric) {
        this.context = context;
        this.reporter = reporter;
        this.metric = metric;
        layout = context.layout;
        definition = layout.getMetric(metric);
        metricId = definition.getId();
        denseBaselines = context.observations.getDenseBaselines(metric);
        states = IntStream.range(layout.getFirstPooledScope(), layout.getScopeCount())
                .mapToObj(scope -> new State())
                .toArray(State[]::new);
        classIndexes = layout.streamCohorts()
                .flatMap(cohort -> Arrays.stream(layout.getPooledScopes(cohort), 0, 2))
                .map(scope -> scope - layout.getFirstPooledScope())
                .toArray();
        numerators = new double[layout.getCohortCount()];
        denominators = new double[numerators.length];
        baselines = new double[numerators.length];
        decayingObserved = new float[numerators.length];
        decayingExpected = new float[numerators.length];
    }

    /** Scores the interval that ends now. {@code arms} has the model of each cohort, or {@link Arm#NONE} to skip it. */
    void finishInterval(Arm[] arms) {
        for (int cohort = 0; cohort < arms.length; cohort++) {
            boolean pausing = metricId == BuiltInMetrics.WORKING_SHARE
                    && context.assignments.getMillisSinceSwitch(cohort) < SWITCH_PAUSE_MILLIS;
            addCohort(cohort, pausing ? Arm.NONE : arms[cohort]);
        }
        // The fleet comes first. Its probe is smaller than that of a class, and has more members.
        boolean fleetSuspected = false;
        for (int scope = layout.getFleetScope(); scope >= layout.getFirstPooledScope(); scope--) {
            State state = states[scope - layout.getFirstPooledScope()];
            if (updateScore(state) && isWorthProbing(scope, state, arms)) {
                if (!fleetSuspected) {
                    reporter.accept(Finding.ofAnomaly(scope, metric, state.candidate.getRunRatio(), 1));
                }
                fleetSuspected |= scope == layout.getFleetScope();
                state.score = 0;
            }
        }
        if (fleetSuspected) {
            deferredSnapshot = null;
        } else if (deferredSnapshot == null) {
            deferredSnapshot = isWorthDeferring() ? new DenseSnapshot(context, metric) : null;
        } else if (deferredSnapshot.getAgeMillis() >= DEFERRAL_MILLIS) {
            judgeDeferredChange(deferredSnapshot, arms);
            deferredSnapshot = null;
        }
        for (State state : states) {
            state.candidate.startInterval(state.score > 0);
            state.control.startInterval(state.score > 0);
        }
    }

    private void addCohort(int cohort, Arm arm) {
        MetricSums sums = context.observations.getSums(cohort);
        double numerator = sums.getNumerator(metricId);
        double denominator = sums.getDenominator(metricId);
        double addedDenominator = denominator - denominators[cohort];
        double observed = numerator - numerators[cohort];
        double expected = addedDenominator * baselines[cohort];
        numerators[cohort] = numerator;
        denominators[cohort] = denominator;
        baselines[cohort] = arm == Arm.NONE ? 0 : denseBaselines.getRecentValue(cohort);
        decayingObserved[cohort] = DECAY * decayingObserved[cohort] + (float) (expected > 0 ? observed : 0);
        decayingExpected[cohort] = DECAY * decayingExpected[cohort] + (float) expected;
        if (arm != Arm.NONE && expected > 0) {
            double eventCount = DenseArms.countEvents(definition, addedDenominator, expected);
            states[classIndexes[2 * cohort]].getSums(arm).addCohort(observed, expected, eventCount);
            states[classIndexes[2 * cohort + 1]].getSums(arm).addCohort(observed, expected, eventCount);
            states[states.length - 1].getSums(arm).addCohort(observed, expected, eventCount);
        }
    }

    /** Returns whether the score is above its threshold. */
    private boolean updateScore(State state) {
        if (state.candidate.cohortCount == 0) {
            return false;
        }
        int sign = Tolerances.getHarmSign(definition);
        double worsening = sign * (state.candidate.intervalObserved / state.candidate.intervalExpected - 1);
        double deviation = DEVIATION_FACTOR * state.noise / Math.sqrt(state.candidate.cohortCount);
        double allowance =
                Math.max(Math.abs(Tolerances.getToleratedRatio(definition) - 1), ALLOWANCE_DEVIATIONS * deviation);
        state.score = state.sampleCount < MIN_SAMPLE_COUNT ? 0 : Math.max(0, state.score + worsening - allowance);
        state.sampleCount = Math.min(NOISE_SAMPLE_COUNT, state.sampleCount + 1);
        state.noise += (Math.abs(worsening) * Math.sqrt(state.candidate.cohortCount) - state.noise) / state.sampleCount;
        return state.score > THRESHOLD_DEVIATIONS * deviation;
    }

    private boolean isWorthProbing(int scope, State state, Arm[] arms) {
        int sign = Tolerances.getHarmSign(definition);
        double ratio = state.candidate.getRunRatio();
        // A change in demand reaches the controls too.
        if (10 * state.control.cohortCount >= state.candidate.cohortCount
                && 2 * sign * (state.control.getRunRatio() - 1) > sign * (ratio - 1)) {
            return false;
        }
        if (!state.candidate.getRunChange().isBeyondCountingNoise()) {
            return false;
        }
        boolean fleet = scope == layout.getFleetScope();
        Collection<DenseChange> sites =
                sumSites(scope, arms, cohort -> new DenseChange(decayingObserved[cohort], decayingExpected[cohort], 0));
        // In a large fleet a probe switches few of the cohorts, so any change is worth one.
        boolean cheap = fleet
                && sites.size() >= DenseDemandFilter.MIN_STEADY_SITE_COUNT
                && state.candidate.cohortCount >= 2 * DenseProbeBudget.COHORT_COUNT;
        return (cheap || DenseDemandFilter.isBeyondLocalDemand(definition, ratio, fleet, sites))
                && DenseProbeBudget.allowsProbe(context, Finding.ofAnomaly(scope, metric, ratio, 1), false);
    }

    private boolean isWorthDeferring() {
        DenseChange change = states[states.length - 1].candidate.getRunChange();
        return context.stage.getSchedule().isLast()
                && DenseChange.computeSeverity(definition, change.getRatio()) > MIN_DEFERRED_SEVERITY
                && change.isBeyondCountingNoise();
    }

    private void judgeDeferredChange(DenseSnapshot snapshot, Arm[] arms) {
        Collection<DenseChange> sites = sumSites(layout.getFleetScope(), arms, snapshot::computeChange);
        DenseChange change = sites.stream().reduce(DenseChange.NONE, DenseChange::add);
        Finding anomaly = Finding.ofAnomaly(layout.getFleetScope(), metric, change.getRatio(), 1);
        if (change.isBeyondCountingNoise()
                && DenseDemandFilter.isBeyondLocalDemand(definition, change.getRatio(), true, sites)
                && DenseProbeBudget.allowsProbe(context, anomaly, true)) {
            reporter.accept(anomaly);
        }
    }

    private Collection<DenseChange> sumSites(int scope, Arm[] arms, IntFunction<DenseChange> changes) {
        IntStream cohorts = Arrays.stream(layout.getMembers(scope))
                .filter(cohort -> arms[cohort] == Arm.CANDIDATE && baselines[cohort] > 0);
        return DenseChange.sumSites(layout, cohorts, changes).values();
    }
}
