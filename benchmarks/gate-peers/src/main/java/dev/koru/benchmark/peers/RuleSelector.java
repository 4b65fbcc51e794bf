package dev.koru.benchmark.peers;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.DoubleStream;

/**
 * Selects the rules and thresholds that minimize a peer's mean loss within a budget of false alarms.
 *
 * <p>A threshold set at a sample's k-th largest value is exceeded by k - 1 of its trials, but by k of as many new trials
 * on average. So a selection costs the good trials on which it alarms, plus one for each rule.
 */
final class RuleSelector {
    private static final int MAX_RULE_COUNT = 8;
    private static final int PASS_COUNT = 2;

    private final List<Choice> choices;
    private final int alarmBudget;

    /** A rule at one threshold, with its false alarms by good trial and its loss by harmful trial. */
    @SuppressWarnings("ArrayRecordComponent")
    record Choice(Peer.Rule rule, double threshold, BitSet falseAlarms, double[] losses) {}

    RuleSelector(List<Choice> choices, int alarmBudget) {
        this.choices = choices;
        this.alarmBudget = alarmBudget;
    }

    /** Runs coordinate descent with a range of penalties per false alarm, then spends what is left of the budget. */
    List<Choice> selectChoices() {
        return DoubleStream.iterate(0.0005, penalty -> penalty < 0.5, penalty -> penalty * 2.5)
                .boxed()
                .toList()
                .parallelStream()
                .map(penalty -> improveSelection(improveSelection(List.of(), penalty), 0))
                .min(Comparator.comparingDouble(
                        selection -> Arrays.stream(combineLosses(selection)).sum()))
                .orElseThrow();
    }

    private List<Choice> improveSelection(List<Choice> initial, double penalty) {
        List<Choice> selection = new ArrayList<>(initial);
        for (int step = 0; step < PASS_COUNT * MAX_RULE_COUNT; step++) {
            if (!selection.isEmpty()) {
                selection.remove(0);
                findBestAddition(selection, penalty).ifPresent(selection::add);
            }
            if (selection.size() < MAX_RULE_COUNT) {
                findBestAddition(selection, penalty).ifPresent(selection::add);
            }
        }
        return selection;
    }

    private Optional<Choice> findBestAddition(List<Choice> selection, double penalty) {
        double[] losses = combineLosses(selection);
        BitSet alarms = new BitSet();
        selection.forEach(choice -> alarms.or(choice.falseAlarms()));
        Choice best = null;
        double bestObjective = computeMeanMinimum(losses, losses) + penalty * (alarms.cardinality() + selection.size());
        for (Choice choice : choices) {
            BitSet union = (BitSet) alarms.clone();
            union.or(choice.falseAlarms());
            int cost = union.cardinality() + selection.size() + 1;
            if (cost <= alarmBudget) {
                double objective = computeMeanMinimum(losses, choice.losses()) + penalty * cost;
                if (objective < bestObjective) {
                    bestObjective = objective;
                    best = choice;
                }
            }
        }
        return Optional.ofNullable(best);
    }

    private double[] combineLosses(List<Choice> selection) {
        double[] losses = new double[choices.get(0).losses().length];
        Arrays.fill(losses, Double.POSITIVE_INFINITY);
        selection.forEach(choice -> Arrays.setAll(losses, index -> Math.min(losses[index], choice.losses()[index])));
        return losses;
    }

    private static double computeMeanMinimum(double[] first, double[] second) {
        double sum = 0;
        for (int index = 0; index < first.length; index++) {
            sum += Math.min(first[index], second[index]);
        }
        return sum / first.length;
    }
}
