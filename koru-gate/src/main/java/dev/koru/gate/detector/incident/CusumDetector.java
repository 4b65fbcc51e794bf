package dev.koru.gate.detector.incident;

import dev.koru.count.IncidentKind;
import dev.koru.gate.design.Layout;
import dev.koru.gate.design.Tolerances;
import dev.koru.gate.detector.Cusum;
import dev.koru.gate.detector.Detector;
import dev.koru.gate.detector.canary.CohortRule;
import dev.koru.gate.detector.canary.SiteRule;
import dev.koru.gate.state.EventLog;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.ScopeMapping;
import dev.koru.gate.state.WorkLog;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Finds what the {@link PosteriorDetector} does not: silence and crashes, by a test that reacts to single events, and small, late
 * or concentrated rises, by tests of windows. All compare with baselines, so they can only start probes.
 */
public final class CusumDetector extends Detector {
    public static final long WINDOW_MILLIS = 240_000;

    /** A rate may exceed its baseline by this factor. */
    private static final double MARGIN = 1.2;

    /** The fast test also tolerates this many times the rate of the scope's largest site, for a shock there. */
    private static final double SHOCK_EXCESS = 4;

    /** An alarm is about the fleet if the rate outside its scope is above this ratio, which a busy shift does not reach. */
    private static final double MIN_FLEET_RISE_RATIO = 1.7;

    /** An anomaly waits for the cohort and site rules, which need no probe, until its rise is this old. */
    private static final long MAX_DEFERRAL_MILLIS = 1_200_000;

    /** After the promotion, the windows test single cohorts until this long after the start of the last stage. */
    private static final long COHORT_TEST_MILLIS = 172_800_000;

    private static final double MAX_IGNORED_WORKING_CHANGE = 0.15;

    private static final class ScopeState {
        Cusum fast = new Cusum();

        /** Expected events per second. */
        double rate;

        float largestSiteRate;
    }

    private final GrossHarmRule grossHarm;
    private final CohortRule cohortRule;
    private final SiteRule siteRule;
    private final int metricCount;

    /** Silence and crashes. */
    private final int[] fastMetrics;

    private final ScopeState[] detectors;
    private final SiteRates siteRates;
    private final WindowCusum slow;
    private final MildRiseDetector mildRises;
    private final ObstructionFilter obstructions;

    /** They were selected for their high rates, so the gross harm rule ignores them. */
    private final BitSet locallyProbedCohorts = new BitSet();

    private final Set<Integer> fastAlarms = new TreeSet<>();
    private final double[] toleratedRatios;

    // By cohort: its robots in the rates, whether the detectors see it, and its working time in this window.
    private final int[] workingCounts;
    private final boolean[] watched;
    private final double[] readCandidateSeconds;
    private final double[] windowSeconds;

    public CusumDetector(RolloutContext context, GrossHarmRule grossHarm, CohortRule cohortRule, SiteRule siteRule) {
        super(context);
        this.siteRule = siteRule;
        this.cohortRule = cohortRule;
        this.grossHarm = grossHarm;
        metricCount = layout.getIncidentMetricCount();
        fastMetrics =
                IntStream.range(0, metricCount).filter(layout::isAvailability).toArray();
        detectors = IntStream.range(0, layout.getScopeCount() * metricCount)
                .mapToObj(index -> new ScopeState())
                .toArray(ScopeState[]::new);
        siteRates = new SiteRates(layout);
        slow = new WindowCusum(layout, context.baselines);
        mildRises = new MildRiseDetector(context, this::reportFinding);
        obstructions = new ObstructionFilter(context);
        toleratedRatios = layout.getSpec().getMetricsList().stream()
                .mapToDouble(Tolerances::getToleratedRatio)
                .toArray();
        workingCounts = new int[layout.getCohortCount()];
        watched = new boolean[workingCounts.length];
        readCandidateSeconds = new double[workingCounts.length];
        windowSeconds = new double[workingCounts.length];
    }

    public void inheritScores(CusumDetector previous, ScopeMapping mapping) {
        for (int index = 0; index < previous.detectors.length; index++) {
            ScopeState detector = getDetector(mapping.getNewScope(index / metricCount), index % metricCount);
            detector.fast = previous.detectors[index].fast;
        }
        slow.inheritScores(previous.slow, mapping);
        mildRises.inheritScores(previous.mildRises, mapping);
        previous.layout.streamCohorts().forEach(previous::readWorkingTime);
        mapping.copyCohorts(previous.windowSeconds, windowSeconds);
        updateAllCohorts();
    }

