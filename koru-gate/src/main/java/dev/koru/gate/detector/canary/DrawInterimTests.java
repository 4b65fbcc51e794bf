package dev.koru.gate.detector.canary;

import dev.koru.gate.design.ErrorBudget;
import dev.koru.gate.design.Layout;
import dev.koru.gate.design.StageSchedule;
import dev.koru.gate.design.Tolerances;
import dev.koru.gate.experiment.CountSample;
import dev.koru.gate.experiment.Draw;
import dev.koru.gate.experiment.FirstEventBet;
import dev.koru.gate.experiment.Origin;
import dev.koru.gate.experiment.Period;
import dev.koru.gate.state.EventLog;
import dev.koru.gate.state.Experiment;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.WorkLog;
import dev.koru.protocol.wire.Evidence;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The look tests of one stage's draw, for each pooled scope and incident metric. Windows of many lengths repeat back to
 * back, and each end of a window is a look at the events in it. A look's level follows from its time alone, so every
 * replica makes the same looks, and skipping one is safe.
 *
 * <p>A replica that lacks a few events at a look must wait for the next significant one. In a stage without the {@link RateRule},
 * {@link OnsetBets} therefore replace the short windows. See journal/every-event-tests.md.
 *
 * <p>In a later stage, the looks omit the controls that have become canaries. They then compare canaries that switched long ago
 * with cohorts that never did, so a restart that helps for a while neither hides harm nor imitates it.
 */
final class DrawInterimTests {
    private static final double FIRST_WINDOW_EVENT_COUNT = 0.5;
    private static final double WINDOW_GROWTH = 1.25;

    /** However rare a metric was, the candidate can make it frequent. */
    private static final double MAX_FIRST_WINDOW_MILLIS = 20_000;

    /** The first look of a window gets three quarters of its level. */
    private static final double HALF_LEVEL_LOOK_COUNT = 1.0 / 3;

    /** A follower learns of an origin after the leader. Within this time, it still makes the first looks. */
    private static final long MAX_CATCH_UP_MILLIS = 10_000;

    /** An alarm reads every cohort several times. Further ones would only repeat it and delay its rollback. */
    private static final int ALARM_PAUSE_FACTOR = 3;

    /** The share of the level that {@link OnsetBets} get. */
    private static final double BET_SHARE = 0.25;

    /** They replace the windows in which a canary expects fewer events, so that nearly every event is its row's first. */
    private static final double MAX_BET_EVENTS_PER_CANARY = 0.05;

    /** A bet lasts for this many times the longest of those windows. */
    private static final double BET_AGE_FACTOR = 4;

    private record Event(long timeMillis, int row) {}

    private static final class ScopeTest {
        final int scope;
        final int metric;
        int firstWindow;
        double windowLevel;
        double canaryShare;

        @Nullable
        OnsetBets bets;

        /** The events on controls and on canaries. */
        final int[] armCounts = new int[2];

        /** By window, the two counts when it began. */
        final int[] startCounts;

        ScopeTest(int scope, int metric, int windowCount) {
            this.scope = scope;
            this.metric = metric;
            startCounts = new int[2 * windowCount];
        }
    }

    private final RolloutContext context;
    private final Consumer<Finding> reporter;
    private final int stageIndex;
    private final int currentStageIndex;
    private final BitSet omittedRows = new BitSet();
    private final Experiment experiment;
    private final Period period;
    private final Origin origin;
    private final int[] rowsByCohort;
    private final long[] windowMillis;
    private final long[] windowEndMillis;
    private final List<ScopeTest> tests = new ArrayList<>();
    private final @Nullable ScopeTest[] testsByScopeAndMetric;
    private final Set<ScopeTest> dueBets = new LinkedHashSet<>();
    private long nextLookMillis;
    private long pauseEndMillis;

