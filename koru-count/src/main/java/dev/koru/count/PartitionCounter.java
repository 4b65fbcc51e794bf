package dev.koru.count;

import dev.koru.count.history.FleetHistory;
import dev.koru.count.proto.CountUpdate;
import dev.koru.count.proto.CounterSnapshot;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.wire.Attribution;
import dev.koru.protocol.wire.CriticalMetric;
import dev.koru.protocol.wire.MetricDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a partition's deduplicated summaries into counts and history. Replicas that make the same calls have the same
 * snapshot, with or without a restore in between. All times are on the partition's log clock. Adding a summary allocates
 * nothing in the steady state. Not thread-safe.
 */
public final class PartitionCounter {
    /** A robot from which no current summary has arrived for this long is silent. */
    public static final long SILENCE_TIMEOUT_MILLIS = 10_000;

    /** A flag: the control process crashed on the summary's model, failed to load it, or left it by itself. */
    public static final int CRASHED = 1;

    /** A flag: the robot stops in order, so the silence that follows is no evidence. */
    public static final int STOPPED = 2;

    /** A flag: the agent's previous run ended on the summary's model without {@link #STOPPED}. */
    public static final int UNCLEAN_RESTART = 4;

    /** A flag: the reports arrived long before this summary of them, so it does not show that the robot still reports. */
    public static final int DEFERRED = 8;

    /** A flag: the reports span a switch. They show that the robot reports, and their events are stale ones of {@link #NO_MODEL_ID}. */
    public static final int AMBIGUOUS = 16;

    public static final long NO_MODEL_ID = 0;

    /** The counter of a failure metric's attempts has the metric's name and this suffix. */
    public static final String ATTEMPTS_SUFFIX = "_attempts";

    /** The result of {@link #findHandle} for a name that no definition has. */
    public static final int UNDEFINED = -1;

    private static final long SCAN_INTERVAL_MILLIS = 1000;

    /** A summary that arrives this much sooner than its interval allows is part of a backlog. */
    static final long MAX_JITTER_MILLIS = 700;

    private final FleetCounts counts = new FleetCounts(false);
    private final EventCounter events = new EventCounter(counts);
    private final ActivationTracker activations = new ActivationTracker(counts, events);
    private final Map<String, Integer> handlesByName = new HashMap<>();
    private List<MetricDefinition> customMetrics = List.of();
    private int[] completionMetricIds = {BuiltInMetrics.THROUGHPUT};
    private long watermarkMillis;
    private long silenceMaskedUntilMillis;
    private boolean defersSilence;
    private long maxPeriodMillis = RobotLimits.MAX_SUMMARY_PERIOD_MILLIS;

    // The latest summary, to which named metrics belong.
    private @Nullable TrackedRobot summaryRobot;
    private long summaryModelId;
    private long summaryEndMillis;
    private boolean summaryAmbiguous;

    /**
     * Parses the serialized result of {@link #createSnapshot}, or a snapshot of 1197fe1, of which it keeps the inventory
     * and the whole history.
     *
     * @throws IllegalArgumentException if {@code snapshot} is malformed
     */
    public static PartitionCounter fromSnapshot(byte[] snapshot) {
        CounterSnapshot state = CounterSnapshots.parseSnapshot(snapshot);
        PartitionCounter counter = new PartitionCounter();
        counter.watermarkMillis = state.getWatermarkMillis();
        counter.silenceMaskedUntilMillis = state.getSilenceMaskedUntilMillis();
        counter.setMetrics(state.getMetricsList());
        counter.events.restoreState(state);
        return counter;
    }

    /**
     * Replaces the inventory and the definitions, which invalidates all handles. See {@link EventCounter#configure}.
     *
     * @param metrics may omit the built-in metrics
     */
    public void configure(List<CountedCohort> cohorts, List<MetricDefinition> metrics) {
        events.configure(cohorts);
        setMetrics(metrics);
        summaryRobot = null;
    }

    /** See {@link EventCounter#setCriticalMetrics}. */
    public void setCriticalMetrics(List<CriticalMetric> metrics) {
        events.setCriticalMetrics(metrics);
    }

    /** Sets the arrival time of the summaries that follow. An earlier {@code nowMillis} has no effect. */
    public void advanceTime(long nowMillis) {
        events.advanceTime(nowMillis);
    }

