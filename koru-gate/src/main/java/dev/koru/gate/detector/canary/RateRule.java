package dev.koru.gate.detector.canary;

import dev.koru.count.IncidentKind;
import dev.koru.gate.design.StageSchedule;
import dev.koru.gate.detector.Cusum;
import dev.koru.gate.detector.Detector;
import dev.koru.gate.state.EventLog;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.SiteComparison;
import dev.koru.gate.state.WorkLog;
import dev.koru.protocol.wire.Evidence;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Rolls back when the canaries of a pooled scope have several times the rate that their baselines and the controls predict. A
 * draw of k canaries cannot give a p-value below their share to the power of k, whereas a {@link RateComparison} gains from every
 * event. Its error rate depends on its model of the noise, so it only runs in stages with few canaries.
 */
public final class RateRule extends Detector {
    private static final int MIN_AVERAGED_CANARY_COUNT = 15;
    private static final double MAX_SMALL_FRACTION = 0.25;

    // The rate ratios on which the rule bets, and their prior probabilities.
    private static final double[] RATIOS = {1.5, 3, 10, 30};
    private static final double[] RATIO_WEIGHTS = {0.05, 0.4, 0.5, 0.05};

    /** The prior probability that harm starts with the stage. Half of the rest starts within MEDIAN_ONSET_SECONDS. */
    private static final double IMMEDIATE_ONSET_SHARE = 0.8;

    private static final double MEDIAN_ONSET_SECONDS = 1200;

    /**
     * The likelihood ratio jumps with each event, and on average ends well above its threshold. A threshold of 1 / level would
     * use under half of the level (journal/rate-rule.md).
     */
    private static final double OVERSHOOT_FACTOR = 0.625;

    private static final int ONSET_CANDIDATE_COUNT = 64;

    /** Saves time: a test reads the controls only above this log likelihood ratio against the baselines. */
    private static final double MIN_STRENGTH = 4;

    /** Saves time: a test runs again when its window has this share of new events. */
    private static final double RETEST_SHARE = 0.05;

    // Robots whose events never pause add no more counted ones, but the evidence grows while their controls stay quiet.
    // A test with this strength is therefore repeated without a new event.
    private static final double REPEATED_STRENGTH = 12;
    private static final long REPEAT_INTERVAL_MILLIS = 3000;
    private static final long MAX_REPEATED_WINDOW_MILLIS = 30_000;

    private static final long RATE_LIFETIME_MILLIS = 10_000;

    /** The evidence for this ratio grows where the rate is over six times that on the old model. */
    private static final double PROBE_RATIO = 18;

    private static final long PROBE_TEST_INTERVAL_MILLIS = 3000;
    private static final long PROBE_TEST_MILLIS = 45_000;
    private static final long MIN_PROBE_TEST_MILLIS = 9000;

    /** The share of the working time since a probe's start that must be on the candidate. */
    private static final double MIN_UNSWITCHED_SHARE = 0.25;

    private record ProbeStart(int scope, int metric, long timeMillis) {}

    /** The events of one pooled scope and metric on the candidate in this stage. */
    private static final class Test {
        final int scope;
        final int metric;
        final long[] recentMillis = new long[ONSET_CANDIDATE_COUNT];
        int eventCount;
        int nextImmediateCount;
        int nextLateCount;
        double rate;
        long rateExpiryMillis;
        long repeatEndMillis;

        /** The events up to this time have raised an anomaly, and must not raise another once its probe has cleared. */
        long anomalyMillis = Long.MIN_VALUE;

        Test(int scope, int metric) {
            this.scope = scope;
            this.metric = metric;
        }
    }

    private final int metricCount;

    // Both by scope * metric count + metric.
    private final Map<Integer, Test> tests = new HashMap<>();
    private final Map<Integer, Double> ownLevels = new HashMap<>();

    private final Set<Test> changedTests = new LinkedHashSet<>();
    private final Set<Test> repeatedTests = new LinkedHashSet<>();
    private long nextRepeatMillis;
    private final List<ProbeStart> probeStarts = new ArrayList<>();
    private long nextProbeTestMillis;
    private int stageIndex = -1;
    private boolean active;

    public RateRule(RolloutContext context) {
        super(context);
        metricCount = layout.getIncidentMetricCount();
    }

