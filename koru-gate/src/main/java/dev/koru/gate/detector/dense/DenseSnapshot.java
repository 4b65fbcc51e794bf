package dev.koru.gate.detector.dense;

import dev.koru.count.MetricSums;
import dev.koru.gate.experiment.DenseArms;
import dev.koru.gate.state.RolloutContext;
import dev.koru.protocol.wire.MetricDefinition;

/** The recent values of one dense metric in all cohorts at one time, for a comparison after they have been forgotten. */
final class DenseSnapshot {
    private final RolloutContext context;
    private final MetricDefinition definition;
    private final double[] values;
    private final long timeMillis;

    DenseSnapshot(RolloutContext context, int metric) {
        this.context = context;
        definition = context.layout.getMetric(metric);
        values = context.layout
                .streamCohorts()
                .mapToDouble(context.observations.getDenseBaselines(metric)::getRecentValue)
                .toArray();
        timeMillis = context.getTimeMillis();
    }

    long getAgeMillis() {
        return context.getTimeMillis() - timeMillis;
    }

    /** Returns the cohort's last minutes against the snapshot; nothing if either is missing. */
    DenseChange computeChange(int cohort) {
        MetricSums sums = context.observations.getSums(cohort);
        if (values[cohort] == 0 || !sums.isCurrent(definition.getId(), context.getTimeMillis())) {
            return DenseChange.NONE;
        }
        double denominator = sums.getRecentDenominator(definition.getId());
        double expected = values[cohort] * denominator;
        return new DenseChange(
                sums.getRecentNumerator(definition.getId()),
                expected,
                DenseArms.countEvents(definition, denominator, expected));
    }
}
