package dev.koru.gate.detector.availability;

import dev.koru.gate.detector.Detector;
import dev.koru.gate.state.Assignments;
import dev.koru.gate.state.RolloutContext;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A rule for cohorts whose robots have stopped. They add no further events, so no test of rates might ever decide. Such a rule
 * applies in every stage, in the watch and in probes.
 */
public abstract sealed class AvailabilityRule extends Detector
        permits CrashRule, ShutdownRule, SilenceRule, StopLoopRule {
    static final long CHECK_INTERVAL_MILLIS = 1000;

    /** A loss or failure that begins this soon after a switch is attributed to it. A later one may be the end of a shift. */
    static final long MAX_ATTRIBUTION_DELAY_MILLIS = 1_800_000;

    public static final int MIN_SITE_COUNT = 3;

    /** Among this many canaries, local trouble rarely coincides with a switch. */
    static final int MAX_PROMPT_CANARY_COUNT = 30;

    /** The ratio with which stops are probed. It does not override a freeze window. */
    static final double SUSPECTED_RATIO = 6;

    final Assignments assignments;

    private final BitSet changedCohorts = new BitSet();
    private long nextCheckMillis;

    AvailabilityRule(RolloutContext context) {
        super(context);
        assignments = context.assignments;
    }

    /** Reads the state of a cohort whose robots or assignment have changed. */
    abstract void trackCohort(int cohort);

    /** Raises the alarms that are due. */
    abstract void checkCohorts();

    public final void markChanged(int cohort) {
        changedCohorts.set(cohort);
    }

    @Override
    protected final void runDueTests() {
        if (context.getTimeMillis() < nextCheckMillis) {
            return;
        }
        nextCheckMillis = context.getTimeMillis() + CHECK_INTERVAL_MILLIS;
        for (int cohort = changedCohorts.nextSetBit(0); cohort >= 0; cohort = changedCohorts.nextSetBit(cohort + 1)) {
            trackCohort(cohort);
        }
        changedCohorts.clear();
        checkCohorts();
    }

    final IntStream streamLasting(Map<Integer, Long> sinceMillis, long durationMillis) {
        return sinceMillis.entrySet().stream()
                .filter(entry -> context.getTimeMillis() - entry.getValue() >= durationMillis)
                .mapToInt(Map.Entry::getKey);
    }

    final IntStream streamControls(int scope) {
        return Arrays.stream(layout.getMembers(scope)).filter(cohort -> !assignments.isOnCandidate(cohort));
    }

    final IntStream streamMembers(int[] cohorts, int scope) {
        return Arrays.stream(cohorts).filter(cohort -> layout.isMember(cohort, scope));
    }

    final boolean spansSites(int[] cohorts, int scope) {
        return streamMembers(cohorts, scope).map(layout::getSite).distinct().count() >= MIN_SITE_COUNT;
    }

    final boolean isMajority(int[] cohorts, int scope) {
        return 2 * streamMembers(cohorts, scope).count()
                > Arrays.stream(layout.getMembers(scope))
                        .filter(assignments::isOnCandidate)
                        .count();
    }
}