    DrawInterimTests(RolloutContext context, Consumer<Finding> reporter, int stageIndex, Origin origin) {
        this.context = context;
        this.reporter = reporter;
        this.stageIndex = stageIndex;
        this.origin = origin;
        experiment = context.stage.getDraws().get(stageIndex);
        period = experiment.getPeriod();
        Layout layout = context.layout;
        rowsByCohort = new int[layout.getCohortCount()];
        Arrays.fill(rowsByCohort, -1);
        IntStream.range(0, period.getDraw().getDrawnCount())
                .forEach(row -> rowsByCohort[period.getDraw().getCohorts()[row]] = row);
        currentStageIndex = context.stage.getIndex();
        IntStream.range(0, period.getDraw().getDrawnCount())
                .filter(row -> currentStageIndex > stageIndex
                        && !period.getDraw().isCanary(row)
                        && context.assignments.isCanary(period.getDraw().getCohorts()[row]))
                .forEach(omittedRows::set);
        long longestMillis = context.stage.getRecord().getLongestWindowMillis(stageIndex);
        // Windows of whole seconds would all end together, and evidence that just misses a look would wait for a
        // second.
        windowMillis = DoubleStream.iterate(
                        1000, millis -> millis <= (double) longestMillis, millis -> millis * WINDOW_GROWTH)
                .mapToLong(Math::round)
                .toArray();
        boolean catchesUp = context.getTimeMillis() - origin.getTimeMillis() < MAX_CATCH_UP_MILLIS;
        windowEndMillis = Arrays.stream(windowMillis)
                .map(millis -> catchesUp ? origin.getTimeMillis() + millis : computeNextEndMillis(millis))
                .toArray();
        testsByScopeAndMetric = new ScopeTest[getTestIndex(layout.getScopeCount(), 0)];
        double[] canaryProbabilities = period.getDraw().computeCanaryProbabilities();
        for (int scope : layout.listPooledScopes()) {
            IntStream.range(0, layout.getIncidentMetricCount())
                    .forEach(metric -> planTest(scope, metric, canaryProbabilities));
        }
        for (int metric = 0; catchesUp && metric < layout.getIncidentMetricCount(); metric++) {
            for (Event event : listEvents(metric, origin.getTimeMillis())) {
                addEvent(event.timeMillis(), period.getDraw().getCohorts()[event.row()], metric, false);
            }
        }
    }

    boolean isCurrent(Origin currentOrigin) {
        return origin.equals(currentOrigin) && currentStageIndex == context.stage.getIndex();
    }

    void addEvent(long timeMillis, int cohort, int metric, boolean inWashout) {
        int row = rowsByCohort[cohort];
        if (!isTested(row, inWashout)) {
            return;
        }
        for (int scope : context.layout.getPooledScopes(cohort)) {
            ScopeTest test = testsByScopeAndMetric[getTestIndex(scope, metric)];
            if (test != null) {
                test.armCounts[period.getDraw().isCanary(row) ? 1 : 0]++;
                if (test.bets != null
                        && test.bets.addEvent(timeMillis, period.getDraw().isCanary(row))) {
                    dueBets.add(test);
                }
            }
        }
    }

    void runDueLooks() {
        runDueBets();
        if (context.getTimeMillis() < nextLookMillis) {
            return;
        }
        nextLookMillis = Long.MAX_VALUE;
        boolean significant = context.getTimeMillis() < pauseEndMillis;
        for (int window = 0; window < windowMillis.length; window++) {
            if (context.getTimeMillis() >= windowEndMillis[window]) {
                for (ScopeTest test : tests) {
                    significant = significant || (window >= test.firstWindow && runLook(test, window));
                    System.arraycopy(test.armCounts, 0, test.startCounts, 2 * window, 2);
                }
                windowEndMillis[window] = computeNextEndMillis(windowMillis[window]);
            }
            nextLookMillis = Math.min(nextLookMillis, windowEndMillis[window]);
        }
    }

    private void runDueBets() {
        for (ScopeTest test : dueBets) {
            if (context.getTimeMillis() >= pauseEndMillis) {
                Objects.requireNonNull(test.bets)
                        .findSignificantOnset((startMillis, ratio) -> computeLogPayoff(test, startMillis, ratio))
                        .ifPresent(startMillis -> raiseAlarm(test, startMillis));
            }
        }
        dueBets.clear();
    }

