package dev.koru.gate.explanation;

import dev.koru.count.CohortCounts;
import dev.koru.count.ModelCounts;
import dev.koru.gate.design.Layout;
import dev.koru.gate.design.StageSchedule;
import dev.koru.gate.experiment.SortedArrays;
import dev.koru.gate.state.EventLog;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.ProbeView;
import dev.koru.gate.state.RawEventLog;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.WorkLog;
import dev.koru.protocol.wire.Evidence;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Estimates from the event logs when a rise began and where it is worst, and charts it. The chart has the raw events, because
 * the debounce drops a share of a large rise, and that share falls as the debounce adapts.
 */
public final class IncidentTimeline {
    /** A point omits an arm that has less than this share of its work in an adjacent interval, unless it has several events. */
    private static final double MIN_WORK_SHARE = 0.2;

    private static final int MIN_EVENT_COUNT = 3;

    /** After the promotion, controls with less than this share of the canaries' work represent too little of their time. */
    private static final double MIN_WATCH_CONTROL_SHARE = 0.05;

    /** Controls above this multiple of their baseline have risen too. */
    private static final double MIN_COMMON_RISE = 1.5;

    /** The same for their raw events, which show a rise that the debounce drops. Ordinary bursts stay below it. */
    private static final double MIN_COMMON_RAW_RISE = 5;

    /** How much of an overflowed log must precede an onset. */
    private static final long MIN_LEAD_MILLIS = 30_000;

