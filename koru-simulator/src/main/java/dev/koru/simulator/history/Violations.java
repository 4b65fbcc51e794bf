package dev.koru.simulator.history;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Counts every violation, and keeps the descriptions of the first few of each rule. Any thread may add one. */
public final class Violations {
    private static final int MAX_EXAMPLES_PER_RULE = 5;

    private final Map<Rule, Long> counts = new EnumMap<>(Rule.class);
    private final Map<Rule, List<String>> examples = new EnumMap<>(Rule.class);

    void add(Rule rule, String description) {
        add(rule, 1, description);
    }

    synchronized void add(Rule rule, long count, String description) {
        counts.merge(rule, count, Long::sum);
        List<String> descriptions = examples.computeIfAbsent(rule, unused -> new ArrayList<>());
        if (descriptions.size() < MAX_EXAMPLES_PER_RULE) {
            descriptions.add(rule.getPromise() + " " + rule + ": " + description);
        }
    }

    public long getTotalCount() {
        return counts.values().stream().mapToLong(Long::longValue).sum();
    }

    public long getCount(Rule rule) {
        return counts.getOrDefault(rule, 0L);
    }

    public List<String> getExamples() {
        return examples.values().stream().flatMap(List::stream).toList();
    }
}
