package dev.koru.benchmark.peers;

import dev.koru.benchmark.peers.RuleSelector.Choice;
import dev.koru.simulator.evaluation.TrialRunner;
import dev.koru.simulator.fleet.FleetModel;
import dev.koru.simulator.scenario.Scenario;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tunes every peer to several false rollback rates. The thresholds to try are the largest statistics of good trials. */
final class PeerTuner {
    /** The name of the peer that may select the rules of all others. */
    private static final String COMBINED_NAME = "combined";
    /** Selecting among hundreds of rules overfits, so these bracket 1% on new trials (journal/gate-peers.md). */
    private static final List<Double> TUNING_RATES = List.of(0.002, 0.0035, 0.005, 0.007, 0.01, 0.02);

    private final PeerRollout rollout;
    private final List<Peer.Rule> rules;

    /** The largest statistic of each rule, by good trial. */
    private final List<double[]> maxima;

    private final List<double[]> thresholdsByRule;

    PeerTuner(PeerRollout rollout, Scenario goodScenario, TrialRunner runner) {
        this.rollout = rollout;
        rules = Stream.of(Peer.values())
                .flatMap(peer -> peer.listRules(rollout.stageDurations().size()).stream())
                .toList();
        maxima = runner.runWithoutHistory(List.of(goodScenario), this::computeMaxima)
                .get(0);
        thresholdsByRule = IntStream.range(0, rules.size())
                .mapToObj(this::selectThresholds)
                .toList();
    }

    /** Returns the tunings with the least mean {@linkplain PeerTrial#computeLoss loss} in {@code harmfulScenarios}. */
    List<TunedPeer> tunePeers(List<Scenario> harmfulScenarios, TrialRunner runner) {
        List<double[][]> losses = runner.runWithoutHistory(harmfulScenarios, this::computeLosses).stream()
                .flatMap(List::stream)
                .toList();
        Map<String, List<Choice>> choicesByPeer = new LinkedHashMap<>();
        for (int rule = 0; rule < rules.size(); rule++) {
            List<Choice> choices = choicesByPeer.computeIfAbsent(
                    rules.get(rule).peer().name().toLowerCase(Locale.ROOT), name -> new ArrayList<>());
            for (int threshold = 0; threshold < thresholdsByRule.get(rule).length; threshold++) {
                choices.add(createChoice(rule, threshold, losses));
            }
        }
        choicesByPeer.put(
                COMBINED_NAME,
                choicesByPeer.values().stream().flatMap(List::stream).toList());
        List<TunedPeer> peers = new ArrayList<>();
        choicesByPeer.forEach((name, choices) -> TUNING_RATES.forEach(rate ->
                peers.add(new TunedPeer(name, rate, new RuleSelector(choices, countAlarms(rate)).selectChoices()))));
        return peers;
    }

    private double[] computeMaxima(FleetModel model) {
        PeerTrial trial = PeerTrial.runTrial(model, rollout, rules);
        return rules.stream()
                .mapToDouble(rule -> trial.getStatistic(rule).getMaximum())
                .toArray();
    }

    /** Returns the loss by rule and threshold. */
    private double[][] computeLosses(FleetModel model) {
        PeerTrial trial = PeerTrial.runTrial(model, rollout, rules);
        return IntStream.range(0, rules.size())
                .mapToObj(rule -> Arrays.stream(thresholdsByRule.get(rule))
                        .map(trial.getStatistic(rules.get(rule))::findCrossingSeconds)
                        .map(trial::computeLoss)
                        .toArray())
                .toArray(double[][]::new);
    }

    private Choice createChoice(int ruleIndex, int thresholdIndex, List<double[][]> losses) {
        double threshold = thresholdsByRule.get(ruleIndex)[thresholdIndex];
        BitSet falseAlarms = new BitSet();
        IntStream.range(0, maxima.size())
                .filter(trial -> maxima.get(trial)[ruleIndex] > threshold)
                .forEach(falseAlarms::set);
        return new Choice(
                rules.get(ruleIndex),
                threshold,
                falseAlarms,
                losses.stream()
                        .mapToDouble(trial -> trial[ruleIndex][thresholdIndex])
                        .toArray());
    }

    private double[] selectThresholds(int ruleIndex) {
        double[] sorted =
                maxima.stream().mapToDouble(trial -> trial[ruleIndex]).sorted().toArray();
        return IntStream.iterate(
                        1, rank -> rank <= countAlarms(Collections.max(TUNING_RATES)), rank -> rank + 1 + rank / 2)
                .mapToDouble(rank -> sorted[sorted.length - rank])
                .toArray();
    }

    private int countAlarms(double rate) {
        return (int) Math.ceil(rate * maxima.size());
    }
}