    /** Adds an event that occurred on the candidate, outside a washout. */
    public void addEvent(int cohort, int metric, IncidentKind kind) {
        if (kind == IncidentKind.TIMELY && !locallyProbedCohorts.get(cohort)) {
            grossHarm.addCandidateEvent(cohort, metric);
        }
        if (layout.isAvailability(metric)
                && context.findProbe(cohort)
                        .filter(probe -> layout.isAvailability(probe.getMetric()))
                        .isPresent()) {
            return;
        }
        if (watched[cohort] && kind != IncidentKind.RECOUNT) {
            mildRises.addEvent(cohort, metric, kind.isCounted());
        }
        if (!watched[cohort] || !obstructions.acceptEvent(cohort, metric, kind)) {
            return;
        }
        // The returns of a probe would raise anomalies of every wider scope, which would each restart its proof.
        if (!layout.isAvailability(metric)
                && context.findProbe(cohort)
                        .filter(probe -> probe.getMetric() == metric)
                        .isPresent()) {
            return;
        }
        if (kind.isCounted()) {
            for (int scope : layout.getScopes(cohort)) {
                addScopeEvent(scope, metric, kind == IncidentKind.TIMELY);
            }

        } else if (kind == IncidentKind.RECOUNT && !context.offsets.isActive(cohort)) {
            addScopeEvent(cohort, metric, true);
        }
    }

    public void addBacklog(int cohort, double workingSeconds) {
        for (int metric = 0; metric < metricCount; metric++) {
            double expectedCount = getRobotRate(metric, cohort) * workingSeconds;
            grossHarm.addBacklog(cohort, metric, expectedCount);
            for (int scope : watched[cohort] ? layout.getScopes(cohort) : new int[0]) {
                ScopeState detector = getDetector(scope, metric);
                detector.fast.drainScore(expectedCount
                        * (detector.rate > 0 ? detector.fast.getDrainRate() / detector.rate : MARGIN + SHOCK_EXCESS));
            }
        }
    }

    public void checkWorkingCount(int cohort) {
        if (Math.abs(context.observations.getCandidateWorkingCount(cohort) - workingCounts[cohort])
                > MAX_IGNORED_WORKING_CHANGE * workingCounts[cohort]) {
            updateCohort(cohort);
        }
    }

    /** Recomputes the rates after a change in the cohort's assignment, offsets or working robots. */
    public void updateCohort(int cohort) {
        double previousRate = getDetector(cohort, 0).rate;
        updateRates(cohort);
        boolean grew = getDetector(cohort, 0).rate > previousRate
                && (previousRate == 0 || context.assignments.getMillisSinceSwitch(cohort) < WINDOW_MILLIS);
        if (grew) {
            raiseLargestSiteRates(cohort);
        }
        for (int scope : layout.getScopes(cohort)) {
            updateDrainRates(scope);
        }
    }

    /** Recomputes all rates. */
    public void updateAllCohorts() {
        layout.streamCohorts().forEach(this::updateRates);
        for (int index = layout.getFirstPooledScope() * metricCount; index < detectors.length; index++) {
            detectors[index].largestSiteRate = 0;
        }
        layout.streamCohorts().forEach(this::raiseLargestSiteRates);
        IntStream.range(0, layout.getScopeCount()).forEach(this::updateDrainRates);
    }

    /** Raises the fast alarms that still stand, now that the working time that came with their events has drained. */
    @Override
    protected void runDueTests() {
        if (fastAlarms.isEmpty()) {
            return;
        }
        for (int index : fastAlarms) {
            ScopeState detector = detectors[index];
            int scope = index / metricCount;
            int metric = index % metricCount;
            // A pooled probe would remove the data of the gross harm rule, so it waits while that is close to a
            // decision.
            if (detector.fast.getScore() >= Cusum.THRESHOLD
                    && !(layout.isPooled(scope) && grossHarm.isClose(scope, metric))) {
                double seconds = detector.fast.getDurationSeconds();
                raiseAnomaly(
                        scope,
                        metric,
                        detector.fast.getEventCount(),
                        detector.rate * seconds,
                        context.getTimeMillis() - Math.round(1000 * seconds));
            }
        }
        fastAlarms.clear();
    }

