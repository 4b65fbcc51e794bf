package dev.koru.count;

import dev.koru.count.history.FleetHistory;
import dev.koru.count.proto.CohortDay;
import dev.koru.count.proto.CountUpdate;
import dev.koru.count.proto.CounterSnapshot;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.CriticalMetric;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Filters the events of robots into {@link FleetCounts}, and records history. Every event counts under the model that its
 * robot ran. A call for one robot takes constant time and ignores an unknown robot. Not thread-safe.
 */
public final class EventCounter {
    /** An event that is older on arrival is {@link IncidentKind#UNTIMED}, because it comes in a batch. */
    static final long MAX_TIMELY_AGE_MILLIS = 10_000;

    static final long MAX_CATCH_UP_AGE_MILLIS = 2500;

    /** See {@link #isStale}. */
    static final long MAX_CURRENT_AGE_MILLIS = 60_000;

    /** An incident that cuts its robot's link occurs at most this long before the reports time out. */
    private static final long LINK_CUT_WINDOW_MILLIS = PartitionCounter.SILENCE_TIMEOUT_MILLIS + 5000;

    final StoredCounters storedCounters;
    private final FleetCounts counts;
    private final Map<Integer, TrackedCohort> cohorts = new TreeMap<>();
    private final Set<TrackedRobot> crashedRobots = new LinkedHashSet<>();
    private final PostedIncidentQueue postedIncidents = new PostedIncidentQueue();
    private final PostedIncidentSchedule postingSchedule = new PostedIncidentSchedule();
    private boolean sharesPostingDelay = true;
    private @Nullable TrackedRobot[] robotsById = new TrackedRobot[0];

    /** Negative for an id that is not in use. */
    private int[] sumOffsetsByCohortId = new int[0];

    /** Creates a counter that writes to {@code counts}, where working robots add working time as its clock advances. */
    public EventCounter(FleetCounts counts) {
        this.counts = counts;
        storedCounters = new StoredCounters(counts);
    }

    /**
     * Replaces the inventory. Cohorts and robots that remain keep their state.
     *
     * @throws IllegalArgumentException if an id is negative or duplicated
     */
    public void configure(List<CountedCohort> specs) {
        BitSet cohortIds = collectIds("Cohort", specs.stream().mapToInt(CountedCohort::id));
        BitSet robotIds = collectIds(
                "Robot",
                specs.stream().flatMap(spec -> spec.robotIds().stream()).mapToInt(Integer::intValue));
        for (TrackedRobot robot : robotsById) {
            if (robot != null && !robotIds.get(robot.id)) {
                robot.changeGauges(-1);
                crashedRobots.remove(robot);
                robot.cohort.stops.removeRobot(robot);
                robotsById[robot.id] = null;
            }
        }
        storedCounters.retainRobots(robotIds::get);
        robotsById = Arrays.copyOf(robotsById, robotIds.length());
        sumOffsetsByCohortId = new int[cohortIds.length()];
        Arrays.fill(sumOffsetsByCohortId, -1);
        for (CountedCohort spec : specs) {
            TrackedCohort cohort = cohorts.computeIfAbsent(spec.id(), id -> new TrackedCohort(id, counts));
            sumOffsetsByCohortId[spec.id()] = cohort.counts.getSums().getOffset();
            cohort.history.setModelId(spec.knownGoodModelId());
            cohort.robots.clear();
            spec.robotIds().forEach(robotId -> attachRobot(robotId, cohort));
        }
        cohorts.keySet().removeIf(id -> !cohortIds.get(id));
        counts.retainCohorts(cohortIds);
    }

    /** Replaces the metrics whose events keep their own times. See {@link ModelCounts#countEventsByLogTime}. */
    public void setCriticalMetrics(List<CriticalMetric> metrics) {
        if (counts.criticalMetrics.setMetrics(metrics, counts.getTimeMillis())) {
            cohorts.values().forEach(cohort -> cohort.counts.removeUnusedEventTimes());
        }
    }

