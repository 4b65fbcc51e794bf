package dev.koru.gate.detector.incident;

import dev.koru.count.CohortCounts;
import dev.koru.count.RecentTotals;
import dev.koru.gate.design.Baselines;
import dev.koru.gate.detector.Cusum;
import dev.koru.gate.detector.Detector;
import dev.koru.gate.detector.canary.RiseAttribution;
import dev.koru.gate.state.EventLog;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.WorkLog;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.Evidence;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Rolls back, without an experiment, when a pooled scope suddenly has several times its recent rate at four or more sites.
 * It sees every cohort on the candidate, in every stage and in probes. It is outside the error budget: an unrelated rise
 * of that size, at a time without controls, rolls back a good model.
 */
public final class GrossHarmRule extends Detector {
    private static final double NULL_RATIO = 4;
    private static final int MIN_SITE_EVENT_LIMIT = 5;
    private static final int MIN_SITE_COUNT = 4;

    /** In the first {@link #MAX_EARLY_RUN_SECONDS} of a run, a site may have this many times the events of the fourth worst. */
    private static final double SITE_LIMIT_FACTOR = 1.5;

    private static final double MAX_EARLY_RUN_SECONDS = 4;

    private static final int MANY_SITE_COUNT = 20;
    private static final double LEVEL_DEVIATIONS = 1.5;
    private static final double CLOSE_SCORE = 4;

    private static final long PRECEDING_SECONDS = 30;
    private static final double MAX_PRECEDING_RISE = 2;

    /** Controls explain a rise if they have at least this many events, and a third of the candidate's ratio. */
    private static final int MIN_EXPLAINING_EVENT_COUNT = 4;

    private final class ScopeState {
        final Cusum cusum = new Cusum();
        final BacklogDrain backlog = new BacklogDrain(cusum);

        /** By site: the run in which it last had an event, and its events in that run. A run ends at a score of 0. */
        final int[] siteCounts = new int[2 * layout.getSiteCount()];

        int runNumber;

        /** The events of the run's {@link #MIN_SITE_COUNT} worst sites, ascending. */
        final int[] leadingCounts = new int[MIN_SITE_COUNT];

        double rate;

        /** The highest rate of the run. Robots that have left the candidate since were no controls. */
        double runRate;

        /** The scope's observed over expected events in the last window, on all models; at least 1. */
        double level = 1;

        int windowCount;

        // The scope's counted events and working time before the event log began, and the events that the baselines
        // predict for it.
        double earlierCount;
        double earlierSeconds;
        double earlierExpectedCount;

        void countSiteEvent(int previousCount) {
            int rank = 0;
            while (rank < leadingCounts.length && leadingCounts[rank] <= previousCount) {
                rank++;
            }
            if (rank > 0) {
                leadingCounts[rank - 1]++;
            }
        }

        boolean isClose() {
            return cusum.getScore() >= CLOSE_SCORE;
        }

        boolean isRawScoreClose() {
            return cusum.getRawScore() >= CLOSE_SCORE;
        }

        /** Three sites cannot raise their limit. */
        double computeEarlySiteEventLimit() {
            return cusum.getDurationSeconds() < MAX_EARLY_RUN_SECONDS ? SITE_LIMIT_FACTOR * leadingCounts[0] : 0;
        }

        void setLevel(double count, double expectedCount) {
            level = Math.max(1, (count + Baselines.PRIOR_EVENT_COUNT) / (expectedCount + Baselines.PRIOR_EVENT_COUNT));
            updateDrainRate();
        }

        void updateDrainRate() {
            cusum.setDrainRate(NULL_RATIO * level * Math.max(0, rate), context.getTimeSeconds());
        }
    }

    private final int metricCount;
    private final int silenceMetric;
    private final ScopeState[] detectors;
    private final float[] cohortRates;
    private final Set<Integer> alarms = new TreeSet<>(Comparator.reverseOrder());
    private long windowStartMillis;
    private final BitSet readCohorts = new BitSet();
    private boolean windowFinished;
    private long pauseEndMillis;

