package dev.koru.gate.rollout;

import dev.koru.gate.count.CohortCounts;
import dev.koru.gate.count.ModelCounts;
import dev.koru.gate.design.Layout;
import dev.koru.gate.experiment.SortedArrays;
import dev.koru.protocol.wire.Evidence;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToDoubleFunction;
import java.util.function.LongToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Estimates from the event logs when a rise began and where it is worst, and charts it. The chart has the raw events, because
 * the debounce drops a share of a large rise, and that share falls as the debounce adapts.
 */
final class IncidentTimeline {
    private static final int POINT_COUNT = 30;
    private static final double ONSET_SEARCH_GROWTH = 1.1;
    private static final int FINE_STEP_COUNT = 200;

    /** A rise with a smaller log likelihood ratio has no onset worth naming. */
    private static final double MIN_ONSET_STRENGTH = 5;

    /** The debounce distorts only large rises. A smaller one before the onset is more likely an error of the baseline. */
    private static final double MIN_RAMP_RATIO = 3;

    /** A candidate that begins just before the {@code eventCount}-th newest event of the searched interval. */
    private record Rise(int eventCount, long startMillis, double observedCount, double expectedCount) {
        double computeStrength() {
            return Alarm.computeStrength(observedCount, expectedCount);
        }
    }

    private final RolloutContext context;
    private final Layout layout;
    private final int scope;
    private final int controlScope;
    private final int metric;
    private final BitSet members = new BitSet();
    private final long startMillis;
    private final LongToDoubleFunction canaryExpectedSince;
    private final LongToDoubleFunction controlExpectedSince;

    // The times of the counted events, newest first.
    private final long[] canaryMillis;
    private final long[] controlMillis;

    IncidentTimeline(RolloutContext context, int scope, int controlScope, int metric) {
        this.context = context;
        this.scope = scope;
        this.controlScope = controlScope;
        this.metric = metric;
        layout = context.layout;
        startMillis = Math.max(
                context.stage.getRecord().getRolloutStartMillis(), context.eventLog.getCompleteSinceMillis(metric));
        IntToDoubleFunction rates = cohort -> context.baselines.getRate(metric, cohort);
        canaryExpectedSince = context.workLog.sumWeighted(layout.getMembers(scope), rates, true);
        controlExpectedSince = context.workLog.sumWeighted(layout.getMembers(controlScope), rates, false);
        LongStream.Builder canaryTimes = LongStream.builder();
        LongStream.Builder controlTimes = LongStream.builder();
        Arrays.stream(layout.getMembers(controlScope)).forEach(members::set);
        context.eventLog.visitEvents(metric, startMillis, (timeMillis, cohort, flags) -> {
            boolean onCandidate = (flags & EventLog.ON_CANDIDATE) != 0;
            if ((flags & EventLog.COUNTED) != 0 && isInArm(cohort, onCandidate)) {
                (onCandidate ? canaryTimes : controlTimes).add(timeMillis);
            }
        });
        canaryMillis = canaryTimes.build().toArray();
        controlMillis = controlTimes.build().toArray();
    }

    void addDetails(Evidence.Builder evidence) {
        long endMillis = context.getTimeMillis() + 1;
        Optional<Rise> rise = findRise(endMillis, 0);
        long onsetMillis = startMillis;
        if (rise.isPresent()) {
            // The counted events of a large rise are a ramp, whose most likely step is late.
            while (rise.isPresent()) {
                onsetMillis = rise.get().startMillis();
                // Controls with few events by chance must not make an interval before the onset look like a rise.
                rise = findRise(onsetMillis, 1)
                        .filter(earlier -> earlier.observedCount() >= MIN_RAMP_RATIO * earlier.expectedCount());
            }
            evidence.setOnsetMillis(onsetMillis)
                    .setRatioSinceOnset(countSince(canaryMillis, onsetMillis)
                            / (canaryExpectedSince.applyAsDouble(onsetMillis)
                                    * computeControlLevel(onsetMillis, endMillis)));
        }
        addWorstScopes(evidence, onsetMillis);
        addSeries(
                evidence,
                Math.max(
                        Math.max(startMillis, context.rawEventLog.getCompleteSinceMillis(metric)),
                        onsetMillis - 2 * (context.getTimeMillis() - onsetMillis)));
    }