    /** Moves the clock forward. An earlier {@code nowMillis} has no effect. */
    public void advanceTime(long nowMillis) {
        long previousMillis = counts.getTimeMillis();
        if (nowMillis <= previousMillis) {
            return;
        }
        counts.advanceTime(nowMillis);
        if (nowMillis / FleetHistory.DAY_MILLIS > previousMillis / FleetHistory.DAY_MILLIS) {
            cohorts.values().forEach(cohort -> cohort.history.closeDay());
        }
        if (nowMillis / 1000 > previousMillis / 1000) {
            postedIncidents.releaseIncidents(nowMillis, this::countPostedIncident);
            postingSchedule.releaseIncidents(nowMillis, this::countPostedIncident);
        }
        if (nowMillis / 10_000 > previousMillis / 10_000) {
            crashedRobots.removeIf(robot -> robot.expireCrashes(nowMillis));
            cohorts.values().forEach(cohort -> cohort.history.resumeIfDue(nowMillis));
        }
    }

    /** Records that a robot reports, whether it works, and the model that it runs. */
    public void setRobotState(int robotId, boolean working, long modelId) {
        TrackedRobot robot = findRobot(robotId);
        if (robot != null) {
            robot.setState(working ? TrackedRobot.Activity.WORKING : TrackedRobot.Activity.IDLE, modelId);
        }
    }

    /** Records that a robot's reports have timed out. That is an incident if it was working. */
    public void markSilent(int robotId) {
        TrackedRobot robot = findRobot(robotId);
        if (robot != null && robot.getActivity() == TrackedRobot.Activity.WORKING) {
            robot.setState(TrackedRobot.Activity.SILENT, robot.getModelId());
            robot.timeoutMillis = counts.getTimeMillis();
            if (robot.cohort.acceptSilence(counts.getTimeMillis())) {
                countEvents(robot, BuiltInMetrics.SILENCE, robot.getModelId(), counts.getTimeMillis(), 1, false);
            }
        } else if (robot != null && robot.isReporting()) {
            markOffline(robotId);
        }
    }

    /** Records that a robot has stopped in order. That is no incident. */
    public void markStopped(int robotId) {
        TrackedRobot robot = findRobot(robotId);
        if (robot != null && robot.getActivity() != TrackedRobot.Activity.OFFLINE) {
            robot.cohort.addStop(robot, robot.getModelId(), false);
            robot.returnMillis = Long.MAX_VALUE;
            markOffline(robotId);
        }
    }

    /** Records that a robot has stopped reporting for a reason that is no evidence, such as a failed gateway. */
    public void markOffline(int robotId) {
        TrackedRobot robot = findRobot(robotId);
        if (robot != null) {
            robot.setState(TrackedRobot.Activity.OFFLINE, robot.getModelId());
        }
    }

    /** Counts one raw event that occurred {@code ageMillis} ago, whether or not its robot works. */
    public void addIncident(int robotId, int metricId, long modelId, long ageMillis) {
        TrackedRobot robot = findRobot(robotId);
        if (robot != null) {
            countReportedEvents(robot, metricId, modelId, counts.getTimeMillis() - ageMillis, 1);
        }
    }

    /** Counts events that a server reports for a robot. They are raw events at once, and are filtered after a delay. */
    public void postIncident(int robotId, int metricId, long occurredMillis, long modelId, long count) {
        TrackedRobot robot = findRobot(robotId);
        if (robot != null) {
            postIncident(robot.cohort.id, robotId, metricId, occurredMillis, modelId, count);
        }
    }

    /** Does the same for the cohort that the robot was in at {@code occurredMillis}, and may have left since. */
    void postIncident(int cohortId, int robotId, int metricId, long occurredMillis, long modelId, long count) {
        TrackedCohort cohort = cohorts.get(cohortId);
        long pastMillis = Math.min(occurredMillis, counts.getTimeMillis());
        if (counts.getTimeMillis() - pastMillis > PostedIncidentQueue.MAX_DELAY_MILLIS) {
            addStaleEvents(cohortId, metricId, pastMillis, modelId, count);
        } else if (cohort != null && count > 0) {
            cohort.counts.addIncident(metricId, modelId, IncidentKind.DROPPED, count, pastMillis);
            CounterSnapshot.PostedIncident incident = CounterSnapshot.PostedIncident.newBuilder()
                    .setCohortId(cohortId)
                    .setRobotId(robotId)
                    .setMetricId(metricId)
                    .setModelId(modelId)
                    .setOccurredMillis(pastMillis)
                    .build();
            if (sharesPostingDelay) {
                postedIncidents.addIncident(incident, counts.getTimeMillis());
            } else {
                postingSchedule.addIncident(incident, counts.getTimeMillis());
            }
        }
    }

