package dev.koru.gate.explanation;

import dev.koru.count.CohortCounts;
import dev.koru.count.ModelCounts;
import dev.koru.gate.design.Layout;
import dev.koru.gate.state.EventLog;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.WorkLog;
import dev.koru.protocol.wire.Evidence;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Estimates from the event logs when a rise began and where it is worst, and charts it. The chart has the raw events, because
 * the debounce drops a share of a large rise, and that share falls as the debounce adapts.
 */
public final class IncidentTimeline {
    private static final int POINT_COUNT = 30;

    /** How much of an overflowed log must precede an onset. */
    private static final long MIN_LEAD_MILLIS = 30_000;

    private final RolloutContext context;
    private final Layout layout;
    private final int scope;
    private final int controlScope;
    private final int metric;
    private final BitSet members = new BitSet();
    private final long startMillis;

    // The counted events.
    private final EventSeries canary;
    private final EventSeries control;

    public IncidentTimeline(RolloutContext context, int scope, int controlScope, int metric) {
        this.context = context;
        this.scope = scope;
        this.controlScope = controlScope;
        this.metric = metric;
        layout = context.layout;
        startMillis = Math.max(
                context.stage.getRecord().getRolloutStartMillis(), context.eventLog.getCompleteSinceMillis(metric));
        IntToDoubleFunction rates = cohort -> context.baselines.getRate(metric, cohort);
        LongStream.Builder canaryTimes = LongStream.builder();
        LongStream.Builder controlTimes = LongStream.builder();
        Arrays.stream(layout.getMembers(controlScope)).forEach(members::set);
        context.eventLog.visitEvents(metric, startMillis, (timeMillis, cohort, flags) -> {
            boolean onCandidate = (flags & EventLog.ON_CANDIDATE) != 0;
            if ((flags & EventLog.COUNTED) != 0 && isInArm(cohort, onCandidate)) {
                (onCandidate ? canaryTimes : controlTimes).add(timeMillis);
            }
        });
        canary = new EventSeries(
                canaryTimes.build().toArray(),
                context.workLog.sumWeighted(layout.getMembers(scope), rates, true),
                context.getTimeMillis());
        control = new EventSeries(
                controlTimes.build().toArray(),
                context.workLog.sumWeighted(layout.getMembers(controlScope), rates, false),
                context.getTimeMillis());
    }

    public void addDetails(Evidence.Builder evidence) {
        OnsetSearch search = new OnsetSearch(canary, control, startMillis);
        search.findOnset()
                .ifPresentOrElse(
                        timeMillis ->
                                evidence.setOnsetMillis(timeMillis).setRatioSinceOnset(search.computeRatio(timeMillis)),
                        () -> findFloodOnset().ifPresent(evidence::setOnsetMillis));
        long onsetMillis = evidence.hasOnsetMillis() ? evidence.getOnsetMillis() : startMillis;
        addWorstScopes(evidence, onsetMillis);
        addSeries(
                evidence,
                Math.max(
                        Math.max(startMillis, context.rawEventLog.getCompleteSinceMillis(metric)),
                        onsetMillis - 2 * (context.getTimeMillis() - onsetMillis)));
    }

    /**
     * Finds the onset of a flood, which the debounce can drop so completely that the counted events do not rise. Each entry of
     * the raw log counts once, so a robot adds only about one event per summary.
     */
    private OptionalLong findFloodOnset() {
        long firstMillis = Math.max(startMillis, context.rawEventLog.getCompleteSinceMillis(metric));
        LongStream.Builder canaryTimes = LongStream.builder();
        LongStream.Builder controlTimes = LongStream.builder();
        context.rawEventLog.visitEvents(metric, firstMillis, (timeMillis, cohort, onCandidate, eventCount) -> {
            if (isInArm(cohort, onCandidate)) {
                (onCandidate ? canaryTimes : controlTimes).add(timeMillis);
            }
        });
        double factor = estimateRawEventsPerCounted();
        OptionalLong onsetMillis = new OnsetSearch(
                        new EventSeries(
                                canaryTimes.build().toArray(),
                                fromMillis -> factor * canary.expectedSince().applyAsDouble(fromMillis),
                                canary.nowMillis()),
                        new EventSeries(
                                controlTimes.build().toArray(),
                                fromMillis -> factor * control.expectedSince().applyAsDouble(fromMillis),
                                control.nowMillis()),
                        firstMillis)
                .findLargeOnset();
        // A rise that fills an overflowed log began at an unknown time.
        boolean isTruncated =
                firstMillis > startMillis && onsetMillis.orElse(Long.MAX_VALUE) - firstMillis < MIN_LEAD_MILLIS;
        return isTruncated ? OptionalLong.empty() : onsetMillis;
    }

