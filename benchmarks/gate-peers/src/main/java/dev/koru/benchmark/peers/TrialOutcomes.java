package dev.koru.benchmark.peers;

import dev.koru.simulator.evaluation.SampleStatistics;
import dev.koru.simulator.evaluation.TrialResult;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** The trials of one scenario. Each has the outcome of the gate, followed by that of each peer. */
record TrialOutcomes(List<List<Outcome>> trials) {

    /** What the gate or a peer did in one trial. The delay and the excess of a miss are infinite. */
    record Outcome(boolean rolledBack, double delaySeconds, double excessIncidents) {
        static Outcome createMiss(boolean rolledBack) {
            return new Outcome(rolledBack, Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);
        }

        static Outcome fromGateResult(TrialResult result) {
            TrialResult.Harm harm = result.harm();
            return harm == null || harm.escaped()
                    ? createMiss(!result.rollbacks().isEmpty())
                    : new Outcome(!result.rollbacks().isEmpty(), harm.detectionSeconds(), harm.excessIncidents());
        }

        boolean isMiss() {
            return Double.isInfinite(excessIncidents);
        }
    }

    static TrialOutcomes poolScenarios(Collection<TrialOutcomes> scenarios) {
        return new TrialOutcomes(scenarios.stream()
                .flatMap(scenario -> scenario.trials().stream())
                .toList());
    }

    int countTrials(int judgeIndex, Predicate<Outcome> condition) {
        return (int) trials.stream()
                .map(trial -> trial.get(judgeIndex))
                .filter(condition)
                .count();
    }

    @Nullable
    Double computeMedian(int judgeIndex, ToDoubleFunction<Outcome> measure) {
        return SampleStatistics.computeQuantile(trials, trial -> measure.applyAsDouble(trial.get(judgeIndex)), 0.5);
    }
}
