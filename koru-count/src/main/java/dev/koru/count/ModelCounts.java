package dev.koru.count;

import dev.koru.count.proto.CountUpdate;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.RobotGauges;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The cumulative counts of one cohort on one model. On a controller they include the events that gateways have sent ahead of the
 * partition, unless a getter says otherwise. The partition's filter can then still move a few of those between the kinds.
 */
public final class ModelCounts {
    /** The model under which the counts of evicted models are kept, so that a cohort's totals never fall. */
    static final long RETIRED_MODEL_ID = -1;

    // The fields of one metric in values. The counts by IncidentKind come first.
    private static final int RAW_COUNT = 4;
    private static final int LAST_EVENT_MILLIS = 5;
    private static final int AFFECTED_ROBOT_COUNT = 6;
    private static final int VERSION = 7;
    private static final int STALE_COUNT = 8;
    private static final int FLOODING_ROBOT_COUNT = 9;
    private static final int FLOOD_END_MILLIS = 10;
    // Set by applyIncidents only.
    private static final int LAST_EVENT_LOG_MILLIS = 11;
    private static final int FIELD_COUNT = 12;

    private static final double MAX_UNANNOUNCED_CHANGE = 0.15;

    /** A partition publishes working time every 2 s. If it stops, its robots must not seem to work without incidents. */
    private static final long MAX_UPDATE_INTERVAL_MILLIS = 5000;

    private static final UnstoredEvents[] NO_UNSTORED_EVENTS = {};

    final long modelId;
    long version;
    double backlogSeconds;
    private final FleetCounts fleet;
    private final int cohortId;
    private final int[] robotCounts = new int[RobotGauge.ALL.size()];
    private long[] values = new long[0];

    /** By metric id. Empty unless a rollout of this model has critical events. */
    private Map<Integer, EventTimes> eventTimes = Map.of();

    private final RolloutEventCounts rolloutEvents = new RolloutEventCounts();

    /** By metric id. Only a controller has any. */
    private @Nullable UnstoredEvents[] unstoredEvents = NO_UNSTORED_EVENTS;

    // The gauges from the partition and from the gateways. robotCounts has one of them.
    private int storedReportingCount;
    private int storedWorkingCount;
    private int storedCrashedCount;
    private int storedFailedCount;
    private boolean usesGatewayGauges;
    private @Nullable GatewayCrashes gatewayCrashes;
    private int gatewayReportingCount;
    private int gatewayWorkingCount;

    private boolean published;
    private double workingSeconds;
    private long updatedMillis;
    private long maxExtrapolationMillis = Long.MAX_VALUE;
    private int announcedWorkingCount;

    ModelCounts(FleetCounts fleet, int cohortId, long modelId) {
        this.cohortId = cohortId;
        this.fleet = fleet;
        this.modelId = modelId;
    }

    public int getRobotCount(RobotGauge gauge) {
        return robotCounts[gauge.ordinal()];
    }

    /** Returns the working time. Outside a partition, working robots add to it between updates. */
    public double getWorkingSeconds() {
        return fleet.extrapolates
                ? workingSeconds
                        + getRobotCount(RobotGauge.WORKING)
                                * 0.001
                                * (double) Math.min(fleet.getTimeMillis() - updatedMillis, maxExtrapolationMillis)
                : workingSeconds;
    }

    /** Returns the number of events that passed both filters. */
    public long getEventCount(int metricId) {
        return getCount(metricId, IncidentKind.TIMELY) + getCount(metricId, IncidentKind.UNTIMED);
    }

    public long getDebouncedCount(int metricId) {
        return getEventCount(metricId) + getCount(metricId, IncidentKind.REPEAT);
    }

    public long getRawCount(int metricId) {
        GatewayCrashes crashes = findGatewayCrashes(metricId);
        return getCount(metricId, RAW_COUNT) + (crashes == null ? 0 : crashes.crashCount);
    }

    /** Returns the number of raw events that arrived too late for the statistical tests. No other count has them. */
    public long getStaleCount(int metricId) {
        return getValue(metricId, STALE_COUNT);
    }

