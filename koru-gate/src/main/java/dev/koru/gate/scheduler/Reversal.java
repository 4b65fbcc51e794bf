package dev.koru.gate.scheduler;

import dev.koru.gate.detector.canary.ArmCounts;
import dev.koru.gate.detector.canary.CanaryDetector;
import dev.koru.gate.detector.canary.RateComparison;
import dev.koru.gate.detector.incident.FloodCounts;
import dev.koru.gate.detector.incident.FloodRule;
import dev.koru.gate.proto.ProbeRecordOrBuilder;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.protocol.wire.Evidence;
import java.util.Arrays;

/**
 * The reversal design with which a probe of a large rise in a few canaries begins. Their random periods would yield one bit each,
 * and expose them for hours. So they first stay on the old model until the rise has ended, and then return to the candidate once.
 * A shock would have to end at the first switch, and another to begin at the second. Unless the rise also began with the stage, the
 * old model then runs again until the two rates differ significantly.
 *
 * <p>The phase follows from the cohorts' switches, and its evidence from the logs, so nothing is saved.
 */
final class Reversal {
    enum Verdict {
        OPEN,
        ASSIGN_CANDIDATE,
        ASSIGN_OLD_MODEL,
        HARM,
        /** A flood has outlasted the switch for long, and the cohorts wait for its end on the old model. */
        PAGE,
        /** A flood has outlasted the switch for so long that no period could compare the models. */
        LEAVE_ON_OLD_MODEL,
        /** Random periods must decide. */
        INCONCLUSIVE
    }

    static final int MAX_COHORT_COUNT = 3;
    private static final double MIN_SUSPECTED_RATIO = 4;
    private static final double HARM_RATIO = 8;

    /** The null hypothesis on the candidate allows for this error of the predicted rate. */
    private static final double NULL_RATIO = 1.5;

    /** The rise has not ended while the old model has more than this many times the predicted rate. */
    private static final double MAX_ENDED_RATIO = 2;

    // The log likelihood ratio for harm on the candidate, and for a difference between the models: if the rise began
    // with the
    // first stage, in an early stage, and in a wide one. The more canaries and time, the more disturbances start a
    // probe.
    private static final double FIRST_STAGE_EVIDENCE = 5;
    private static final double NARROW_STAGE_EVIDENCE = 7;
    private static final double WIDE_STAGE_EVIDENCE = 12;

    /** The log likelihood ratio for any other verdict. */
    private static final double MIN_EVIDENCE = 4.5;

    /** The controls of the same minutes must agree, because a shock at the site lasts too briefly to raise the predicted rate. */
    private static final double MIN_CONTROL_EVIDENCE = 3;

    /** An obstruction of three robots and one ordinary event give four counted events. */
    private static final int MIN_HARM_EVENT_COUNT = 5;

    /** In a longer phase, an unrelated disturbance is too likely. */
    static final long PHASE_TIMEOUT_MILLIS = 1_800_000;

    /** However busy a cohort is, a short shock must not span the whole design. */
    static final long MIN_WITHDRAWAL_MILLIS = 240_000;

    /** A rise began with the stage if its probe started within this time after the warm-up. */
    private static final long MAX_ONSET_MILLIS = 900_000;

    /** No obstruction floods this many robots. */
    private static final int MIN_WIDE_FLOOD_ROBOT_COUNT = 6;

    // A robot floods until the debounce after its last event, so a flood that ends with the washout is gone at the
    // first
    // of these times. One that begins after the second need not be due to the switch.
    private static final long MIN_FLOOD_PHASE_MILLIS = 35_000;
    private static final long MAX_FLOOD_PHASE_MILLIS = 120_000;

    private final RolloutContext context;
    private final ProbeRecordOrBuilder probe;
    private final int metric;
    private final int[] cohorts;
    private final boolean onCandidate;
    private final long switchMillis;
    private final long startMillis;
    private final ArmCounts counts;

    /** Reads the current phase of a probe whose remaining cohorts are {@code cohorts}. */
    Reversal(RolloutContext context, ProbeRecordOrBuilder probe, int[] cohorts) {
        this.context = context;
        this.probe = probe;
        this.cohorts = cohorts;
        metric = probe.getMetric();
        onCandidate = Arrays.stream(cohorts).anyMatch(context.assignments::isOnCandidate);
        switchMillis = findSwitchMillis(context, probe, cohorts);
        long washoutEndMillis = Arrays.stream(cohorts)
                .filter(cohort -> onCandidate)
                .mapToLong(context.assignments::getWashoutEndMillis)
                .reduce(switchMillis, Math::max);
        startMillis = Math.max(washoutEndMillis, context.eventLog.getCompleteSinceMillis(metric));
        counts = readCounts(cohorts, onCandidate, startMillis);
    }

