package dev.koru.gate.scheduler;

import dev.koru.gate.detector.canary.ArmCounts;
import dev.koru.gate.detector.canary.RiseAttribution;
import dev.koru.gate.detector.incident.FloodCounts;
import dev.koru.gate.detector.incident.FloodRule;
import dev.koru.gate.proto.SurgeRecord;
import dev.koru.gate.scheduler.Reversal.Verdict;
import dev.koru.gate.state.EventLog;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.WorkLog;
import dev.koru.gate.step.Decision;
import dev.koru.protocol.wire.Evidence;
import java.util.Arrays;
import java.util.Comparator;

/**
 * Decides an overwhelming rise at many sites that has continued on the old model. It is an unrelated surge, or harm that outlasts a
 * switch, which random periods would give to half of the fleet and then clear. So the fleet stays on the old model until the rise
 * has ended. Then a sample of the worst cohorts returns to the candidate, and the others are its controls.
 */
final class SurgeReversal {
    /** The ratio of a rise is estimated from at least this many of its latest events. */
    private static final int ESTIMATE_EVENT_COUNT = 12;

    private static final int MIN_SAMPLE_SIZE = 4;

    /** The rise would give the sample this many events in the shortest return. No return ends before it would have had as many. */
    private static final double MIN_MISSING_EVENT_COUNT = 30;

    private static final long MIN_RETURN_MILLIS = 60_000;

    // The rise has ended below this share of its ratio, within these bounds. Raw events include repeats and faulty
    // robots.
    private static final double QUIET_SHARE = 1.0 / 6;
    private static final double MIN_QUIET_RATIO = 4;
    private static final double MAX_QUIET_RATIO = 12;

    // The rise has returned with this many events, at this many times the ratio of a quiet fleet.
    private static final int MIN_HARM_EVENT_COUNT = 8;
    private static final double HARM_FACTOR = 2;

    /** Fewer robots may be faulty. */
    private static final int MIN_HARM_ROBOT_COUNT = 3;

    /** Controls with this share of the sample's ratio have the rise too. */
    private static final double MIN_SHARED_SHARE = 1.0 / 3;

    private final RolloutContext context;
    private final SurgeRecord surge;
    private final long probeStartMillis;
    private final int[] cohorts;
    private final int[] sample;

    /** Reads the current phase of a probe whose remaining cohorts are {@code cohorts}. */
    SurgeReversal(RolloutContext context, SurgeRecord surge, long probeStartMillis, int[] cohorts) {
        this.context = context;
        this.surge = surge;
        this.probeStartMillis = probeStartMillis;
        this.cohorts = cohorts;
        int[] remaining = surge.getCohortsList().stream()
                .mapToInt(Integer::intValue)
                .filter(context.assignments::isProbed)
                .toArray();
        sample = remaining.length > 0 ? remaining : Arrays.copyOf(cohorts, Math.min(MIN_SAMPLE_SIZE, cohorts.length));
    }

    /** Returns the ratio of the latest raw events on the candidate to the baselines of the alarm's scope; at least an overwhelming one. */
    static double estimateRatio(RolloutContext context, Finding finding) {
        long nowMillis = context.getTimeMillis();
        long[] countAndStartMillis = {0, nowMillis};
        context.rawEventLog.visitEvents(
                finding.metric(), nowMillis - MIN_RETURN_MILLIS, (timeMillis, cohort, onCandidate, eventCount) -> {
                    if (onCandidate
                            && context.layout.isMember(cohort, finding.scope())
                            && (countAndStartMillis[0] < ESTIMATE_EVENT_COUNT || timeMillis > nowMillis - 1000)) {
                        countAndStartMillis[0] += eventCount;
                        countAndStartMillis[1] = timeMillis;
                    }
                });
        // A summary brings the events of a second.
        double seconds = 1 + (double) (nowMillis - countAndStartMillis[1]) / 1000;
        double usualRate = context.streamEligible(finding.scope())
                .mapToDouble(cohort -> getUsualRate(context, finding.metric(), cohort))
                .sum();
        return Math.max(
                RiseAttribution.OVERWHELMING_RATIO, (double) countAndStartMillis[0] / (seconds * usualRate + 1e-9));
    }

    /** Selects the sample: the cohorts with the most recent events, and at most half of the fleet. */
    static SurgeRecord createRecord(RolloutContext context, Finding finding, double ratio) {
        int[] counts = new int[context.layout.getCohortCount()];
        context.eventLog.visitEvents(
                finding.metric(),
                context.getTimeMillis() - MIN_RETURN_MILLIS,
                (timeMillis, cohort, flags) -> counts[cohort] += (flags & EventLog.COUNTED) != 0 ? 1 : 0);
        SurgeRecord.Builder surge =
                SurgeRecord.newBuilder().setMetric(finding.metric()).setRatio(ratio);
        double missingCount = 0;
        for (int cohort : context.streamEligible(finding.scope())
                .boxed()
                .sorted(Comparator.comparingInt(member -> -counts[member]))
                .limit(context.layout.getCohortCount() / 2)
                .toList()) {
            if (surge.getCohortsCount() < MIN_SAMPLE_SIZE || missingCount < MIN_MISSING_EVENT_COUNT) {
                surge.addCohorts(cohort);
                missingCount += ratio * getUsualRate(context, finding.metric(), cohort) * MIN_RETURN_MILLIS / 1000;
            }
        }
        return surge.build();
    }

