package dev.koru.gate.scheduler;

import dev.koru.gate.detector.canary.ArmCounts;
import dev.koru.gate.state.EventLog;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.WorkLog;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntToDoubleFunction;

/**
 * The probability that each site of a pooled {@link SequentialProbe} has the harm, if the scope has it. The returns avoid sites that
 * the harm seems to spare, because each quiet return costs the exact test as much as two harmed ones gain.
 */
final class SiteWeights {
    private static final long LOOKBACK_MILLIS = 120_000;
    private static final double PRIOR_LOG_ODDS = Math.log(4);
    private static final double MIN_WEIGHT = 0.03;

    private final RolloutContext context;
    private final Map<Integer, Double> logRatiosBySite = new HashMap<>();

    SiteWeights(RolloutContext context) {
        this.context = context;
    }

    /** Compares the sites by their latest events on the candidate. {@code robotRates} has each cohort's events per robot-second. */
    void readLatestEvents(int[] cohorts, int[] metrics, IntToDoubleFunction robotRates) {
        long sinceMillis = context.getTimeMillis() - LOOKBACK_MILLIS;
        WorkLog.Interval interval = context.workLog.getInterval(sinceMillis);
        int[] counts = new int[context.layout.getCohortCount()];
        for (int metric : metrics) {
            context.eventLog.visitEvents(
                    metric,
                    sinceMillis,
                    (timeMillis, cohort, flags) -> counts[cohort] +=
                            (flags & EventLog.ON_CANDIDATE) != 0 && (flags & EventLog.COUNTED) != 0 ? 1 : 0);
        }
        IntToDoubleFunction expectedCounts =
                cohort -> robotRates.applyAsDouble(cohort) * interval.getModelSeconds(cohort, true);
        double ratio = (1.0
                        + Arrays.stream(cohorts).map(cohort -> counts[cohort]).sum())
                / (1 + Arrays.stream(cohorts).mapToDouble(expectedCounts).sum());
        for (int index = 0; index < cohorts.length && ratio > 1; index++) {
            int cohort = cohorts[index];
            addCounts(cohort, new ArmCounts(counts[cohort], expectedCounts.applyAsDouble(cohort)), ratio);
        }
    }

    /** Adds the counts of {@code cohort} on the candidate, which would have {@code ratio} if its site were harmed. */
    void addCounts(int cohort, ArmCounts counts, double ratio) {
        logRatiosBySite.merge(context.layout.getSite(cohort), counts.computeEvidence(ratio, 1), Double::sum);
    }

    double getWeight(int cohort) {
        double logOdds = PRIOR_LOG_ODDS + logRatiosBySite.getOrDefault(context.layout.getSite(cohort), 0.0);
        return Math.max(MIN_WEIGHT, 1 / (1 + Math.exp(-logOdds)));
    }
}
