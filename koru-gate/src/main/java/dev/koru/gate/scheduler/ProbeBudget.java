package dev.koru.gate.scheduler;

import dev.koru.gate.design.ErrorBudget;
import dev.koru.gate.design.Layout;
import dev.koru.gate.proto.ProbeBudgetRecord;
import dev.koru.gate.state.RolloutContext;
import dev.koru.protocol.wire.GateStep;
import java.util.Arrays;
import java.util.Set;

/** The durable count of a rollout's probes, which gives each its number and its level. */
final class ProbeBudget {
    private static final String KEY = "probe-budget";

    // The least level of a probe once the gate has rolled back a cohort for the same metric, in the probe's scope or
    // elsewhere.
    // They are not part of the budget, which bounds the probability of a good model's first rollback.
    private static final double PROVEN_SCOPE_LEVEL = 0.2;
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

    /** Records the metric of {@code rollback}, for which the candidate is now known to be harmful. */
    void recordRollback(GateStep.Rollback rollback) {
        ProbeBudgetRecord.Builder next = record.toBuilder();
        rollback.getCohortIdsList()
                .forEach(cohortId ->
                        next.putProvenMetricIds(cohortId, rollback.getEvidence().getMetricId()));
        saveRecord(next);
    }

    /** Returns the level that {@link #spendLevel} would. */
    double getNextLevel(int scope, int metric) {
        ErrorBudget.ProbeTier tier = getTier(scope, metric);
        return context.budget.getProbeLevel(tier, record.getProbeCountsOrDefault(tier.ordinal(), 0) + 1);
    }

    /** Returns the level of a new test of {@code scope} and {@code metric}. */
    double spendLevel(int scope, int metric) {
        double level = getNextLevel(scope, metric);
        int tier = getTier(scope, metric).ordinal();
        saveRecord(record.toBuilder().putProbeCounts(tier, record.getProbeCountsOrDefault(tier, 0) + 1));
        return level;
    }

    /** Returns the level that earlier rollbacks allow for a test of {@code scope} and {@code metric}; 0 if there were none. */
    double getProvenLevel(int scope, int metric) {
        int metricId = layout.getMetricId(metric);
        if (!record.getProvenMetricIdsMap().containsValue(metricId)) {
            return 0;
        }
        return Arrays.stream(layout.getMembers(scope))
                        .anyMatch(cohort ->
                                record.getProvenMetricIdsOrDefault(layout.getCohortId(cohort), -1) == metricId)
                ? PROVEN_SCOPE_LEVEL
                : PROVEN_METRIC_LEVEL;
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
