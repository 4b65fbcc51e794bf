package dev.koru.api.robot;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The last state that a robot reported.
 *
 * @param cause why the robot makes no progress
 */
public record LiveRobot(
        String robotId,
        String site,
        String hardwareRevision,
        String task,
        int cohortId,
        LiveState state,
        @Nullable String model,
        @Nullable String desiredModel,
        @Nullable String condition,
        @Nullable String cause,
        @Nullable Long lastContactAgeMillis,
        @Nullable String agentVersion,
        @Nullable Instant certificateExpiresAt) {}
