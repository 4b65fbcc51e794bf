package dev.koru.count;

import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.ActivationCounts;
import dev.koru.protocol.wire.IncidentCounter;
import dev.koru.protocol.wire.MetricDefinition;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;

/**
 * Adds the cumulative counts of robots' activations to a partition's counts. They also cover the summaries that expired while the
 * partition was unavailable. The caller ensures that each report counts once: by these counts, its summary or its raw report.
 */
public final class ActivationTracker {
    /** Receives the raw events that counters add. */
    public interface RawEventListener {
        void onRawEvents(int metricId, int count);
    }

    /**
     * What the counts in one summary add to their activation.
     *
     * @param hasGap whether summaries before that one are missing
     * @param gapMillis their working time
     */
    public record Increase(
            List<IncidentCounter> knownCounters,
            List<IncidentCounter> counters,
            long endMillis,
            int summaryWorkingMillis,
            boolean hasGap,
            long gapMillis) {}

    private final FleetCounts fleet;
    private final EventCounter events;
    private final BitSet eventMetricIds = new BitSet();
    private final BitSet failureMetricIds = new BitSet();

    /** The counters of the summary that is being added. */
    private List<IncidentCounter> addedCounters = List.of();

    ActivationTracker(FleetCounts fleet, EventCounter events) {
        this.fleet = fleet;
        this.events = events;
    }

    void setMetrics(List<MetricDefinition> metrics) {
        eventMetricIds.clear();
        failureMetricIds.clear();
        for (MetricDefinition metric : metrics) {
            eventMetricIds.set(metric.getId(), BuiltInMetrics.hasReportedEvents(metric));
            failureMetricIds.set(metric.getId(), metric.getKind() == MetricDefinition.Kind.KIND_FAILURES);
        }
    }

    /** Returns the first report that {@code counts} add, or empty if the partition lacks the counts that they continue. */
    public OptionalLong findFirstNewReport(int robotId, long bootId, ActivationCounts counts) {
        TrackedRobot robot = events.findRobot(robotId);
        if (robot == null || !counts.getCountersList().stream().allMatch(this::isDefined)) {
            return OptionalLong.empty();
        }
        long sequence = continuesActivation(robot, bootId, counts)
                ? robot.activationNextSequence
                : counts.getFirstReportSequence();
        return sequence < counts.getFirstReportSequence() + counts.getAcknowledgedReportCount()
                ? OptionalLong.empty()
                : OptionalLong.of(sequence);
    }

    /** Returns whether counts that have yet to arrive may cover the report {@code sequence}. */
    public boolean awaitsCounts(int robotId, long bootId, long sequence) {
        TrackedRobot robot = events.findRobot(robotId);
        return robot != null
                && robot.activationNextSequence != 0
                && robot.activationBootId == bootId
                && sequence >= robot.activationNextSequence;
    }

    /**
     * Adds reports that came without counts, and have been counted, to the activation that they continue. They have no event of its
     * counters. If it returns true, call {@link #addStaleWork}.
     */
    public boolean tryExtendActivation(
            int robotId, long bootId, long firstSequence, int reportCount, int workingMillis) {
        TrackedRobot robot = events.findRobot(robotId);
        if (robot == null || robot.activationNextSequence != firstSequence || robot.activationBootId != bootId) {
            return false;
        }
        robot.activationNextSequence += reportCount;
        robot.activationWorkingMillis += workingMillis;
        return true;
    }

    /** Adds the working time of an activation's summary, if that is too old to count by itself. */
    public void addStaleWork(int robotId, long modelId, long endMillis, int workingMillis) {
        TrackedRobot robot = events.getRobot(robotId);
        addLateWork(robot, modelId, events.isStale(robot, endMillis) ? workingMillis : 0);
    }

    /**
     * Advances the robot's activation to {@code counts}, and returns what these add from {@link #findFirstNewReport} on.
     *
     * @param summaryReportCount the reports of the summary that carried {@code counts}
     * @param summaryWorkingMillis the working time of that summary
     */
    public Increase acceptCounts(
            int robotId,
            long bootId,
            ActivationCounts counts,
            long endMillis,
            int summaryReportCount,
            int summaryWorkingMillis) {
        TrackedRobot robot = events.getRobot(robotId);
        boolean continues = continuesActivation(robot, bootId, counts);
        long knownReportCount = continues ? robot.activationNextSequence - robot.activationFirstSequence : 0;
        boolean hasGap = knownReportCount + summaryReportCount < counts.getReportCount();
        long gapMillis = hasGap
                ? Math.max(
                        0,
                        counts.getWorkingMillis()
                                - summaryWorkingMillis
                                - (continues ? robot.activationWorkingMillis : 0))
                : 0;
        robot.setActivation(bootId, counts);
        List<IncidentCounter> known = counts.getCountersCount() == 0
                ? List.of()
                : events.storedCounters.getCounters(robotId, bootId, counts.getFirstReportSequence());
        for (IncidentCounter counter : counts.getCountersList()) {
            if (counter.getRawCount()
                    > CounterIncrease.findCounter(known, counter.getMetricId()).getRawCount()) {
                events.storedCounters.setCounters(robotId, bootId, counts);
                break;
            }
        }
        return new Increase(known, counts.getCountersList(), endMillis, summaryWorkingMillis, hasGap, gapMillis);
    }

