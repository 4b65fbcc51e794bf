package dev.koru.benchmark.peers;

import dev.koru.benchmark.peers.RuleSelector.Choice;
import java.util.List;
import java.util.Locale;

/** A set of rules with their thresholds, any of which can alarm. */
record TunedPeer(String name, double tuningRate, List<Choice> choices) {
    Outcome judgeTrial(PeerTrial trial) {
        return trial.createOutcome(choices.stream()
                .mapToDouble(choice -> trial.getStatistic(choice.rule()).findCrossingSeconds(choice.threshold()))
                .min()
                .orElse(Double.POSITIVE_INFINITY));
    }

    List<String> describeRules() {
        return choices.stream()
                .map(choice -> String.format(
                        Locale.ROOT,
                        "%s, %s, debounce %d s: %s > %.2f",
                        choice.rule().pooling(),
                        choice.rule().firstStageOnly() ? "stage 1" : "all stages",
                        choice.rule().debounceSeconds(),
                        choice.rule().detector(),
                        choice.threshold()))
                .sorted()
                .toList();
    }
}