    public void finishWindow() {
        for (int cohort = 0; cohort < layout.getCohortCount(); cohort++) {
            readWorkingTime(cohort);
            for (int metric = 0; metric < metricCount && windowSeconds[cohort] > 0; metric++) {
                float expectedCount = (float) (getRobotRate(metric, cohort) * windowSeconds[cohort]);
                mildRises.addExpectedEvents(cohort, metric, expectedCount);
                for (int scope : layout.getScopes(cohort)) {
                    slow.addExpectedEvents(scope, metric, expectedCount);
                }
            }
            windowSeconds[cohort] = 0;
        }
        slow.finishWindow(
                context.getTimeMillis(),
                !context.stage.isPromoted() || context.stage.getElapsedMillis() < COHORT_TEST_MILLIS,
                this::raiseAnomaly);
        mildRises.finishWindow();
    }

    public void onProbeStarted(int probedScope, List<Integer> probedCohorts) {
        for (int cohort : probedCohorts) {
            locallyProbedCohorts.set(cohort, !layout.isPooled(probedScope));
            updateCohort(cohort);
        }
    }

    /** Forgets the evidence in {@code metric} of every scope of which {@code probedCohorts} are half or more. */
    public void resetScores(List<Integer> probedCohorts, int metric) {
        Map<Integer, Integer> probedCounts = new HashMap<>();
        probedCohorts.forEach(cohort ->
                Arrays.stream(layout.getScopes(cohort)).forEach(scope -> probedCounts.merge(scope, 1, Integer::sum)));
        probedCounts.forEach((scope, count) -> {
            if (2 * count >= layout.getMembers(scope).length) {
                resetScores(scope, metric);
            }
        });
    }

    public void resetScores(int scope, int metric) {
        getDetector(scope, metric).fast.resetScore();

        slow.resetScore(scope, metric);
        if (layout.isPooled(scope)) {
            mildRises.resetScore(scope, metric);
        }
    }

    private ScopeState getDetector(int scope, int metric) {
        return detectors[scope * metricCount + metric];
    }

    private double getRobotRate(int metric, int cohort) {
        return context.offsets.getRate(metric, cohort) * toleratedRatios[metric];
    }

    private void addScopeEvent(int scope, int metric, boolean timely) {
        ScopeState detector = getDetector(scope, metric);
        slow.addEvent(scope, metric);
        if (timely && layout.isAvailability(metric)) {
            detector.fast.addEvent(context.getTimeSeconds());
            if (detector.fast.getScore() >= Cusum.THRESHOLD) {
                fastAlarms.add(scope * metricCount + metric);
            }
        }
    }

    private void readWorkingTime(int cohort) {
        double seconds = context.observations.getCandidate(cohort).getWorkingSeconds();
        windowSeconds[cohort] += watched[cohort] ? seconds - readCandidateSeconds[cohort] : 0;
        readCandidateSeconds[cohort] = seconds;
    }

    private void updateRates(int cohort) {
        readWorkingTime(cohort);
        boolean onCandidate = context.assignments.isOnCandidate(cohort);
        workingCounts[cohort] = context.observations.getCandidateWorkingCount(cohort);
        if (!context.assignments.isProbed(cohort) && onCandidate) {
            locallyProbedCohorts.clear(cohort);
        }

        watched[cohort] = onCandidate
                && (workingCounts[cohort] > 0
                        || context.observations.getCohort(cohort).isKnown());
        for (int metric = 0; metric < metricCount; metric++) {
            double rate = getRobotRate(metric, cohort) * workingCounts[cohort];
            grossHarm.setRate(cohort, metric, locallyProbedCohorts.get(cohort) ? 0 : rate);
            double change = (watched[cohort] ? rate : 0) - getDetector(cohort, metric).rate;
            if (change != 0) {
                siteRates.addRate(cohort, metric, change);
                for (int scope : layout.getScopes(cohort)) {
                    getDetector(scope, metric).rate += change;
                }
            }
        }
    }

    private void raiseLargestSiteRates(int cohort) {
        int[] scopes = layout.getScopes(cohort);
        for (int position = Layout.FIRST_POOLED_POSITION; position < scopes.length; position++) {
            for (int metric : fastMetrics) {
                ScopeState detector = getDetector(scopes[position], metric);
                detector.largestSiteRate =
                        Math.max(detector.largestSiteRate, (float) siteRates.getRate(cohort, position, metric));
            }
        }
    }