    public void addEvent(int cohort, int metric, IncidentKind kind, boolean onCandidate, boolean inWashout) {
        if (layout.isAvailability(metric)) {
            return;
        }
        if (kind == IncidentKind.RECOUNT) {
            context.recountLog.addEvent(
                    metric, context.getTimeMillis(), cohort, onCandidate ? EventLog.ON_CANDIDATE : 0);
        } else if (active && onCandidate && !inWashout) {
            for (int scope : layout.getPooledScopes(cohort)) {
                Test test = tests.computeIfAbsent(scope * metricCount + metric, index -> new Test(scope, metric));
                test.recentMillis[test.eventCount++ % ONSET_CANDIDATE_COUNT] = context.getTimeMillis();
                changedTests.add(test);
            }
        }
    }

    @Override
    protected void runDueTests() {
        if (stageIndex != context.stage.getIndex()) {
            startStage();
        }
        if (!probeStarts.isEmpty() && context.getTimeMillis() >= nextProbeTestMillis) {
            nextProbeTestMillis = context.getTimeMillis() + PROBE_TEST_INTERVAL_MILLIS;
            probeStarts.removeIf(start -> !testProbeStart(start));
        }
        if (!repeatedTests.isEmpty() && context.getTimeMillis() >= nextRepeatMillis) {
            nextRepeatMillis = context.getTimeMillis() + REPEAT_INTERVAL_MILLIS;
            changedTests.addAll(repeatedTests);
            repeatedTests.clear();
        }
        if (changedTests.isEmpty()) {
            return;
        }
        for (Test test : changedTests) {
            boolean duplicatesFleet = test.scope != layout.getFleetScope()
                    && layout.getMembers(test.scope).length == layout.getCohortCount();
            if (!duplicatesFleet) {
                testImmediateOnset(test);
                testLateOnset(test);
            }
        }
        changedTests.clear();
    }

    /** Returns the comparison since {@code startMillis} of the canaries that pass {@code filter}; empty if events are missing. */
    public Optional<RateComparison> compareRates(int metric, long startMillis, IntPredicate filter) {
        return startMillis + EventLog.MAX_START_DELAY_MILLIS < context.eventLog.getCompleteSinceMillis(metric)
                ? Optional.empty()
                : Optional.of(new RateComparison(
                        context,
                        metric,
                        startMillis,
                        cohort ->
                                filter.test(cohort) ? ownLevels.getOrDefault(cohort * metricCount + metric, 1.0) : 0));
    }

    /**
     * Compares the robots that have not switched yet with those that have, while a probe of {@code anomaly} takes its scope off
     * the candidate. With slow switches or late reports, the probe starts before the gross harm rule has seen the whole rise.
     */
    public void followProbe(Finding anomaly) {
        int metric = anomaly.metric();
        // An anomaly starts no probe if its cohorts are already in one, or cannot switch.
        boolean switchedNow = Arrays.stream(layout.getMembers(anomaly.scope()))
                .anyMatch(cohort -> context.assignments.isHeldBackByProbe(cohort)
                        && context.assignments.getMillisSinceSwitch(cohort) == 0);
        if (switchedNow
                && layout.isPooled(anomaly.scope())
                && !layout.isDense(metric)
                && !layout.isAvailability(metric)) {
            probeStarts.add(new ProbeStart(anomaly.scope(), metric, context.getTimeMillis()));
            nextProbeTestMillis = context.getTimeMillis() + PROBE_TEST_INTERVAL_MILLIS;
            // Interpolation from an earlier sample would overstate the working time on the candidate.
            context.workLog.recordSample(1);
        }
    }

    /** Returns whether the test must be repeated. */
    private boolean testProbeStart(ProbeStart start) {
        Optional<RateComparison> harmful = isSwitchSlow(start)
                ? compareRates(start.metric(), start.timeMillis(), cohort -> true)
                        .filter(comparison ->
                                comparison.computeHarmEvidence(start.scope(), PROBE_RATIO) >= Cusum.THRESHOLD)
                : Optional.empty();
        if (harmful.isPresent()) {
            raiseAlarm(harmful.get().narrowScope(start.scope()), start.metric());
            return false;
        }
        return context.getTimeMillis() - start.timeMillis() < PROBE_TEST_MILLIS;
    }

