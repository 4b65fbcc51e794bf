package dev.koru.gate.detector.canary;

import dev.koru.gate.detector.Detector;
import dev.koru.gate.detector.ShareCusum;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.protocol.wire.Evidence;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Rolls back a site whose canaries have several times the rate of its controls. A shock at the site reaches both arms, and the
 * worst canary is left out, so the rise must be on at least two. Without this rule, only a probe could decide.
 */
public final class SiteRule extends Detector {
    /** The log likelihood ratio of ten times the rate to twice the rate, with the worst canary and without it. */
    private static final double THRESHOLD = 9;

    private static final double CLOSE_EVIDENCE = 1.5;

    /** Saves time: a comparison that fails is repeated after this long. */
    private static final long RETEST_MILLIS = 100;

    /** Each comparison reads every cohort, and those of one tick read at most this many together. */
    private static final int MAX_SCANNED_COHORT_COUNT = 60_000;

    private static final class State {
        final ShareCusum share = new ShareCusum();

        /** The counted events on both models. */
        int eventCount;
    }

    private final int metricCount;

    // Both by site * metric count + metric.
    private final Map<Integer, State> states = new HashMap<>();
    private final Set<Integer> dueTests = new LinkedHashSet<>();

    private long nextTestMillis;

    public SiteRule(RolloutContext context) {
        super(context);
        metricCount = layout.getIncidentMetricCount();
    }

    /** Adds a counted event, on any model. */
    public void addEvent(int cohort, int metric, boolean onCandidate, boolean inWashout) {
        if (!hasControls()
                || layout.isAvailability(metric)
                || !context.assignments.isEligible(cohort)
                || (onCandidate && inWashout)) {
            return;
        }
        int site = layout.getSite(cohort);
        State state = states.computeIfAbsent(site * metricCount + metric, index -> new State());
        state.eventCount++;
        if (onCandidate
                && state.share.addEvent(state.eventCount, computeCandidateShare(site, metric), context.getTimeMillis())
                        >= THRESHOLD) {
            dueTests.add(site * metricCount + metric);
        }
    }

    @Override
    protected void runDueTests() {
        if (dueTests.isEmpty() || context.getTimeMillis() < nextTestMillis) {
            return;
        }
        List<Integer> selected = dueTests.stream()
                .limit(Math.max(1, MAX_SCANNED_COHORT_COUNT / layout.getCohortCount()))
                .toList();
        selected.forEach(dueTests::remove);
        nextTestMillis = context.getTimeMillis() + RETEST_MILLIS + layout.getScanPauseMillis();
        for (int index : selected) {
            int site = index / metricCount;
            int metric = index % metricCount;
            if (computeEvidence(site, metric) >= THRESHOLD) {
                reportFinding(Finding.ofRule(
                        Evidence.Rule.RULE_RATE,
                        site,
                        metric,
                        "Several canaries at the site had several times the rate that its controls predict."));
            }
        }
    }

    /** Returns whether the rule is on its way to an alarm. A probe would then take away the data that is about to decide. */
    public boolean isClose(int site, int metric) {
        return hasControls() && computeEvidence(site, metric) >= CLOSE_EVIDENCE;
    }

    private double computeEvidence(int site, int metric) {
        State state = states.get(site * metricCount + metric);
        if (state == null || state.share.getEventCount() == 0) {
            return 0;
        }
        // A summary brings the events of a second.
        RateComparison comparison =
                new RateComparison(context, metric, state.share.getStartMillis() - 999, cohort -> 1);
        // A control whose baseline is far too high makes the site look quiet, and usual canaries look bad.
        return comparison.getObservedCount(site) < ShareCusum.NULL_RATIO * comparison.getExpectedCount(site)
                ? 0
                : comparison.computeTrimmedEvidence(site, ShareCusum.RATIO, ShareCusum.NULL_RATIO);
    }

    private boolean hasControls() {
        return context.stage.getIndex() >= 0 && !context.stage.getSchedule().isLast();
    }

    private double computeCandidateShare(int site, int metric) {
        double candidateRate = 0;
        double totalRate = 0;
        for (int cohort : layout.getMembers(site)) {
            if (context.assignments.isEligible(cohort)) {
                double rate = context.baselines.getRate(metric, cohort);
                candidateRate += rate * context.observations.getCandidateWorkingCount(cohort);
                totalRate += rate * context.observations.getWorkingCount(cohort);
            }
        }
        return candidateRate > 0 ? candidateRate / totalRate : 1;
    }
}