    private void updateDrainRates(int scope) {
        for (int metric : fastMetrics) {
            ScopeState detector = getDetector(scope, metric);
            double shockRate = layout.isPooled(scope) && detector.largestSiteRate < detector.rate
                    ? detector.largestSiteRate
                    : detector.rate;
            detector.fast.setDrainRate(
                    detector.rate > 0 ? MARGIN * detector.rate + SHOCK_EXCESS * shockRate : 0,
                    context.getTimeSeconds());
        }
    }

    /** Suspects the fleet, or one site or cohort of the scope, instead, if it explains the events since {@code sinceMillis} better. */
    private void raiseAnomaly(int scope, int metric, double observedCount, double expectedCount, long sinceMillis) {
        // Robots that halt for good have events but no working time.
        Finding best = Finding.ofAnomaly(scope, metric, observedCount, Math.max(expectedCount, 1e-3));
        if (best.getStrength() == 0) {
            return;
        }
        if (!layout.isCohort(scope)) {
            best = narrowAnomaly(best, sinceMillis);
        }
        if (context.getTimeMillis() - sinceMillis < MAX_DEFERRAL_MILLIS && isDirectRuleClose(best.scope(), metric)) {
            return;
        }
        if (best.scope() != scope) {
            resetScores(scope, metric);
        }
        getDetector(scope, metric).fast.resetScore();
        reportFinding(best);
    }

    private boolean isDirectRuleClose(int scope, int metric) {
        return !layout.isPooled(scope)
                && ((layout.isCohort(scope) && cohortRule.isClose(scope, metric))
                        || siteRule.isClose(layout.getSite(layout.getMembers(scope)[0]), metric));
    }

    private Finding narrowAnomaly(Finding anomaly, long sinceMillis) {
        int metric = anomaly.metric();
        int[] counts = new int[layout.getFirstPooledScope()];
        double[] rates = new double[counts.length];
        context.eventLog.visitEvents(
                metric,
                sinceMillis,
                (timeMillis, cohort, flags) -> counts[cohort] +=
                        (flags & ~EventLog.TIMELY) == (EventLog.COUNTED | EventLog.ON_CANDIDATE) && watched[cohort]
                                ? 1
                                : 0);
        // A pooled scope is compared with whole sites.
        for (int cohort :
                layout.getMembers(layout.isPooled(anomaly.scope()) ? layout.getFleetScope() : anomaly.scope())) {
            rates[cohort] = getDetector(cohort, metric).rate;
            rates[layout.getSite(cohort)] += rates[cohort];
            counts[layout.getSite(cohort)] += counts[cohort];
        }
        double seconds = anomaly.expectedCount() / getDetector(anomaly.scope(), metric).rate;
        Finding best = context.stage.getSchedule().isLast() ? widenAnomaly(anomaly, counts, sinceMillis) : anomaly;
        for (int cohort : layout.getMembers(anomaly.scope())) {
            for (int local : new int[] {cohort, layout.getSite(cohort)}) {
                if (Finding.computeStrength(counts[local], rates[local] * seconds) > best.getStrength()) {
                    best = Finding.ofAnomaly(local, metric, counts[local], rates[local] * seconds);
                }
            }
        }
        return best;
    }

    /** Suspects the fleet instead if the rest of it has risen too. Probes of its parts would each have too few events. */
    private Finding widenAnomaly(Finding anomaly, int[] cohortCounts, long sinceMillis) {
        WorkLog.Interval interval = context.workLog.getInterval(sinceMillis);
        Finding fleet = Finding.ofAnomaly(
                layout.getFleetScope(),
                anomaly.metric(),
                Arrays.stream(cohortCounts, 0, layout.getCohortCount()).sum(),
                layout.streamCohorts()
                        .filter(cohort -> watched[cohort])
                        .mapToDouble(cohort ->
                                getRobotRate(anomaly.metric(), cohort) * interval.getModelSeconds(cohort, true))
                        .sum());
        double restCount = fleet.observedCount() - anomaly.observedCount();
        double restExpectedCount = fleet.expectedCount() - anomaly.expectedCount();
        return fleet.getStrength() > anomaly.getStrength()
                        && restCount > MIN_FLEET_RISE_RATIO * restExpectedCount
                        && Finding.computeStrength(restCount, restExpectedCount) >= Cusum.THRESHOLD
                ? fleet
                : anomaly;
    }
}