    /**
     * Counts one summary, of any age and in any order. Several events of a metric in it are one incident.
     *
     * @param endMillis the end of the interval that the summary covers
     * @param flags any of {@link #CRASHED}, {@link #STOPPED}, {@link #UNCLEAN_RESTART}, {@link #DEFERRED} and {@link #AMBIGUOUS}
     * @return false if the summary was ignored because its robot is unknown
     */
    public boolean addSummary(
            int robotId,
            long modelId,
            long endMillis,
            int intervalMillis,
            int workingMillis,
            int takeoverCount,
            int stuckCount,
            int safetyStopCount,
            int pickFailureCount,
            int pickAttemptCount,
            int flags) {
        TrackedRobot robot = events.findRobot(robotId);
        summaryRobot = robot;
        if (robot == null) {
            return false;
        }
        advanceTime(endMillis);
        summaryModelId = modelId;
        summaryEndMillis = endMillis;
        summaryAmbiguous = (flags & AMBIGUOUS) != 0;
        addEvents(robot, BuiltInMetrics.TAKEOVER, takeoverCount);
        addEvents(robot, BuiltInMetrics.STUCK, stuckCount);
        addEvents(robot, BuiltInMetrics.SAFETY_STOP, safetyStopCount);
        addEvents(robot, BuiltInMetrics.PICK_FAILURE, pickFailureCount);
        if (flags != 0) {
            addFailures(robot, flags);
        }
        if (pickAttemptCount > 0) {
            addSums(robot, BuiltInMetrics.PICK_FAILURE, 0, pickAttemptCount);
            addSums(robot, BuiltInMetrics.THROUGHPUT, Math.max(0, pickAttemptCount - pickFailureCount), 0);
        }
        addWork(robot, intervalMillis, workingMillis);
        updateRobotState(robot, workingMillis > 0, flags & ~AMBIGUOUS);
        return true;
    }

    /** Returns the names under which robots report {@code metric}: its own, and that of its attempts if it has any. */
    public static List<String> listReportedNames(MetricDefinition metric) {
        return metric.getKind() == MetricDefinition.Kind.KIND_FAILURES
                ? List.of(metric.getName(), metric.getName() + ATTEMPTS_SUFFIX)
                : List.of(metric.getName());
    }

    /** Returns the handle of a counter or value name, or {@link #UNDEFINED}. Built-in metrics have no handle. */
    public int findHandle(String name) {
        return handlesByName.getOrDefault(name, UNDEFINED);
    }

    /** Returns whether the counter with {@code handle} is defined, and its sum over any interval may be added at once. */
    public boolean isAdditive(int handle) {
        return handle != UNDEFINED && customMetrics.get(handle / 2).getKind() != MetricDefinition.Kind.KIND_VALUES;
    }

    /** Returns the id of the metric of incidents or failures that has {@code name}. */
    public Optional<Integer> findEventMetricId(String name) {
        return Stream.concat(BuiltInMetrics.ALL.stream(), customMetrics.stream())
                .filter(metric -> metric.getName().equals(name) && countsEvents(metric))
                .map(MetricDefinition::getId)
                .findFirst();
    }

    public static boolean countsEvents(MetricDefinition metric) {
        return metric.getKind() == MetricDefinition.Kind.KIND_INCIDENTS
                || metric.getKind() == MetricDefinition.Kind.KIND_FAILURES;
    }

    /** Adds a counter to the latest summary. A {@code count} of 0 shows that the robot reports the metric. */
    public void addCounter(int handle, long count) {
        TrackedRobot robot = summaryRobot;
        if (robot == null || handle == UNDEFINED || count < 0) {
            return;
        }
        MetricDefinition metric = customMetrics.get(handle / 2);
        if (handle % 2 == 1) {
            addSums(robot, metric.getId(), 0, (double) count);
        } else if (metric.getKind() == MetricDefinition.Kind.KIND_COMPLETIONS) {
            addSums(robot, metric.getId(), (double) count, 0);
        } else if (metric.getKind() == MetricDefinition.Kind.KIND_VALUES) {
            addValues(handle, 1, (double) count, 0);
        } else if (count == 0 && metric.getKind() == MetricDefinition.Kind.KIND_INCIDENTS) {
            addSums(robot, metric.getId(), 0, 1);
        } else {
            addEvents(robot, metric.getId(), count);
        }
    }

    /**
     * Adds {@code count} measured values to the latest summary. Together they have a weight of 1, which bounds the
     * influence of one robot. A mean is that of the values' magnitudes.
     *
     * @param sample one of the values other than {@code maximum}, drawn at random
     */
    public void addValues(int handle, long count, double maximum, double sample) {
        TrackedRobot robot = summaryRobot;
        if (robot == null || handle == UNDEFINED || count <= 0 || !Double.isFinite(maximum + sample)) {
            return;
        }
        MetricDefinition metric = customMetrics.get(handle / 2);
        if (metric.getKind() == MetricDefinition.Kind.KIND_VALUES) {
            double sum = scoreValue(robot, metric, maximum)
                    + (count > 1 ? (double) (count - 1) * scoreValue(robot, metric, sample) : 0);
            addSums(robot, metric.getId(), sum / (double) count, 1);
        }
    }

