package dev.koru.api.robot;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Queries on the live state of robots. See {@link dev.koru.api.ControllerApi} for the threading contract. */
public interface RobotApi {
    /** Returns one item per site, or per cohort if the query names a site. The counts can be about a second old. */
    CompletableFuture<List<RobotCounts>> countRobots(RobotCountsQuery query);

    CompletableFuture<LiveRobotPage> listRobots(LiveRobotQuery query);

    CompletableFuture<RobotTimeline> getTimeline(TimelineQuery query);

    /** Returns the robots of a rollout that had the most events on its model, the worst first. */
    CompletableFuture<List<WorstRobot>> listWorstRobots(String rolloutName, WorstRobotQuery query);
}
