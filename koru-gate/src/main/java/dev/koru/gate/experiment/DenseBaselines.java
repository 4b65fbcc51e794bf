package dev.koru.gate.experiment;

import dev.koru.count.MetricSums;
import dev.koru.gate.design.Layout;
import dev.koru.gate.design.Tolerances;
import dev.koru.protocol.wire.MetricDefinition;

/** The values that each cohort is expected to have in one dense metric, as numerator per denominator. */
public final class DenseBaselines {
    /** If the last minutes have fewer events, the usual value supplies the rest. It dominates the baseline of a rare metric. */
    private static final double MIN_EVENT_COUNT = 12;

    private final Observations observations;
    private final int metricId;
    private final boolean mean;

    /** A share that has always been 0 must still be able to rise. */
    private final double priorNumerator;

    /** By cohort; 0 if the history lacks the metric. */
    private final float[] historyValues;

    DenseBaselines(Observations observations, int metric) {
        this.observations = observations;
        Layout layout = observations.getLayout();
        MetricDefinition definition = layout.getMetric(metric);
        metricId = definition.getId();
        mean = DenseArms.isMean(definition);
        priorNumerator = Tolerances.isShare(definition) ? 1 : 0;
        historyValues = new float[layout.getCohortCount()];
        for (int cohort = 0; cohort < historyValues.length; cohort++) {
            historyValues[cohort] =
                    layout.getPlan().getCohorts(cohort).getUsualValues(metric - layout.getIncidentMetricCount());
        }
    }

    /** Returns the value in the history, or else in all reports so far; 0 if there are none. */
    public double getUsualValue(int cohort) {
        if (historyValues[cohort] > 0) {
            return historyValues[cohort];
        }
        MetricSums sums = observations.getSums(cohort);
        double denominator = sums.getDenominator(metricId);
        return denominator > 0 ? (sums.getNumerator(metricId) + priorNumerator) / denominator : 0;
    }

    /** Returns the value of the last minutes, shrunk toward the usual one if they have few events; 0 if the cohort has no recent sums. */
    public double getRecentValue(int cohort) {
        MetricSums sums = observations.getSums(cohort);
        double denominator = sums.getRecentDenominator(metricId);
        double usualValue = getUsualValue(cohort);
        if (!(denominator > 0 && usualValue > 0)) {
            return 0;
        }
        double numerator = sums.getRecentNumerator(metricId);
        double missingCount = Math.max(0, MIN_EVENT_COUNT - (mean ? denominator : numerator));
        double priorDenominator = mean ? missingCount : missingCount / usualValue;
        return (numerator + priorDenominator * usualValue) / (denominator + priorDenominator);
    }
}