    public GrossHarmRule(RolloutContext context) {
        super(context);
        metricCount = layout.getIncidentMetricCount();
        silenceMetric = layout.findMetric(BuiltInMetrics.SILENCE);
        detectors = IntStream.range(0, getIndex(layout.getScopeCount(), 0))
                .mapToObj(index -> new ScopeState())
                .toArray(ScopeState[]::new);
        cohortRates = new float[layout.getCohortCount() * metricCount];
        windowStartMillis = context.getTimeMillis();
        layout.streamCohorts().forEach(this::addEarlierTotals);
    }

    /** Starts the levels from what {@code cohort} had before this gate saw it. Does nothing until it is published, or a second time. */
    public void addEarlierTotals(int cohort) {
        CohortCounts counts = context.observations.getCohort(cohort);
        if (windowFinished || readCohorts.get(cohort) || !counts.isKnown()) {
            return;
        }
        readCohorts.set(cohort);
        RecentTotals recent = counts.getRecentTotals();
        // A controller that has just started has only the cumulative counts.
        boolean hasRecent = recent.getWorkingSeconds()
                >= PRECEDING_SECONDS * Math.max(1, context.observations.getWorkingCount(cohort));
        double seconds = hasRecent ? recent.getWorkingSeconds() : counts.getWorkingSeconds();
        for (int metric = 0; metric < metricCount; metric++) {
            int metricId = layout.getMetricId(metric);
            double count = hasRecent ? recent.getEventCount(metricId) : (double) counts.getEventCount(metricId);
            for (int scope : layout.getPooledScopes(cohort)) {
                ScopeState detector = detectors[getIndex(scope, metric)];
                detector.earlierCount += count;
                detector.earlierSeconds += seconds;
                detector.earlierExpectedCount += context.baselines.getRate(metric, cohort) * seconds;
                detector.setLevel(detector.earlierCount, detector.earlierExpectedCount);
            }
        }
    }

    /** Adds a counted event to the levels, unless it may be the harm of another rollout's model. */
    public void addLevelEvent(int cohort, int metric, boolean onCandidate) {
        if (!onCandidate && context.assignments.isExcluded(cohort)) {
            return;
        }
        for (int scope : layout.getPooledScopes(cohort)) {
            detectors[getIndex(scope, metric)].windowCount++;
        }
    }

    public void addCandidateEvent(int cohort, int metric) {
        int siteIndex = 2 * (layout.getSite(cohort) - layout.getCohortCount());
        // Outages of power and networks silence many sites at once.
        for (int scope : metric == silenceMetric ? new int[0] : layout.getPooledScopes(cohort)) {
            ScopeState detector = detectors[getIndex(scope, metric)];
            if (detector.cusum.advanceTime(context.getTimeSeconds())) {
                detector.runNumber++;
                detector.runRate = 0;
                Arrays.fill(detector.leadingCounts, 0);
            }
            detector.runRate = Math.max(detector.runRate, detector.rate);
            int siteCount =
                    detector.siteCounts[siteIndex] == detector.runNumber ? detector.siteCounts[siteIndex + 1] : 0;
            boolean exceedsLimit = siteCount >= computeSiteEventLimit(detector);
            if (!exceedsLimit || siteCount < detector.computeEarlySiteEventLimit()) {
                if (exceedsLimit) {
                    context.earlyEvidence.recordUse();
                }
                detector.countSiteEvent(siteCount);
                detector.siteCounts[siteIndex] = detector.runNumber;
                detector.siteCounts[siteIndex + 1] = siteCount + 1;
                detector.backlog.addEvent(context.getTimeSeconds());
                if (detector.cusum.getScore() >= Cusum.THRESHOLD) {
                    alarms.add(getIndex(scope, metric));
                }
            }
        }
    }

    /** At a high rate, five events from every site would not even cover the drain. */
    private double computeSiteEventLimit(ScopeState detector) {
        double drainLimit = layout.getSiteCount() >= MANY_SITE_COUNT
                ? 6 * detector.cusum.getDrainRate() / layout.getSiteCount()
                : 0;
        return Math.max(MIN_SITE_EVENT_LIMIT, drainLimit);
    }