    /** After a fast switch, the robots that remain on the candidate are no sample: many lost their link in an incident. */
    private boolean isSwitchSlow(ProbeStart start) {
        WorkLog.Interval interval = context.workLog.getInterval(start.timeMillis());
        return context.getTimeMillis() - start.timeMillis() >= MIN_PROBE_TEST_MILLIS
                && Arrays.stream(layout.getMembers(start.scope()))
                                // The probe may be of a narrower scope, omit frozen cohorts, or withdraw some later.
                                .filter(cohort -> !context.assignments.isOnCandidate(cohort)
                                        && context.assignments.getMillisSinceSwitch(cohort)
                                                >= context.getTimeMillis() - start.timeMillis())
                                .mapToDouble(cohort -> interval.getModelSeconds(cohort, true)
                                        - MIN_UNSWITCHED_SHARE * interval.getWorkingSeconds(cohort))
                                .sum()
                        > 0;
    }

    private void raiseAlarm(int scope, int metric) {
        reportFinding(Finding.ofRule(
                Evidence.Rule.RULE_RATE,
                scope,
                metric,
                "Robots on the candidate had several times the rate that their history and the old model predict."));
    }

    private void startStage() {
        stageIndex = context.stage.getIndex();
        active = context.stage.getSchedule().runsRateRule();
        tests.clear();
        repeatedTests.clear();
        changedTests.clear();
        for (int cohort = 0; active && cohort < layout.getCohortCount(); cohort++) {
            for (int metric = 0; context.assignments.isCanary(cohort) && metric < metricCount; metric++) {
                ownLevels.putIfAbsent(
                        cohort * metricCount + metric,
                        new SiteComparison(context, cohort, metric, true).computeRecentLevel());
            }
        }
    }

    /** Returns the smallest ratio that the drift of a few canaries, or poor baselines over hours, cannot imitate. */
    public double getMinRatio(int scope) {
        StageSchedule schedule = context.stage.getSchedule();
        boolean averagesDrift = stageIndex == 0
                && isSmallShare()
                && scope == layout.getFleetScope()
                && schedule.getCanaryCount() >= MIN_AVERAGED_CANARY_COUNT;
        boolean hasFewControls = !schedule.isNarrow() || schedule.getStage().getFraction() > 0.5;
        return RATIOS[hasFewControls || layout.isCohort(scope) ? 2 : averagesDrift ? 0 : 1];
    }

    /** In a wider stage, one event carries little evidence, and the exact tests find small ratios about as fast. */
    private boolean isSmallShare() {
        return context.stage.getSchedule().getStage().getFraction() <= MAX_SMALL_FRACTION;
    }

    public long getStartMillis() {
        return context.stage.getRecord().getStartMillis() + layout.getSpec().getWarmUpMillis();
    }

    private void testImmediateOnset(Test test) {
        if (test.eventCount < test.nextImmediateCount) {
            return;
        }
        test.nextImmediateCount = test.eventCount + (int) (RETEST_SHARE * test.eventCount);
        WorkLog.Interval interval = context.workLog.getInterval(getStartMillis());
        double expectedCount = Arrays.stream(layout.getMembers(test.scope))
                .mapToDouble(cohort -> getDebouncedRate(test.metric, cohort) * interval.getModelSeconds(cohort, true))
                .sum();
        // The controls may have half of their baselines.
        if (Finding.computeStrength(test.eventCount, expectedCount / 2) >= MIN_STRENGTH) {
            testOnset(test, getStartMillis(), IMMEDIATE_ONSET_SHARE);
        }
    }

    /** Tests the onset that the baselines make most likely. */
    private void testLateOnset(Test test) {
        long nowMillis = context.getTimeMillis();
        if (test.eventCount < test.nextLateCount) {
            return;
        }
        if (nowMillis >= test.rateExpiryMillis) {
            test.rateExpiryMillis = nowMillis + RATE_LIFETIME_MILLIS;
            test.rate = Arrays.stream(layout.getMembers(test.scope))
                    .mapToDouble(cohort -> getDebouncedRate(test.metric, cohort)
                            * context.observations.getCandidateWorkingCount(cohort))
                    .sum();
        }
        double bestStrength = MIN_STRENGTH;
        long bestWindowMillis = 0;
        for (int count = 2; count <= Math.min(test.eventCount, ONSET_CANDIDATE_COUNT); count++) {
            // A summary brings the events of a second.
            long windowMillis = nowMillis - test.recentMillis[(test.eventCount - count) % ONSET_CANDIDATE_COUNT] + 999;
            double strength = Finding.computeStrength(count, test.rate * (double) windowMillis / 1000);
            if (strength > bestStrength) {
                bestStrength = strength;
                bestWindowMillis = windowMillis;
                test.nextLateCount = test.eventCount + (int) (RETEST_SHARE * count);
            }
        }
        if (bestStrength >= REPEATED_STRENGTH) {
            test.repeatEndMillis = nowMillis - bestWindowMillis + MAX_REPEATED_WINDOW_MILLIS;
        }
        if (nowMillis < test.repeatEndMillis) {
            repeatedTests.add(test);
        }
        double scaleSeconds =
                MEDIAN_ONSET_SECONDS + (double) Math.max(0, nowMillis - bestWindowMillis - getStartMillis()) / 1000;
        double windowSeconds = (double) bestWindowMillis / 1000;
        if (bestWindowMillis > 0) {
            testOnset(
                    test,
                    nowMillis - bestWindowMillis,
                    (1 - IMMEDIATE_ONSET_SHARE)
                            * MEDIAN_ONSET_SECONDS
                            * (1 / scaleSeconds - 1 / (scaleSeconds + windowSeconds)));
        }
    }

