package dev.koru.gate.scheduler;

import dev.koru.gate.design.ErrorBudget;
import dev.koru.gate.design.Layout;
import dev.koru.gate.proto.ProbeBudgetRecord;
import dev.koru.gate.state.RolloutContext;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.IntStream;

/** The durable count of a rollout's probes, which gives each its number and its level. */
final class ProbeBudget {
    private static final String KEY = "probe-budget";

    /**
     * The level of a probe whose scope has a cohort that was rolled back for the same metric. It spends none of the budget, which
     * bounds the probability of a good model's first rollback.
     */
    private static final double PROVEN_METRIC_LEVEL = 0.005;

    private final RolloutContext context;
    private final Layout layout;
    private ProbeBudgetRecord record = ProbeBudgetRecord.getDefaultInstance();

    ProbeBudget(RolloutContext context) {
        this.context = context;
        layout = context.layout;
    }

    void restore(Set<String> changedKeys) {
        if (changedKeys.contains(KEY)) {
            record = context.records
                    .readRecord(KEY, ProbeBudgetRecord.parser())
                    .orElseGet(ProbeBudgetRecord::getDefaultInstance);
        }
    }

    /** Returns a number that grows with each probe. */
    int getProbeNumber() {
        return record.getSequentialProbeCount()
                + record.getProbeCountsMap().values().stream()
                        .mapToInt(Integer::intValue)
                        .sum();
    }

    /** Returns 0 before the first scheduled probe. */
    long getLastScheduledMillis() {
        return record.getLastScheduledProbeMillis();
    }

    void recordScheduledProbe() {
        saveRecord(record.toBuilder().setLastScheduledProbeMillis(context.getTimeMillis()));
    }

    /** Counts a probe that spends its level later, or never. */
    void recordSequentialProbe() {
        saveRecord(record.toBuilder().setSequentialProbeCount(record.getSequentialProbeCount() + 1));
    }

    /** Records that a probe has rolled back {@code cohorts} for {@code metric}. */
    void recordRollback(IntStream cohorts, int metric) {
        ProbeBudgetRecord.Builder next = record.toBuilder();
        cohorts.forEach(cohort -> next.putProvenMetricIds(layout.getCohortId(cohort), layout.getMetricId(metric)));
        saveRecord(next);
    }

    /** Returns the level that {@link #spendLevel} would. */
    double getNextLevel(int scope, int metric) {
        ErrorBudget.ProbeTier tier = getTier(scope, metric);
        return isProven(scope, metric)
                ? PROVEN_METRIC_LEVEL
                : context.budget.getProbeLevel(tier, record.getProbeCountsOrDefault(tier.ordinal(), 0) + 1);
    }

    /** Returns the level of a new test of {@code scope} and {@code metric}. */
    double spendLevel(int scope, int metric) {
        double level = getNextLevel(scope, metric);
        int tier = getTier(scope, metric).ordinal();
        saveRecord(record.toBuilder().putProbeCounts(tier, record.getProbeCountsOrDefault(tier, 0) + 1));
        return level;
    }

    private boolean isProven(int scope, int metric) {
        return record.getProvenMetricIdsCount() > 0
                && Arrays.stream(layout.getMembers(scope))
                        .anyMatch(cohort -> record.getProvenMetricIdsOrDefault(layout.getCohortId(cohort), -1)
                                == layout.getMetricId(metric));
    }

    private ErrorBudget.ProbeTier getTier(int scope, int metric) {
        if (layout.isPooled(scope)) {
            return layout.isDense(metric) ? ErrorBudget.ProbeTier.DENSE : ErrorBudget.ProbeTier.POOLED;
        }
        return layout.isCohort(scope) ? ErrorBudget.ProbeTier.COHORT : ErrorBudget.ProbeTier.SITE;
    }

    private void saveRecord(ProbeBudgetRecord.Builder next) {
        record = next.build();
        context.records.writeRecord(KEY, record);
    }
}
