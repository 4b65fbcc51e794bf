package dev.koru.simulator.evaluation;

import dev.koru.count.history.FleetHistory;
import dev.koru.simulator.fleet.FleetModel;
import dev.koru.simulator.fleet.Sampling;
import dev.koru.simulator.scenario.Checks;
import dev.koru.simulator.scenario.Scenario;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Runs trials in parallel on the caller's fork-join pool. The results depend only on the seed and the counts.
 *
 * <p>A history costs much more than a trial, so {@code trialsPerFleet} trials share a fleet and its history. Each trial
 * has its own plan, drift, faulty robots and events.
 *
 * @param progress called after each trial, from any thread
 */
public record TrialRunner(long seed, int trialCount, int trialsPerFleet, Runnable progress) {
    private static final int MAX_TRIAL_COUNT = 1_000_000;

    public TrialRunner {
        Checks.requireRange("the trial count", trialCount, 1, MAX_TRIAL_COUNT);
        Checks.requireRange("the number of trials per fleet", trialsPerFleet, 1, MAX_TRIAL_COUNT);
    }

    /** Returns a runner with the same counts whose trials are independent of this one's. */
    public TrialRunner deriveRunner(String streamName) {
        return new TrialRunner(Sampling.deriveSeed(seed, streamName, 0), trialCount, trialsPerFleet, progress);
    }

    /** Returns the results of each scenario. Scenarios that differ only in the rollout share their histories. */
    public <T> List<List<T>> runTrials(List<Scenario> scenarios, Function<TrialSetup, T> trial) {
        return runFleets(scenarios, fleet -> {
            FleetHistory history = Histories.createHistory(fleet);
            return run -> trial.apply(new TrialSetup(run, history));
        });
    }

    /** Runs the fleets and runs of {@link #runTrials} without simulating their histories. */
    public <T> List<List<T>> runWithoutHistory(List<Scenario> scenarios, Function<FleetModel, T> trial) {
        return runFleets(scenarios, fleet -> trial);
    }

    private <T> List<List<T>> runFleets(
            List<Scenario> scenarios, Function<FleetModel, Function<FleetModel, T>> trialFactory) {
        int fleetCount = (trialCount + trialsPerFleet - 1) / trialsPerFleet;
        List<List<List<T>>> resultsByFleet = IntStream.range(0, fleetCount)
                .parallel()
                .mapToObj(fleetIndex -> runFleet(fleetIndex, scenarios, trialFactory))
                .toList();
        return IntStream.range(0, scenarios.size())
                .mapToObj(index -> resultsByFleet.stream()
                        .flatMap(results -> results.get(index).stream())
                        .toList())
                .toList();
    }

    private <T> List<List<T>> runFleet(
            int fleetIndex, List<Scenario> scenarios, Function<FleetModel, Function<FleetModel, T>> trialFactory) {
        Map<List<Object>, Function<FleetModel, T>> trials = new HashMap<>();
        List<List<T>> results = new ArrayList<>();
        for (Scenario scenario : scenarios) {
            FleetModel fleet = FleetModel.create(scenario, Sampling.deriveSeed(seed, "fleet", fleetIndex));
            List<Object> historyKey = Arrays.asList(
                    scenario.fleet(),
                    scenario.metrics(),
                    scenario.evaluation().trace(),
                    scenario.evaluation().field(),
                    scenario.rates(),
                    scenario.nuisance(),
                    scenario.history(),
                    scenario.evaluation().historySource());
            Function<FleetModel, T> trial = trials.computeIfAbsent(historyKey, key -> trialFactory.apply(fleet));
            results.add(IntStream.range(
                            fleetIndex * trialsPerFleet, Math.min(trialCount, (fleetIndex + 1) * trialsPerFleet))
                    .parallel()
                    .mapToObj(trialIndex -> {
                        T result = trial.apply(fleet.deriveTrial(trialIndex));
                        progress.run();
                        return result;
                    })
                    .toList());
        }
        return results;
    }
}
