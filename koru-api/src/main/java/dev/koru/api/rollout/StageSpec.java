package dev.koru.api.rollout;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.koru.api.Labels;
import dev.koru.api.Validation;
import dev.koru.api.fleet.Selector;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One stage of a rollout. An absent value selects the controller's default.
 *
 * @param percent share of the target cohorts, or of those with {@code labels}, that run the candidate
 * @param holdback with percent 100, whether one control cohort per site stays on the known-good model
 * @param minSoakSeconds minimum duration of the stage
 * @param timeoutSeconds duration after which a held stage is reported as overdue; a timeout never advances
 * @param requireApproval whether an operator must approve before the rollout leaves this stage
 * @param maxFleetRateRatio the stage passes once the canary-to-control rate ratio is shown to be below this value
 * @param maxClassRateRatio the same limit for each hardware revision and each task
 * @param pilotSites sites whose target cohorts all join this stage, and count toward its share
 * @param labels entries {@code key=value}, as in a selector; the stage adds only target cohorts that match them
 */
public record StageSpec(
        double percent,
        boolean holdback,
        @Nullable Long minSoakSeconds,
        @Nullable Long timeoutSeconds,
        boolean requireApproval,
        @Nullable Double maxFleetRateRatio,
        @Nullable Double maxClassRateRatio,
        List<String> pilotSites,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> labels) {
    private static final long MAX_DURATION_SECONDS = 365L * 24 * 3600;
    private static final long MAX_RATE_RATIO = 100;

    public static final List<StageSpec> DEFAULT_STAGES =
            List.of(of(1, false, null), of(10, false, null), of(50, false, null), of(100, false, null));

    public StageSpec {
        Validation.require(percent > 0 && percent <= 100, "percent must be above 0 and at most 100, but is " + percent);
        Validation.require(!holdback || percent == 100, "holdback requires percent 100, but percent is " + percent);
        Validation.requireRange("min_soak_seconds", minSoakSeconds, 0, MAX_DURATION_SECONDS);
        Validation.requireRange("timeout_seconds", timeoutSeconds, 1, MAX_DURATION_SECONDS);
        checkRateRatio("max_fleet_rate_ratio", maxFleetRateRatio);
        checkRateRatio("max_class_rate_ratio", maxClassRateRatio);
        labels.forEach(Labels::checkLabel);
        Validation.require(
                labels.isEmpty() || (pilotSites.isEmpty() && !holdback),
                "a stage with labels cannot have pilot_sites or holdback");
    }

    /** Refuses 1, because no amount of data shows that an equally good model is below it. */
    public static void checkRateRatio(String field, @Nullable Double ratio) {
        Validation.require(
                ratio == null || (ratio > 1 && ratio <= MAX_RATE_RATIO),
                field + " must be above 1 and at most " + MAX_RATE_RATIO + ", but is " + ratio);
    }

    /** Creates a stage without pilot sites or labels. */
    public StageSpec(
            double percent,
            boolean holdback,
            @Nullable Long minSoakSeconds,
            @Nullable Long timeoutSeconds,
            boolean requireApproval,
            @Nullable Double maxFleetRateRatio,
            @Nullable Double maxClassRateRatio) {
        this(
                percent,
                holdback,
                minSoakSeconds,
                timeoutSeconds,
                requireApproval,
                maxFleetRateRatio,
                maxClassRateRatio,
                List.of(),
                List.of());
    }

    public static StageSpec of(double percent, boolean holdback, @Nullable Long minSoakSeconds) {
        return new StageSpec(percent, holdback, minSoakSeconds, null, false, null, null);
    }

    public boolean coversAllCohorts() {
        return percent == 100 && !holdback && labels.isEmpty();
    }

    /** Returns the selector of the cohorts that the stage can add. */
    public Selector toSelector() {
        return new Selector(List.of(), List.of(), List.of(), labels, List.of());
    }

    /** Returns a text such as "10%", "10% of region=eu" or "all but the holdback". */
    public String describeShare() {
        return holdback
                ? "all but the holdback"
                : BigDecimal.valueOf(percent).stripTrailingZeros().toPlainString() + "%"
                        + (labels.isEmpty() ? "" : " of " + String.join(", ", labels));
    }
}
