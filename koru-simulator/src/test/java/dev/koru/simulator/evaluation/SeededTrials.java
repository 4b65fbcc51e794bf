package dev.koru.simulator.evaluation;

import dev.koru.simulator.scenario.Scenario;
import dev.koru.simulator.scenario.ScenarioLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** Runs a file of {@code scenarios/gate} with the seeds from 1, each on a fleet of its own. */
final class SeededTrials {
    private SeededTrials() {}

    /** Returns the seeds up to {@code trialCount} with a {@code violation}. It stops after more than {@code maxCount}. */
    static List<Long> listViolatingSeeds(
            String scenarioName, int trialCount, int maxCount, Predicate<TrialResult> violation) {
        Scenario scenario = ScenarioLoader.load(Path.of("../scenarios/gate", scenarioName + ".yaml"));
        return LongStream.rangeClosed(1, trialCount)
                .filter(seed -> violation.test(runTrial(scenario, seed)))
                .limit(maxCount + 1L)
                .boxed()
                .toList();
    }

    private static TrialResult runTrial(Scenario scenario, long seed) {
        return new TrialRunner(seed, 1, 1, () -> {})
                .runTrials(List.of(scenario), GateTrial::runTrial)
                .get(0)
                .get(0);
    }
}
