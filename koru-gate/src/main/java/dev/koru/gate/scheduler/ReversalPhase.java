package dev.koru.gate.scheduler;

import dev.koru.gate.detector.canary.ArmCounts;
import dev.koru.gate.detector.incident.FloodRule;
import dev.koru.gate.proto.ProbeRecord;
import dev.koru.gate.state.Assignments;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.step.Decision;
import java.util.Arrays;
import java.util.function.Supplier;

/** Runs the {@link SurgeReversal}, {@link FloodReversal} or {@link Reversal} with which a probe of incidents may begin, before its random periods. */
final class ReversalPhase {
    /** The phase begins this long after the withdrawal, when the logs show whether there was a flood. */
    static final long START_DELAY_MILLIS = 30_000;

    /** Every anomaly of the {@link FloodRule} has a higher ratio, so no flood ends its own probe. */
    private static final double MIN_FLOOD_RATIO = 7;

    private final Probe probe;
    private final RolloutContext context;
    private final ProbeRecord.Builder state;

    ReversalPhase(Probe probe) {
        this.probe = probe;
        context = probe.context;
        state = probe.state;
    }

    /** Returns whether the phase continues. Without {@code allowsCanaryReversal}, only floods and surges have one. */
    boolean advancePhase(boolean allowsCanaryReversal, Decision decision) {
        int[] cohorts = probe.streamCohorts().toArray();
        if (state.hasSurge() && cohorts.length > 0) {
            return advanceSurge(cohorts, decision);
        }
        // A reversal's switches are not random, so it cannot tell them from those of another component.
        if (cohorts.length == 0
                || !Arrays.stream(cohorts).allMatch(decision::canRedraw)
                || Arrays.stream(cohorts)
                        .anyMatch(cohort ->
                                context.blame.hasOtherSwitch(cohort, state.getStartMillis() - START_DELAY_MILLIS))) {
            return false;
        }
        FloodReversal flood = FloodReversal.findRunning(context, state, cohorts).orElse(null);
        if (flood != null) {
            if (state.getFloodRate() == 0) {
                state.setFloodRate(flood.computeFirstFloodRate());
                probe.saveState();
            }
            Reversal.Verdict verdict = flood.computeVerdict();
            if (verdict == Reversal.Verdict.INCONCLUSIVE && context.assignments.isOnCandidate(cohorts[0])) {
                setFirstCounts(new Reversal(context, state, cohorts).readReturnCounts());
            }
            return applyVerdict(verdict, cohorts, flood::createFinding, decision);
        }
        if (!allowsCanaryReversal || !Reversal.isRunning(context, state)) {
            return false;
        }
        Reversal reversal = new Reversal(context, state, cohorts);
        Reversal.Verdict verdict = reversal.computeVerdict();
        if (verdict == Reversal.Verdict.INCONCLUSIVE) {
            setFirstCounts(reversal.readReturnCounts());
        }
        return applyVerdict(verdict, cohorts, reversal::createFinding, decision);
    }

    /** Returns whether the {@link SurgeReversal} continues. */
    private boolean advanceSurge(int[] cohorts, Decision decision) {
        SurgeReversal surge = new SurgeReversal(context, state.getSurge(), state.getStartMillis(), cohorts);
        decision.reportAlarm(
                Finding.ofAnomaly(state.getScope(), state.getSurge().getMetric(), 1, 1),
                "An overwhelming rise has continued on the old model. The fleet stays there until it ends, and a few cohorts then test the candidate.");
        Reversal.Verdict verdict = probe.getElapsedMillis() >= Probe.TIMEOUT_MILLIS
                ? Reversal.Verdict.HARM
                : surge.computeVerdict(decision);
        if (verdict == Reversal.Verdict.INCONCLUSIVE) {
            context.offsets.setOffset(
                    state.getScope(),
                    context.offsets.getOffset(state.getScope()).toBuilder()
                            .setHadSurge(true)
                            .build());
            state.clearSurge();
        }
        return applyVerdict(verdict, surge.getSample(), surge::createFinding, decision);
    }