    private double getDebouncedRate(int metric, int cohort) {
        return context.offsets.getRate(metric, cohort) * context.baselines.getDebouncedRatio(metric, cohort);
    }

    private void testOnset(Test test, long onsetMillis, double onsetProbability) {
        testOnset(test, onsetMillis, onsetProbability, cohort -> true);
    }

    private void testOnset(Test test, long onsetMillis, double onsetProbability, IntPredicate filter) {
        RateComparison comparison =
                compareRates(test.metric, onsetMillis, filter).orElse(null);
        if (comparison == null) {
            return;
        }
        double threshold = (isSmallShare() ? OVERSHOOT_FACTOR : 1)
                / (onsetProbability * context.budget.getRateLevel(stageIndex, test.scope, test.metric));
        if (computeLikelihoodRatio(comparison, test.scope) < threshold) {
            return;
        }
        int worstCanary = comparison.findWorstCanary(test.scope);
        // A canary with a shock must not confirm the rise of another either.
        List<Integer> disturbed = Arrays.stream(layout.getMembers(test.scope))
                .filter(cohort -> cohort == worstCanary
                        || (filter.test(cohort)
                                && context.assignments.isProbed(cohort)
                                && comparison.getObservedCount(cohort) > 0))
                .filter(cohort -> RiseAttribution.hasRiseOnOldModel(context, cohort, test.metric))
                .boxed()
                .toList();
        if (!disturbed.isEmpty()) {
            testOnset(test, onsetMillis, onsetProbability, filter.and(cohort -> !disturbed.contains(cohort)));
        } else {
            raiseAlarmOrAnomaly(test, comparison, worstCanary, onsetMillis);
        }
    }

    private void raiseAlarmOrAnomaly(Test test, RateComparison comparison, int worstCanary, long onsetMillis) {
        int scope = comparison.narrowScope(test.scope);
        int site = layout.getSite(worstCanary);
        boolean confirmed = (context.stage.getSchedule().isNarrow() && comparison.isConfirmedAtSite(site))
                || Arrays.stream(RATIOS)
                        .filter(ratio -> ratio >= getMinRatio(test.scope))
                        .anyMatch(ratio -> comparison.isConfirmedElsewhere(test.scope, site, ratio));
        // The canaries at other sites keep the candidate, so that they can still confirm the rise.
        int suspected = layout.isPooled(scope) ? comparison.narrowSite(site) : scope;
        boolean awaitsConfirmation = context.getTimeMillis() - onsetMillis
                < (layout.isCohort(suspected) ? RiseAttribution.SUDDEN_MILLIS : CanaryDetector.DIRECT_RULE_MILLIS);
        if (confirmed || !new RiseAttribution(context, comparison, test.metric).needsProbe(worstCanary)) {
            raiseAlarm(scope, test.metric);
        } else if (onsetMillis > test.anomalyMillis && !awaitsConfirmation) {
            test.anomalyMillis = context.getTimeMillis();
            reportFinding(Finding.ofAnomaly(
                    suspected,
                    test.metric,
                    comparison.getObservedCount(suspected),
                    comparison.getExpectedCount(suspected)));
        }
    }

    private double computeLikelihoodRatio(RateComparison comparison, int scope) {
        return IntStream.range(0, RATIOS.length)
                .filter(bet -> RATIOS[bet] >= getMinRatio(scope))
                .mapToDouble(bet -> RATIO_WEIGHTS[bet] * Math.exp(comparison.computeHarmEvidence(scope, RATIOS[bet])))
                .sum();
    }
}