    private void addWorstScopes(Evidence.Builder evidence, long onsetMillis) {
        int[] counts = new int[layout.getFirstPooledScope()];
        int countedFlags = EventLog.COUNTED | EventLog.ON_CANDIDATE;
        context.eventLog.visitEvents(
                metric,
                onsetMillis,
                (timeMillis, cohort, flags) -> counts[cohort] += (flags & countedFlags) == countedFlags ? 1 : 0);
        double[] expectedCounts = new double[counts.length];
        WorkLog.Interval interval = context.workLog.getInterval(onsetMillis);
        int[] cohorts = layout.getMembers(scope);
        for (int cohort : cohorts) {
            expectedCounts[cohort] = context.baselines.getRate(metric, cohort) * interval.getModelSeconds(cohort, true);
            expectedCounts[layout.getSite(cohort)] += expectedCounts[cohort];
            counts[layout.getSite(cohort)] += counts[cohort];
        }
        evidence.addAllWorstCohorts(selectWorst(Arrays.stream(cohorts), counts, expectedCounts))
                .addAllWorstSites(
                        selectWorst(Arrays.stream(cohorts).map(layout::getSite).distinct(), counts, expectedCounts));
    }

    private List<Evidence.Contribution> selectWorst(IntStream scopes, int[] counts, double[] expectedCounts) {
        IntToDoubleFunction strength = local -> Finding.computeStrength(counts[local], expectedCounts[local]);
        int[] elevated = scopes.filter(local -> counts[local] > expectedCounts[local] && expectedCounts[local] > 0)
                .toArray();
        double minStrength = Arrays.stream(elevated)
                .mapToDouble(strength)
                .sorted()
                .skip(Math.max(0, elevated.length - EvidenceBuilder.MAX_WORST_COUNT))
                .findFirst()
                .orElse(0);
        return EvidenceBuilder.selectWorst(
                Arrays.stream(elevated)
                        .filter(local -> strength.applyAsDouble(local) >= minStrength)
                        .mapToObj(local -> Evidence.Contribution.newBuilder()
                                .setScope(layout.describeScope(local))
                                .setEventCount(counts[local])
                                .setExpectedCount(expectedCounts[local])
                                .setRatio(counts[local] / expectedCounts[local])
                                .build())
                        .toList(),
                contribution -> Finding.computeStrength(
                        (double) contribution.getEventCount(), contribution.getExpectedCount()));
    }

    private void addSeries(Evidence.Builder evidence, long firstMillis) {
        long nowMillis = context.getTimeMillis();
        long stepMillis = Math.max(1000, (nowMillis - firstMillis) / POINT_COUNT + 1);
        int pointCount = (int) ((nowMillis - firstMillis + stepMillis - 1) / stepMillis);
        if (pointCount <= 0) {
            return;
        }
        long[] canaryRawCounts = new long[pointCount];
        long[] controlRawCounts = new long[pointCount];
        context.rawEventLog.visitEvents(metric, firstMillis, (timeMillis, cohort, onCandidate, eventCount) -> {
            if (isInArm(cohort, onCandidate)) {
                int index = (int) Math.min(pointCount - 1, (timeMillis - firstMillis) / stepMillis);
                (onCandidate ? canaryRawCounts : controlRawCounts)[index] += eventCount;
            }
        });
        double rawEventsPerCounted = estimateRawEventsPerCounted();
        for (int index = 0; index < pointCount; index++) {
            long fromMillis = firstMillis + index * stepMillis;
            long toMillis = fromMillis + stepMillis >= nowMillis ? nowMillis + 1 : fromMillis + stepMillis;
            Evidence.Point.Builder point = Evidence.Point.newBuilder()
                    .setStartMillis(fromMillis)
                    .setEndMillis(Math.min(toMillis, nowMillis))
                    .setCanaryEventCount(canary.countBetween(fromMillis, toMillis))
                    .setControlEventCount(control.countBetween(fromMillis, toMillis));
            double canaryExpected = rawEventsPerCounted * canary.sumExpected(fromMillis, toMillis);
            double controlExpected = rawEventsPerCounted * control.sumExpected(fromMillis, toMillis);
            // Rounding in the work log leaves a little time in an arm that has no robots.
            double minExpected = 1e-4 * (canaryExpected + controlExpected);
            if (canaryExpected > minExpected) {
                point.setCanaryRatio((float) ((double) canaryRawCounts[index] / canaryExpected));
            }
            if (controlExpected > minExpected) {
                point.setControlRatio((float) ((double) controlRawCounts[index] / controlExpected));
            }
            evidence.addSeries(point);
        }
    }

    /** Converts the baselines, which are counted events, to raw events. The median ignores one robot's long burst. */
    private double estimateRawEventsPerCounted() {
        int metricId = layout.getMetricId(metric);
        double[] ratios = members.stream()
                .mapToDouble(cohort -> {
                    CohortCounts all = context.observations.getCohort(cohort);
                    ModelCounts candidate = context.observations.getCandidate(cohort);
                    return (double) (all.getRawCount(metricId) - candidate.getRawCount(metricId))
                            / (double) (all.getEventCount(metricId) - candidate.getEventCount(metricId));
                })
                .filter(Double::isFinite)
                .sorted()
                .toArray();
        return ratios.length == 0 ? 1 : Math.max(1, ratios[(ratios.length - 1) / 2]);
    }

    private boolean isInArm(int cohort, boolean onCandidate) {
        return members.get(cohort) && (!onCandidate || scope == controlScope || cohort == scope);
    }
}
