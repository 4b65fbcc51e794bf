package dev.koru.gate.rollout;

import dev.koru.gate.design.Layout;
import dev.koru.gate.experiment.SortedArrays;
import dev.koru.protocol.wire.Evidence;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.function.LongToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Estimates from the event log when a rise began and where it is worst, and charts it. */
final class IncidentTimeline {
    private static final int POINT_COUNT = 30;
    private static final double ONSET_SEARCH_GROWTH = 1.1;

    /** A rise with a smaller log likelihood ratio has no onset worth naming. */
    private static final double MIN_ONSET_STRENGTH = 5;

    private final RolloutContext context;
    private final Layout layout;
    private final int scope;
    private final int metric;
    private final long startMillis;
    private final LongToDoubleFunction canaryExpectedSince;
    private final LongToDoubleFunction controlExpectedSince;

    // The times of the counted events, newest first.
    private final long[] canaryMillis;
    private final long[] controlMillis;

    IncidentTimeline(RolloutContext context, int scope, int controlScope, int metric) {
        this.context = context;
        this.scope = scope;
        this.metric = metric;
        layout = context.layout;
        startMillis = Math.max(
                context.stage.getRecord().getRolloutStartMillis(), context.eventLog.getCompleteSinceMillis(metric));
        IntToDoubleFunction rates = cohort -> context.baselines.getRate(metric, cohort);
        canaryExpectedSince = context.workLog.sumWeighted(layout.getMembers(scope), rates, true);
        controlExpectedSince = context.workLog.sumWeighted(layout.getMembers(controlScope), rates, false);
        LongStream.Builder canaryTimes = LongStream.builder();
        LongStream.Builder controlTimes = LongStream.builder();
        BitSet members = new BitSet();
        Arrays.stream(layout.getMembers(controlScope)).forEach(members::set);
        context.eventLog.visitEvents(metric, startMillis, (timeMillis, cohort, flags) -> {
            if (members.get(cohort) && (flags & EventLog.COUNTED) != 0) {
                if ((flags & EventLog.ON_CANDIDATE) == 0) {
                    controlTimes.add(timeMillis);
                } else if (scope == controlScope || cohort == scope) {
                    canaryTimes.add(timeMillis);
                }
            }
        });
        canaryMillis = canaryTimes.build().toArray();
        controlMillis = controlTimes.build().toArray();
    }

    void addDetails(Evidence.Builder evidence) {
        long onsetMillis = startMillis;
        double bestStrength = MIN_ONSET_STRENGTH;
        for (int count = canaryMillis.length; count > 0; count = (int) (count / ONSET_SEARCH_GROWTH)) {
            // A summary covers the second before it arrives.
            long candidateMillis = Math.max(startMillis, canaryMillis[count - 1] - 1000);
            double observedCount = countSince(canaryMillis, candidateMillis);
            double expectedCount = canaryExpectedSince.applyAsDouble(candidateMillis)
                    * EvidenceBuilder.computeControlLevel(
                            countSince(controlMillis, candidateMillis),
                            controlExpectedSince.applyAsDouble(candidateMillis));
            if (Alarm.computeStrength(observedCount, expectedCount) > bestStrength) {
                bestStrength = Alarm.computeStrength(observedCount, expectedCount);
                onsetMillis = candidateMillis;
                evidence.setOnsetMillis(onsetMillis).setRatioSinceOnset(observedCount / expectedCount);
            }
        }
        addWorstScopes(evidence, onsetMillis);
        addSeries(evidence, Math.max(startMillis, onsetMillis - 2 * (context.getTimeMillis() - onsetMillis)));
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
        for (long fromMillis = firstMillis; fromMillis < nowMillis; fromMillis += stepMillis) {
            long toMillis = fromMillis + stepMillis >= nowMillis ? nowMillis + 1 : fromMillis + stepMillis;
            Evidence.Point.Builder point = Evidence.Point.newBuilder()
                    .setStartMillis(fromMillis)
                    .setEndMillis(Math.min(toMillis, nowMillis))
                    .setCanaryEventCount(countSince(canaryMillis, fromMillis) - countSince(canaryMillis, toMillis))
                    .setControlEventCount(countSince(controlMillis, fromMillis) - countSince(controlMillis, toMillis));
            double canaryExpected = canaryExpectedSince.applyAsDouble(fromMillis)
                    - canaryExpectedSince.applyAsDouble(point.getEndMillis());
            double controlExpected = controlExpectedSince.applyAsDouble(fromMillis)
                    - controlExpectedSince.applyAsDouble(point.getEndMillis());
            // Rounding in the work log leaves a little time in an arm that has no robots.
            double minExpected = 1e-4 * (canaryExpected + controlExpected);
            if (canaryExpected > minExpected) {
                point.setCanaryRatio((float) (point.getCanaryEventCount() / canaryExpected));
            }
            if (controlExpected > minExpected) {
                point.setControlRatio((float) (point.getControlEventCount() / controlExpected));
            }
            evidence.addSeries(point);
        }
    }

    private static int countSince(long[] newestFirstMillis, long sinceMillis) {
        return SortedArrays.countLeading(newestFirstMillis.length, index -> newestFirstMillis[index] >= sinceMillis);
    }
}
