package dev.koru.benchmark.peers;

import dev.koru.benchmark.peers.RuleSelector.Choice;
import java.util.List;
import java.util.Locale;

/** A set of rules with their thresholds, any of which can alarm. */
record TunedPeer(String name, List<Choice> choices) {
    /** See {@link PeerTrial#computeDelays}. */
    double computeDelay(PeerTrial trial) {
        return choices.stream()
                .mapToDouble(choice -> trial.computeDelays(choice.rule(), choice.threshold())[0])
                .min()
                .orElse(Double.POSITIVE_INFINITY);
    }

    List<String> describeRules() {
        return choices.stream()
                .map(choice -> String.format(
                        Locale.ROOT,
                        "%s, debounce %d s: %s > %.2f",
                        choice.rule().pooling(),
                        choice.rule().debounceSeconds(),
                        choice.rule().detector(),
                        choice.threshold()))
                .sorted()
                .toList();
    }
}
