package dev.koru.http.route;

import dev.koru.api.endpoint.RobotEndpoints;
import dev.koru.api.robot.RobotApi;

/** Connects the {@link RobotEndpoints} to the {@link RobotApi}. */
final class RobotRoutes {
    private RobotRoutes() {}

    static void bindEndpoints(EndpointRouter router, RobotApi robots) {
        router.bindList(RobotEndpoints.COUNT_ROBOTS, call -> robots.countRobots(call.request()));
        router.bind(RobotEndpoints.LIST_LIVE_ROBOTS, call -> robots.listRobots(call.request()));
        router.bind(RobotEndpoints.GET_TIMELINE, call -> robots.getTimeline(call.request()));
        router.bindList(RobotEndpoints.LIST_WORST_ROBOTS, call -> robots.listWorstRobots(call.name(), call.request()));
    }
}
