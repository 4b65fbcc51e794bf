package dev.koru.controller.gate;

import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.StageSpec;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.state.Rollouts;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;

/** Detects stages that take too long. A timeout only notifies operators, so it may depend on the wall clock. */
public final class StageTimeouts {
    private static final Duration DEFAULT_TIMEOUT_AFTER_SOAK = Duration.ofDays(1);

    private StageTimeouts() {}

    static Optional<String> findTimeout(RolloutRecord rollout, RolloutSpec spec, Instant time) {
        return isOverdue(rollout, spec, time)
                ? Optional.of("Stage " + (rollout.getStageIndex() + 1) + " has exceeded its timeout.")
                : Optional.empty();
    }

    public static boolean isOverdue(RolloutRecord rollout, RolloutSpec spec, Instant time) {
        StageSpec stage = spec.stages().get(rollout.getStageIndex());
        long timeoutSeconds = Objects.requireNonNullElse(
                stage.timeoutSeconds(),
                Objects.requireNonNullElse(stage.minSoakSeconds(), 0L) + DEFAULT_TIMEOUT_AFTER_SOAK.toSeconds());
        return Rollouts.isActive(rollout)
                && time.isAfter(
                        Instant.ofEpochMilli(rollout.getStageStartEpochMillis()).plusSeconds(timeoutSeconds));
    }
}