    /** Returns when the most recently added event occurred; 0 if there is none. */
    public long getLastEventMillis(int metricId) {
        GatewayCrashes crashes = findGatewayCrashes(metricId);
        if (crashes != null) {
            return crashes.lastCrashMillis;
        }
        UnstoredEvents unstored = findUnstoredEvents(metricId);
        return unstored == null || unstored.counters.isEmpty()
                ? getValue(metricId, LAST_EVENT_MILLIS)
                : unstored.getLastEventMillis();
    }

    /** Returns the number of raw and stale events that the partition has stored. */
    public long getTotalCount(int metricId) {
        return getValue(metricId, RAW_COUNT) + getStaleCount(metricId);
    }

    /** Returns the stored events of a critical metric that robots have attributed to the candidate of {@code rolloutId}. */
    public CountUpdate.RolloutEvents getRolloutEvents(int metricId, long rolloutId) {
        return rolloutEvents.getEvents(metricId, rolloutId);
    }

    /** Returns the raw events that {@link #getTotalCount} lacks, of the robots whose latest event occurred in the closed interval. */
    public long countUnstoredEvents(int metricId, long startMillis, long endMillis) {
        UnstoredEvents unstored = findUnstoredEvents(metricId);
        return unstored == null ? 0 : unstored.countRawEvents(startMillis, endMillis);
    }

    /**
     * Returns how many stored raw and stale events occurred from {@code startMillis} to {@code endMillis} inclusive, without the
     * first {@code skippedCount} that arrived. The keys are their times on the partition's log clock, which no recovery
     * changes. Unless the metric is critical, all have the time of the last.
     */
    public Map<Long, Long> countEventsByLogTime(int metricId, long skippedCount, long startMillis, long endMillis) {
        EventTimes times = eventTimes.getOrDefault(metricId, new EventTimes());
        long lastMillis = getValue(metricId, LAST_EVENT_MILLIS);
        long lastCount = Math.max(0, getTotalCount(metricId) - Math.max(skippedCount, times.getLastNumber()));
        Map<Long, Long> counts = times.countEvents(skippedCount, startMillis, endMillis);
        if (lastCount > 0 && lastMillis >= startMillis && lastMillis <= endMillis) {
            counts.merge(getValue(metricId, LAST_EVENT_LOG_MILLIS), lastCount, Long::sum);
        }
        return counts;
    }

    long getCount(int metricId, IncidentKind kind) {
        return getCount(metricId, kind.ordinal());
    }

    int getPublishedAffectedCount(int metricId) {
        UnstoredEvents unstored = findUnstoredEvents(metricId);
        return Math.max(
                (int) getValue(metricId, AFFECTED_ROBOT_COUNT), unstored == null ? 0 : unstored.counters.size());
    }

    /** A partition publishes the count only with events, so it expires when they stop. */
    int getPublishedFloodingCount(int metricId) {
        UnstoredEvents unstored = findUnstoredEvents(metricId);
        return Math.max(
                fleet.getTimeMillis() <= getValue(metricId, FLOOD_END_MILLIS)
                        ? (int) getValue(metricId, FLOODING_ROBOT_COUNT)
                        : 0,
                unstored == null ? 0 : unstored.countFloodingRobots(fleet.getTimeMillis()));
    }

    UnstoredEvents reserveUnstoredEvents(CohortCounts cohort, int metricId) {
        UnstoredEvents unstored = findUnstoredEvents(metricId);
        if (unstored == null) {
            unstored = new UnstoredEvents(cohort);
            unstoredEvents = Arrays.copyOf(unstoredEvents, Math.max(unstoredEvents.length, metricId + 1));
            unstoredEvents[metricId] = unstored;
        }
        return unstored;
    }

    /** Returns whether gateways have sent anything that the partition's list of models may lack. */
    boolean hasGatewayCounts() {
        return gatewayReportingCount != 0
                || gatewayCrashes != null
                || Arrays.stream(unstoredEvents).anyMatch(unstored -> unstored != null && !unstored.counters.isEmpty());
    }

