package dev.koru.gate.monitor;

import dev.koru.gate.Metric;
import java.util.ArrayList;
import java.util.List;

/** The cohorts of one site, and one scorer for each rollout that has canaries there. */
final class SiteState {
    final int id;
    /** Sorted by id. */
    final List<CohortState> cohorts = new ArrayList<>();

    final List<SiteScorer> scorers = new ArrayList<>();
    final List<SitePool> pools = new ArrayList<>();
    final EventSampler sampler = new EventSampler();
    final RateTracker tracker = new RateTracker();

    /** The robots that work on their cohort's desired model. The cohorts maintain it. */
    int activeCount;

    private double[] rates = new double[0];

    SiteState(int id) {
        this.id = id;
    }

    /** Scores a counted event on {@code source}, and returns whether any rollout used it. */
    boolean scoreEvent(CohortState source, Metric metric, long nowMillis) {
        if (!sampler.sampleEvent(metric, nowMillis)) {
            return false;
        }
        boolean used = false;
        for (int i = 0; i < scorers.size(); i++) {
            used |= scorers.get(i).scoreEvent(source, metric, nowMillis);
        }
        if (source.computeHistoricalRate(metric, nowMillis) > 0) {
            double totalRate = scoreHistoryTests(source, metric, nowMillis);
            if (metric.isBehavioral()) {
                trackEvent(metric, totalRate, nowMillis);
            }
        }
        return used;
    }

    private void trackEvent(Metric metric, double baselineRate, long nowMillis) {
        for (int i = 0; i < pools.size() && tracker.computeSteadyLevel(metric) > 0; i++) {
            pools.get(i).addControlEvent(metric);
        }
        tracker.addEvent(metric, baselineRate, activeCount, nowMillis);
    }

    /** Updates the A/A test of each cohort against the others, and returns their total rate per second. */
    private double scoreHistoryTests(CohortState source, Metric metric, long nowMillis) {
        if (rates.length != cohorts.size()) {
            rates = new double[cohorts.size()];
        }
        double totalRate = 0;
        for (int i = 0; i < rates.length; i++) {
            rates[i] = cohorts.get(i).computeHistoricalRate(metric, nowMillis);
            totalRate += rates[i];
        }
        for (int i = 0; i < rates.length; i++) {
            if (rates[i] > 0 && rates[i] < totalRate) {
                cohorts.get(i)
                        .scoreHistoryTest(metric, cohorts.get(i).id == source.id, rates[i] / totalRate, nowMillis);
            }
        }
        return totalRate;
    }
}
