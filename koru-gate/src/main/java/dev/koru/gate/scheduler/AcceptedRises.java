package dev.koru.gate.scheduler;

import dev.koru.gate.design.Layout;
import dev.koru.gate.detector.canary.ArmCounts;
import dev.koru.gate.proto.OffsetRecord;
import dev.koru.gate.state.EventLog;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.WorkLog;
import dev.koru.gate.step.Decision;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Sets the offsets of the rises that a {@link SequentialProbe} has seen on the old model. One that keeps recurring is accepted for longer, and tested for longer. */
final class AcceptedRises {
    // A rise is accepted for this long, or for twice as long as a large one has lasted on the old model.
    private static final long FIRST_LIFETIME_MILLIS = Duration.ofMinutes(30).toMillis();
    private static final long MAX_LIFETIME_MILLIS = Duration.ofDays(7).toMillis();
    private static final double LIFETIME_GROWTH = 4;

    // A rise recurs if it does within this time, and twice its lifetime, after its offset has expired.
    private static final long COHORT_RECURRENCE_MILLIS = Duration.ofDays(2).toMillis();
    private static final long RECURRENCE_MILLIS = Duration.ofHours(2).toMillis();

    // A large rise may be harm that outlasts a switch. It is accepted only after these times on the old model.
    private static final long WIDE_WAIT_MILLIS = Duration.ofHours(2).toMillis();
    private static final long LOCAL_WAIT_MILLIS = Duration.ofMinutes(20).toMillis();
    private static final long MAX_WAIT_MILLIS = Duration.ofHours(8).toMillis();
    private static final double WAIT_GROWTH = 2;

    private static final int MIN_WIDE_COHORT_COUNT = 8;
    private static final double LARGE_RISE_RATIO = 2.5;

    // An offset ends early once the events of one of these latest windows have this log likelihood ratio against it.
    private static final long[] END_WINDOW_MILLIS = {240_000, 960_000, 3_840_000};
    private static final double END_LOG_RATIO = 5;

    private AcceptedRises() {}

    /** Returns for how long a large rise in {@code scope} must continue on the old model. A local one, which is mostly a shock, waits only if it recurs. */
    static long computeWaitMillis(RolloutContext context, int scope, long startMillis) {
        int count = countRecurrences(context, scope, startMillis);
        if (isWide(context.layout, scope)) {
            return computeWideWaitMillis(count);
        }
        return count == 0
                ? computeAttributionMillis(context, scope)
                : Math.min(WIDE_WAIT_MILLIS, computeBackoffMillis(LOCAL_WAIT_MILLIS, count - 1));
    }

    /** Returns the time that the gate of another component needs to withdraw a candidate that may be the cause. */
    static long computeAttributionMillis(RolloutContext context, int scope) {
        return context.streamEligible(scope).anyMatch(cohort -> context.blame.hasOtherCandidate(cohort, 1))
                ? LOCAL_WAIT_MILLIS
                : 0;
    }

    static long computeWideWaitMillis(int recurrenceCount) {
        return computeBackoffMillis(WIDE_WAIT_MILLIS, recurrenceCount);
    }

    /** Pages if the scope of {@code probe} is pooled, and its accepted rise is large. */
    static void reportLargeRise(Probe probe, Decision decision) {
        int scope = probe.state.getScope();
        if (probe.context.layout.isPooled(scope)
                && probe.context.offsets.getFactor(scope, probe.getMetric()) >= LARGE_RISE_RATIO) {
            decision.reportAlarm(
                    Finding.ofAnomaly(scope, probe.getMetric(), 1, 1),
                    "The rate stays at several times its baseline on both models. The candidate can still be the cause, if its harm outlasts a switch or takes hours to build up.");
        }
    }

    private static long computeBackoffMillis(long firstMillis, int recurrenceCount) {
        return Math.round(
                Math.min((double) MAX_WAIT_MILLIS, (double) firstMillis * Math.pow(WAIT_GROWTH, recurrenceCount)));
    }