    /** Forgets what the partition has published. */
    void clearStoredCounts() {
        if (!published) {
            return;
        }
        published = false;
        values = new long[0];
        eventTimes = Map.of();
        rolloutEvents.clear();
        Arrays.fill(robotCounts, 0);
        storedReportingCount = 0;
        storedWorkingCount = 0;
        storedCrashedCount = 0;
        storedFailedCount = 0;
        workingSeconds = 0;
        backlogSeconds = 0;
    }

    void addGatewayRobots(int reportingCount, int workingCount) {
        gatewayReportingCount += reportingCount;
        gatewayWorkingCount += workingCount;
    }

    /** See {@link GatewayCrashes#addRobot}. */
    void addGatewayCrashes(RobotGauges.Crashes crashes, int sign) {
        GatewayCrashes sums = gatewayCrashes == null ? new GatewayCrashes() : gatewayCrashes;
        sums.addRobot(crashes, sign, fleet.getTimeMillis());
        gatewayCrashes = sums.crashedRobotCount == 0 ? null : sums;
    }

    /** Takes the gauges of working, reporting and crashed robots from the gateways or the partition. Returns whether that must be announced. */
    boolean selectGauges(boolean fromGateways) {
        usesGatewayGauges = fromGateways;
        boolean announce = setRobotCount(RobotGauge.WORKING, fromGateways ? gatewayWorkingCount : storedWorkingCount);
        // A robot can have both stored and unstored crashes, so the two numbers are not added.
        GatewayCrashes crashes = findGatewayCrashes(BuiltInMetrics.CRASH);
        announce |= setRobotCount(
                RobotGauge.CRASHED, Math.max(storedCrashedCount, crashes == null ? 0 : crashes.crashedRobotCount));
        announce |= setRobotCount(
                RobotGauge.FAILED, Math.max(storedFailedCount, crashes == null ? 0 : crashes.failedRobotCount));
        return setRobotCount(RobotGauge.REPORTING, fromGateways ? gatewayReportingCount : storedReportingCount)
                || announce;
    }

    void addIncident(int metricId, IncidentKind kind, long rawCount, long occurredMillis) {
        int offset = beginEvents(metricId, occurredMillis);
        if (kind != IncidentKind.DROPPED) {
            values[offset + kind.ordinal()]++;
        }
        values[offset + RAW_COUNT] += rawCount;
    }

    void addStaleEvents(int metricId, long count, long occurredMillis) {
        int offset = beginEvents(metricId, occurredMillis);
        values[offset + STALE_COUNT] += count;
    }

    void addRolloutEvents(int metricId, long rolloutId, long count, boolean ambiguous) {
        markMetricChanged(metricId);
        rolloutEvents.addEvents(metricId, rolloutId, count, ambiguous);
    }

    /** Frees the event times of the metrics that are no longer critical, here and on the controllers. */
    void removeUnusedEventTimes() {
        for (int metricId : List.copyOf(eventTimes.keySet())) {
            if (!fleet.criticalMetrics.isCritical(modelId, metricId)) {
                eventTimes.remove(metricId);
                markMetricChanged(metricId);
            }
        }
    }

    void addWorkingSeconds(double seconds) {
        workingSeconds += seconds;
    }

    /** Returns whether the change is large enough to be announced at once. */
    boolean changeRobotCount(RobotGauge gauge, int change) {
        if (gauge == RobotGauge.WORKING) {
            workingSeconds = getWorkingSeconds();
            updatedMillis = fleet.getTimeMillis();
            if (change != 0) {
                fleet.recordWorkingCountChange(cohortId);
            }
        }
        robotCounts[gauge.ordinal()] += change;
        int workingCount = getRobotCount(RobotGauge.WORKING);
        if (change == 0
                || (gauge == RobotGauge.WORKING
                        && Math.abs(workingCount - announcedWorkingCount)
                                <= MAX_UNANNOUNCED_CHANGE * announcedWorkingCount)) {
            return false;
        }
        announcedWorkingCount = workingCount;
        markChanged();
        return true;
    }

    long prefetchCounts() {
        long sum = robotCounts[0] + updatedMillis;
        for (int metricId = 0; metricId <= BuiltInMetrics.SILENCE; metricId++) {
            sum += getRawCount(metricId);
        }
        return sum;
    }

