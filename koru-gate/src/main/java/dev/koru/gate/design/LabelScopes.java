package dev.koru.gate.design;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Chooses the inventory labels that become scopes of a rollout. */
final class LabelScopes {
    /** Each scope adds to the cost of an event in its cohorts, and lowers the prior odds of the other labels. */
    static final int MAX_LABEL_COUNT = 64;

    private LabelScopes() {}

    /** Returns the labels with the most cohorts, of those that span several sites and whose cohorts are no other scope's. */
    static Set<String> selectLabels(List<GateCohort> cohorts) {
        Map<String, BitSet> membersByLabel = new TreeMap<>();
        for (int index = 0; index < cohorts.size(); index++) {
            for (String label : cohorts.get(index).labels()) {
                membersByLabel.computeIfAbsent(label, key -> new BitSet()).set(index);
            }
        }
        Set<BitSet> knownScopes = new HashSet<>();
        for (Function<GateCohort, String> classifier :
                List.<Function<GateCohort, String>>of(GateCohort::hardwareRevision, GateCohort::task, cohort -> "")) {
            Map<String, BitSet> membersByClass = new HashMap<>();
            for (int index = 0; index < cohorts.size(); index++) {
                membersByClass
                        .computeIfAbsent(classifier.apply(cohorts.get(index)), key -> new BitSet())
                        .set(index);
            }
            knownScopes.addAll(membersByClass.values());
        }
        return membersByLabel.entrySet().stream()
                .filter(entry -> spansSites(cohorts, entry.getValue()) && knownScopes.add(entry.getValue()))
                .sorted(Comparator.comparingInt(entry -> -entry.getValue().cardinality()))
                .limit(MAX_LABEL_COUNT)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    private static boolean spansSites(List<GateCohort> cohorts, BitSet members) {
        int siteId = cohorts.get(members.nextSetBit(0)).siteId();
        return members.stream().anyMatch(index -> cohorts.get(index).siteId() != siteId);
    }
}
