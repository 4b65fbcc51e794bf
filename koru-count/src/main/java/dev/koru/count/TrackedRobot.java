package dev.koru.count;

import dev.koru.count.proto.CounterSnapshot;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.ActivationCounts;
import java.util.Arrays;

/** The state of one robot. It keeps its cohort's {@link RobotGauge}s current, and debounces its own events. */
final class TrackedRobot {
    /** Earlier than any time, and safe to subtract from one. */
    static final long NEVER = Long.MIN_VALUE / 4;

    /** For this long, an event makes its robot affected, and a crash can make it failed. */
    static final long RECENT_MILLIS = 900_000;

    private static final long[] NO_TIMES = {};

    /** Ordinals are part of the snapshot format. */
    enum Activity {
        /** Never seen, stopped in order, disconnected while idle, or disconnected by a failure of Koru's own. */
        OFFLINE,
        IDLE,
        WORKING,
        SILENT
    }

    final int id;
    TrackedCohort cohort;
    long lastSummaryMillis = NEVER;
    long lastArrivalMillis = NEVER;

    /** When the robot's reports last timed out. */
    long timeoutMillis = NEVER;

    /** When the robot returned from its last orderly stop; {@link Long#MAX_VALUE} until it does. Snapshots omit it. */
    long returnMillis = NEVER;

    /** The robot timed out while working, during a failure of Koru's own, and has not reported since. */
    boolean silenceDeferred;

    // The latest activation. It has the reports from the first sequence number until before the next one, which is 0 if
    // there is none.
    long activationBootId;
    long activationFirstSequence;
    long activationNextSequence;
    long activationWorkingMillis;

    private Activity activity = Activity.OFFLINE;
    private long modelId;
    private long crashedModelId;
    private int crashCount;
    private long lastCrashMillis;

    /** By metric id, the times of the last event and of the last one that was not dropped. */
    private long[] eventMillis = new long[0];

    /**
     * By metric id, the time at which the bucket is empty, and the arrival time until which the robot floods. No count
     * depends on them and a flood restores them within seconds, so snapshots omit them.
     */
    private long[] floodMillis = NO_TIMES;

    TrackedRobot(int id, TrackedCohort cohort) {
        this.id = id;
        this.cohort = cohort;
        reserveMetric(BuiltInMetrics.PICK_FAILURE);
    }

    /** See {@link RobotGauge#FAILED}. */
    static boolean hasFailed(int crashCount, boolean runsCrashedModel) {
        return crashCount > (runsCrashedModel ? 1 : 0);
    }

    Activity getActivity() {
        return activity;
    }

    long getModelId() {
        return modelId;
    }

    boolean isReporting() {
        return activity == Activity.WORKING || activity == Activity.IDLE;
    }

    boolean hasRecentCrash() {
        return crashCount > 0;
    }

    void setState(Activity newActivity, long newModelId) {
        if (newActivity == activity && newModelId == modelId) {
            return;
        }
        if (newModelId == modelId
                && isReporting()
                && (newActivity == Activity.WORKING || newActivity == Activity.IDLE)) {
            activity = newActivity;
            cohort.counts.changeRobotCount(modelId, RobotGauge.WORKING, activity == Activity.WORKING ? 1 : -1);
            return;
        }
        if (returnMillis == Long.MAX_VALUE && newActivity != Activity.OFFLINE) {
            returnMillis = cohort.counts.getTimeMillis();
        }
        changeGauges(-1);
        activity = newActivity;
        modelId = newModelId;
        changeGauges(1);
    }

    void setActivation(long bootId, ActivationCounts counts) {
        activationBootId = bootId;
        activationFirstSequence = counts.getFirstReportSequence();
        activationNextSequence = activationFirstSequence + counts.getReportCount();
        activationWorkingMillis = counts.getWorkingMillis();
    }

    void addCrash(long newCrashedModelId, long nowMillis) {
        changeGauges(-1);
        crashCount = newCrashedModelId == crashedModelId && crashCount > 0 ? 2 : 1;
        crashedModelId = newCrashedModelId;
        lastCrashMillis = nowMillis;
        changeGauges(1);
    }

    /** Forgets crashes that are no longer recent, and returns whether none is left. */
    boolean expireCrashes(long nowMillis) {
        if (nowMillis - lastCrashMillis > RECENT_MILLIS) {
            changeGauges(-1);
            crashCount = 0;
            changeGauges(1);
        }
        return crashCount == 0;
    }

    /** Adds the robot to the gauges of its state ({@code change} 1), or removes it from them (-1). */
    void changeGauges(int change) {
        if (isReporting()) {
            cohort.counts.changeRobotCount(modelId, RobotGauge.REPORTING, change);
        }
        if (activity == Activity.WORKING) {
            cohort.counts.changeRobotCount(modelId, RobotGauge.WORKING, change);
        } else if (activity == Activity.SILENT) {
            cohort.counts.changeRobotCount(modelId, RobotGauge.SILENT, change);
        }
        if (crashCount > 0) {
            cohort.counts.changeRobotCount(crashedModelId, RobotGauge.CRASHED, change);
        }
        if (hasFailed(crashCount, modelId == crashedModelId)) {
            cohort.counts.changeRobotCount(crashedModelId, RobotGauge.FAILED, change);
        }
    }

