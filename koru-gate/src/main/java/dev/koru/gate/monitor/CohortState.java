package dev.koru.gate.monitor;

import dev.koru.gate.Metric;
import dev.koru.gate.monitor.RobotState.Activity;
import dev.koru.gate.proto.CohortDay;
import dev.koru.gate.proto.CohortSnapshot;
import dev.koru.gate.proto.Counters;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** The robots of one cohort that are at risk, and its cumulative events and exposure. Independent of rollouts. */
final class CohortState {
    /** One access point serves many robots, so gaps that start together are one event. */
    private static final long SILENCE_REST_MILLIS = 30_000;

    final int id;
    final SiteState site;
    final List<RobotState> robots = new ArrayList<>();

    private final IncidentFilter[] filters =
            Metric.ALL.stream().map(IncidentFilter::new).toArray(IncidentFilter[]::new);

    private final HistoryRecorder history = new HistoryRecorder();
    private final PickPace pickPace = new PickPace(robots);
    private final long[] eventCounts = new long[Metric.COUNT];
    private long desiredModelId;
    private int reachableCount;
    private int workingCount;
    private int activeCount;
    private int silentCount;
    private long updatedMillis;
    private long workingMillis;
    private long activeMillis;
    private long pickAttemptCount;
    private long silenceRestEndMillis;

    CohortState(int id, SiteState site) {
        this.id = id;
        this.site = site;
        updateRestDurations();
    }

    long getDesiredModelId() {
        return desiredModelId;
    }

    void setDesiredModelId(long modelId, long nowMillis) {
        if (modelId != desiredModelId) {
            robots.forEach(robot -> countRobot(robot, -1, nowMillis));
            desiredModelId = modelId;
            for (RobotState robot : robots) {
                // Earlier silence and crashes say nothing about the new model.
                robot.crashed = false;
                robot.activity = robot.activity == Activity.SILENT ? Activity.OFFLINE : robot.activity;
            }
            robots.forEach(robot -> countRobot(robot, 1, nowMillis));
            pickPace.resetWindow(activeMillis);
        }
    }

    void addRobot(RobotState robot, long nowMillis) {
        robot.cohort = this;
        robots.add(robot);
        countRobot(robot, 1, nowMillis);
    }

    void removeRobots(long nowMillis) {
        for (IncidentFilter filter : filters) {
            filter.clear(nowMillis);
        }
        robots.forEach(robot -> countRobot(robot, -1, nowMillis));
        pickPace.resetWindow(activeMillis);
        robots.clear();
    }

    void setRobotState(RobotState robot, Activity activity, long modelId, long nowMillis) {
        countRobot(robot, -1, nowMillis);
        robot.crashed &= modelId == robot.modelId || modelId != desiredModelId;
        robot.activity = activity;
        robot.modelId = modelId;
        countRobot(robot, 1, nowMillis);
    }

    /** Returns whether an event on {@code robot} counts now. A crash is reported after the model has changed. */
    boolean isAtRisk(RobotState robot, Metric metric, long nowMillis) {
        boolean exposed = switch (metric) {
            case SILENCE -> robot.activity == Activity.WORKING && nowMillis >= silenceRestEndMillis;
            case CRASH -> robot.isReachable();
            default -> robot.isActive();
        };
        return exposed && !filters[metric.ordinal()].isBlocked(robot, nowMillis);
    }

    int countAtRisk(Metric metric, long nowMillis) {
        int blockedCount = filters[metric.ordinal()].countBlockedActive(nowMillis);
        return switch (metric) {
            case SILENCE -> nowMillis >= silenceRestEndMillis ? workingCount - blockedCount : 0;
            case CRASH -> reachableCount - blockedCount;
            default -> activeCount - blockedCount;
        };
    }

    /** Records a raw event, after it has been scored if it {@code counts}. */
    void addRawEvent(RobotState robot, Metric metric, boolean counts, long nowMillis) {
        eventCounts[metric.ordinal()] += counts ? 1 : 0;
        filters[metric.ordinal()].addRawEvent(robot, activeCount, nowMillis);
        // A blocked aisle or a hardware fault causes events of several metrics for as long as it lasts.
        long extendedEndMillis = nowMillis + filters[metric.ordinal()].getExtensionMillis();
        for (int other = 0; other < Metric.BEHAVIORAL.size() && metric.isBehavioral(); other++) {
            if (other != metric.ordinal()) {
                filters[other].extendRest(robot, extendedEndMillis, activeCount, nowMillis);
            }
        }
        robot.crashed |= metric == Metric.CRASH;
        if (counts && metric == Metric.SILENCE) {
            silenceRestEndMillis = nowMillis + SILENCE_REST_MILLIS;
        }
    }

    void addPickAttempts(RobotState robot, int count, long nowMillis) {
        pickAttemptCount += pickPace.addAttempts(robot, count, getActiveMillis(nowMillis), activeCount);
    }

    /**
     * Returns the expected events per second now.
     *
     * @param baselineRate per at-risk robot-second
     * @param pickAttemptRate the attempt rate at which {@code baselineRate} was measured; 0 if unknown
     */
    double computeExpectedRate(Metric metric, double baselineRate, double pickAttemptRate, long nowMillis) {
        double rate = baselineRate * countAtRisk(metric, nowMillis);
        if (metric != Metric.PICK_FAILURE || pickAttemptRate == 0) {
            return rate;
        }
        integrateTime(nowMillis);
        return rate * pickPace.computeRatio(pickAttemptRate, activeMillis);
    }

    /** Returns the expected events per second from the cohort's own history; 0 if it takes no part in A/A tests. */
    double computeHistoricalRate(Metric metric, long nowMillis) {
        return history.isTestable(robots.size())
                ? computeExpectedRate(metric, history.getBaselineRate(metric), history.getPickAttemptRate(), nowMillis)
                : 0;
    }