    private int getTestIndex(int scope, int metric) {
        return (scope - context.layout.getFirstPooledScope()) * context.layout.getIncidentMetricCount() + metric;
    }

    private long computeNextEndMillis(long lengthMillis) {
        return origin.getTimeMillis()
                + (Math.max(0, context.getTimeMillis() - origin.getTimeMillis()) / lengthMillis + 1) * lengthMillis;
    }

    private void planTest(int scope, int metric, double[] canaryProbabilities) {
        Draw draw = period.getDraw();
        double meanCanaryRate = 0;
        double meanCanaryCount = 0;
        double testedRate = 0;
        double canaryRate = 0;
        for (int cohort : context.layout.getMembers(scope)) {
            int row = rowsByCohort[cohort];
            if (row >= 0) {
                double rate = period.getDebouncedRate(metric, row)
                        * (period.getWorkingCount(row) > 0
                                ? period.getWorkingCount(row)
                                : context.layout.getRobotCount(cohort));
                canaryRate += draw.isCanary(row) ? rate : 0;
                meanCanaryCount += canaryProbabilities[row];
                meanCanaryRate += canaryProbabilities[row] * rate;
                testedRate += omittedRows.get(row) ? 0 : rate;
            }
        }
        // The windows must not depend on the draw, so they follow the mean over all draws.
        double shortestMillis = Math.min(1000 * FIRST_WINDOW_EVENT_COUNT / meanCanaryRate, MAX_FIRST_WINDOW_MILLIS);
        double replacedMillis = new StageSchedule(context.layout, stageIndex).hasFewCanaries()
                ? 0
                : 1000 * MAX_BET_EVENTS_PER_CANARY * meanCanaryCount / meanCanaryRate;
        double level = context.budget.getLookLevel(stageIndex, scope, metric);
        ScopeTest test = new ScopeTest(scope, metric, windowMillis.length);
        test.firstWindow = (int) Arrays.stream(windowMillis)
                .filter(millis -> (double) millis < Math.max(shortestMillis, replacedMillis))
                .count();
        test.canaryShare = canaryRate / testedRate;
        if (replacedMillis > 0) {
            test.bets = new OnsetBets(
                    origin.getTimeMillis(),
                    Math.max(1, Math.round(shortestMillis)),
                    Math.round(BET_AGE_FACTOR * Math.max(replacedMillis, shortestMillis)),
                    test.canaryShare,
                    BET_SHARE * level);
        }
        test.windowLevel =
                (test.bets == null ? 1 : 1 - BET_SHARE) * level / Math.max(1, windowMillis.length - test.firstWindow);
        if (canaryRate > 0 && test.canaryShare < 1 - 1e-9) {
            tests.add(test);
            testsByScopeAndMetric[getTestIndex(scope, metric)] = test;
        }
    }

    private boolean runLook(ScopeTest test, int window) {
        int canaryCount = test.armCounts[1] - test.startCounts[2 * window + 1];
        long startMillis = windowEndMillis[window] - windowMillis[window];
        if (canaryCount == 0 || startMillis < context.eventLog.getCompleteSinceMillis(test.metric)) {
            return false;
        }
        double toleratedRatio = Tolerances.getToleratedRatio(context.layout.getMetric(test.metric));
        long lookNumber = (windowEndMillis[window] - origin.getTimeMillis()) / windowMillis[window];
        double level = test.windowLevel * ErrorBudget.getSeriesShare((double) lookNumber, HALF_LEVEL_LOOK_COUNT);
        if (!isWorthComputing(
                        canaryCount / toleratedRatio,
                        test.armCounts[0] - test.startCounts[2 * window],
                        test.canaryShare,
                        level)
                || computePValue(
                                test,
                                startMillis,
                                toleratedRatio,
                                context.createLookRandom(startMillis + window, test.scope, test.metric))
                        > level) {
            return false;
        }
        raiseAlarm(test, startMillis);
        return true;
    }

