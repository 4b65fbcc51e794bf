package dev.koru.gate.plan;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Each class's count over its expected count on each day of the history, which a partition would have tracked. */
final class DailyClassLevels {
    private record ClassDay(int scope, int ageDays) {}

    private final Map<ClassDay, Double> counts = new HashMap<>();
    private final Map<ClassDay, Double> expectedCounts = new HashMap<>();

    /** Adds one cohort's day. {@code expectedCount} is its baseline's share of its site's count. */
    void addDay(List<Integer> classScopes, int ageDays, double count, double expectedCount) {
        for (int scope : classScopes) {
            ClassDay key = new ClassDay(scope, ageDays);
            counts.merge(key, count, Double::sum);
            expectedCounts.merge(key, expectedCount, Double::sum);
        }
    }

    /** Returns the product of the levels of {@code classScopes}. */
    double computeFactor(List<Integer> classScopes, int ageDays) {
        double factor = 1;
        for (int scope : classScopes) {
            ClassDay key = new ClassDay(scope, ageDays);
            factor *= (counts.getOrDefault(key, 0.0) + 1) / (expectedCounts.getOrDefault(key, 0.0) + 1);
        }
        return factor;
    }
}