    /** Returns whether {@code probe} begins with a reversal, and has drawn no period yet. */
    static boolean isRunning(RolloutContext context, ProbeRecordOrBuilder probe) {
        return probe.getPeriodMillis() == 0
                && probe.getLongWashoutMillis() == 0
                && probe.getCohortsCount() <= MAX_COHORT_COUNT
                && probe.getSuspectedRatio() >= MIN_SUSPECTED_RATIO
                && !context.layout.isAvailability(probe.getMetric())
                && !context.stage.getSchedule().isLast();
    }

    /** Returns the time of the latest switch of {@code cohorts}, or the start of {@code probe} if that is later. */
    static long findSwitchMillis(RolloutContext context, ProbeRecordOrBuilder probe, int[] cohorts) {
        return context.getTimeMillis()
                - Arrays.stream(cohorts)
                        .mapToLong(context.assignments::getMillisSinceSwitch)
                        .reduce(context.getTimeMillis() - probe.getStartMillis(), Math::min);
    }

    Verdict computeVerdict() {
        long phaseMillis = context.getTimeMillis() - startMillis;
        if (onCandidate && phaseMillis <= MAX_FLOOD_PHASE_MILLIS && (hasFlood() || counts.concentrated())) {
            boolean sustained = FloodCounts.readCounts(
                            context, metric, cohorts, true, startMillis, context.getTimeMillis())
                    .isSustained();
            if (!sustained && phaseMillis < MIN_FLOOD_PHASE_MILLIS) {
                return Verdict.OPEN;
            }
            if (hasFloodOnCandidateOnly()) {
                return Verdict.HARM;
            }
            if (sustained) {
                // The FloodReversal then tests whether it ends with the switch.
                return Verdict.ASSIGN_OLD_MODEL;
            }
        }
        // The robots bring their floods along to the old model, until the debounce after their last events.
        if (!onCandidate && phaseMillis < context.assignments.getProbeWashoutMillis() && hasFlood()) {
            return Verdict.OPEN;
        }
        if (phaseMillis >= PHASE_TIMEOUT_MILLIS || (phaseMillis > 0 && hasFlood()) || counts.concentrated()) {
            return Verdict.INCONCLUSIVE;
        }
        if (onCandidate) {
            return judgeReturn();
        }
        return switchMillis > probe.getStartMillis() ? judgeDifference() : judgeWithdrawal(phaseMillis);
    }

    /** Returns the rollback for {@link Verdict#HARM}: of the whole site if its other canaries have the rise too. */
    Finding createFinding() {
        // The probe of a site with one canary shows nothing about its other cohorts.
        int scope = probe.getCohortsCount() == 1 && !context.layout.isPooled(probe.getScope())
                ? cohorts[0]
                : probe.getScope();
        int site = context.layout.getSite(cohorts[0]);
        int[] neighbors =
                context.streamEligible(site).filter(cohort -> cohort != scope).toArray();
        boolean widens = context.layout.isCohort(scope)
                && showsHarm(readCounts(neighbors, true, probe.getStartMillis()), FIRST_STAGE_EVIDENCE);
        return Finding.ofRule(
                context.layout.isCohort(scope) && !widens ? Evidence.Rule.RULE_COHORT : Evidence.Rule.RULE_RATE,
                widens ? site : scope,
                metric,
                "The rise ended when a probe took the robots off the candidate, and returned when they ran it again.");
    }

    /** Returns the counts since the return to the candidate and its washout; none if that has not happened, or during a flood. */
    ArmCounts readReturnCounts() {
        if (onCandidate) {
            return hasFlood() ? new ArmCounts(0, 0) : counts;
        }
        long candidateMillis = context.assignments.sumCandidateMillis(cohorts[0], probe.getStartMillis());
        return readCounts(cohorts, true, switchMillis - candidateMillis + context.assignments.getProbeWashoutMillis());
    }

