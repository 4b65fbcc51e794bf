package dev.koru.benchmark.peers;

import dev.koru.benchmark.peers.RuleSelector.Choice;
import dev.koru.simulator.evaluation.TrialRunner;
import dev.koru.simulator.scenario.Scenario;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tunes every peer to several false rollback rates. The thresholds to try are the largest statistics of good trials. */
final class PeerTuner {
    /** Selecting among hundreds of rules overfits, so these bracket 1% on new trials (journal/gate-peers.md). */
    private static final List<Double> TUNING_RATES = List.of(0.004, 0.0055, 0.007, 0.0085, 0.01);

    private final List<Peer.Rule> rules =
            Stream.of(Peer.values()).flatMap(peer -> peer.listRules().stream()).toList();

    /** The largest statistic of each rule, by good trial. */
    private final List<double[]> maxima;

    private final List<double[]> thresholdsByRule;

    PeerTuner(Scenario goodScenario, TrialRunner runner) {
        maxima = PeerTrial.runTrials(
                        runner,
                        List.of(goodScenario),
                        trial -> rules.stream()
                                .mapToDouble(trial::computeMaximum)
                                .toArray())
                .get(0);
        thresholdsByRule = IntStream.range(0, rules.size())
                .mapToObj(this::selectThresholds)
                .toList();
    }

    /** Returns the censored log delays of each harmful trial, by rule and threshold. */
    List<double[][]> measureLogDelays(Collection<Scenario> scenarios, TrialRunner runner) {
        return PeerTrial.runTrials(runner, scenarios, this::computeLogDelays).stream()
                .flatMap(List::stream)
                .toList();
    }

    /** Returns the tunings that minimize the mean of {@code logDelays}, which belong to {@code onset}. */
    List<TunedPeer> tunePeers(String onset, List<double[][]> logDelays) {
        List<TunedPeer> tunedPeers = new ArrayList<>();
        for (Peer peer : Peer.values()) {
            List<Choice> choices = IntStream.range(0, rules.size())
                    .filter(rule -> rules.get(rule).peer() == peer)
                    .boxed()
                    .flatMap(rule -> IntStream.range(0, thresholdsByRule.get(rule).length)
                            .mapToObj(threshold -> createChoice(rule, threshold, logDelays)))
                    .toList();
            for (double rate : TUNING_RATES) {
                String name = String.format(
                        Locale.ROOT,
                        "%s tuned to %.2f%% for onset %s",
                        peer.name().toLowerCase(Locale.ROOT),
                        100 * rate,
                        onset);
                tunedPeers.add(new TunedPeer(name, new RuleSelector(choices, countAlarms(rate)).selectChoices()));
            }
        }
        return tunedPeers;
    }

    private double[][] computeLogDelays(PeerTrial trial) {
        return IntStream.range(0, rules.size())
                .mapToObj(rule -> Arrays.stream(trial.computeDelays(rules.get(rule), thresholdsByRule.get(rule)))
                        .map(delay -> Math.log(trial.censorDelay(delay)))
                        .toArray())
                .toArray(double[][]::new);
    }

    private Choice createChoice(int ruleIndex, int thresholdIndex, List<double[][]> logDelays) {
        double threshold = thresholdsByRule.get(ruleIndex)[thresholdIndex];
        BitSet falseAlarms = new BitSet();
        IntStream.range(0, maxima.size())
                .filter(trial -> maxima.get(trial)[ruleIndex] > threshold)
                .forEach(falseAlarms::set);
        return new Choice(
                rules.get(ruleIndex),
                threshold,
                falseAlarms,
                logDelays.stream()
                        .mapToDouble(trial -> trial[ruleIndex][thresholdIndex])
                        .toArray());
    }

    private double[] selectThresholds(int ruleIndex) {
        double[] sorted =
                maxima.stream().mapToDouble(trial -> trial[ruleIndex]).sorted().toArray();
        return IntStream.iterate(
                        1, rank -> rank <= countAlarms(Collections.max(TUNING_RATES)), rank -> rank + 1 + rank / 4)
                .mapToDouble(rank -> sorted[sorted.length - rank])
                .toArray();
    }

    private int countAlarms(double rate) {
        return (int) Math.round(rate * maxima.size());
    }
}