    /** Returns whether the reversal continues. */
    private boolean applyVerdict(
            Reversal.Verdict verdict, int[] cohorts, Supplier<Finding> finding, Decision decision) {
        switch (verdict) {
            case ASSIGN_CANDIDATE -> assignArm(cohorts, Assignments.Arm.CANDIDATE);
            case ASSIGN_OLD_MODEL -> assignArm(cohorts, Assignments.Arm.OLD);
            case HARM -> {
                decision.actOnFinding(finding.get());
                ClassEscalation.raiseIfShared(context, state.getScope(), state.getMetric());
            }
            case PAGE -> {
                state.setFloodLasted(true);
                probe.saveState();
                decision.reportAlarm(
                        Finding.ofFlood(state.getScope(), state.getMetric(), state.getSuspectedRatio(), 1),
                        "A flood began on the candidate and has lasted on the old model for 30 minutes. Its cohorts stay there until it ends."
                                + " The candidate can be the cause, if its harm outlasts a switch.");
            }
            case LEAVE_ON_OLD_MODEL ->
                decision.leaveOnOldModel(
                        cohorts,
                        Finding.ofAnomaly(state.getScope(), state.getMetric(), state.getSuspectedRatio(), 1),
                        "A flood began on the candidate and has lasted on the old model for 30 minutes or more, so its cohorts stay there."
                                + " The candidate can be the cause, if its harm outlasts a switch.");
            case INCONCLUSIVE, OPEN -> {}
        }
        return verdict != Reversal.Verdict.INCONCLUSIVE;
    }

    private void assignArm(int[] cohorts, Assignments.Arm arm) {
        Arrays.stream(cohorts).forEach(cohort -> context.assignments.setProbeArm(cohort, arm));
    }

    boolean yieldsToFlood(int metric) {
        if (state.hasSurge() || state.getFloodRate() > 0) {
            // A return can last for hours.
            return !state.hasSurge() && metric != state.getMetric() && state.getPeriodMillis() == 0;
        }

        boolean pooled = context.layout.isPooled(state.getScope());
        if (metric == state.getMetric()) {
            // The periods of a small rise are long.
            return !pooled && state.getSuspectedRatio() < MIN_FLOOD_RATIO;
        }
        // The probes of two metrics that both flood would end each other.
        return state.getSuspectedRatio() < ExperimentScheduler.FREEZE_OVERRIDING_RATIO
                || (!pooled && probe.streamCohorts().noneMatch(this::isFlooding));
    }

    boolean yieldsToLocalFloods() {
        return context.layout.isPooled(state.getScope()) && !state.hasSurge() && state.getFloodRate() == 0;
    }

    /** Returns whether more than a faulty robot of {@code cohort} floods on the candidate, in the probe's metric. */
    private boolean isFlooding(int cohort) {
        return FloodRule.countFloodingRobots(context, cohort, state.getMetric(), true)
                >= Math.min(2, context.layout.getRobotCount(cohort));
    }

    /** Returns whether a surge or a flood awaits its verdict. The rate of a flood is saved only once the phase has begun. */
    boolean awaitsVerdict() {
        int[] cohorts = probe.streamCohorts().toArray();
        return state.hasSurge()
                || (state.getPeriodMillis() == 0
                        && (state.getFloodRate() > 0
                                || (cohorts.length > 0
                                        && FloodReversal.findRunning(context, state, cohorts)
                                                .isPresent())));
    }

    /** Replaces the totals, because an idle probe repeats its verdict until it can draw. */
    private void setFirstCounts(ArmCounts counts) {
        state.setCandidateObservedCount(counts.observedCount()).setCandidateExpectedCount(counts.expectedCount());
        if (state.getObservedCountsCount() > 0) {
            state.setObservedCounts(state.getMetric(), counts.observedCount())
                    .setExpectedCounts(state.getMetric(), counts.expectedCount());
        }
    }
}
