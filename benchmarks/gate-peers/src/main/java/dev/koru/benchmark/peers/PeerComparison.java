package dev.koru.benchmark.peers;

import dev.koru.benchmark.peers.ComparisonReport.FalseRollbacks;
import dev.koru.simulator.evaluation.GateTrial;
import dev.koru.simulator.evaluation.TrialRunner;
import dev.koru.simulator.scenario.Checks;
import dev.koru.simulator.scenario.Scenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tunes the peers, then runs them and the gate on the same new fleets and harms. Peers spend their whole error rate on
 * their stages and on the metrics that the harmful scenarios can change. The gate runs each scenario as written.
 *
 * @param goodScenarios by name; the peers are tuned on the first
 * @param stageDurations the peers' schedule
 * @param goodTrialCount the peers' trials of the first good scenario, for tuning and again for measuring; each has its own fleet
 * @param runner runs all other trials that are measured
 */
public record PeerComparison(
        Map<String, Scenario> goodScenarios,
        Map<String, Scenario> harmfulScenarios,
        List<Duration> stageDurations,
        int goodTrialCount,
        TrialRunner runner) {
    private static final int MIN_GOOD_TRIAL_COUNT = 200;
    /** The number of good tuning trials for each harmful one. */
    private static final int GOOD_TRIALS_PER_HARM = 4;

    public PeerComparison {
        Checks.require(
                goodTrialCount >= MIN_GOOD_TRIAL_COUNT,
                "tuning to 1% needs at least " + MIN_GOOD_TRIAL_COUNT + " good trials");
        Checks.require(
                !stageDurations.isEmpty()
                        && stageDurations.stream().allMatch(stage -> stage.toMinutes() >= 1 && stage.toDays() < 7),
                "the peers' stages, or evaluation.stage_holds of the good scenario, must be durations from 1m to below 7d");
        goodScenarios.forEach((name, scenario) -> checkScenario(name, scenario, stageDurations.size(), false));
        harmfulScenarios.forEach((name, scenario) -> checkScenario(name, scenario, stageDurations.size(), true));
    }

    /** One run of a scenario, with the outcome of each tuned peer. */
    private record PeerRun(List<String> drawnGroups, List<Outcome> outcomes) {}

    /** Returns the number of calls of the runner's {@code progress}. */
    public static int countTrials(int goodScenarioCount, int harmfulScenarioCount, int goodTrialCount, int trialCount) {
        return 2 * goodTrialCount
                + countHarmfulTuningTrials(goodTrialCount, harmfulScenarioCount) * harmfulScenarioCount
                + trialCount * (2 * (goodScenarioCount + harmfulScenarioCount) - 1);
    }

    public ComparisonReport runComparison() {
        PeerRollout rollout = new PeerRollout(stageDurations, listHarmedMetrics());
        Map<String, Scenario> scenarios = new LinkedHashMap<>(goodScenarios);
        scenarios.putAll(harmfulScenarios);
        List<String> names = List.copyOf(scenarios.keySet());
        List<Scenario> all = List.copyOf(scenarios.values());
        List<TunedPeer> peers = new PeerTuner(rollout, all.get(0), createRunner("good tuning", goodTrialCount))
                .tunePeers(
                        List.copyOf(harmfulScenarios.values()),
                        createRunner(
                                "harmful tuning", countHarmfulTuningTrials(goodTrialCount, harmfulScenarios.size())));
        List<List<PeerRun>> peerRuns = new ArrayList<>();
        peerRuns.addAll(runPeers(createRunner("good", goodTrialCount), all.subList(0, 1), rollout, peers));
        peerRuns.addAll(runPeers(runner, all.subList(1, all.size()), rollout, peers));
        List<List<Outcome>> gateRuns =
                runner.runTrials(all, setup -> Outcome.fromGateResult(GateTrial.runTrial(setup)));

        List<ComparisonReport.Entry> entries = new ArrayList<>();
        entries.add(createEntry(null, names, gateRuns, gateRuns, peerRuns));
        for (TunedPeer peer : peers) {
            Function<PeerRun, Outcome> getOutcome = run -> run.outcomes().get(peers.indexOf(peer));
            List<List<Outcome>> outcomes = peerRuns.stream()
                    .map(runs -> runs.stream().map(getOutcome).toList())
                    .toList();
            entries.add(createEntry(peer, names, outcomes, gateRuns, peerRuns));
        }
        return new ComparisonReport(entries);
    }

    /** All lists are by scenario and trial. {@code peer} is null for the gate. */
    private ComparisonReport.Entry createEntry(
            @Nullable TunedPeer peer,
            List<String> names,
            List<List<Outcome>> outcomes,
            List<List<Outcome>> gateOutcomes,
            List<List<PeerRun>> peerRuns) {
        Map<String, FalseRollbacks> falseRollbacks = new LinkedHashMap<>();
        Map<String, List<HarmfulTrial>> trialsByGroup = new TreeMap<>();
        for (int scenario = 0; scenario < names.size(); scenario++) {
            String name = names.get(scenario);
            List<Outcome> trials = outcomes.get(scenario);
            if (goodScenarios.containsKey(name)) {
                falseRollbacks.put(name, new FalseRollbacks(trials.size(), (int)
                        trials.stream().filter(Outcome::rolledBack).count()));
                continue;
            }
            for (int index = 0; index < trials.size(); index++) {
                HarmfulTrial trial = new HarmfulTrial(gateOutcomes.get(scenario).get(index), trials.get(index));
                Stream.concat(
                                Stream.of(ComparisonReport.ALL_HARMS, name).limit(harmfulScenarios.size()),
                                peerRuns.get(scenario).get(index).drawnGroups().stream())
                        .forEach(group -> trialsByGroup
                                .computeIfAbsent(group, key -> new ArrayList<>())
                                .add(trial));
            }
        }
        Map<String, ComparisonReport.Harms> harms = new LinkedHashMap<>();
        trialsByGroup.forEach((group, trials) -> harms.put(group, HarmfulTrial.summarizeTrials(trials)));
        return peer == null
                ? new ComparisonReport.Entry("koru", null, falseRollbacks, harms, List.of())
                : new ComparisonReport.Entry(
                        peer.name(), peer.tuningRate(), falseRollbacks, harms, peer.describeRules());
    }

    private static List<List<PeerRun>> runPeers(
            TrialRunner runner, List<Scenario> scenarios, PeerRollout rollout, List<TunedPeer> peers) {
        Collection<Peer.Rule> rules = peers.stream()
                .flatMap(peer -> peer.choices().stream())
                .map(RuleSelector.Choice::rule)
                .distinct()
                .toList();
        return runner.runWithoutHistory(scenarios, model -> {
            PeerTrial trial = PeerTrial.runTrial(model, rollout, rules);
            return new PeerRun(
                    HarmfulTrial.listDrawnGroups(model),
                    peers.stream().map(peer -> peer.judgeTrial(trial)).toList());
        });
    }

    private static int countHarmfulTuningTrials(int goodTrialCount, int scenarioCount) {
        return Math.max(1, goodTrialCount / GOOD_TRIALS_PER_HARM / scenarioCount);
    }

    private TrialRunner createRunner(String streamName, int trialCount) {
        return new TrialRunner(runner.deriveRunner(streamName).seed(), trialCount, 1, runner.progress());
    }

    private List<Integer> listHarmedMetrics() {
        long mask = 0;
        for (Scenario scenario : harmfulScenarios.values()) {
            var metrics = scenario.createMetricTable();
            List<String> names = scenario.effects().stream()
                    .flatMap(effect -> effect.metrics().stream())
                    .toList();
            mask |= metrics.getEventMask() & (scenario.evaluation().drawnHarm() == null ? metrics.toMask(names) : -1);
        }
        Checks.require(mask != 0, "the harmful scenarios must change an incident metric");
        return BitSet.valueOf(new long[] {mask}).stream().boxed().toList();
    }

    private static void checkScenario(String name, Scenario scenario, int stageCount, boolean harmful) {
        Checks.require(
                scenario.countEvaluatedStages() >= stageCount,
                "%s has fewer stages than the peers' %d".formatted(name, stageCount));
        boolean hasHarm = !scenario.effects().isEmpty() || scenario.evaluation().drawnHarm() != null;
        Checks.require(hasHarm == harmful, name + " must have " + (harmful ? "an" : "no") + " effect");
    }
}