    void addBacklog(int cohort, int metric, double expectedCount) {
        for (int scope : layout.getPooledScopes(cohort)) {
            ScopeState detector = detectors[getIndex(scope, metric)];
            detector.backlog.drainBacklog(NULL_RATIO * detector.level * expectedCount, context.getTimeSeconds());
        }
    }

    /** Sets the expected events per second of a cohort's robots on the candidate. */
    void setRate(int cohort, int metric, double rate) {
        double change = (double) (float) rate - cohortRates[cohort * metricCount + metric];
        cohortRates[cohort * metricCount + metric] = (float) rate;
        for (int scope : change == 0 ? new int[0] : layout.getPooledScopes(cohort)) {
            ScopeState detector = detectors[getIndex(scope, metric)];
            detector.rate += change;
            detector.updateDrainRate();
        }
    }

    boolean isClose(int scope, int metric) {
        return matchesScopeOrFleet(scope, metric, ScopeState::isClose);
    }

    /** Unlike {@link #isClose}, does not subtract a second's drain, which exceeds a large fleet's score early in a rise. */
    boolean isRawScoreClose(int scope, int metric) {
        return matchesScopeOrFleet(scope, metric, ScopeState::isRawScoreClose);
    }

    private boolean matchesScopeOrFleet(int scope, int metric, Predicate<ScopeState> predicate) {
        return IntStream.of(scope, layout.getFleetScope())
                        .mapToObj(tested -> detectors[getIndex(tested, metric)])
                        .anyMatch(predicate)
                && layout.getSiteCount() >= MIN_SITE_COUNT;
    }

    /** Raises the alarms that still stand, now that the working time that came with their events has drained. */
    @Override
    protected void runDueTests() {
        if (alarms.isEmpty() || context.getTimeMillis() < pauseEndMillis) {
            return;
        }
        BitSet fleetMetrics = new BitSet();
        for (int index : alarms) {
            int scope = layout.getFirstPooledScope() + index / metricCount;
            int metric = index % metricCount;
            ScopeState detector = detectors[index];
            if (detector.cusum.getScore() >= Cusum.THRESHOLD) {
                // The fleet is tested first. Its classes would add only the same rollback.
                if (!fleetMetrics.get(metric) && isGrossHarm(detector, scope, metric)) {
                    pauseEndMillis = context.getTimeMillis() + 3 * layout.getScanPauseMillis();
                    fleetMetrics.set(metric, scope == layout.getFleetScope());
                    reportFinding(createFinding(detector, scope, metric));
                }
                detector.backlog.resetScore();
            }
        }
        alarms.clear();
    }

    public void finishWindow() {
        windowFinished = true;
        WorkLog.Interval window = context.workLog.getInterval(windowStartMillis);
        windowStartMillis = context.getTimeMillis();
        double[] expectedCounts = new double[detectors.length];
        for (int cohort = 0; cohort < layout.getCohortCount(); cohort++) {
            double seconds = context.assignments.isExcluded(cohort)
                    ? window.getModelSeconds(cohort, true)
                    : window.getWorkingSeconds(cohort);
            for (int metric = 0; metric < metricCount; metric++) {
                for (int scope : layout.getPooledScopes(cohort)) {
                    expectedCounts[getIndex(scope, metric)] += context.baselines.getRate(metric, cohort) * seconds;
                }
            }
        }
        for (int index = 0; index < detectors.length; index++) {
            ScopeState detector = detectors[index];
            detector.setLevel(detector.windowCount, expectedCounts[index]);
            detector.windowCount = 0;
            // A rise that takes this long is not sudden, and may be an error in a rare metric's baseline.
            if (detector.cusum.getDurationSeconds() * 1000 > 2 * CusumDetector.WINDOW_MILLIS) {
                detector.backlog.resetScore();
            }
        }
    }