    /**
     * Counts the events of {@code added}, and the working time of the missing summaries. Then add the summary that carried the
     * counts, and call {@link #finishSummary}. The counters of all components get the same result of {@link #acceptCounts}.
     */
    public void addCounts(int robotId, long modelId, Increase added, RawEventListener listener) {
        TrackedRobot robot = events.getRobot(robotId);
        boolean stale = events.isStale(robot, added.endMillis());
        addLateWork(robot, modelId, added.gapMillis() + (stale ? added.summaryWorkingMillis() : 0));
        for (IncidentCounter counter : added.counters()) {
            int metricId = counter.getMetricId();
            CounterIncrease increase =
                    CounterIncrease.between(CounterIncrease.findCounter(added.knownCounters(), metricId), counter);
            if (increase.rawCount() == 0) {
                continue;
            }
            listener.onRawEvents(metricId, increase.rawCount());
            long occurredMillis = added.endMillis() - counter.getAgeMillis();
            // The attempts of missing and stale summaries do not count, so their failures would raise the ratio.
            if ((added.hasGap() || stale) && failureMetricIds.get(metricId)) {
                robot.cohort.counts.addStaleEvents(metricId, modelId, increase.rawCount(), occurredMillis);
            } else {
                addIncrease(robot, metricId, modelId, increase, occurredMillis, added.hasGap());
            }
        }
        addedCounters = added.counters();
    }

    /** Returns whether {@link #addCounts} has added the current summary's events of {@code metricId}. */
    public boolean hasAddedEvents(int metricId) {
        return !addedCounters.isEmpty()
                && CounterIncrease.findCounter(addedCounters, metricId).getRawCount() > 0;
    }

    public void finishSummary() {
        addedCounters = List.of();
    }

    /** Makes {@code counts} the base of the following ones. Their reports count by their summaries or raw reports. */
    public void adoptCounts(int robotId, long bootId, ActivationCounts counts) {
        TrackedRobot robot = events.findRobot(robotId);
        if (robot != null && !counts.getOmitsCounters()) {
            // Raw reports can have extended the activation beyond these counts.
            if (!continuesActivation(robot, bootId, counts)
                    || counts.getFirstReportSequence() + counts.getReportCount() > robot.activationNextSequence) {
                robot.setActivation(bootId, counts);
            }
            if (counts.getCountersCount() > 0) {
                events.storedCounters.setCounters(robotId, bootId, counts);
            }
        }
    }

    /** Tells the controllers that events up to the report {@code lastSequence} have been counted without their counters. */
    public void addScoredReports(int robotId, long bootId, long lastSequence) {
        events.storedCounters.addScoredReports(robotId, bootId, lastSequence);
    }

    /** The controllers have counted this time from the gateways' gauges, so it is never stale, and neither are its incidents. */
    private static void addLateWork(TrackedRobot robot, long modelId, long millis) {
        if (millis > 0) {
            robot.cohort.counts.addUntimedWork(modelId, (double) millis / 1000);
        }
    }

    private boolean isDefined(IncidentCounter counter) {
        return counter.getMetricId() >= 0 && eventMetricIds.get(counter.getMetricId());
    }

    private static boolean continuesActivation(TrackedRobot robot, long bootId, ActivationCounts counts) {
        return robot.activationBootId == bootId && robot.activationFirstSequence == counts.getFirstReportSequence();
    }

    private void addIncrease(
            TrackedRobot robot,
            int metricId,
            long modelId,
            CounterIncrease increase,
            long occurredMillis,
            boolean hasGap) {
        CohortCounts cohort = robot.cohort.counts;
        boolean timely = !hasGap && EventCounter.isTimely(robot, fleet.getTimeMillis() - occurredMillis);
        robot.recordEvent(metricId, occurredMillis, increase.debouncedCount() + increase.recountCount() > 0);
        if (increase.debouncedCount() == 0) {
            robot.addBurstEvent(metricId, occurredMillis, fleet.getTimeMillis());
        }
        cohort.addIncident(metricId, modelId, IncidentKind.DROPPED, increase.rawCount(), occurredMillis);
        for (int index = 0; index < increase.debouncedCount(); index++) {
            IncidentKind kind = IncidentKind.ofBurst(robot.cohort.acceptDistinctEvent(robot, metricId), timely);
            cohort.addIncident(metricId, modelId, kind, 0, occurredMillis);
        }
        for (int index = 0; index < increase.recountCount(); index++) {
            cohort.addIncident(metricId, modelId, IncidentKind.RECOUNT, 0, occurredMillis);
        }
    }
}
