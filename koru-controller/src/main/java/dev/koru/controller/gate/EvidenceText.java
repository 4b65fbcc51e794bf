package dev.koru.controller.gate;

import dev.koru.api.json.Json;
import dev.koru.api.rollout.Evidence;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Writes the evidence of a rollback or suspicion in words. */
final class EvidenceText {
    private static final int MAX_NAMED_COHORT_COUNT = 3;
    private static final double SECONDS_PER_HOUR = 3600;

    private EvidenceText() {}

    static String summarizeEvidence(Evidence evidence) {
        StringJoiner text = new StringJoiner(" ");
        text.add("Metric " + evidence.metric() + " is worse on the candidate in " + describeScope(evidence) + ":");
        text.add(formatArm(
                        evidence.canaryValue(),
                        evidence.canaryEventCount(),
                        evidence.canaryRawEventCount(),
                        evidence.canaryExposureSeconds())
                + formatBaseline(evidence.canaryBaseline())
                + ",");
        text.add(
                evidence.controlExposureSeconds() == 0 && evidence.controlValue() == null
                        ? "with no controls."
                        : "against "
                                + formatArm(
                                        evidence.controlValue(),
                                        evidence.controlEventCount(),
                                        evidence.controlRawEventCount(),
                                        evidence.controlExposureSeconds())
                                + formatBaseline(evidence.controlBaseline()) + " on the controls.");
        if (evidence.onsetAt() != null && evidence.rateRatioSinceOnset() != null) {
            text.add(String.format(
                    Locale.ROOT,
                    "Since about %s the ratio is x%s, with each arm relative to its baseline.",
                    evidence.onsetAt().truncatedTo(ChronoUnit.SECONDS),
                    formatRatio(evidence.rateRatioSinceOnset())));
        } else if (evidence.rateRatio() != null) {
            text.add(String.format(
                    Locale.ROOT,
                    "The ratio is x%s, with each arm relative to its baseline.",
                    formatRatio(evidence.rateRatio())));
        }
        if (evidence.scope() != Evidence.Scope.COHORT
                && !evidence.worstCohorts().isEmpty()) {
            text.add(evidence.worstCohorts().stream()
                    .limit(MAX_NAMED_COHORT_COUNT)
                    .map(Evidence.Contribution::name)
                    .collect(Collectors.joining(", ", "Worst cohorts: ", ".")));
        }
        evidence.notes().forEach(text::add);
        return text.toString();
    }

    private static String formatBaseline(@Nullable Double baseline) {
        return baseline == null ? "" : " (baseline " + Evidence.formatValue(baseline) + ")";
    }

    private static String formatRatio(double ratio) {
        return String.format(Locale.ROOT, ratio < 10 ? "%.2f" : "%.0f", ratio);
    }

    static String describeScope(Evidence evidence) {
        return evidence.scope() == Evidence.Scope.FLEET
                ? evidence.scopeName().isEmpty() ? "the fleet" : "the cohorts with label " + evidence.scopeName()
                : Json.formatEnum(evidence.scope()).replace('_', ' ') + " " + evidence.scopeName();
    }

    private static String formatArm(
            @Nullable Double value, long eventCount, @Nullable Long rawEventCount, double workingSeconds) {
        return value != null
                ? Evidence.formatValue(value)
                : String.format(
                        Locale.ROOT,
                        workingSeconds < SECONDS_PER_HOUR
                                ? "%d events (%d reported) in %.0f robot-seconds"
                                : "%d events (%d reported) in %.1f robot-hours",
                        eventCount,
                        rawEventCount,
                        workingSeconds < SECONDS_PER_HOUR ? workingSeconds : workingSeconds / SECONDS_PER_HOUR);
    }
}
