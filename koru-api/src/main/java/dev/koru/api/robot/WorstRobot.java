package dev.koru.api.robot;

/**
 * A robot, and the raw number of its events on a model.
 *
 * @param eventCount events that the robot reported while it ran the model in the rollout
 */
public record WorstRobot(
        String robotId, String site, String hardwareRevision, String task, String metric, int eventCount) {}
