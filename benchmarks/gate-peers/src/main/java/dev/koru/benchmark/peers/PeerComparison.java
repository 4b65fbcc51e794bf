package dev.koru.benchmark.peers;

import dev.koru.benchmark.peers.TrialOutcomes.Outcome;
import dev.koru.simulator.evaluation.TrialRunner;
import dev.koru.simulator.scenario.Checks;
import dev.koru.simulator.scenario.Scenario;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tunes the peers on a good scenario, then runs them and the gate on the same new trials. Peers spend their whole error
 * rate on takeovers in stage 1; the gate runs unchanged.
 *
 * @param otherGoodScenarios by name; they only measure false rollbacks, with the trial count of {@code harmfulRunner}
 * @param harmfulScenarios by onset and name; peers are tuned for each onset, and for all together
 */
public record PeerComparison(
        Scenario goodScenario,
        Map<String, Scenario> otherGoodScenarios,
        Map<String, Map<String, Scenario>> harmfulScenarios,
        TrialRunner goodRunner,
        TrialRunner harmfulRunner) {
    private static final int MIN_GOOD_TRIAL_COUNT = 200;
    private static final int MAX_HORIZON_SECONDS = 7 * 86_400;
    private static final int GATE_INDEX = 0;

    public PeerComparison {
        checkScenario("the good scenario", goodScenario, false);
        otherGoodScenarios.forEach((name, scenario) -> checkScenario(name, scenario, false));
        Checks.require(
                goodRunner.trialCount() >= MIN_GOOD_TRIAL_COUNT,
                "tuning to 1% needs at least " + MIN_GOOD_TRIAL_COUNT + " good trials");
        for (Map<String, Scenario> scenarios : harmfulScenarios.values()) {
            scenarios.forEach((name, scenario) -> {
                checkScenario(name, scenario, true);
                Checks.require(
                        PeerTrial.getHorizonSeconds(scenario) == PeerTrial.getHorizonSeconds(goodScenario),
                        name + " must have the evaluation.stage_holds of the good scenario");
            });
        }
    }

    public ComparisonReport runComparison() {
        List<TunedPeer> peers = tunePeers();
        List<Scenario> scenarios = Stream.concat(Stream.of(otherGoodScenarios), harmfulScenarios.values().stream())
                .flatMap(group -> group.values().stream())
                .toList();
        TrialOutcomes goodTrials =
                runTrials(goodRunner, List.of(goodScenario), peers).get(0);
        List<TrialOutcomes> trials = runTrials(harmfulRunner, scenarios, peers);
        Function<Scenario, TrialOutcomes> trialsByScenario = scenario -> trials.get(scenarios.indexOf(scenario));
        List<ComparisonReport.Entry> entries = new ArrayList<>();
        while (entries.size() <= peers.size()) {
            int index = entries.size();
            entries.add(new ComparisonReport.Entry(
                    index == GATE_INDEX ? "koru" : peers.get(index - 1).name(),
                    goodTrials.countTrials(index, Outcome::rolledBack),
                    mapValues(
                            otherGoodScenarios,
                            trialsByScenario.andThen(other -> other.countTrials(index, Outcome::rolledBack))),
                    mapValues(harmfulScenarios, group -> summarizeDelays(mapValues(group, trialsByScenario), index)),
                    index == GATE_INDEX ? List.of() : peers.get(index - 1).describeRules()));
        }
        return new ComparisonReport(
                goodRunner.trialCount(),
                harmfulRunner.trialCount(),
                PeerTrial.getHorizonSeconds(goodScenario),
                entries);
    }

    private List<TunedPeer> tunePeers() {
        PeerTuner tuner = new PeerTuner(goodScenario, goodRunner.deriveRunner("tuning"));
        List<TunedPeer> peers = new ArrayList<>();
        List<double[][]> allLogDelays = new ArrayList<>();
        harmfulScenarios.forEach((onset, scenarios) -> {
            List<double[][]> logDelays =
                    tuner.measureLogDelays(scenarios.values(), harmfulRunner.deriveRunner("tuning"));
            peers.addAll(tuner.tunePeers(onset, logDelays));
            allLogDelays.addAll(logDelays);
        });
        if (harmfulScenarios.size() > 1) {
            peers.addAll(tuner.tunePeers(String.join(" and ", harmfulScenarios.keySet()), allLogDelays));
        }
        return peers;
    }

    private static List<TrialOutcomes> runTrials(TrialRunner runner, List<Scenario> scenarios, List<TunedPeer> peers) {
        return PeerTrial.runTrials(runner, scenarios, trial -> listOutcomes(trial, peers)).stream()
                .map(TrialOutcomes::new)
                .toList();
    }

    private static List<Outcome> listOutcomes(PeerTrial trial, List<TunedPeer> peers) {
        return Stream.concat(
                        Stream.of(Outcome.fromGateResult(trial.gateTrial().finishTrial())),
                        peers.stream().map(peer -> trial.createOutcome(peer.computeDelay(trial))))
                .toList();
    }

    private static ComparisonReport.Delays summarizeDelays(Map<String, TrialOutcomes> trialsByName, int index) {
        Double mean = computeGeometricMean(trialsByName, index);
        Double gateMean = computeGeometricMean(trialsByName, GATE_INDEX);
        return new ComparisonReport.Delays(
                computeMedians(trialsByName, index, Outcome::delaySeconds),
                computeMedians(trialsByName, index, Outcome::excessIncidents),
                mapValues(trialsByName, trials -> trials.countTrials(index, Outcome::isMiss)),
                TrialOutcomes.poolScenarios(trialsByName.values()).computeMedian(index, Outcome::excessIncidents),
                mean,
                mean == null || gateMean == null ? null : mean / gateMean);
    }

    private static Map<String, @Nullable Double> computeMedians(
            Map<String, TrialOutcomes> trialsByName, int index, ToDoubleFunction<Outcome> measure) {
        Map<String, @Nullable Double> medians = new LinkedHashMap<>();
        trialsByName.forEach((name, trials) -> medians.put(name, trials.computeMedian(index, measure)));
        return medians;
    }

    private static @Nullable Double computeGeometricMean(Map<String, TrialOutcomes> trialsByName, int index) {
        double logSum = 0;
        for (TrialOutcomes trials : trialsByName.values()) {
            Double median = trials.computeMedian(index, Outcome::delaySeconds);
            if (median == null) {
                return null;
            }
            logSum += Math.log(median);
        }
        return Math.exp(logSum / trialsByName.size());
    }

    private static <T, R> Map<String, R> mapValues(Map<String, T> map, Function<T, R> function) {
        Map<String, R> result = new LinkedHashMap<>();
        map.forEach((key, value) -> result.put(key, function.apply(value)));
        return result;
    }

    private static void checkScenario(String name, Scenario scenario, boolean harmful) {
        long horizonSeconds = scenario.evaluation().stageHolds().isEmpty()
                ? 0
                : scenario.evaluation().stageHolds().get(0).toSeconds();
        Checks.require(
                horizonSeconds >= 60
                        && horizonSeconds <= MAX_HORIZON_SECONDS
                        && Objects.equals(scenario.evaluation().lastStage(), 1),
                name
                        + " must set evaluation.last_stage to 1 and evaluation.stage_holds to a duration between 1m and 7d");
        Checks.require(
                scenario.effects().isEmpty() != harmful, name + " must have " + (harmful ? "an" : "no") + " effect");
    }
}