    /** Records an event. Returns {@link IncidentKind#REPEAT} if it starts a burst, pending the distinct filter. */
    IncidentKind debounceEvent(int metricId, long occurredMillis) {
        int index = reserveMetric(metricId);
        long gapMillis = Math.abs(occurredMillis - eventMillis[index]);
        IncidentKind kind = gapMillis >= Debounce.MAX_MILLIS
                ? IncidentKind.REPEAT
                : Debounce.classifyEvent(
                        gapMillis,
                        Math.abs(occurredMillis - eventMillis[index + 1]),
                        cohort.counts.getDebounceMillis(metricId));
        recordEvent(metricId, occurredMillis, kind != IncidentKind.DROPPED);
        return kind;
    }

    /** Records the time of an event, which is {@code kept} unless the debounce has dropped it. */
    void recordEvent(int metricId, long occurredMillis, boolean kept) {
        int index = reserveMetric(metricId);
        eventMillis[index] = occurredMillis;
        if (kept) {
            eventMillis[index + 1] = occurredMillis;
        }
    }

    /** Records an event that continues a burst, and arrived at {@code nowMillis}. */
    void addBurstEvent(int metricId, long occurredMillis, long nowMillis) {
        floodMillis = growTimes(floodMillis, metricId);
        Debounce.addBurstEvent(
                floodMillis, 2 * metricId, occurredMillis, nowMillis, cohort.counts.getDebounceMillis(metricId));
    }

    boolean isFlooding(int metricId, long nowMillis) {
        return 2 * metricId < floodMillis.length && nowMillis <= floodMillis[2 * metricId + 1];
    }

    long prefetchState() {
        return id + lastSummaryMillis + timeoutMillis + activationWorkingMillis + modelId + activity.ordinal();
    }

    long prefetchEvents() {
        return eventMillis[eventMillis.length - 1] + lastCrashMillis;
    }

    boolean isAffected(int metricId, long nowMillis) {
        return 2 * metricId < eventMillis.length && nowMillis - eventMillis[2 * metricId] <= RECENT_MILLIS;
    }

    CounterSnapshot.Robot saveState() {
        CounterSnapshot.Robot.Builder state = CounterSnapshot.Robot.newBuilder()
                .setId(id)
                .setActivity(activity.ordinal())
                .setModelId(modelId)
                .setLastSummaryMillis(lastSummaryMillis)
                .setLastArrivalMillis(lastArrivalMillis)
                .setTimeoutMillis(timeoutMillis)
                .setSilenceDeferred(silenceDeferred)
                .setCrashedModelId(crashedModelId)
                .setCrashCount(crashCount)
                .setLastCrashMillis(lastCrashMillis);
        if (activationNextSequence != 0) {
            state.setActivationBootId(activationBootId)
                    .getActivationBuilder()
                    .setFirstReportSequence(activationFirstSequence)
                    .setReportCount(activationNextSequence - activationFirstSequence)
                    .setWorkingMillis(activationWorkingMillis);
        }
        for (int index = 0; index < eventMillis.length; index += 2) {
            if (eventMillis[index] != NEVER) {
                state.addEventMetricIds(index / 2)
                        .addEventMillis(eventMillis[index])
                        .addEventMillis(eventMillis[index + 1]);
            }
        }
        return state.build();
    }

    /** Restores a new robot. The gauges are restored with the counts. */
    void restoreState(CounterSnapshot.Robot state) {
        activity = Activity.values()[state.getActivity()];
        modelId = state.getModelId();
        lastSummaryMillis = state.getLastSummaryMillis();
        lastArrivalMillis = state.getLastArrivalMillis();
        timeoutMillis = state.getTimeoutMillis();
        silenceDeferred = state.getSilenceDeferred();
        setActivation(state.getActivationBootId(), state.getActivation());
        crashedModelId = state.getCrashedModelId();
        crashCount = state.getCrashCount();
        lastCrashMillis = state.getLastCrashMillis();
        for (int i = 0; i < state.getEventMetricIdsCount(); i++) {
            int index = reserveMetric(state.getEventMetricIds(i));
            eventMillis[index] = state.getEventMillis(2 * i);
            eventMillis[index + 1] = state.getEventMillis(2 * i + 1);
        }
    }

    private int reserveMetric(int metricId) {
        if (2 * metricId >= eventMillis.length) {
            eventMillis = growTimes(eventMillis, metricId);
        }
        return 2 * metricId;
    }

    /** Returns {@code times}, or a copy that has the two entries of {@code metricId}. */
    private static long[] growTimes(long[] times, int metricId) {
        if (2 * metricId < times.length) {
            return times;
        }
        long[] grown = Arrays.copyOf(times, 2 * metricId + 2);
        Arrays.fill(grown, times.length, grown.length, NEVER);
        return grown;
    }
}
