package dev.koru.api.robot;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last state that a robot reported.
 *
 * @param state whether the robot is connected and makes progress
 * @param model name of the model that it last reported
 * @param desiredModel name of the model that its cohort should run
 * @param condition what the agent last reported, such as {@code normal} or {@code downloading}
 * @param cause why the robot makes no progress
 * @param lastContactAgeMillis absent if it has never connected
 * @param agentVersion absent if the agent has not reported one
 * @param certificateExpiresAt absent if the agent has not reported it
 * @param components the robot's other components, if the request is for {@code main}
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
        @Nullable Instant certificateExpiresAt,
        List<OtherComponent> components) {
    /**
     * The fields of a robot that differ between its components.
     *
     * @param name name of the component
     * @param model name of the model that the robot last reported
     * @param desiredModel name of the model that its cohort should run
     * @param condition what the agent last reported
     * @param cause why the robot makes no progress
     */
    public record OtherComponent(
            String name,
            @Nullable String model,
            @Nullable String desiredModel,
            @Nullable String condition,
            @Nullable String cause) {}
}
