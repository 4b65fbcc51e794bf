package dev.koru.count;

import dev.koru.count.proto.CountUpdate;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Finds the robots of one cohort that stop again soon after each return. See {@link CohortStops}. */
final class StopTracker {
    /** A robot that stops within this time of its return continues its series of stops. No shift is this short. */
    private static final long MAX_LOOP_UPTIME_MILLIS = Duration.ofHours(1).toMillis();

    /**
     * A robot's latest stop.
     *
     * @param mixed its series has stops on several models, so none of them is the cause
     */
    private record Stop(long modelId, long timeMillis, boolean unclean, boolean mixed) {}

    private record LoopingRobot(Stop stop, long uptimeMillis, boolean unclean) {}

    private final Map<TrackedRobot, Stop> lastStops = new LinkedHashMap<>();
    private final Map<TrackedRobot, LoopingRobot> loopingRobots = new LinkedHashMap<>();

    /** Records a stop before the robot's state changes, and returns the cohort's loops. */
    List<CountUpdate.StopLoop> addStop(TrackedRobot robot, long modelId, boolean unclean, long nowMillis) {
        Stop previous = lastStops.get(robot);
        long uptimeMillis = previous == null
                ? Long.MAX_VALUE
                : Math.max(0, nowMillis - (previous.unclean() ? previous.timeMillis() : robot.returnMillis));
        boolean mixed = false;
        boolean loops = false;
        if (previous != null && uptimeMillis <= MAX_LOOP_UPTIME_MILLIS) {
            mixed = previous.mixed()
                    || (previous.modelId() != modelId
                            && nowMillis - previous.timeMillis() <= CohortStops.LOOP_TIMEOUT_MILLIS);
            loops = !mixed && previous.modelId() == modelId;
        }
        Stop stop = new Stop(modelId, nowMillis, unclean, mixed);
        lastStops.put(robot, stop);
        loopingRobots.remove(robot);
        if (previous != null && loops) {
            loopingRobots.put(robot, new LoopingRobot(stop, uptimeMillis, unclean && previous.unclean()));
        }
        loopingRobots
                .entrySet()
                .removeIf(entry -> entry.getKey().isReporting()
                        && nowMillis - entry.getValue().stop().timeMillis() > CohortStops.LOOP_TIMEOUT_MILLIS);
        return listLoops();
    }

    void removeRobot(TrackedRobot robot) {
        lastStops.remove(robot);
        loopingRobots.remove(robot);
    }

    private List<CountUpdate.StopLoop> listLoops() {
        Map<Long, CountUpdate.StopLoop.Builder> loops = new TreeMap<>();
        for (LoopingRobot robot : loopingRobots.values()) {
            CountUpdate.StopLoop.Builder loop = loops.computeIfAbsent(
                    robot.stop().modelId(),
                    id -> CountUpdate.StopLoop.newBuilder().setModelId(id));
            loop.setRobotCount(loop.getRobotCount() + 1)
                    .setUncleanRobotCount(loop.getUncleanRobotCount() + (robot.unclean() ? 1 : 0))
                    .setMaxUptimeMillis(Math.max(loop.getMaxUptimeMillis(), robot.uptimeMillis()));
        }
        return loops.values().stream().map(CountUpdate.StopLoop.Builder::build).toList();
    }
}
