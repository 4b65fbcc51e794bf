package dev.koru.api.policy;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.koru.api.Validation;
import dev.koru.api.json.Json;
import dev.koru.api.rollout.GuardSpec;
import dev.koru.api.rollout.StageSpec;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a rollout must satisfy, and who may skip the gate. An absent field has its default value.
 *
 * @param requiredStages conditions on the first stages, in order; by default, a first stage of at most 50 percent
 * @param requiredMetrics metrics that must be gated; by default {@code takeover}
 * @param maxRateRatio upper limit of every rate ratio that a stage states
 * @param maxWarmUpSeconds upper limit of a specification's {@code warmUpSeconds}
 * @param minWatchSeconds lower limit of a specification's {@code watchSeconds}
 * @param overrideTokens tokens that may advance against the gate or a freeze
 * @param shadowTokens tokens that may start a rollout in shadow mode or without probes
 * @param allowSelfApproval whether the token that started a rollout may approve its stages
 * @param appliesToAdmins whether admins are bound too. They can always change the policy
 * @param localGuards guards of every active or watched rollout, beside its own
 */
public record Policy(
        @JsonSetter(nulls = Nulls.SET, contentNulls = Nulls.FAIL)
        List<RequiredStage> requiredStages,

        @JsonSetter(nulls = Nulls.SET, contentNulls = Nulls.FAIL)
        List<String> requiredMetrics,

        @JsonSetter(nulls = Nulls.SET) Double maxRateRatio,
        @JsonSetter(nulls = Nulls.SET) Long maxWarmUpSeconds,
        @JsonSetter(nulls = Nulls.SET) Long minWatchSeconds,
        List<String> overrideTokens,
        List<String> shadowTokens,
        boolean allowSelfApproval,
        boolean appliesToAdmins,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<GuardSpec> localGuards) {
    /**
     * The conditions on one stage.
     *
     * @param maxPercent upper limit of the stage's share of the cohorts, including pilot sites
     * @param minSoakSeconds if positive, the stage must state a soak of at least this duration
     * @param requireApproval whether the stage must require an approval
     * @param maxFleetRateRatio if present, the stage must state a limit of at most this value
     */
    public record RequiredStage(
            @JsonSetter(nulls = Nulls.FAIL) double maxPercent,
            long minSoakSeconds,
            boolean requireApproval,
            @Nullable Double maxFleetRateRatio) {
        public RequiredStage {
            Validation.require(
                    maxPercent > 0 && maxPercent < 100,
                    "max_percent must be above 0 and below 100, but is " + maxPercent);
            Validation.requireRange("min_soak_seconds", minSoakSeconds, 0, MAX_DURATION_SECONDS);
            StageSpec.checkRateRatio("max_fleet_rate_ratio", maxFleetRateRatio);
        }
    }

    private static final long MAX_DURATION_SECONDS = Duration.ofDays(365).toSeconds();

    public static final Policy DEFAULT = Json.MAPPER.convertValue(Map.of(), Policy.class);

    public Policy {
        requiredStages = requireNonNullElse(requiredStages, List.of(new RequiredStage(50, 0, false, null)));
        requiredMetrics = requireNonNullElse(requiredMetrics, List.of("takeover"));
        maxRateRatio = requireNonNullElse(maxRateRatio, 5.0);
        maxWarmUpSeconds =
                requireNonNullElse(maxWarmUpSeconds, Duration.ofMinutes(10).toSeconds());
        minWatchSeconds = requireNonNullElse(minWatchSeconds, Duration.ofDays(1).toSeconds());
        GuardSpec.checkCount(localGuards);
        StageSpec.checkRateRatio("max_rate_ratio", maxRateRatio);
        Validation.requireRange("max_warm_up_seconds", maxWarmUpSeconds, 0, MAX_DURATION_SECONDS);
        Validation.requireRange("min_watch_seconds", minWatchSeconds, 0, MAX_DURATION_SECONDS);
    }
}