    private Verdict judgeWithdrawal(long phaseMillis) {
        double evidence = counts.computeEvidence(Math.max(HARM_RATIO, probe.getSuspectedRatio() / 4), 1);
        if (phaseMillis < MIN_WITHDRAWAL_MILLIS || Math.abs(evidence) < MIN_EVIDENCE) {
            return Verdict.OPEN;
        }
        if (evidence > 0 || counts.concentrated()) {
            return Verdict.INCONCLUSIVE;
        }
        return counts.observedCount() <= MAX_ENDED_RATIO * counts.expectedCount()
                ? Verdict.ASSIGN_CANDIDATE
                : Verdict.OPEN;
    }

    private Verdict judgeReturn() {
        if (showsHarm(counts) && isConfirmedByControls()) {
            return hasStartedWithStage() ? Verdict.HARM : Verdict.ASSIGN_OLD_MODEL;
        }
        // A few events on the controls, or on one robot, can hide harm for a while.
        double evidence = counts.computeEvidence(HARM_RATIO, NULL_RATIO);
        return evidence < -MIN_EVIDENCE || evidence > 4 * getHarmThreshold() ? Verdict.INCONCLUSIVE : Verdict.OPEN;
    }

    /** Needs no baseline, so a lasting rise on both models that the withdrawal missed does not pass. */
    private Verdict judgeDifference() {
        ArmCounts candidate = readReturnCounts();
        if (!showsHarm(candidate)) {
            return Verdict.INCONCLUSIVE;
        }
        return candidate.computeDifferenceEvidence(readCounts(cohorts, false, probe.getStartMillis()))
                        >= getHarmThreshold()
                ? Verdict.HARM
                : Verdict.OPEN;
    }

    /** Among many canaries or metrics, some disturbance does start with the stage. */
    private boolean hasStartedWithStage() {
        return metric == 0
                && context.stage.getIndex() == 0
                && context.stage.getSchedule().hasFewCanaries()
                && probe.getStartMillis() - context.stage.getRecord().getStartMillis()
                        <= MAX_ONSET_MILLIS + context.layout.getSpec().getWarmUpMillis();
    }

    private ArmCounts readCounts(int[] members, boolean candidate, long sinceMillis) {
        return ArmCounts.readCounts(context, metric, members, candidate, sinceMillis);
    }

    private double getHarmThreshold() {
        if (hasStartedWithStage()) {
            return FIRST_STAGE_EVIDENCE;
        }
        return context.stage.getSchedule().isNarrow() ? NARROW_STAGE_EVIDENCE : WIDE_STAGE_EVIDENCE;
    }

    private boolean showsHarm(ArmCounts candidateCounts) {
        return showsHarm(candidateCounts, getHarmThreshold());
    }

    private static boolean showsHarm(ArmCounts candidateCounts, double threshold) {
        return candidateCounts.computeEvidence(HARM_RATIO, NULL_RATIO) >= threshold
                && candidateCounts.observedCount() >= MIN_HARM_EVENT_COUNT
                && !candidateCounts.concentrated();
    }

    /** The debounce drops nearly all events of a flood, so the counts would look usual. */
    private boolean hasFlood() {
        return Arrays.stream(cohorts).anyMatch(cohort -> isFlooded(cohort, onCandidate));
    }

    /** Returns whether more robots flood than an obstruction reaches, and no cohort at their sites floods on the old model. */
    private boolean hasFloodOnCandidateOnly() {
        return Arrays.stream(cohorts)
                        .anyMatch(cohort -> isFlooded(cohort, true)
                                && countFloodingRobots(cohort, true) >= MIN_WIDE_FLOOD_ROBOT_COUNT)
                && Arrays.stream(cohorts)
                        .flatMap(cohort -> context.streamEligible(context.layout.getSite(cohort)))
                        .noneMatch(cohort -> isFlooded(cohort, false));
    }

    private boolean isFlooded(int cohort, boolean candidate) {
        return 3 * countFloodingRobots(cohort, candidate) > context.observations.getWorkingCount(cohort);
    }

    private int countFloodingRobots(int cohort, boolean candidate) {
        return FloodRule.countFloodingRobots(context, cohort, metric, candidate);
    }

    private boolean isConfirmedByControls() {
        RateComparison comparison = new RateComparison(context, metric, startMillis, cohort -> 1);
        return comparison.sumAffectedRobots(probe.getScope()) >= CanaryDetector.MIN_ROBOT_COUNT
                && comparison.computePlainEvidence(probe.getScope(), HARM_RATIO) >= MIN_CONTROL_EVIDENCE
                && Arrays.stream(cohorts).noneMatch(cohort -> comparison.isSharedByClass(cohort, HARM_RATIO));
    }
}