    private void raiseAlarm(ScopeTest test, long startMillis) {
        int scope = new RateComparison(context, test.metric, startMillis, cohort -> 1).narrowScope(test.scope);
        reporter.accept(Finding.ofExperiment(Evidence.Rule.RULE_LOOK, scope, test.metric, experiment));
        pauseEndMillis = context.getTimeMillis() + ALARM_PAUSE_FACTOR * context.layout.getScanPauseMillis();
    }

    /** Saves time: false if the binomial log likelihood ratio is under half of what {@code level} needs. */
    private static boolean isWorthComputing(double canaryCount, double controlCount, double canaryShare, double level) {
        double expectedCount = (canaryCount + controlCount) * canaryShare;
        return canaryCount > expectedCount
                && canaryCount * Math.log(canaryCount / expectedCount)
                                + (controlCount > 0
                                        ? controlCount
                                                * Math.log(controlCount / (canaryCount + controlCount - expectedCount))
                                        : 0)
                        >= -Math.log(level) / 2;
    }

    private double computePValue(ScopeTest test, long startMillis, double toleratedRatio, RandomGenerator random) {
        int[] counts = new int[period.getDraw().getDrawnCount()];
        listEvents(test.metric, startMillis).forEach(event -> counts[event.row()]++);
        double[] seconds = readWorkingSeconds(startMillis);
        CountSample sample = new CountSample(
                period,
                test.metric,
                context.selectTested(test.scope),
                row -> counts[row],
                row -> period.getDebouncedRate(test.metric, row) * seconds[row]);
        sample.cancelRatio(toleratedRatio, random);
        sample.equalizeWork(period.compareExposure(test.metric, origin, row -> seconds[row]), random);
        return sample.computePValue(1, omittedRows::get);
    }

    /** Thins the arms like a look. Each event takes one random number, so that a later computation continues the same bet. */
    private double computeLogPayoff(ScopeTest test, long startMillis, double ratio) {
        if (startMillis < context.eventLog.getCompleteSinceMillis(test.metric)) {
            return 0;
        }
        double[] seconds = readWorkingSeconds(startMillis);
        Period.ExposureRatios exposure = period.compareExposure(test.metric, origin, row -> seconds[row]);
        double toleratedRatio = Tolerances.getToleratedRatio(context.layout.getMetric(test.metric));
        RandomGenerator random = context.createLookRandom(startMillis - 1, test.scope, test.metric);
        FirstEventBet bet = new FirstEventBet(period.getDraw(), omittedRows, ratio);
        double logPayoff = 0;
        for (Event event : listEvents(test.metric, startMillis)) {
            int cohort = period.getDraw().getCohorts()[event.row()];
            boolean canary = period.getDraw().isCanary(event.row());
            if (random.nextDouble() < exposure.getKeptShare(canary) / (canary ? Math.max(1, toleratedRatio) : 1)
                    && context.layout.isMember(cohort, test.scope)
                    && !context.assignments.isExcluded(cohort)) {
                logPayoff = bet.addEvent(event.row());
            }
        }
        return logPayoff;
    }

    /** Returns the tested events since {@code startMillis}, oldest first. */
    private Deque<Event> listEvents(int metric, long startMillis) {
        Deque<Event> events = new ArrayDeque<>();
        context.eventLog.visitEvents(metric, startMillis, (timeMillis, cohort, flags) -> {
            if (isTested(rowsByCohort[cohort], (flags & EventLog.IN_WASHOUT) != 0)) {
                events.addFirst(new Event(timeMillis, rowsByCohort[cohort]));
            }
        });
        return events;
    }

    private boolean isTested(int row, boolean inWashout) {
        return row >= 0
                && !omittedRows.get(row)
                && !(inWashout && period.getDraw().isCanary(row));
    }

    private double[] readWorkingSeconds(long startMillis) {
        WorkLog.Interval interval = context.workLog.getInterval(startMillis);
        double[] seconds = new double[period.getDraw().getDrawnCount()];
        for (int row = 0; row < seconds.length; row++) {
            seconds[row] = omittedRows.get(row)
                    ? 0
                    : interval.getWorkingSeconds(period.getDraw().getCohorts()[row]);
        }
        return seconds;
    }
}