    /** Sets whether the incidents that are posted next have one delay, as below feature level 3. They have by default, and after a restore. */
    public void setSharedPostingDelay(boolean shared) {
        events.setSharedPostingDelay(shared);
    }

    /** See {@link EventCounter#postIncident}. */
    public void addIncident(int robotId, int metricId, long occurredMillis, long modelId, long count) {
        events.postIncident(robotId, metricId, occurredMillis, modelId, count);
    }

    /** Counts one posted incident for {@code cohortId}, which the robot has left since {@code occurredMillis}. */
    public void addFormerIncident(int cohortId, int robotId, int metricId, long occurredMillis, long modelId) {
        events.postIncident(cohortId, robotId, metricId, occurredMillis, modelId, 1);
    }

    /** See {@link EventCounter#addStaleEvents}. */
    public void addStaleEvents(int cohortId, int metricId, long occurredMillis, long modelId, long count) {
        events.addStaleEvents(cohortId, metricId, occurredMillis, modelId, count);
    }

    /** Counts raw events on {@code modelId} for the rollout of {@code attribution} as well, if their metric is critical there. */
    public void addRolloutEvents(int cohortId, long modelId, Attribution attribution, int metricId, long count) {
        long candidateModelId = attribution.getAmbiguous() ? attribution.getCandidateModelId() : modelId;
        if (counts.criticalMetrics.isCritical(candidateModelId, metricId)) {
            events.findCohort(cohortId)
                    .ifPresent(cohort -> cohort.counts
                            .reserveModel(candidateModelId)
                            .addRolloutEvents(
                                    metricId, attribution.getCandidateRolloutId(), count, attribution.getAmbiguous()));
        }
    }

    /** Declares that every summary that reached a gateway by {@code newWatermarkMillis} has been added. */
    public void advanceWatermark(long newWatermarkMillis) {
        if (newWatermarkMillis <= watermarkMillis) {
            return;
        }
        if (newWatermarkMillis - watermarkMillis > SILENCE_TIMEOUT_MILLIS / 2) {
            // The partition itself has stalled, and the robots may still be reconnecting.
            maskSilence(newWatermarkMillis + SILENCE_TIMEOUT_MILLIS);
        }
        long scanNumber = newWatermarkMillis / SCAN_INTERVAL_MILLIS;
        boolean scanDue = scanNumber > watermarkMillis / SCAN_INTERVAL_MILLIS;
        watermarkMillis = newWatermarkMillis;
        advanceTime(watermarkMillis);
        if (scanDue) {
            events.getCohorts().forEach(cohort -> scanCohort(cohort, scanNumber));
        }
    }

    /** Does not treat robots that time out before the watermark passes {@code untilMillis} as evidence. */
    public void maskSilence(long untilMillis) {
        silenceMaskedUntilMillis = Math.max(silenceMaskedUntilMillis, untilMillis);
    }

    /**
     * Sets whether a working robot that times out under the mask becomes silent if it has not returned after that, as from
     * feature level 4. It does not by default, or after a restore.
     */
    public void setDeferredSilence(boolean deferred) {
        defersSilence = deferred;
    }

    /** Sets whether a punctual summary of a double period is timely, as from feature level 7. By default, or after a restore, it is a backlog. */
    public void setDoublePeriodSupport(boolean supported) {
        maxPeriodMillis = supported ? RobotLimits.DOUBLE_PERIOD_MILLIS : RobotLimits.MAX_SUMMARY_PERIOD_MILLIS;
    }

    /** See {@link EventCounter#setLateCounting}. */
    public void setLateCounting(boolean enabled) {
        events.setLateCounting(enabled);
    }

    /** Returns a number that grows when there is something to publish. It has no meaning for another instance. */
    public long getVersion() {
        return counts.version;
    }

    /** Gives every later change a version above {@code version}, so that one number can serve several counters. */
    public void raiseVersion(long version) {
        counts.version = Math.max(counts.version, version);
    }

    /** Returns what changed since {@link #getVersion} returned {@code sinceVersion}; everything if that is 0. */
    public CountUpdate createUpdate(long sinceVersion) {
        return events.createUpdate(sinceVersion, false);
    }

    /** Like {@link #createUpdate}, with the counts of all cohorts. The robots' counters are far larger, so it has only their changes. */
    public CountUpdate createCompleteUpdate(long sinceVersion) {
        return events.createUpdate(sinceVersion, true);
    }