    /** Returns the most likely rise that lasts until {@code endMillis}. */
    private Optional<Rise> findRise(long endMillis, double minControlLevel) {
        int maxCount = canaryMillis.length - countSince(canaryMillis, endMillis);
        IntStream coarseCounts =
                IntStream.iterate(maxCount, count -> count > 0, count -> (int) (count / ONSET_SEARCH_GROWTH));
        LongToDoubleFunction controlLevelSince =
                fromMillis -> Math.max(minControlLevel, computeControlLevel(fromMillis, endMillis));
        return selectStrongest(coarseCounts, endMillis, controlLevelSince)
                .flatMap(coarse -> {
                    // The noise of a level for each candidate would outweigh the few events between close ones.
                    double controlLevel = controlLevelSince.applyAsDouble(coarse.startMillis());
                    return selectStrongest(
                            streamNeighbors(coarse.eventCount(), maxCount), endMillis, fromMillis -> controlLevel);
                })
                .filter(rise -> rise.computeStrength() > MIN_ONSET_STRENGTH);
    }

    private Optional<Rise> selectStrongest(
            IntStream eventCounts, long endMillis, LongToDoubleFunction controlLevelSince) {
        int laterCount = countSince(canaryMillis, endMillis);
        return eventCounts
                .mapToObj(count -> {
                    // A summary covers the second before it arrives.
                    long fromMillis = Math.max(startMillis, canaryMillis[laterCount + count - 1] - 1000);
                    return new Rise(
                            count,
                            fromMillis,
                            countSince(canaryMillis, fromMillis) - laterCount,
                            sumBetween(canaryExpectedSince, fromMillis, endMillis)
                                    * controlLevelSince.applyAsDouble(fromMillis));
                })
                .max(Comparator.comparingDouble(Rise::computeStrength));
    }

    /** Returns the event counts up to one step of the coarse search away from {@code count}. */
    private static IntStream streamNeighbors(int count, int maxCount) {
        int stepSize = (int) Math.ceil(count * (ONSET_SEARCH_GROWTH - 1) / FINE_STEP_COUNT);
        return IntStream.rangeClosed(-FINE_STEP_COUNT, FINE_STEP_COUNT)
                .map(step -> count + step * stepSize)
                .filter(neighbor -> neighbor > 0 && neighbor <= maxCount);
    }

    private double computeControlLevel(long fromMillis, long toMillis) {
        return EvidenceBuilder.computeControlLevel(
                countSince(controlMillis, fromMillis) - countSince(controlMillis, toMillis),
                sumBetween(controlExpectedSince, fromMillis, toMillis));
    }

    private double sumBetween(LongToDoubleFunction sumSince, long fromMillis, long toMillis) {
        return sumSince.applyAsDouble(fromMillis)
                - (toMillis > context.getTimeMillis() ? 0 : sumSince.applyAsDouble(toMillis));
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
        IntToDoubleFunction strength = local -> Alarm.computeStrength(counts[local], expectedCounts[local]);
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
                contribution ->
                        Alarm.computeStrength((double) contribution.getEventCount(), contribution.getExpectedCount()));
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
                    .setCanaryEventCount(countSince(canaryMillis, fromMillis) - countSince(canaryMillis, toMillis))
                    .setControlEventCount(countSince(controlMillis, fromMillis) - countSince(controlMillis, toMillis));
            double canaryExpected = rawEventsPerCounted * sumBetween(canaryExpectedSince, fromMillis, toMillis);
            double controlExpected = rawEventsPerCounted * sumBetween(controlExpectedSince, fromMillis, toMillis);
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

    private static int countSince(long[] newestFirstMillis, long sinceMillis) {
        return SortedArrays.countLeading(newestFirstMillis.length, index -> newestFirstMillis[index] >= sinceMillis);
    }
}