    /** The median of raw over counted events reads at most this many cohorts. */
    private static final int MAX_RATIO_SAMPLE_SIZE = 3000;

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
        canary = createSeries(canaryTimes.build().toArray(), scope, rates, true);
        control = createSeries(controlTimes.build().toArray(), controlScope, rates, false);
    }

    private EventSeries createSeries(long[] timesMillis, int armScope, IntToDoubleFunction rates, boolean candidate) {
        return new EventSeries(
                timesMillis,
                context.chartLog.workLog.sumWeighted(layout.getMembers(armScope), rates, candidate),
                context.getTimeMillis());
    }

    public void addDetails(Evidence.Builder evidence) {
        OnsetSearch search = new OnsetSearch(canary, control, startMillis);
        search.findOnset()
                .ifPresentOrElse(
                        timeMillis ->
                                evidence.setOnsetMillis(timeMillis).setRatioSinceOnset(computeRatioSince(timeMillis)),
                        () -> findFloodOnset().ifPresent(evidence::setOnsetMillis));
        long onsetMillis = evidence.hasOnsetMillis() ? evidence.getOnsetMillis() : startMillis;
        addWorstScopes(evidence, onsetMillis);
        addSeries(evidence, onsetMillis);
    }

    /** After the promotion, the controls count only if they are more precise than the baseline. */
    private double computeRatioSince(long onsetMillis) {
        long endMillis = context.getTimeMillis() + 1;
        double expectedCount = canary.sumExpected(onsetMillis, endMillis);
        double controlExpectedCount = control.sumExpected(onsetMillis, endMillis);
        int controlCount = control.countSince(onsetMillis);
        boolean hasControls = !context.stage.isPromoted()
                || (Math.max(controlCount, controlExpectedCount) >= 1 / StageSchedule.DRIFT_VARIANCE
                        && controlExpectedCount >= MIN_WATCH_CONTROL_SHARE * expectedCount);
        double controlLevel = hasControls ? EvidenceBuilder.computeControlLevel(controlCount, controlExpectedCount) : 1;
        return canary.countSince(onsetMillis) / (expectedCount * controlLevel);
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
        double factor = estimateRawEventsPerCounted(Long.MAX_VALUE);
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
        long[] rawCounts = new long[counts.length];
        context.rawEventLog.visitEvents(
                metric,
                onsetMillis,
                (timeMillis, cohort, onCandidate, eventCount) -> rawCounts[cohort] += onCandidate ? eventCount : 0);
        double[] expectedCounts = new double[counts.length];
        WorkLog.Interval interval = context.workLog.getInterval(onsetMillis);
        int[] cohorts = layout.getMembers(scope);
        for (int cohort : cohorts) {
            // A burst that began before the logs did has no counted event in them.
            counts[cohort] = Math.max(counts[cohort], rawCounts[cohort] >= RawEventLog.INTENSE_RAW_COUNT ? 1 : 0);
            expectedCounts[cohort] = context.baselines.getRate(metric, cohort) * interval.getModelSeconds(cohort, true);
            expectedCounts[layout.getSite(cohort)] += expectedCounts[cohort];
            counts[layout.getSite(cohort)] += counts[cohort];
            rawCounts[layout.getSite(cohort)] += rawCounts[cohort];
        }
        // The debounce can count one robot's flood as a single event. The logarithm keeps a burst from outranking a
        // wide rise.
        IntToDoubleFunction strength = local -> Finding.computeStrength(
                counts[local] + Math.log((double) Math.max(1, rawCounts[local] - counts[local])),
                expectedCounts[local]);
        evidence.addAllWorstCohorts(selectWorst(Arrays.stream(cohorts), counts, expectedCounts, strength))
                .addAllWorstSites(selectWorst(
                        Arrays.stream(cohorts)
                                .filter(cohort -> counts[cohort] > 0)
                                .map(layout::getSite)
                                .distinct(),
                        counts,
                        expectedCounts,
                        strength));
    }

    private List<Evidence.Contribution> selectWorst(
            IntStream scopes, int[] counts, double[] expectedCounts, IntToDoubleFunction strength) {
        record RankedScope(int scope, double strength) {}
        return scopes.filter(local -> counts[local] > 0 && expectedCounts[local] > 0)
                .mapToObj(local -> new RankedScope(local, strength.applyAsDouble(local)))
                .filter(ranked -> ranked.strength() > 0)
                .sorted(Comparator.comparingDouble(RankedScope::strength).reversed())
                .limit(EvidenceBuilder.MAX_WORST_COUNT)
                .map(RankedScope::scope)
                .map(local -> Evidence.Contribution.newBuilder()
                        .setScope(layout.describeScope(local))
                        .setEventCount(counts[local])
                        .setExpectedCount(expectedCounts[local])
                        .setRatio(counts[local] / expectedCounts[local])
                        .build())
                .toList();
    }

    private void addSeries(Evidence.Builder evidence, long onsetMillis) {
        long nowMillis = context.getTimeMillis();
        long minMillis = Math.max(startMillis, context.rawEventLog.getCompleteSinceMillis(metric));
        List<WorkLog.Span> spans = context.chartLog.workLog.listSpans();
        if (spans.isEmpty()) {
            return;
        }
        long[] times = new ChartGrid(
                        spans,
                        sinceMillis -> canary.expectedSince().applyAsDouble(sinceMillis)
                                + control.expectedSince().applyAsDouble(sinceMillis))
                .listBoundaries(minMillis, Math.max(minMillis, onsetMillis - 2 * (nowMillis - onsetMillis)));
        // A probe can withdraw the candidate before it has enough events for an onset.
        long riseMillis = evidence.hasOnsetMillis()
                ? onsetMillis
                : members.stream()
                        .mapToObj(context::findProbe)
                        .flatMap(Optional::stream)
                        .mapToLong(ProbeView::getStartMillis)
                        .max()
                        .orElse(onsetMillis);
        long scaleEndMillis = Math.max(minMillis, riseMillis);
        double earlierScale = estimateRawEventsPerCounted(scaleEndMillis);
        double overallScale = estimateRawEventsPerCounted(Long.MAX_VALUE);
        boolean haveControlsRisen = control.countSince(riseMillis)
                        > MIN_COMMON_RISE * control.sumExpected(riseMillis, nowMillis + 1)
                || countRawControlEvents(scaleEndMillis)
                        > MIN_COMMON_RAW_RISE * earlierScale * control.sumExpected(scaleEndMillis, nowMillis + 1);
        double rawEventsPerCounted = haveControlsRisen ? earlierScale : overallScale;
        IntToDoubleFunction rates = context.chartLog.getRates(metric, times[0], context.baselines);
        EventSeries canaryLine = createSeries(canary.timesMillis(), scope, rates, true);
        EventSeries controlLine = createSeries(control.timesMillis(), controlScope, rates, false);
        double[] canaryRatios = computeRatios(times, true, canaryLine, controlLine, rawEventsPerCounted);
        double[] controlRatios = computeRatios(times, false, controlLine, canaryLine, rawEventsPerCounted);
        for (int index = 0; index + 1 < times.length; index++) {
            long toMillis = times[index + 1] == nowMillis ? nowMillis + 1 : times[index + 1];
            Evidence.Point.Builder point = evidence.addSeriesBuilder()
                    .setStartMillis(times[index])
                    .setEndMillis(times[index + 1])
                    .setCanaryEventCount(canary.countBetween(times[index], toMillis))
                    .setControlEventCount(control.countBetween(times[index], toMillis));
            if (!Double.isNaN(canaryRatios[index])) {
                point.setCanaryRatio((float) canaryRatios[index]);
            }
            if (!Double.isNaN(controlRatios[index])) {
                point.setControlRatio((float) controlRatios[index]);
            }
        }
    }

    private long countRawControlEvents(long fromMillis) {
        long[] count = {0};
        context.rawEventLog.visitEvents(
                metric,
                fromMillis,
                (timeMillis, cohort, onCandidate, eventCount) ->
                        count[0] += !onCandidate && members.get(cohort) ? eventCount : 0);
        return count[0];
    }

    /** Returns one arm's reported events over its baseline between adjacent {@code times}, or NaN if it hardly worked. */
    private double[] computeRatios(
            long[] times, boolean candidate, EventSeries arm, EventSeries otherArm, double rawEventsPerCounted) {
        int pointCount = times.length - 1;
        long[] rawCounts = new long[pointCount + 1];
        context.rawEventLog.visitEvents(metric, times[0], (timeMillis, cohort, onCandidate, eventCount) -> {
            if (onCandidate == candidate && isInArm(cohort, onCandidate)) {
                rawCounts[
                        SortedArrays.countLeading(Math.max(1, pointCount), index -> times[index] <= timeMillis) - 1] += eventCount;
            }
        });
        return IntStream.range(0, pointCount)
                .mapToDouble(index -> {
                    long fromMillis = times[index];
                    long toMillis = times[index + 1];
                    double expectedCount = arm.sumExpected(fromMillis, toMillis);
                    double adjacentCount = Math.max(
                            arm.sumExpected(2 * fromMillis - toMillis, fromMillis),
                            arm.sumExpected(toMillis, 2 * toMillis - fromMillis));
                    // Rounding in the work log leaves a little time in an arm that has no robots.
                    double minCount = 1e-4 * otherArm.sumExpected(fromMillis, toMillis);
                    return expectedCount <= minCount
                                    || (rawCounts[index] < MIN_EVENT_COUNT
                                            && expectedCount < MIN_WORK_SHARE * adjacentCount)
                            ? Double.NaN
                            : (double) rawCounts[index] / (rawEventsPerCounted * expectedCount);
                })
                .toArray();
    }

    /**
     * Converts the baselines, which are counted events, to raw events. The median ignores one robot's long burst. It omits the
     * events from {@code endMillis} on, because a rise on both models would change the chart's scale.
     */
    private double estimateRawEventsPerCounted(long endMillis) {
        int metricId = layout.getMetricId(metric);
        long[] laterRawCounts = new long[layout.getCohortCount()];
        long[] laterCounts = new long[layout.getCohortCount()];
        context.rawEventLog.visitEvents(
                metric,
                endMillis,
                (timeMillis, cohort, onCandidate, eventCount) ->
                        laterRawCounts[cohort] += onCandidate ? 0 : eventCount);
        context.eventLog.visitEvents(
                metric,
                endMillis,
                (timeMillis, cohort, flags) -> laterCounts[cohort] +=
                        (flags & (EventLog.COUNTED | EventLog.ON_CANDIDATE)) == EventLog.COUNTED ? 1 : 0);
        int[] cohorts = layout.getMembers(controlScope);
        int stride = 1 + cohorts.length / MAX_RATIO_SAMPLE_SIZE;
        double[] ratios = IntStream.range(0, cohorts.length / stride)
                .map(index -> cohorts[index * stride])
                .mapToDouble(cohort -> {
                    CohortCounts all = context.observations.getCohort(cohort);
                    ModelCounts candidate = context.observations.getCandidate(cohort);
                    double ratio = (double) (all.getRawCount(metricId)
                                    - candidate.getRawCount(metricId)
                                    - laterRawCounts[cohort])
                            / (double) (all.getEventCount(metricId)
                                    - candidate.getEventCount(metricId)
                                    - laterCounts[cohort]);
                    // The distinct filter has dropped none of a cohort's first events.
                    return Math.max(ratio, context.baselines.getDebouncedRatio(metric, cohort));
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
