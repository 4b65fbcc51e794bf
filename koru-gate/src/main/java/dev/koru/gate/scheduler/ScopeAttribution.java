package dev.koru.gate.scheduler;

import dev.koru.gate.design.Layout;
import dev.koru.gate.detector.incident.PosteriorDetector;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import java.util.Arrays;
import java.util.Collection;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Compares anomalies and open probes by their posterior odds, to decide which scope and metric the events belong to. */
final class ScopeAttribution {
    /** An anomaly needs this many times the odds of an open probe that can explain its events. */
    private static final double TAKEOVER_ODDS_RATIO = 3;

    /** Clear harm in another metric needs this many more log odds than an open probe, so that two cannot keep ending each other. */
    private static final double DOMINANT_LOG_ODDS = 7;

    /** A pooled verdict reverts the whole rollout, so it needs this many times the odds of a local one. */
    private static final double POOLED_ODDS_RATIO = 5;

    // A rise at this many sites, and this share of all, concerns the fleet.
    private static final int MIN_WIDE_SITE_COUNT = 3;
    private static final double MIN_WIDE_SITE_SHARE = 0.25;

    final PosteriorDetector detector;

    private final RolloutContext context;
    private final Layout layout;
    private final Collection<Probe> probes;

    /** {@code probes} is a view of the open probes. */
    ScopeAttribution(RolloutContext context, PosteriorDetector detector, Collection<Probe> probes) {
        this.context = context;
        this.detector = detector;
        this.probes = probes;
        layout = context.layout;
    }

    /** Returns whether {@code anomaly} is a large rise in incidents, which a {@link SequentialProbe} can test. */
    boolean isLargeRise(Finding anomaly) {
        return detector.getSignals().findSignal(anomaly.metric()) >= 0 && !anomaly.isMild();
    }

    /** Returns false if {@code anomaly} has only the moderate odds that justify a cheap withdrawal. */
    boolean isClear(Finding anomaly) {
        return !anomaly.hasOdds() || detector.getLogOdds(detector.getCell(anomaly)) >= PosteriorDetector.CLEAR_LOG_ODDS;
    }

    /** Returns the fleet's anomaly instead of a site's, if many other sites are in probes of that signal. Each would need its own proof. */
    Finding widenAnomaly(Finding anomaly) {
        if (!anomaly.hasOdds() || anomaly.concernsAllMetrics() || !isSite(anomaly.scope())) {
            return anomaly;
        }
        int cell = detector.getCell(anomaly);
        long siteCount = 1
                + streamCells()
                        .filter(other -> other != cell
                                && detector.getSignal(other) == detector.getSignal(cell)
                                && isSite(detector.getScope(other)))
                        .count();
        return concernsFleet(layout, siteCount) ? anomaly.widenToFleet(layout.getFleetScope()) : anomaly;
    }

    /** Returns whether {@code siteCount} sites with the same anomaly should share one probe of the fleet. */
    static boolean concernsFleet(Layout layout, long siteCount) {
        return siteCount >= Math.max(MIN_WIDE_SITE_COUNT, MIN_WIDE_SITE_SHARE * layout.getSiteCount());
    }

    /** Returns whether the probe of another scope or signal explains the events of {@code anomaly} about as well. */
    boolean isExplained(Finding anomaly) {
        if (!anomaly.hasOdds()) {
            return false;
        }
        int cell = detector.getCell(anomaly);
        return streamRivals(cell)
                        .anyMatch(rival ->
                                detector.getLogOdds(rival) + Math.log(TAKEOVER_ODDS_RATIO) > detector.getLogOdds(cell))
                && !isClear(anomaly);
    }

    /** Returns whether {@code anomaly} is clear harm that {@code probe} does not test, or not on all of its cohorts and without a wait. */
    boolean dominates(Finding anomaly, Probe probe) {
        if (!isLargeRise(anomaly) || !isClear(anomaly)) {
            return false;
        }
        int signal = detector.getSignals().findSignal(probe.getMetric());
        int ownCell = probe instanceof SequentialProbe sequential
                ? sequential.getCell()
                : detector.getCell(probe.state.getScope(), signal);
        boolean testsLargeRise = probe instanceof SequentialProbe
                || (signal >= 0
                        && !probe.state.getMild()
                        && probe.state.getSampleSize() == 0
                        && probe.state.getLongWashoutMillis() == 0);
        return !testsLargeRise
                || (!detector.getSignals()
                                .shareMetric(detector.getSignal(ownCell), detector.getSignal(detector.getCell(anomaly)))
                        && detector.getLogOdds(detector.getCell(anomaly))
                                > detector.getLogOdds(ownCell) + DOMINANT_LOG_ODDS);
    }

    /** Returns the log odds that some other open probe has the harm behind the events of {@code probe}, or that there is none. */
    double computeRivalLogOdds(SequentialProbe probe) {
        // A part of a harmed pooled scope has high odds too, so it must have shown the harm in its returns.
        boolean pooled = layout.isPooled(probe.state.getScope());
        return Math.log1p(streamSequentialProbes()
                .filter(other -> other != probe
                        && (!pooled || other.favorsHarm() || other.state.getScope() > probe.state.getScope())
                        && detector.overlaps(probe.getCell(), other.getCell()))
                .mapToDouble(rival -> Math.exp(detector.getLogOdds(rival.getCell())))
                .sum());
    }

    /** Returns the scope of a verdict whose evidence is mostly from {@code cohort}: that of {@code cell}, or a likelier part of it. */
    int narrowVerdict(int cell, int cohort) {
        int scope = detector.getScope(cell);
        int[] parts = Arrays.stream(layout.getScopes(cohort))
                .filter(part -> !layout.isPooled(part)
                        && part <= scope
                        && Arrays.stream(layout.getMembers(part)).allMatch(member -> layout.isMember(member, scope)))
                .toArray();
        int local = detector.findBestCell(Arrays.stream(parts), detector.getSignal(cell));
        double margin = layout.isPooled(scope) ? Math.log(POOLED_ODDS_RATIO) : 0;
        return detector.getLogOdds(local) + margin > detector.getLogOdds(cell) ? detector.getScope(local) : scope;
    }

    /** Returns the narrowest scope that has every cohort of {@code scope} on which the candidate could have shown its harm. */
    int narrowToCanaries(int scope) {
        int[] canaries = context.streamEligible(scope)
                .filter(cohort -> context.assignments.isCanary(cohort)
                        || context.assignments.isSwapped(cohort)
                        || context.assignments.isProbed(cohort))
                .toArray();
        if (canaries.length == 0) {
            return scope;
        }
        if (canaries.length == 1) {
            return canaries[0];
        }
        int site = layout.getSite(canaries[0]);
        return layout.getSiteCount() > 1 && Arrays.stream(canaries).allMatch(cohort -> layout.getSite(cohort) == site)
                ? site
                : scope;
    }

    private boolean isSite(int scope) {
        return !layout.isCohort(scope) && !layout.isPooled(scope);
    }

    private IntStream streamRivals(int cell) {
        return streamCells().filter(other -> other != cell && detector.overlaps(cell, other));
    }

    private IntStream streamCells() {
        return streamSequentialProbes().mapToInt(SequentialProbe::getCell);
    }

    private Stream<SequentialProbe> streamSequentialProbes() {
        return probes.stream().filter(SequentialProbe.class::isInstance).map(SequentialProbe.class::cast);
    }
}