    private int getIndex(int scope, int metric) {
        return (scope - layout.getFirstPooledScope()) * metricCount + metric;
    }

    private boolean isGrossHarm(ScopeState detector, int scope, int metric) {
        double usualRate = Arrays.stream(layout.getMembers(scope))
                .mapToDouble(cohort ->
                        context.baselines.getRate(metric, cohort) * context.observations.getUsualWorkingCount(cohort))
                .sum();
        return isSudden(detector, scope, metric, usualRate) && !isSharedByControls(detector, scope, metric, usualRate);
    }

    /** The level lags by minutes. Meanwhile, a rise to about the null ratio would reach the threshold by chance. */
    private boolean isSudden(ScopeState detector, int scope, int metric, double usualRate) {
        long runStartMillis = context.getTimeMillis() - Math.round(1000 * detector.cusum.getDurationSeconds());
        int[] count = new int[1];
        context.eventLog.visitEvents(
                metric,
                runStartMillis - 1000 * PRECEDING_SECONDS,
                (timeMillis, cohort, flags) -> count[0] +=
                        timeMillis < runStartMillis && (flags & EventLog.TIMELY) != 0 && layout.isMember(cohort, scope)
                                ? 1
                                : 0);
        // The time before the log began was not quiet, but had the earlier rate.
        double missingSeconds = Math.max(
                0,
                Math.min(
                        PRECEDING_SECONDS,
                        PRECEDING_SECONDS
                                - (double) (runStartMillis - context.eventLog.getCompleteSinceMillis(metric)) / 1000));
        double precedingCount = count[0];
        for (int cohort : missingSeconds > 0 ? layout.getMembers(scope) : new int[0]) {
            precedingCount += missingSeconds
                    * detector.earlierCount
                    / Math.max(1, detector.earlierSeconds)
                    * context.observations.getWorkingCount(cohort);
        }
        return precedingCount - Math.sqrt(precedingCount)
                <= MAX_PRECEDING_RISE * detector.level * PRECEDING_SECONDS * usualRate;
    }

    /** Unless the rise is overwhelming, the alarm has the levels that a {@code GrossHarmConfirmation} needs. */
    private Finding createFinding(ScopeState detector, int scope, int metric) {
        String note = "The rate rose to several times its recent level at four or more sites.";
        double count = countRunEvents(detector, scope, metric)[1];
        double expectedCount = Math.max(1e-3, detector.runRate * detector.cusum.getDurationSeconds());
        // The run was selected for its high rate, so a lower bound decides.
        return count - LEVEL_DEVIATIONS * Math.sqrt(count)
                        >= RiseAttribution.OVERWHELMING_RATIO * detector.level * expectedCount
                ? Finding.ofRule(Evidence.Rule.RULE_GROSS_HARM, scope, metric, note)
                : new Finding(
                        Evidence.Rule.RULE_GROSS_HARM,
                        scope,
                        metric,
                        count / expectedCount,
                        detector.level,
                        null,
                        note);
    }

    /** Returns the timely events of the current run, on the old model and on the candidate. */
    private int[] countRunEvents(ScopeState detector, int scope, int metric) {
        int[] counts = new int[2];
        context.eventLog.visitEvents(
                metric,
                context.getTimeMillis() - Math.round(1000 * detector.cusum.getDurationSeconds()),
                (timeMillis, cohort, flags) -> counts[flags & EventLog.ON_CANDIDATE] +=
                        (flags & EventLog.TIMELY) != 0 && layout.isMember(cohort, scope) ? 1 : 0);
        return counts;
    }

    private boolean isSharedByControls(ScopeState detector, int scope, int metric, double usualRate) {
        int[] counts = countRunEvents(detector, scope, metric);
        double controlRate = usualRate - detector.runRate;
        // A few cohorts on the old model are no controls: at 100%, they are there because they were suspected.
        return controlRate >= detector.runRate / 10
                && counts[0] >= MIN_EXPLAINING_EVENT_COUNT
                && 3 * counts[0] * detector.runRate >= counts[1] * controlRate;
    }
}