    void setSharedPostingDelay(boolean shared) {
        sharesPostingDelay = shared;
    }

    CountUpdate createUpdate(long sinceVersion, boolean withAllCohorts) {
        CountUpdate.Builder update = counts.createUpdate(withAllCohorts ? 0 : sinceVersion, true);
        storedCounters.writeChanges(update, sinceVersion);
        long oldestMillis = Math.min(postedIncidents.getOldestMillis(), postingSchedule.getOldestMillis());
        if (oldestMillis < Long.MAX_VALUE) {
            update.setOldestQueuedMillis(oldestMillis);
        }
        return update.build();
    }

    /** Counts events as critical events, and in no statistical test. */
    void addStaleEvents(int cohortId, int metricId, long occurredMillis, long modelId, long count) {
        TrackedCohort cohort = cohorts.get(cohortId);
        if (cohort != null && count > 0) {
            cohort.counts.addStaleEvents(metricId, modelId, count, occurredMillis);
            cohort.counts.getLateCounts().addRawEvents(metricId, modelId, occurredMillis, count);
            cohort.counts.announceLateCounts();
        }
    }

    /** Records that the control process crashed on {@code modelId}, failed to load it, or left it after a failure. */
    public void addCrash(int robotId, long modelId) {
        TrackedRobot robot = findRobot(robotId);
        if (robot != null) {
            robot.addCrash(modelId, counts.getTimeMillis());
            crashedRobots.add(robot);
            addIncident(robotId, BuiltInMetrics.CRASH, modelId, 0);
        }
    }

    /** Records that an agent has just restarted without an orderly stop. A power cut does that too, so it is a silence. */
    public void addRestart(int robotId, long modelId) {
        TrackedRobot robot = findRobot(robotId);
        if (robot != null) {
            robot.cohort.addStop(robot, modelId, true);
            addIncident(robotId, BuiltInMetrics.SILENCE, modelId, 0);
        }
    }

    /** Adds the working time of a gap that has just ended, except the stale part. Call it after adding the events of that time. */
    public void addLateWork(int robotId, long modelId, double workingSeconds) {
        TrackedRobot robot = findRobot(robotId);
        if (robot != null) {
            double timelySeconds = Math.min(workingSeconds, MAX_TIMELY_AGE_MILLIS / 1000.0);
            robot.cohort.counts.addUntimedWork(
                    modelId, Math.min(workingSeconds, MAX_CURRENT_AGE_MILLIS / 1000.0) - timelySeconds);
            robot.cohort.counts.addBacklog(modelId, timelySeconds);
        }
    }

    /** Adds the stale part of uninterrupted work that ended {@code ageMillis} ago, which {@link #addLateWork} omits. */
    public void addStaleWork(int robotId, long modelId, long workingMillis, long ageMillis) {
        TrackedRobot robot = findRobot(robotId);
        if (robot != null) {
            long currentMillis = Math.max(0, MAX_CURRENT_AGE_MILLIS - ageMillis);
            robot.cohort
                    .counts
                    .getLateCounts()
                    .addWork(
                            modelId, counts.getTimeMillis() - ageMillis - currentMillis, workingMillis - currentMillis);
        }
    }

    /** Sets whether stale data is kept in the {@link LateCounts}. It is not by default, or after a restore. */
    public void setLateCounting(boolean enabled) {
        counts.keepsLateCounts = enabled;
    }

    /** Adds to a cohort's {@link MetricSums}. The attempts of a failure metric are its {@code denominator}. */
    public void addSums(int cohortId, int metricId, double numerator, double denominator) {
        if (hasCohort(cohortId)) {
            counts.getSums(sumOffsetsByCohortId[cohortId])
                    .addSums(metricId, numerator, denominator, counts.getTimeMillis());
        }
    }

