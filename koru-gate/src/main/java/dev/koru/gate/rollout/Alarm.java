package dev.koru.gate.rollout;

import dev.koru.protocol.wire.Evidence;
import org.jspecify.annotations.Nullable;

/**
 * A rule's finding of harm. One of {@link Evidence.Rule#RULE_DETECTOR} is a suspicion, which starts a probe; any other rolls
 * its scope back.
 *
 * @param observedCount with {@code expectedCount}, what caused a suspicion
 * @param experiment the arms from which a dense metric's evidence comes
 * @param note a sentence for the evidence, or empty
 */
record Alarm(
        Evidence.Rule rule,
        int scope,
        int metric,
        double observedCount,
        double expectedCount,
        @Nullable Experiment experiment,
        String note) {
    private static final String FLOOD_NOTE =
            "Many robots have events without a pause, and the debounce drops nearly all of them.";

    private static final String STOPS_NOTE = "Most robots have shut down or restarted on the candidate.";
    private static final String MILD_RISE_NOTE = "The rise is small, but it has lasted.";

    static Alarm ofRule(Evidence.Rule rule, int scope, int metric, String note) {
        return new Alarm(rule, scope, metric, 1, 1, null, note);
    }

    static Alarm ofExperiment(Evidence.Rule rule, int scope, int metric, Experiment experiment) {
        return new Alarm(rule, scope, metric, 1, 1, experiment, "");
    }

    static Alarm ofSuspicion(int scope, int metric, double observedCount, double expectedCount) {
        return new Alarm(Evidence.Rule.RULE_DETECTOR, scope, metric, observedCount, expectedCount, null, "");
    }

    /** Returns a suspicion whose rule has consulted the controls already. */
    static Alarm ofFlood(int scope, int metric, double observedCount, double expectedCount) {
        return new Alarm(Evidence.Rule.RULE_DETECTOR, scope, metric, observedCount, expectedCount, null, FLOOD_NOTE);
    }

    /** Returns a suspicion of robots that have stopped. No count of incidents shows them. */
    static Alarm ofStops(int scope, int metric, double observedCount, double expectedCount) {
        return new Alarm(Evidence.Rule.RULE_DETECTOR, scope, metric, observedCount, expectedCount, null, STOPS_NOTE);
    }

    /** Returns a suspicion of the {@link MildRiseDetector}. */
    static Alarm ofMildRise(int scope, int metric, double observedCount, double expectedCount) {
        return new Alarm(
                Evidence.Rule.RULE_DETECTOR, scope, metric, observedCount, expectedCount, null, MILD_RISE_NOTE);
    }

    boolean isMild() {
        return note.equals(MILD_RISE_NOTE);
    }

    boolean concernsStops() {
        return note.equals(STOPS_NOTE);
    }

    boolean isFlood() {
        return note.equals(FLOOD_NOTE);
    }

    boolean isSuspicion() {
        return rule == Evidence.Rule.RULE_DETECTOR;
    }

    double getRatio() {
        return observedCount / expectedCount;
    }

    double getStrength() {
        return computeStrength(observedCount, expectedCount);
    }

    /** Returns the Poisson log likelihood ratio of a rise; 0 if there is none. */
    static double computeStrength(double observedCount, double expectedCount) {
        return observedCount > expectedCount && expectedCount > 0
                ? observedCount * Math.log(observedCount / expectedCount) - observedCount + expectedCount
                : 0;
    }
}