    /** Returns the rate of the cohort's own history, per at-risk robot-second. */
    double getBaselineRate(Metric metric) {
        return history.getBaselineRate(metric);
    }

    void scoreHistoryTest(Metric metric, boolean onCohort, double share, long nowMillis) {
        history.excursions.addEvent(metric, onCohort, share, filters[metric.ordinal()].countResting(nowMillis));
    }

    int getReachableCount() {
        return reachableCount;
    }

    int getSilentCount() {
        return silentCount;
    }

    /** Counts the robots that left the desired model after a crash and have not returned to it. */
    long countCrashed() {
        return robots.stream()
                .filter(robot -> robot.crashed && robot.modelId != desiredModelId)
                .count();
    }

    long getEventCount(Metric metric) {
        return eventCounts[metric.ordinal()];
    }

    long getWorkingMillis(long nowMillis) {
        integrateTime(nowMillis);
        return workingMillis;
    }

    long getActiveMillis(long nowMillis) {
        integrateTime(nowMillis);
        return activeMillis;
    }

    long getExposureMillis(Metric metric, long nowMillis) {
        integrateTime(nowMillis);
        return (metric.isBehavioral() ? activeMillis : workingMillis)
                - filters[metric.ordinal()].getBlockedMillis(nowMillis);
    }

    Counters readCounters(long nowMillis) {
        Counters.Builder counters = Counters.newBuilder()
                .setWorkingMillis(getWorkingMillis(nowMillis))
                .setActiveMillis(activeMillis)
                .setPickAttemptCount(pickAttemptCount);
        for (Metric metric : Metric.ALL) {
            counters.addEventCounts(getEventCount(metric)).addExposureMillis(getExposureMillis(metric, nowMillis));
        }
        return counters.build();
    }

    void setRecordingHistory(boolean recording, long nowMillis) {
        if (recording != history.isRecording()) {
            history.setRecording(recording, readCounters(nowMillis));
        }
    }

    Supplier<List<CohortDay>> captureHistoryDays(long nowMillis) {
        return history.captureDays(readCounters(nowMillis));
    }

    /** Replaces the history by {@code days}, aged by {@code elapsedDays}, and opens an empty day. */
    void startHistoryDay(List<CohortDay> days, long elapsedDays, long nowMillis) {
        history.startDay(days, elapsedDays, readCounters(nowMillis));
        updateRestDurations();
    }

    CohortSnapshot saveState(long nowMillis) {
        CohortSnapshot.Builder state = CohortSnapshot.newBuilder()
                .setId(id)
                .setSiteId(site.id)
                .setDesiredModelId(desiredModelId)
                .setCounters(readCounters(nowMillis))
                .setSilenceRestEndMillis(silenceRestEndMillis);
        for (RobotState robot : robots) {
            state.addRobots(CohortSnapshot.Robot.newBuilder()
                    .setId(robot.id)
                    .setActivity(robot.activity.ordinal())
                    .setModelId(robot.modelId)
                    .setWindowAttemptCount(robot.windowAttemptCount)
                    .setCrashed(robot.crashed)
                    .setLastSummaryMillis(robot.lastSummaryMillis));
        }
        for (IncidentFilter filter : filters) {
            state.addFilters(filter.saveState(nowMillis));
        }
        pickPace.saveState(state);
        history.saveState(state);
        return state.build();
    }

    /** Restores a cohort that has just been configured with the robots and the desired model of {@code state}. */
    void restoreState(CohortSnapshot state, IntFunction<RobotState> robotsById, long nowMillis) {
        for (CohortSnapshot.Robot saved : state.getRobotsList()) {
            RobotState robot = robotsById.apply(saved.getId());
            setRobotState(robot, Activity.values()[saved.getActivity()], saved.getModelId(), nowMillis);
            robot.lastSummaryMillis = saved.getLastSummaryMillis();
            robot.windowAttemptCount = saved.getWindowAttemptCount();
            robot.crashed = saved.getCrashed();
        }
        for (int metric = 0; metric < Metric.COUNT; metric++) {
            filters[metric].restoreState(state.getFilters(metric), robotsById, nowMillis);
            eventCounts[metric] = state.getCounters().getEventCounts(metric);
        }
        workingMillis = state.getCounters().getWorkingMillis();
        activeMillis = state.getCounters().getActiveMillis();
        pickAttemptCount = state.getCounters().getPickAttemptCount();
        silenceRestEndMillis = state.getSilenceRestEndMillis();
        pickPace.restoreState(state);
        history.restoreState(state);
        updateRestDurations();
    }

    /** Adds {@code robot} to the counts of its state ({@code change} 1) or removes it from them (-1). */
    private void countRobot(RobotState robot, int change, long nowMillis) {
        integrateTime(nowMillis);
        reachableCount += robot.isReachable() ? change : 0;
        workingCount += robot.activity == Activity.WORKING ? change : 0;
        silentCount += robot.activity == Activity.SILENT ? change : 0;
        int activeChange = robot.isActive() ? change : 0;
        activeCount += activeChange;
        site.activeCount += activeChange;
        for (int metric = 0; metric < Metric.COUNT && robot.blockedBits != 0; metric++) {
            filters[metric].countRobot(robot, activeChange, nowMillis);
        }
    }

    private void integrateTime(long nowMillis) {
        workingMillis += workingCount * (nowMillis - updatedMillis);
        activeMillis += activeCount * (nowMillis - updatedMillis);
        updatedMillis = nowMillis;
    }

    private void updateRestDurations() {
        for (Metric metric : Metric.ALL) {
            filters[metric.ordinal()].setBaselineRate(history.getBaselineRate(metric));
        }
    }
}
