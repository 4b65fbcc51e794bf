package dev.koru.api.endpoint;

import static dev.koru.api.access.Role.OPERATOR;
import static dev.koru.api.access.Role.VIEWER;
import static dev.koru.api.endpoint.Endpoint.Kind.ACTION;
import static dev.koru.api.endpoint.Endpoint.Kind.READ;

import dev.koru.api.robot.HoldList;
import dev.koru.api.robot.HoldQuery;
import dev.koru.api.robot.LiveRobotPage;
import dev.koru.api.robot.LiveRobotQuery;
import dev.koru.api.robot.Pin;
import dev.koru.api.robot.PinRequest;
import dev.koru.api.robot.ReleaseRequest;
import dev.koru.api.robot.RobotCounts;
import dev.koru.api.robot.RobotCountsQuery;
import dev.koru.api.robot.RobotTimeline;
import dev.koru.api.robot.TimelineQuery;
import dev.koru.api.robot.UnpinRequest;
import dev.koru.api.robot.WorstRobot;
import dev.koru.api.robot.WorstRobotQuery;

/** The endpoints of the robots' live state. */
public final class RobotEndpoints {
    public static final Endpoint<RobotCountsQuery, ItemList<RobotCounts>> COUNT_ROBOTS = Endpoint.ofList(
            READ, "/fleet/live", VIEWER, RobotCountsQuery.class, RobotCounts.class, "Count robots by state and model");
    public static final Endpoint<LiveRobotQuery, LiveRobotPage> LIST_LIVE_ROBOTS = Endpoint.of(
            READ,
            "/fleet/live/robots",
            VIEWER,
            LiveRobotQuery.class,
            LiveRobotPage.class,
            "Get a page of robot states");
    public static final Endpoint<TimelineQuery, RobotTimeline> GET_TIMELINE = Endpoint.of(
            READ, "/fleet/timeline", VIEWER, TimelineQuery.class, RobotTimeline.class, "Get a robot's model changes");
    public static final Endpoint<WorstRobotQuery, ItemList<WorstRobot>> LIST_WORST_ROBOTS = Endpoint.ofList(
            READ,
            "/rollouts/{name}/robots",
            VIEWER,
            WorstRobotQuery.class,
            WorstRobot.class,
            "List the robots with the most events on a rollout's model");
    public static final Endpoint<HoldQuery, HoldList> LIST_HOLDS = Endpoint.of(
            READ, "/holds", VIEWER, HoldQuery.class, HoldList.class, "List the holds that robots have reported");
    public static final Endpoint<ReleaseRequest, HoldList> RELEASE_HOLDS = Endpoint.of(
            ACTION,
            "/holds/release",
            OPERATOR,
            ReleaseRequest.class,
            HoldList.class,
            "Return held robots to their model");
    public static final Endpoint<NoParameters, ItemList<Pin>> LIST_PINS =
            Endpoint.ofList(READ, "/pins", VIEWER, NoParameters.class, Pin.class, "List the pinned robots");
    public static final Endpoint<PinRequest, ItemList<Pin>> PIN_ROBOT = Endpoint.ofList(
            ACTION, "/pins", OPERATOR, PinRequest.class, Pin.class, "Run a model on one robot, and list the pins");
    public static final Endpoint<UnpinRequest, ItemList<Pin>> UNPIN_ROBOT = Endpoint.ofList(
            ACTION, "/pins/remove", OPERATOR, UnpinRequest.class, Pin.class, "End a robot's pin, and list the others");

    private RobotEndpoints() {}
}
