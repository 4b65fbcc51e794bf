package dev.koru.gate.state;

import dev.koru.protocol.wire.Evidence;
import org.jspecify.annotations.Nullable;

/**
 * A rule's finding of harm. One of {@link Evidence.Rule#RULE_DETECTOR} is an anomaly, which starts a probe; any other rolls
 * its scope back.
 *
 * @param observedCount with {@code expectedCount}, what caused an anomaly
 * @param experiment the arms from which a dense metric's evidence comes
 * @param note a sentence for the evidence, or empty
 */
public record Finding(
        Evidence.Rule rule,
        int scope,
        int metric,
        double observedCount,
        double expectedCount,
        @Nullable Experiment experiment,
        String note) {
    private static final String FLOOD_NOTE =
            "Many robots have events without a pause, and the debounce drops nearly all of them.";

    private static final String HOLD_NOTE = "Robots have held themselves off the candidate because of this metric.";
    private static final String UNSPECIFIC_HOLD_NOTE = "Robots have been held off the candidate, for no single metric.";
    private static final String LATE_NOTE = "Reports that arrived late show the rise.";
    private static final String STOPS_NOTE = "Most robots have shut down or restarted on the candidate.";
    private static final String MILD_RISE_NOTE = "The rise is small, but it has lasted.";
    private static final String ODDS_NOTE = "The latest events on the candidate point to a large rise.";
    private static final String ALL_METRICS_NOTE =
            "The latest events on the candidate point to a large rise in several metrics.";
    private static final String MANY_SITES_NOTE = "Many sites have had the same rise.";
    private static final String GROSS_HARM_NOTE = "The rate has jumped at several sites.";

    public static Finding ofRule(Evidence.Rule rule, int scope, int metric, String note) {
        return new Finding(rule, scope, metric, 1, 1, null, note);
    }

    public static Finding ofExperiment(Evidence.Rule rule, int scope, int metric, Experiment experiment) {
        return new Finding(rule, scope, metric, 1, 1, experiment, "");
    }

    public static Finding ofAnomaly(int scope, int metric, double observedCount, double expectedCount) {
        return new Finding(Evidence.Rule.RULE_DETECTOR, scope, metric, observedCount, expectedCount, null, "");
    }

    /** Returns an anomaly whose rule has consulted the controls already. */
    public static Finding ofFlood(int scope, int metric, double observedCount, double expectedCount) {
        return new Finding(Evidence.Rule.RULE_DETECTOR, scope, metric, observedCount, expectedCount, null, FLOOD_NOTE);
    }

    /** Returns an anomaly of robots that have stopped. No count of incidents shows them. */
    public static Finding ofStops(int scope, int metric, double observedCount, double expectedCount) {
        return new Finding(Evidence.Rule.RULE_DETECTOR, scope, metric, observedCount, expectedCount, null, STOPS_NOTE);
    }

    /** Returns the anomaly of robots' holds. {@code ratio} is assumed, because the gate may have none of their events. */
    public static Finding ofHold(int scope, int metric, boolean allMetrics, double ratio) {
        return new Finding(
                Evidence.Rule.RULE_DETECTOR,
                scope,
                metric,
                ratio,
                1,
                null,
                allMetrics ? UNSPECIFIC_HOLD_NOTE : HOLD_NOTE);
    }

    public static Finding ofLateHarm(int scope, int metric, double observedCount, double expectedCount) {
        return new Finding(Evidence.Rule.RULE_DETECTOR, scope, metric, observedCount, expectedCount, null, LATE_NOTE);
    }

    /** Returns an anomaly of the {@code MildRiseDetector}. */
    public static Finding ofMildRise(int scope, int metric, double observedCount, double expectedCount) {
        return new Finding(
                Evidence.Rule.RULE_DETECTOR, scope, metric, observedCount, expectedCount, null, MILD_RISE_NOTE);
    }

    /** Returns an anomaly of the {@code PosteriorDetector}. With {@code allMetrics}, {@code metric} is only the one that names it. */
    public static Finding ofOdds(
            int scope, int metric, boolean allMetrics, double observedCount, double expectedCount) {
        return new Finding(
                Evidence.Rule.RULE_DETECTOR,
                scope,
                metric,
                observedCount,
                expectedCount,
                null,
                allMetrics ? ALL_METRICS_NOTE : ODDS_NOTE);
    }

    /** Returns the anomaly whose probe confirms a finding of gross harm. */
    public static Finding ofGrossHarm(int scope, int metric, double ratio) {
        return new Finding(Evidence.Rule.RULE_DETECTOR, scope, metric, ratio, 1, null, GROSS_HARM_NOTE);
    }

    /** Returns the anomaly of the fleet, which has {@code fleetScope}, that replaces this one and those of many other sites. */
    public Finding widenToFleet(int fleetScope) {
        return new Finding(rule, fleetScope, metric, observedCount, expectedCount, null, MANY_SITES_NOTE);
    }

    public boolean mergesSites() {
        return note.equals(MANY_SITES_NOTE);
    }

    /** Returns whether the {@code PosteriorDetector} found it. It repeats an anomaly for as long as the odds remain high. */
    public boolean hasOdds() {
        return note.equals(ODDS_NOTE) || note.equals(ALL_METRICS_NOTE);
    }

    public boolean concernsAllMetrics() {
        return note.equals(ALL_METRICS_NOTE) || note.equals(UNSPECIFIC_HOLD_NOTE);
    }

    public boolean concernsHolds() {
        return note.equals(HOLD_NOTE) || note.equals(UNSPECIFIC_HOLD_NOTE);
    }

    /** Returns whether it comes from holds or late reports. */
    public boolean isOffline() {
        return concernsHolds() || note.equals(LATE_NOTE);
    }

    public boolean confirmsGrossHarm() {
        return note.equals(GROSS_HARM_NOTE);
    }

    public boolean isMild() {
        return note.equals(MILD_RISE_NOTE);
    }

    public boolean concernsStops() {
        return note.equals(STOPS_NOTE);
    }

    public boolean isFlood() {
        return note.equals(FLOOD_NOTE);
    }

    public boolean isAnomaly() {
        return rule == Evidence.Rule.RULE_DETECTOR;
    }

    public double getRatio() {
        return observedCount / expectedCount;
    }

    public double getStrength() {
        return computeStrength(observedCount, expectedCount);
    }

    /** Returns the Poisson log likelihood ratio of a rise; 0 if there is none. */
    public static double computeStrength(double observedCount, double expectedCount) {
        return observedCount > expectedCount && expectedCount > 0
                ? observedCount * Math.log(observedCount / expectedCount) - observedCount + expectedCount
                : 0;
    }
}