    /**
     * Loads the state of the first {@code count} robots into the CPU cache. Each loop follows one more reference, so that
     * the cache misses of different robots overlap. All ids must be in use. The result has no meaning.
     */
    public long prefetchRobots(int[] robotIds, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += getRobot(robotIds[index]).cohort.id;
        }
        for (int index = 0; index < count; index++) {
            TrackedRobot robot = getRobot(robotIds[index]);
            sum += robot.prefetchEvents() + robot.cohort.prefetchFilter() + robot.cohort.counts.prefetchReferences();
        }
        for (int index = 0; index < count; index++) {
            TrackedRobot robot = getRobot(robotIds[index]);
            sum += robot.cohort.counts.getModel(robot.getModelId()).prefetchCounts();
        }
        return sum;
    }

    /** Captures the history cheaply. The result builds it on any thread. */
    public Supplier<FleetHistory> captureHistory() {
        Map<Integer, Supplier<List<CohortDay>>> captures = new HashMap<>();
        cohorts.forEach((id, cohort) -> captures.put(id, cohort.history.captureDays()));
        return () -> new FleetHistory(captures.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().get())));
    }

    /** Replaces the cohorts that record no history. One that leaves them resumes a minute later. */
    public void pauseHistories(Set<Integer> cohortIds) {
        cohorts.forEach((id, cohort) -> cohort.history.setPaused(cohortIds.contains(id), counts.getTimeMillis()));
    }

    /** Replaces the whole history of each cohort that {@code history} has. */
    public void importHistory(FleetHistory history) {
        for (TrackedCohort cohort : cohorts.values()) {
            if (!history.getDays(cohort.id).isEmpty()) {
                cohort.history.importDays(history.getDays(cohort.id));
            }
        }
    }

    @Nullable
    TrackedRobot findRobot(int robotId) {
        return robotId >= 0 && robotId < robotsById.length ? robotsById[robotId] : null;
    }

    boolean hasCohort(int cohortId) {
        return cohortId >= 0 && cohortId < sumOffsetsByCohortId.length && sumOffsetsByCohortId[cohortId] >= 0;
    }

    Optional<TrackedCohort> findCohort(int cohortId) {
        return Optional.ofNullable(cohorts.get(cohortId));
    }

    Collection<TrackedCohort> getCohorts() {
        return cohorts.values();
    }

    /**
     * Returns true for data that the tests must not see. They date everything by its arrival, so hours of replayed reports
     * would outweigh the present. The seconds that led to a recent silence still count, or such incidents would be hidden.
     */
    boolean isStale(TrackedRobot robot, long occurredMillis) {
        long ageMillis = counts.getTimeMillis() - occurredMillis;
        boolean ledToSilence =
                occurredMillis <= robot.timeoutMillis && occurredMillis >= robot.timeoutMillis - LINK_CUT_WINDOW_MILLIS;
        return ageMillis > (ledToSilence ? TrackedRobot.RECENT_MILLIS : MAX_CURRENT_AGE_MILLIS);
    }

    void countReportedEvents(TrackedRobot robot, int metricId, long modelId, long occurredMillis, long rawCount) {
        if (isStale(robot, occurredMillis)) {
            robot.cohort.counts.addStaleEvents(metricId, modelId, rawCount, occurredMillis);
            robot.cohort.counts.getLateCounts().addEvents(robot.id, metricId, modelId, occurredMillis, rawCount);
            robot.cohort.counts.announceLateCounts();
        } else {
            countEvents(
                    robot,
                    metricId,
                    modelId,
                    occurredMillis,
                    rawCount,
                    isTimely(robot, counts.getTimeMillis() - occurredMillis));
        }
    }

    /** A robot with a steady lag is timely. One that catches up sends the events of many seconds at once. */
    static boolean isTimely(TrackedRobot robot, long ageMillis) {
        boolean catchesUp = robot.lastArrivalMillis != TrackedRobot.NEVER
                && ageMillis > MAX_CATCH_UP_AGE_MILLIS
                && Math.abs(ageMillis - (robot.lastArrivalMillis - robot.lastSummaryMillis))
                        > PartitionCounter.MAX_JITTER_MILLIS;
        return ageMillis <= MAX_TIMELY_AGE_MILLIS && !catchesUp;
    }

    /** Counts {@code rawCount} simultaneous events as one incident. */
    private void countEvents(
            TrackedRobot robot, int metricId, long modelId, long occurredMillis, long rawCount, boolean timely) {
        IncidentKind kind = robot.debounceEvent(metricId, occurredMillis);
        if (kind == IncidentKind.REPEAT) {
            kind = IncidentKind.ofBurst(robot.cohort.acceptDistinctEvent(robot, metricId), timely);
        } else {
            robot.addBurstEvent(metricId, occurredMillis, counts.getTimeMillis());
        }
        robot.cohort.counts.addIncident(metricId, modelId, kind, rawCount, occurredMillis);
    }

    CounterSnapshot.Builder saveState() {
        CounterSnapshot.Builder state = CounterSnapshot.newBuilder().setCounts(counts.createUpdate(0, false));
        storedCounters.saveState(state.getCountsBuilder());
        cohorts.values().forEach(cohort -> state.addCohorts(cohort.saveState()));
        postedIncidents.saveState(state);
        postingSchedule.saveState(state);
        counts.criticalMetrics.saveState(state);
        return state;
    }

    void restoreState(CounterSnapshot state) {
        counts.applyUpdate(
                0,
                state.getCounts().toBuilder()
                        .clearRobotCounters()
                        .clearScoredReports()
                        .build(),
                state.getCounts().getTimeMillis());
        configure(state.getCohortsList().stream()
                .map(cohort -> new CountedCohort(
                        cohort.getId(),
                        cohort.getKnownGoodModelId(),
                        cohort.getRobotsList().stream()
                                .map(CounterSnapshot.Robot::getId)
                                .toList()))
                .toList());
        for (CounterSnapshot.Cohort saved : state.getCohortsList()) {
            TrackedCohort cohort = Objects.requireNonNull(cohorts.get(saved.getId()));
            cohort.restoreState(saved);
            cohort.robots.stream().filter(TrackedRobot::hasRecentCrash).forEach(crashedRobots::add);
        }
        storedCounters.restoreState(state.getCounts());
        postedIncidents.restoreState(state);
        postingSchedule.restoreState(state);
        counts.criticalMetrics.restoreState(state);
    }

    private static BitSet collectIds(String subject, IntStream ids) {
        BitSet seenIds = new BitSet();
        ids.forEach(id -> {
            if (id < 0 || seenIds.get(id)) {
                throw new IllegalArgumentException(subject + " id " + id + " is negative or duplicated");
            }
            seenIds.set(id);
        });
        return seenIds;
    }

    TrackedRobot getRobot(int robotId) {
        return Objects.requireNonNull(robotsById[robotId]);
    }

    private void attachRobot(int robotId, TrackedCohort cohort) {
        TrackedRobot robot = robotsById[robotId];
        if (robot == null) {
            robot = new TrackedRobot(robotId, cohort);
            robotsById[robotId] = robot;
        } else if (!robot.cohort.equals(cohort)) {
            robot.changeGauges(-1);
            robot.cohort.stops.removeRobot(robot);
            robot.cohort = cohort;
            robot.changeGauges(1);
        }
        cohort.addRobot(robot);
    }

    private void countPostedIncident(CounterSnapshot.PostedIncident incident) {
        TrackedCohort cohort = cohorts.get(incident.getCohortId());
        if (cohort == null) {
            return;
        }
        TrackedRobot robot = findRobot(incident.getRobotId());
        if (robot == null || !robot.cohort.equals(cohort)) {
            // The robot has left the cohort, and taken the state of its debounce filter with it.
            robot = new TrackedRobot(incident.getRobotId(), cohort);
            postedIncidents.removeBurst(incident);
            postingSchedule.removeBurst(incident);
        }
        countEvents(robot, incident.getMetricId(), incident.getModelId(), incident.getOccurredMillis(), 0, false);
    }
}
