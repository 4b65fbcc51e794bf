package dev.koru.gate.detector.incident;

import dev.koru.gate.design.Layout;
import java.util.HashMap;
import java.util.Map;

/** The expected event rate that each site has in each pooled scope, as running sums of its cohorts' rates. */
final class SiteRates {
    private final int metricCount;

    /** By cohort and pooled position, the index in {@link #rates} of the first metric. */
    private final int[][] offsets;

    private final double[] rates;

    SiteRates(Layout layout) {
        metricCount = layout.getIncidentMetricCount();
        offsets = new int[layout.getCohortCount()][];
        Map<Long, Integer> offsetsByKey = new HashMap<>();
        for (int cohort = 0; cohort < offsets.length; cohort++) {
            int[] scopes = layout.getScopes(cohort);
            offsets[cohort] = new int[scopes.length - Layout.FIRST_POOLED_POSITION];
            for (int index = 0; index < offsets[cohort].length; index++) {
                long key = (long) layout.getSite(cohort) * layout.getScopeCount()
                        + scopes[Layout.FIRST_POOLED_POSITION + index];
                offsets[cohort][index] = offsetsByKey.computeIfAbsent(key, absent -> offsetsByKey.size() * metricCount);
            }
        }
        rates = new double[offsetsByKey.size() * metricCount];
    }

    void addRate(int cohort, int metric, double change) {
        for (int offset : offsets[cohort]) {
            rates[offset + metric] += change;
        }
    }

    /** Returns the rate of the cohort's site in the cohort's scope at {@code position}, which must be a pooled one. */
    double getRate(int cohort, int position, int metric) {
        return rates[offsets[cohort][position - Layout.FIRST_POOLED_POSITION] + metric];
    }
}
