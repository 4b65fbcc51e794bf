package dev.koru.gate.monitor;

import dev.koru.gate.Metric;
import dev.koru.gate.StoredFormat;
import dev.koru.gate.history.FleetHistory;
import dev.koru.gate.monitor.RobotState.Activity;
import dev.koru.gate.proto.CohortDay;
import dev.koru.gate.proto.CohortSnapshot;
import dev.koru.gate.proto.MonitorSnapshot;
import dev.koru.gate.proto.Scores;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * The sparse core of the partition side: its cost depends on state changes and events, not on robot-seconds. Each
 * event is scored at once against the robots that are at risk at its site. The state is a deterministic function of
 * the calls that return nothing; queries do not affect it. Calls for unknown robots are ignored. Not thread-safe.
 */
public final class EventMonitor {
    private final Inventory inventory = new Inventory();
    private final Map<Long, RolloutMonitor> rollouts = new TreeMap<>();
    private long nowMillis;
    private long evidenceVersion;

    /** Sets all cohorts of the partition and all active rollouts. Whatever is unchanged keeps its state. */
    public void configure(List<MonitoredCohort> cohorts, List<MonitoredRollout> activeRollouts) {
        activeRollouts.forEach(rollout ->
                Objects.checkIndex(rollout.stage(), rollout.plan().getStages().size()));
        inventory.replaceCohorts(cohorts, nowMillis);
        rollouts.keySet()
                .retainAll(activeRollouts.stream().map(MonitoredRollout::id).toList());
        for (MonitoredRollout spec : activeRollouts) {
            rollouts.computeIfAbsent(spec.id(), id -> new RolloutMonitor(spec))
                    .configure(spec, inventory.getCohorts(), nowMillis);
        }
        for (CohortState cohort : inventory.getCohorts()) {
            boolean onCandidate = rollouts.values().stream().anyMatch(rollout -> rollout.isOnCandidate(cohort));
            cohort.setRecordingHistory(!onCandidate, nowMillis);
        }
        attachScorers();
        refreshTotals();
        evidenceVersion++;
    }

    /** Sets the time of the following calls. An earlier time than before is ignored. */
    public void advanceTime(long newNowMillis) {
        if (newNowMillis <= nowMillis) {
            return;
        }
        if (newNowMillis / SitePool.SCORING_INTERVAL_MILLIS > nowMillis / SitePool.SCORING_INTERVAL_MILLIS) {
            rollouts.values().forEach(rollout -> rollout.pool.scoreControlEvents(nowMillis));
        }
        long elapsedDays = newNowMillis / FleetHistory.DAY_MILLIS - nowMillis / FleetHistory.DAY_MILLIS;
        if (elapsedDays > 0) {
            long dayStartMillis = newNowMillis - newNowMillis % FleetHistory.DAY_MILLIS;
            for (CohortState cohort : inventory.getCohorts()) {
                cohort.startHistoryDay(cohort.captureHistoryDays(dayStartMillis).get(), elapsedDays, dayStartMillis);
            }
            attachScorers();
        }
        nowMillis = newNowMillis;
    }

    /** Records that a robot is reachable, whether it is working, and the model that it runs. */
    public void setRobotState(int robotId, boolean working, long modelId) {
        RobotState robot = inventory.findRobot(robotId);
        Activity activity = working ? Activity.WORKING : Activity.IDLE;
        if (robot != null && (robot.activity != activity || robot.modelId != modelId)) {
            robot.cohort.setRobotState(robot, activity, modelId, nowMillis);
        }
    }

    /** Records that a robot has stopped reporting, which is a {@link Metric#SILENCE} event if it was working. */
    public void markSilent(int robotId) {
        RobotState robot = inventory.findRobot(robotId);
        if (robot != null && robot.activity == Activity.WORKING) {
            addEvent(robotId, Metric.SILENCE);
            robot.cohort.setRobotState(robot, Activity.SILENT, robot.modelId, nowMillis);
        } else if (robot != null && robot.activity == Activity.IDLE) {
            markOffline(robot);
        }
    }

    /** Adds a raw event. It counts only if the robot is at risk. */
    public void addEvent(int robotId, Metric metric) {
        RobotState robot = inventory.findRobot(robotId);
        if (robot == null) {
            return;
        }
        CohortState cohort = robot.cohort;
        boolean counts = cohort.isAtRisk(robot, metric, nowMillis);
        if (counts && cohort.site.scoreEvent(cohort, metric, nowMillis)) {
            evidenceVersion++;
        }
        cohort.addRawEvent(robot, metric, counts, nowMillis);
    }

    public void addPickAttempts(int robotId, int attemptCount) {
        RobotState robot = inventory.findRobot(robotId);
        if (robot != null && attemptCount > 0 && robot.isActive()) {
            robot.cohort.addPickAttempts(robot, attemptCount, nowMillis);
        }
    }

