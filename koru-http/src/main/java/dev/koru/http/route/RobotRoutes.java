package dev.koru.http.route;

import dev.koru.api.endpoint.RobotEndpoints;
import dev.koru.api.robot.HoldApi;
import dev.koru.api.robot.PinApi;
import dev.koru.api.robot.RobotApi;

/** Connects the {@link RobotEndpoints} to their APIs. */
final class RobotRoutes {
    private RobotRoutes() {}

    static void bindEndpoints(EndpointRouter router, RobotApi robots, HoldApi holds, PinApi pins) {
        router.bindList(RobotEndpoints.LIST_PINS, call -> pins.listPins());
        router.bindList(RobotEndpoints.PIN_ROBOT, call -> pins.pinRobot(call.context(), call.request()));
        router.bindList(RobotEndpoints.UNPIN_ROBOT, call -> pins.unpinRobot(call.context(), call.request()));
        router.bind(RobotEndpoints.LIST_HOLDS, call -> holds.listHolds(call.request()));
        router.bind(RobotEndpoints.RELEASE_HOLDS, call -> holds.releaseHolds(call.context(), call.request()));
        router.bindList(RobotEndpoints.COUNT_ROBOTS, call -> robots.countRobots(call.request()));
        router.bind(RobotEndpoints.LIST_LIVE_ROBOTS, call -> robots.listRobots(call.request()));
        router.bind(RobotEndpoints.GET_TIMELINE, call -> robots.getTimeline(call.request()));
        router.bindList(RobotEndpoints.LIST_WORST_ROBOTS, call -> robots.listWorstRobots(call.name(), call.request()));
    }
}
