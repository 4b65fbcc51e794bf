package dev.koru.protocol.report;

import static dev.koru.protocol.report.HealthReport.checkRange;

import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.Components;
import dev.koru.protocol.wire.ActivationCounts;
import dev.koru.protocol.wire.ActivationLog;
import dev.koru.protocol.wire.Attribution;
import dev.koru.protocol.wire.IncidentCounter;
import dev.koru.protocol.wire.Summary;

/** The bounds of {@link ActivationCounts}. An agent begins a new activation before it exceeds one. */
public final class ActivationLimits {
    public static final int MAX_EVENT_COUNT = 1 << 30;
    public static final int MAX_PERIOD_COUNT = 32;

    /** The summaries that can have been stored without an acknowledgement when a robot lost contact. */
    public static final int MAX_LATER_SUMMARY_COUNT = 5;

    private static final long MAX_AGE_MILLIS = 1L << 48;
    private static final int MAX_COUNTER_COUNT = BuiltInMetrics.FIRST_CUSTOM_ID + MetricNames.MAX_COUNT;
    private static final long MAX_REPORT_COUNT = 1L << 40;
    private static final long MAX_SEQUENCE = 1L << 48;

    /** Larger than a valid counter, and than the other fields of the counts. Bounds unknown fields. */
    private static final int MAX_PART_BYTES = 64;

    private ActivationLimits() {}

    /** Returns whether {@code summary} only carries the final counts of an activation. */
    public static boolean endsActivation(Summary summary) {
        return summary.hasActivationCounts() && summary.getReportCount() == 0;
    }

    /** Throws {@link IllegalArgumentException} if the counts of {@code summary} are invalid. */
    public static void validateCounts(Summary summary) {
        ActivationCounts counts = summary.getActivationCounts();
        checkRange("the number of counters", counts.getCountersCount(), MAX_COUNTER_COUNT);
        checkRange(
                "activation_counts size",
                counts.getSerializedSize(),
                MAX_PART_BYTES * (1L + counts.getCountersCount()));
        checkRange("the activation's first_report_sequence less 1", counts.getFirstReportSequence() - 1, MAX_SEQUENCE);
        checkRange("the activation's report_count less 1", counts.getReportCount() - 1, MAX_REPORT_COUNT);
        checkRange("acknowledged_report_count", counts.getAcknowledgedReportCount(), counts.getReportCount());
        checkRange(
                "the activation's working_millis",
                counts.getWorkingMillis(),
                counts.getReportCount() * RobotLimits.MAX_INTERVAL_MILLIS);
        long nextSequence = counts.getFirstReportSequence() + counts.getReportCount();
        if (!endsActivation(summary) && summary.getFirstReportSequence() + summary.getReportCount() != nextSequence) {
            throw new IllegalArgumentException(
                    "activation_counts end before report " + nextSequence + ", expected the end of their summary");
        }
        int previousMetricId = -1;
        for (IncidentCounter counter : counts.getCountersList()) {
            if (counter.getMetricId() <= previousMetricId) {
                throw new IllegalArgumentException("a counter's metric_id is " + counter.getMetricId()
                        + ", expected more than " + previousMetricId);
            }
            previousMetricId = counter.getMetricId();
            checkRange("raw_count", counter.getRawCount(), MAX_EVENT_COUNT);
            checkRange("debounced_count", counter.getDebouncedCount(), counter.getRawCount());
            checkRange("recount_count", counter.getRecountCount(), counter.getRawCount() - counter.getDebouncedCount());
            checkRange("added_raw_count", counter.getAddedRawCount(), counter.getRawCount());
            checkRange("added_debounced_count", counter.getAddedDebouncedCount(), counter.getDebouncedCount());
            checkRange("a counter's age_millis", counter.getAgeMillis(), Integer.MAX_VALUE);
        }
    }

    /** Throws {@link IllegalArgumentException} if {@code attribution} is invalid. */
    public static void validateAttribution(Attribution attribution) {
        int componentCount = attribution.getComponentModelsCount();
        checkRange("the number of component_models", componentCount, RobotLimits.MAX_COMPONENTS - 1L);
        checkRange("attribution size", attribution.getSerializedSize(), MAX_PART_BYTES * (1 + 2L * componentCount));
        String previousName = Components.MAIN;
        for (int index = 0; index < componentCount; index++) {
            String name = attribution.getComponentModels(index).getComponent();
            if (name.compareTo(previousName) <= 0) {
                throw new IllegalArgumentException(
                        "component_models has '" + name + "' after '" + previousName + "', expected ascending names");
            }
            previousName = name;
        }
    }

    /** Throws {@link IllegalArgumentException} if {@code log} is invalid. */
    public static void validateLog(ActivationLog log) {
        checkRange("the number of periods", log.getPeriodsCount(), MAX_PERIOD_COUNT);
        checkRange("activation_log size", log.getSerializedSize(), 3L * MAX_PART_BYTES * log.getPeriodsCount());
        for (ActivationLog.Period period : log.getPeriodsList()) {
            checkRange("a period's age_millis", period.getAgeMillis(), MAX_AGE_MILLIS);
            checkRange("a period's duration_millis", period.getDurationMillis(), period.getAgeMillis());
            checkRange(
                    "the magnitude of a contact's delay_millis",
                    Math.abs(period.getContact().getDelayMillis()),
                    MAX_AGE_MILLIS);
        }
    }

    /** Returns whether the model of any component is ambiguous. Such reports belong to no activation. */
    public static boolean hasAmbiguousModel(Attribution attribution) {
        for (int index = 0; index < attribution.getComponentModelsCount(); index++) {
            if (attribution.getComponentModels(index).getAttribution().getAmbiguous()) {
                return true;
            }
        }
        return attribution.getAmbiguous();
    }

    /** Returns whether {@code summary} covers reports, and has changed a counter. */
    public static boolean hasNewEvents(Summary summary) {
        ActivationCounts counts = summary.getActivationCounts();
        for (int index = 0; index < counts.getCountersCount(); index++) {
            if (counts.getCounters(index).getAgeMillis() == 0) {
                return !endsActivation(summary);
            }
        }
        return false;
    }
}
