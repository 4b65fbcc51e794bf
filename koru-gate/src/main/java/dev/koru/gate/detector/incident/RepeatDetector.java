package dev.koru.gate.detector.incident;

import dev.koru.gate.design.Baselines;
import dev.koru.gate.design.Layout;
import dev.koru.gate.detector.Cusum;
import dev.koru.gate.detector.FindingBuffer;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.ScopeMapping;
import java.util.stream.IntStream;

/**
 * A slow detector of the repeats in each pooled scope: the events that the distinct filter drops. The others miss a candidate
 * that is far worse on one or two robots of each cohort, because in one cohort that looks like faulty hardware.
 */
final class RepeatDetector {
    /** The repeats per window that faulty robots may add to any scope. */
    private static final double FAULTY_ROBOT_REPEAT_COUNT = 3;

    /** The counts of one scope and metric in this window, and in the run of windows since the score was last 0. */
    private static final class State {
        double countedCount;
        double expectedCountedCount;
        double repeatCount;
        double expectedRepeatCount;
        double score;
        double runCount;
        double runExpectedCount;

        void resetScore() {
            score = 0;
            runCount = 0;
            runExpectedCount = 0;
        }

        /** A rise on all robots raises the counted events as much as the repeats, and is left to the other detectors. */
        void finishWindow() {
            double level =
                    (countedCount + Baselines.PRIOR_EVENT_COUNT) / (expectedCountedCount + Baselines.PRIOR_EVENT_COUNT);
            score += WindowCusum.scoreWindow(
                    repeatCount, Math.max(1, level) * expectedRepeatCount + FAULTY_ROBOT_REPEAT_COUNT);
            runCount += countedCount + repeatCount;
            runExpectedCount += expectedCountedCount + expectedRepeatCount;
            countedCount = 0;
            expectedCountedCount = 0;
            repeatCount = 0;
            expectedRepeatCount = 0;
        }
    }

    private final RolloutContext context;
    private final FindingBuffer findingBuffer;
    private final Layout layout;
    private final State[] states;

    RepeatDetector(RolloutContext context, FindingBuffer findingBuffer) {
        this.context = context;
        this.findingBuffer = findingBuffer;
        layout = context.layout;
        states = IntStream.range(
                        0, (layout.getScopeCount() - layout.getFirstPooledScope()) * layout.getIncidentMetricCount())
                .mapToObj(index -> new State())
                .toArray(State[]::new);
    }

    void inheritScores(RepeatDetector previous, ScopeMapping mapping) {
        mapping.copyPooledScopes(previous.states, states, layout.getIncidentMetricCount());
    }

    /** Adds an event that passed the debounce. */
    void addEvent(int cohort, int metric, boolean counted) {
        int[] scopes = layout.getScopes(cohort);
        for (int position = Layout.FIRST_POOLED_POSITION; position < scopes.length; position++) {
            State state = getState(scopes[position], metric);
            state.countedCount += counted ? 1 : 0;
            state.repeatCount += counted ? 0 : 1;
        }
    }

    /** Adds the counted events that {@code cohort} should have had in this window. */
    void addExpectedEvents(int cohort, int metric, double count) {
        double repeatCount = count * (context.baselines.getDebouncedRatio(metric, cohort) - 1);
        int[] scopes = layout.getScopes(cohort);
        for (int position = Layout.FIRST_POOLED_POSITION; position < scopes.length; position++) {
            State state = getState(scopes[position], metric);
            state.expectedCountedCount += count;
            state.expectedRepeatCount += repeatCount;
        }
    }

    void resetScore(int pooledScope, int metric) {
        getState(pooledScope, metric).resetScore();
    }

    void finishWindow() {
        for (int scope : layout.listPooledScopes()) {
            for (int metric = 0; metric < layout.getIncidentMetricCount(); metric++) {
                State state = getState(scope, metric);
                state.finishWindow();
                if (state.score >= Cusum.THRESHOLD && state.runExpectedCount > 0 && !layout.isAvailability(metric)) {
                    findingBuffer.add(Finding.ofAnomaly(scope, metric, state.runCount, state.runExpectedCount));
                }
                if (state.score <= 0 || state.score >= Cusum.THRESHOLD) {
                    state.resetScore();
                }
            }
        }
    }

    private State getState(int pooledScope, int metric) {
        return states[(pooledScope - layout.getFirstPooledScope()) * layout.getIncidentMetricCount() + metric];
    }
}