    /** Recomputes exposure, working time and lost cohorts. Takes time proportional to the number of cohorts. */
    public void refreshTotals() {
        for (RolloutMonitor rollout : rollouts.values()) {
            rollout.refreshTotals(nowMillis);
            evidenceVersion += rollout.areTotalsEvidence() ? 1 : 0;
        }
    }

    /** Returns a number that changes whenever the scores have new evidence. It is local to this object. */
    public long getEvidenceVersion() {
        return evidenceVersion;
    }

    /**
     * Returns the cumulative scores of the current stage.
     *
     * @throws IllegalArgumentException if the rollout is not configured
     */
    public Scores getScores(long rolloutId) {
        return getRollout(rolloutId).getScores(nowMillis);
    }

    public FleetHistory exportHistory() {
        return captureHistory().get();
    }

    /** Like {@link #exportHistory}, but leaves most of the work to the result, which any thread may call. */
    Supplier<FleetHistory> captureHistory() {
        Map<Integer, Supplier<List<CohortDay>>> captured = new TreeMap<>();
        inventory.getCohorts().forEach(cohort -> captured.put(cohort.id, cohort.captureHistoryDays(nowMillis)));
        return () -> {
            Map<Integer, List<CohortDay>> daysByCohort = new TreeMap<>();
            captured.forEach((cohortId, days) -> daysByCohort.put(cohortId, days.get()));
            return new FleetHistory(daysByCohort);
        };
    }

    /** Replaces the history of each configured cohort that {@code history} has. Its newest day becomes yesterday. */
    public void importHistory(FleetHistory history) {
        for (CohortState cohort : inventory.getCohorts()) {
            List<CohortDay> days = history.getDays(cohort.id);
            if (!days.isEmpty()) {
                cohort.startHistoryDay(days, 1, nowMillis);
                cohort.site.tracker.clear();
            }
        }
        attachScorers();
    }

    Inventory getInventory() {
        return inventory;
    }

    /** Records that a robot has stopped reporting for a reason that says nothing about its model. */
    void markOffline(RobotState robot) {
        robot.cohort.setRobotState(robot, Activity.OFFLINE, robot.modelId, nowMillis);
    }

    MonitorSnapshot.Builder saveState() {
        MonitorSnapshot.Builder state = MonitorSnapshot.newBuilder()
                .setFormatVersion(StoredFormat.VERSION)
                .setNowMillis(nowMillis);
        inventory.getCohorts().forEach(cohort -> state.addCohorts(cohort.saveState(nowMillis)));
        rollouts.values().forEach(rollout -> state.addRollouts(rollout.saveState()));
        inventory
                .getSites()
                .forEach(site -> state.addSamplers(site.sampler.saveState()).addTrackers(site.tracker.saveState()));
        return state;
    }

    /** Restores a new monitor. */
    void restoreState(MonitorSnapshot state) {
        nowMillis = state.getNowMillis();
        configure(
                state.getCohortsList().stream().map(EventMonitor::parseCohort).toList(),
                state.getRolloutsList().stream().map(RolloutMonitor::parseSpec).toList());
        Iterator<CohortSnapshot> savedCohorts = state.getCohortsList().iterator();
        for (CohortState cohort : inventory.getCohorts()) {
            cohort.restoreState(savedCohorts.next(), id -> Objects.requireNonNull(inventory.findRobot(id)), nowMillis);
        }
        int siteIndex = 0;
        for (SiteState site : inventory.getSites()) {
            site.sampler.restoreState(state.getSamplers(siteIndex));
            site.tracker.restoreState(state.getTrackers(siteIndex++));
        }
        state.getRolloutsList().forEach(rollout -> getRollout(rollout.getId()).restoreState(rollout));
        attachScorers();
    }

    private static MonitoredCohort parseCohort(CohortSnapshot cohort) {
        List<Integer> robotIds =
                cohort.getRobotsList().stream().map(CohortSnapshot.Robot::getId).toList();
        return new MonitoredCohort(cohort.getId(), cohort.getSiteId(), cohort.getDesiredModelId(), robotIds);
    }

    private void attachScorers() {
        for (SiteState site : inventory.getSites()) {
            site.scorers.clear();
            site.pools.clear();
        }
        rollouts.values().forEach(rollout -> rollout.attachScorers(inventory.getSites()));
    }

    private RolloutMonitor getRollout(long rolloutId) {
        RolloutMonitor rollout = rollouts.get(rolloutId);
        if (rollout == null) {
            throw new IllegalArgumentException("Rollout " + rolloutId + " is not configured");
        }
        return rollout;
    }
}