    /** Multiplies the offsets in the scope of {@code probe} by {@code levels}, which is by index in the probe's metrics. Their lifetime begins after {@code holdoutMillis}. */
    static void acceptRise(SequentialProbe probe, IntToDoubleFunction levels, boolean flooded, long holdoutMillis) {
        RolloutContext context = probe.context;
        int scope = probe.state.getScope();
        int count = countRecurrences(context, scope, probe.state.getStartMillis());
        OffsetRecord.Builder offset =
                context.offsets.getOffset(scope).toBuilder().clearFactors();
        IntStream.range(0, context.layout.getIncidentMetricCount())
                .forEach(metric -> offset.addFactors((float) context.offsets.getFactor(scope, metric)));
        int[] metrics = probe.getMetrics();
        for (int index = 0; index < metrics.length; index++) {
            offset.setFactors(
                    metrics[index], (float) (levels.applyAsDouble(index) * offset.getFactors(metrics[index])));
        }
        offset.setExpiryMillis(context.getTimeMillis()
                        + holdoutMillis
                        + Math.max(
                                computeLifetimeMillis(count),
                                2 * (holdoutMillis + probe.state.getSequential().getCarryOverMillis())))
                .setClearCount(count + 1)
                .setFlooded(flooded)
                .setFloodedMetric(probe.getMetric());
        context.offsets.setOffset(scope, offset.build());
    }

    /** Ends the offsets whose rises have ended. Until then, they would hide as much harm. */
    static void endOffsets(RolloutContext context) {
        for (int scope = 0; scope < context.layout.getScopeCount(); scope++) {
            if (context.offsets.isActive(scope)
                    && !context.offsets.getOffset(scope).getFlooded()
                    && hasEnded(context, scope)) {
                context.offsets.setOffset(
                        scope,
                        context.offsets.getOffset(scope).toBuilder()
                                .clearFactors()
                                .setExpiryMillis(context.getTimeMillis())
                                .build());
            }
        }
    }

    private static boolean hasEnded(RolloutContext context, int scope) {
        int[] metrics = IntStream.range(0, context.layout.getIncidentMetricCount())
                .filter(metric -> context.offsets.getFactor(scope, metric) > 1)
                .toArray();
        // The counts omit the stops of robots, which the offset of a silence covers.
        return Arrays.stream(metrics).noneMatch(context.layout::isAvailability)
                && Arrays.stream(END_WINDOW_MILLIS)
                        .map(millis -> context.getTimeMillis() - millis)
                        .anyMatch(startMillis -> Stream.of(false, true)
                                .anyMatch(withCandidate -> Arrays.stream(metrics)
                                                .mapToDouble(metric -> computeEvidence(
                                                        context, scope, metric, startMillis, withCandidate))
                                                .sum()
                                        < -END_LOG_RATIO));
    }

    /** Returns the log likelihood ratio of the offset to none, since {@code startMillis}. The old model alone shows its end if harm has replaced it. */
    private static double computeEvidence(
            RolloutContext context, int scope, int metric, long startMillis, boolean withCandidate) {
        if (context.eventLog.getCompleteSinceMillis(metric) > startMillis) {
            return 0;
        }
        int[] count = new int[1];
        context.eventLog.visitEvents(
                metric,
                startMillis,
                (timeMillis, cohort, flags) -> count[0] += (flags & EventLog.COUNTED) != 0
                                && (withCandidate || (flags & EventLog.ON_CANDIDATE) == 0)
                                && context.layout.isMember(cohort, scope)
                        ? 1
                        : 0);
        WorkLog.Interval interval = context.workLog.getInterval(startMillis);
        double factor = context.offsets.getFactor(scope, metric);
        double expectedCount = Arrays.stream(context.layout.getMembers(scope))
                .mapToDouble(cohort -> context.offsets.getRate(metric, cohort)
                        / factor
                        * (withCandidate
                                ? interval.getWorkingSeconds(cohort)
                                : interval.getModelSeconds(cohort, false)))
                .sum();
        return new ArmCounts(count[0], expectedCount).computeEvidence(factor, 1);
    }

    private static int countRecurrences(RolloutContext context, int scope, long startMillis) {
        OffsetRecord offset = context.offsets.getOffset(scope);
        long windowMillis = 2 * computeLifetimeMillis(offset.getClearCount() - 1)
                + (context.layout.isCohort(scope) ? COHORT_RECURRENCE_MILLIS : RECURRENCE_MILLIS);
        return startMillis - offset.getExpiryMillis() <= windowMillis ? offset.getClearCount() : 0;
    }

    private static long computeLifetimeMillis(int recurrenceCount) {
        return Math.round(Math.min(
                (double) MAX_LIFETIME_MILLIS,
                (double) FIRST_LIFETIME_MILLIS * Math.pow(LIFETIME_GROWTH, recurrenceCount)));
    }

    static boolean isWide(Layout layout, int scope) {
        int cohortCount = layout.getMembers(scope).length;
        return layout.isPooled(scope)
                && (cohortCount >= MIN_WIDE_COHORT_COUNT || cohortCount == layout.getCohortCount());
    }
}