    /** Returns the raw events of {@code cohorts} on one model since {@code startMillis}, and those that their baselines predict. */
    static ArmCounts readRawCounts(
            RolloutContext context, int metric, int[] cohorts, boolean onCandidate, long startMillis) {
        WorkLog.Interval interval = context.workLog.getInterval(startMillis);
        return new ArmCounts(
                FloodCounts.readCounts(context, metric, cohorts, onCandidate, startMillis, context.getTimeMillis())
                        .rawCount(),
                Arrays.stream(cohorts)
                        .mapToDouble(cohort ->
                                context.offsets.getRate(metric, cohort) * interval.getModelSeconds(cohort, onCandidate))
                        .sum());
    }

    private static double getUsualRate(RolloutContext context, int metric, int cohort) {
        return context.offsets.getRate(metric, cohort) * context.observations.getUsualWorkingCount(cohort);
    }

    int[] getSample() {
        return sample;
    }

    Verdict computeVerdict(Decision decision) {
        long switchMillis = Math.max(
                probeStartMillis, context.getTimeMillis() - context.assignments.getMillisSinceSwitch(sample[0]));
        boolean hasFreshData = Arrays.stream(sample).allMatch(decision::hasFreshData);
        if (Arrays.stream(sample).anyMatch(context.assignments::isOnCandidate)) {
            return hasFreshData ? judgeReturn(switchMillis) : Verdict.ASSIGN_OLD_MODEL;
        }
        long startMillis = context.getTimeMillis() - Reversal.MIN_WITHDRAWAL_MILLIS;
        if (startMillis < switchMillis
                || context.eventLog.startsAfter(startMillis)
                || !hasFreshData
                || !Arrays.stream(sample).allMatch(decision::canRedraw)) {
            return Verdict.OPEN;
        }
        // Idle robots would show nothing on the candidate.
        ArmCounts counts = readRawCounts(context, surge.getMetric(), cohorts, false, startMillis);
        return counts.observedCount() <= getQuietRatio() * counts.expectedCount() && hasWorked(startMillis)
                ? Verdict.ASSIGN_CANDIDATE
                : Verdict.OPEN;
    }

    Finding createFinding() {
        return Finding.ofRule(
                Evidence.Rule.RULE_GROSS_HARM,
                context.layout.getFleetScope(),
                surge.getMetric(),
                "An overwhelming rise began on the candidate and outlasted the switch. It returned with the candidate, or left no chance to test that for a day.");
    }

    private Verdict judgeReturn(long switchMillis) {
        long startMillis = Math.max(
                context.eventLog.getStartMillis(),
                Arrays.stream(sample)
                                .mapToLong(context.assignments::getWashoutEndMillis)
                                .max()
                                .orElseThrow()
                        - context.assignments.getProbeWashoutMillis()
                        + context.layout.getSpec().getWarmUpMillis());
        ArmCounts counts = readRawCounts(context, surge.getMetric(), sample, true, startMillis);
        if (counts.observedCount() >= MIN_HARM_EVENT_COUNT
                && counts.observedCount() >= HARM_FACTOR * getQuietRatio() * counts.expectedCount()
                && countAffectedRobots(switchMillis) >= MIN_HARM_ROBOT_COUNT) {
            return isSharedByControls(counts, startMillis) ? Verdict.ASSIGN_OLD_MODEL : Verdict.HARM;
        }
        return context.getTimeMillis() - startMillis >= MIN_RETURN_MILLIS
                        && surge.getRatio() * counts.expectedCount() >= MIN_MISSING_EVENT_COUNT
                ? Verdict.INCONCLUSIVE
                : Verdict.OPEN;
    }

    /** Estimates the sample's robots with events on the candidate. The debounce drops those of a flood that began before it. */
    private int countAffectedRobots(long startMillis) {
        return Math.max(
                FloodCounts.readCounts(context, surge.getMetric(), sample, true, startMillis, context.getTimeMillis())
                        .timelyCount(),
                Arrays.stream(sample)
                        .map(cohort -> FloodRule.countFloodingRobots(context, cohort, surge.getMetric(), true))
                        .sum());
    }

    private boolean isSharedByControls(ArmCounts counts, long startMillis) {
        ArmCounts controls = readRawCounts(context, surge.getMetric(), cohorts, false, startMillis);
        return controls.observedCount() >= HARM_FACTOR * MIN_QUIET_RATIO * controls.expectedCount()
                && controls.observedCount() * counts.expectedCount()
                        > MIN_SHARED_SHARE * counts.observedCount() * controls.expectedCount();
    }

    /** Returns whether the sample has worked for half of its usual time. */
    private boolean hasWorked(long startMillis) {
        return FloodReversal.sumOldModelSeconds(context, sample, startMillis)
                >= (double) (context.getTimeMillis() - startMillis) / 2000;
    }

    private double getQuietRatio() {
        return Math.max(MIN_QUIET_RATIO, Math.min(MAX_QUIET_RATIO, QUIET_SHARE * surge.getRatio()));
    }
}