    public boolean hasCohort(int cohortId) {
        return events.hasCohort(cohortId);
    }

    public boolean isInCohort(int robotId, int cohortId) {
        TrackedRobot robot = events.findRobot(robotId);
        return robot != null && robot.cohort.id == cohortId;
    }

    public ActivationTracker getActivations() {
        return activations;
    }

    /**
     * Loads the state that {@link #addSummary} reads into the CPU cache. Each loop follows one more reference, so that the cache misses
     * of different robots overlap. The result has no meaning.
     */
    public long prefetchRobots(int[] robotIds) {
        TrackedRobot[] robots = new TrackedRobot[robotIds.length];
        int count = 0;
        for (int robotId : robotIds) {
            TrackedRobot robot = events.findRobot(robotId);
            if (robot != null) {
                robots[count++] = robot;
            }
        }
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += robots[index].prefetchState();
        }
        for (int index = 0; index < count; index++) {
            sum += robots[index].cohort.counts.prefetchModels();
        }
        for (int index = 0; index < count; index++) {
            sum += robots[index].cohort.counts.prefetchWork();
        }
        return sum;
    }

    /** See {@link EventCounter#captureHistory}. */
    public Supplier<FleetHistory> captureHistory() {
        return events.captureHistory();
    }

    /** See {@link EventCounter#pauseHistories}. */
    public void pauseHistories(Set<Integer> cohortIds) {
        events.pauseHistories(cohortIds);
    }

    /** See {@link EventCounter#importHistory}. */
    public void importHistory(FleetHistory history) {
        events.importHistory(history);
    }

    /** Returns the whole state, configuration included. */
    public CounterSnapshot createSnapshot() {
        return events.saveState()
                .setFormatVersion(CounterSnapshots.FORMAT_VERSION)
                .addAllMetrics(customMetrics)
                .setWatermarkMillis(watermarkMillis)
                .setSilenceMaskedUntilMillis(silenceMaskedUntilMillis)
                .build();
    }

    private static double scoreValue(TrackedRobot robot, MetricDefinition metric, double value) {
        if (!metric.hasValueLimit()) {
            return robot.cohort.clipValue(metric.getId(), Math.abs(value));
        }
        boolean beyondLimit =
                metric.getLowerIsWorse() ? value < metric.getValueLimit() : value > metric.getValueLimit();
        return beyondLimit ? 1 : 0;
    }

    /** A handle is twice the index in {@link #customMetrics}, plus 1 for attempts. */
    private void setMetrics(List<MetricDefinition> metrics) {
        customMetrics = metrics.stream()
                .filter(metric -> metric.getId() >= BuiltInMetrics.FIRST_CUSTOM_ID)
                .toList();
        completionMetricIds = Stream.concat(BuiltInMetrics.ALL.stream(), customMetrics.stream())
                .filter(metric -> metric.getKind() == MetricDefinition.Kind.KIND_COMPLETIONS)
                .mapToInt(MetricDefinition::getId)
                .toArray();
        activations.setMetrics(Stream.concat(BuiltInMetrics.ALL.stream(), customMetrics.stream())
                .toList());
        handlesByName.clear();
        for (int index = 0; index < customMetrics.size(); index++) {
            MetricDefinition metric = customMetrics.get(index);
            handlesByName.put(metric.getName(), 2 * index);
            if (metric.getKind() == MetricDefinition.Kind.KIND_FAILURES) {
                handlesByName.putIfAbsent(metric.getName() + ATTEMPTS_SUFFIX, 2 * index + 1);
            }
        }
    }

    private boolean isSummaryCurrent() {
        return counts.getTimeMillis() - summaryEndMillis <= EventCounter.MAX_CURRENT_AGE_MILLIS;
    }

    private void addEvents(TrackedRobot robot, int metricId, long count) {
        if (count > 0 && summaryAmbiguous) {
            robot.cohort.counts.addStaleEvents(metricId, NO_MODEL_ID, count, summaryEndMillis);
        } else if (count > 0 && !activations.hasAddedEvents(metricId)) {
            events.countReportedEvents(robot, metricId, summaryModelId, summaryEndMillis, count);
        }
    }

    /** Sums are not kept by model, so an old summary must not add to them. */
    private void addSums(TrackedRobot robot, int metricId, double numerator, double denominator) {
        if (isSummaryCurrent() && !summaryAmbiguous) {
            robot.cohort.counts.getSums().addSums(metricId, numerator, denominator, counts.getTimeMillis());
        }
    }

    private void addFailures(TrackedRobot robot, int flags) {
        if ((flags & CRASHED) != 0) {
            if (isSummaryCurrent()) {
                events.addCrash(robot.id, summaryModelId);
            } else {
                addEvents(robot, BuiltInMetrics.CRASH, 1);
            }
        }
        // After a long gap, the robot was probably switched off.
        if ((flags & UNCLEAN_RESTART) != 0
                && isSummaryCurrent()
                && summaryEndMillis - robot.lastSummaryMillis < TrackedRobot.RECENT_MILLIS) {
            events.addRestart(robot.id, summaryModelId);
        }
    }

    private void addWork(TrackedRobot robot, int intervalMillis, int workingMillis) {
        addSums(
                robot,
                BuiltInMetrics.WORKING_SHARE,
                workingMillis * 0.001,
                Math.max(intervalMillis, workingMillis) * 0.001);
        if (workingMillis <= 0 || summaryAmbiguous) {
            return;
        }
        CohortCounts cohort = robot.cohort.counts;
        if (events.isStale(robot, summaryEndMillis)) {
            cohort.getLateCounts().addWork(summaryModelId, summaryEndMillis, workingMillis);
            return;
        }
        long arrivalIntervalMillis = Math.min(maxPeriodMillis, counts.getTimeMillis() - robot.lastArrivalMillis);
        if (counts.getTimeMillis() - summaryEndMillis > EventCounter.MAX_TIMELY_AGE_MILLIS) {
            cohort.addUntimedWork(summaryModelId, workingMillis * 0.001);
        } else if (intervalMillis - arrivalIntervalMillis > MAX_JITTER_MILLIS) {
            cohort.addBacklog(summaryModelId, workingMillis * 0.001);
        } else {
            cohort.reserveModel(summaryModelId).addWorkingSeconds(workingMillis * 0.001);
        }
        for (int metricId : completionMetricIds) {
            // A metric applies only to the cohorts that have ever reported it.
            if (cohort.getSums().getNumerator(metricId) > 0) {
                addSums(robot, metricId, 0, workingMillis * 0.001);
            }
        }
    }

    private void updateRobotState(TrackedRobot robot, boolean working, int flags) {
        if (summaryEndMillis < robot.lastSummaryMillis || !isSummaryCurrent() || (flags & DEFERRED) != 0) {
            return;
        }
        robot.lastSummaryMillis = summaryEndMillis;
        robot.lastArrivalMillis = counts.getTimeMillis();
        robot.silenceDeferred = false;
        if ((flags & STOPPED) != 0) {
            events.markStopped(robot.id);
            robot.setState(TrackedRobot.Activity.OFFLINE, summaryModelId);
        } else if (working || flags == 0) {
            // A summary of a failure alone names a model that the robot may never have run.
            robot.setState(working ? TrackedRobot.Activity.WORKING : TrackedRobot.Activity.IDLE, summaryModelId);
        }
    }

    private void scanCohort(TrackedCohort cohort, long scanNumber) {
        if (cohort.mayHaveDeferredSilences || cohort.minArrivalMillis < watermarkMillis - SILENCE_TIMEOUT_MILLIS) {
            detectSilences(cohort);
        }
        // Events are published at once. Working time is extrapolated, so every second scan suffices.
        if ((scanNumber + cohort.id) % 2 == 0) {
            cohort.counts.markWorkChanged();
        }
    }

    private void detectSilences(TrackedCohort cohort) {
        cohort.minArrivalMillis = counts.getTimeMillis();
        cohort.mayHaveDeferredSilences = false;
        for (TrackedRobot robot : cohort.robots) {
            if (robot.isReporting() && robot.lastArrivalMillis < watermarkMillis - SILENCE_TIMEOUT_MILLIS) {
                if (watermarkMillis <= silenceMaskedUntilMillis) {
                    robot.silenceDeferred = defersSilence && robot.getActivity() == TrackedRobot.Activity.WORKING;
                    events.markOffline(robot.id);
                } else {
                    events.markSilent(robot.id);
                }
            } else if (robot.silenceDeferred && watermarkMillis > silenceMaskedUntilMillis + SILENCE_TIMEOUT_MILLIS) {
                // This adds no incident. Those of a whole gateway's robots would look like gross harm.
                robot.silenceDeferred = false;
                robot.setState(TrackedRobot.Activity.SILENT, robot.getModelId());
            }
            if (robot.isReporting()) {
                cohort.minArrivalMillis = Math.min(cohort.minArrivalMillis, robot.lastArrivalMillis);
            }
            cohort.mayHaveDeferredSilences |= robot.silenceDeferred;
        }
    }
}
