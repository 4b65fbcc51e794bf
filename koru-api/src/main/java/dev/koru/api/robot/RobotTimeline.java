package dev.koru.api.robot;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The models that a robot has run, oldest first.
 *
 * @param robot absent if the robot is retired
 * @param changes the starts of models, oldest first
 */
public record RobotTimeline(@Nullable LiveRobot robot, List<ModelStart> changes) {
    /**
     * The start of a model, with the latest decision for the robot's cohort of that time that explains it, if there is one.
     *
     * @param time when the robot began to run the model
     * @param model name of the model
     * @param decision kind of the decision
     * @param actor who made the decision
     * @param approvedBy who last approved a stage of that rollout before the decision; absent for a revert
     */
    public record ModelStart(
            Instant time,
            String model,
            @Nullable String digest,
            @Nullable String rollout,
            @Nullable String decision,
            @Nullable String actor,
            @Nullable String approvedBy) {}
}