    int getMetricIdLimit() {
        return values.length / FIELD_COUNT;
    }

    boolean isEvictable() {
        return modelId != RETIRED_MODEL_ID && Arrays.stream(robotCounts).allMatch(count -> count == 0);
    }

    void addCounts(ModelCounts other) {
        markChanged();
        workingSeconds += other.workingSeconds;
        for (int metricId = 0; metricId < other.getMetricIdLimit(); metricId++) {
            if (other.getValue(metricId, VERSION) > 0) {
                int offset = reserveMetric(metricId);
                for (int field = 0; field <= RAW_COUNT; field++) {
                    values[offset + field] += other.values[offset + field];
                }
                values[offset + VERSION] = version;
            }
        }
    }

    void markChanged() {
        version = fleet.recordChange(cohortId);
    }

    CountUpdate.Model createRow(
            long sinceVersion, IntUnaryOperator affectedRobotCounter, IntUnaryOperator floodingRobotCounter) {
        CountUpdate.Model.Builder row = CountUpdate.Model.newBuilder()
                .setModelId(modelId)
                .setWorkingSeconds(getWorkingSeconds())
                .setBacklogSeconds(backlogSeconds);
        for (int count : robotCounts) {
            row.addRobotCounts(count);
        }
        for (int metricId = 0; metricId < getMetricIdLimit(); metricId++) {
            if (getValue(metricId, VERSION) > sinceVersion) {
                CountUpdate.Incidents.Builder incidents = CountUpdate.Incidents.newBuilder()
                        .setMetricId(metricId)
                        .setRawCount(getRawCount(metricId))
                        .setStaleCount(getStaleCount(metricId))
                        .setLastEventMillis(getLastEventMillis(metricId))
                        .setAffectedRobotCount(affectedRobotCounter.applyAsInt(metricId))
                        .setFloodingRobotCount(floodingRobotCounter.applyAsInt(metricId));
                for (IncidentKind kind : IncidentKind.STORED) {
                    incidents.addKindCounts(getCount(metricId, kind));
                }
                rolloutEvents.writeRow(incidents);
                EventTimes times = eventTimes.get(metricId);
                if (times != null) {
                    times.writeRow(incidents, sinceVersion);
                }
                row.addIncidents(incidents);
            }
        }
        return row.build();
    }

    /** Copies everything but the incidents from {@code row}, and returns whether that must be announced. */
    boolean applyWork(CountUpdate.Model row, boolean fromGateways) {
        published = true;
        storedWorkingCount = row.getRobotCounts(RobotGauge.WORKING.ordinal());
        storedReportingCount = row.getRobotCounts(RobotGauge.REPORTING.ordinal());
        storedCrashedCount = row.getRobotCounts(RobotGauge.CRASHED.ordinal());
        storedFailedCount = row.getRobotCounts(RobotGauge.FAILED.ordinal());
        boolean announce = selectGauges(fromGateways);
        announce |= setRobotCount(RobotGauge.SILENT, row.getRobotCounts(RobotGauge.SILENT.ordinal()));
        if (!usesGatewayGauges) {
            workingSeconds = Math.min(
                    workingSeconds,
                    row.getWorkingSeconds() + 0.001 * storedWorkingCount * (double) fleet.unreportedMillis);
        }
        workingSeconds = Math.max(workingSeconds, row.getWorkingSeconds());
        maxExtrapolationMillis = MAX_UPDATE_INTERVAL_MILLIS;
        backlogSeconds = row.getBacklogSeconds();
        markChanged();
        return announce;
    }

    /** Copies {@code row}, and returns the events that have yet to be announced, in the layout of {@link UnstoredEvents#counts}. */
    long[] applyIncidents(CountUpdate.Incidents row, long clockOffsetMillis) {
        int offset = reserveMetric(row.getMetricId());
        long[] increases = new long[RAW_COUNT + 1];
        increases[RAW_COUNT] = row.getRawCount() - values[offset + RAW_COUNT];
        for (IncidentKind kind : IncidentKind.STORED) {
            increases[kind.ordinal()] = row.getKindCounts(kind.ordinal()) - values[offset + kind.ordinal()];
            values[offset + kind.ordinal()] = row.getKindCounts(kind.ordinal());
        }
        values[offset + RAW_COUNT] = row.getRawCount();
        values[offset + STALE_COUNT] = row.getStaleCount();
        values[offset + LAST_EVENT_MILLIS] = row.getLastEventMillis() + clockOffsetMillis;
        values[offset + LAST_EVENT_LOG_MILLIS] = row.getLastEventMillis();
        values[offset + AFFECTED_ROBOT_COUNT] = row.getAffectedRobotCount();
        values[offset + FLOODING_ROBOT_COUNT] = row.getFloodingRobotCount();
        values[offset + FLOOD_END_MILLIS] = fleet.getTimeMillis() + Debounce.MAX_MILLIS;
        values[offset + VERSION] = version;
        rolloutEvents.applyRow(row);
        if (row.getRetainedTimeCount() > 0) {
            reserveEventTimes(row.getMetricId()).applyRow(row, clockOffsetMillis, version);
        } else if (!eventTimes.isEmpty()) {
            eventTimes.remove(row.getMetricId());
        }
        UnstoredEvents unstored = findUnstoredEvents(row.getMetricId());
        if (unstored != null) {
            unstored.subtractAnnounced(increases);
        }
        return increases;
    }

    void shiftClock(long shiftMillis) {
        updatedMillis += shiftMillis;
        if (gatewayCrashes != null) {
            gatewayCrashes.lastCrashMillis += shiftMillis;
        }
        for (int index = LAST_EVENT_MILLIS; index < values.length; index += FIELD_COUNT) {
            values[index] += shiftMillis;
            values[index + FLOOD_END_MILLIS - LAST_EVENT_MILLIS] += shiftMillis;
        }
        eventTimes.values().forEach(times -> times.shiftClock(shiftMillis));
    }

    /** Dates the events that the caller is about to add, and returns the metric's offset in {@link #values}. */
    private int beginEvents(int metricId, long occurredMillis) {
        int offset = markMetricChanged(metricId);
        long previousMillis = values[offset + LAST_EVENT_MILLIS];
        int entryLimit =
                fleet.criticalMetrics.getEntryLimit(modelId, metricId, Math.min(previousMillis, occurredMillis));
        if (entryLimit > 0 && previousMillis != occurredMillis && getTotalCount(metricId) > 0) {
            reserveEventTimes(metricId).addEntry(getTotalCount(metricId), previousMillis, version, entryLimit);
        }
        values[offset + LAST_EVENT_MILLIS] = occurredMillis;
        return offset;
    }

    private int markMetricChanged(int metricId) {
        int offset = reserveMetric(metricId);
        markChanged();
        values[offset + VERSION] = version;
        return offset;
    }

    private EventTimes reserveEventTimes(int metricId) {
        if (eventTimes.isEmpty()) {
            eventTimes = new HashMap<>();
        }
        return eventTimes.computeIfAbsent(metricId, id -> new EventTimes());
    }

    private boolean setRobotCount(RobotGauge gauge, int count) {
        return changeRobotCount(gauge, count - getRobotCount(gauge));
    }

    private long getCount(int metricId, int field) {
        UnstoredEvents unstored = findUnstoredEvents(metricId);
        return getValue(metricId, field) + (unstored == null ? 0 : unstored.counts[field]);
    }

    private @Nullable GatewayCrashes findGatewayCrashes(int metricId) {
        return metricId == BuiltInMetrics.CRASH && usesGatewayGauges ? gatewayCrashes : null;
    }

    private @Nullable UnstoredEvents findUnstoredEvents(int metricId) {
        return metricId < unstoredEvents.length ? unstoredEvents[metricId] : null;
    }

    private long getValue(int metricId, int field) {
        int index = metricId * FIELD_COUNT + field;
        return index < values.length ? values[index] : 0;
    }

    private int reserveMetric(int metricId) {
        if (metricId * FIELD_COUNT >= values.length) {
            values = Arrays.copyOf(values, (metricId + 1) * FIELD_COUNT);
        }
        return metricId * FIELD_COUNT;
    }
}
