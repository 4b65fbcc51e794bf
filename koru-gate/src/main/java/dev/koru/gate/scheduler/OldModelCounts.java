package dev.koru.gate.scheduler;

import dev.koru.count.RobotGauge;
import dev.koru.gate.detector.incident.FloodRule;
import dev.koru.gate.detector.incident.PosteriorDetector;
import dev.koru.gate.proto.SequentialRecord;
import dev.koru.gate.state.EventLog;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.step.Decision;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** Tests whether the rise of a {@link SequentialProbe} continues on the old model, with Wald's sequential test against the expected rate. */
final class OldModelCounts {
    static final double CONTINUED_RATIO = 3;
    private static final double MIN_CONTINUED_RATIO = 2;
    static final double MIN_SCORE = -20;

    // The scores from which the rise has ended or continues, in a scope without events.
    private static final double ENDED_SCORE = 1.5;
    private static final double CONTINUED_SCORE = 3;

    /** Both grow with the logarithm of the events that the scope expects in this time, because its evidence is cheap. */
    private static final double SIZE_SECONDS = 300;

    // The level forgets by a factor of e once both this time has passed and this many events were expected.
    private static final double MEMORY_SECONDS = 120;
    private static final double MEMORY_EVENT_COUNT = 15;
    private static final double PRIOR_EVENT_COUNT = 10;

    private static final double REPEAT_MEMORY_SECONDS = 900;

    // The rates are summed at this interval, which grows by as much for each multiple of this many cohorts.
    private static final long SUM_INTERVAL_MILLIS = 5000;
    private static final int COHORTS_PER_INTERVAL = 2000;

    /** A cohort's recent events that the distinct filter dropped. */
    private record Repeats(double count, double timeSeconds) {
        double getCount(double nowSeconds) {
            return count * Math.exp((timeSeconds - nowSeconds) / REPEAT_MEMORY_SECONDS);
        }
    }

    private final SequentialProbe probe;
    private final RolloutContext context;
    private final PosteriorDetector detector;
    private final SequentialRecord.Builder record;
    private final BitSet countedCohorts = new BitSet();
    private final Map<Integer, Repeats> repeatsByCohort = new HashMap<>();
    // By index in the probe's metrics: the recent counted events, their expected number, and their expected share.
    private final double[] metricCounts;
    private final double[] metricExpectedCounts;
    private final double[] metricShares;

    private double countedRate;
    private double scopeRate;
    private boolean flooded;
    private long tickMillis;
    private long nextSumMillis;

    OldModelCounts(SequentialProbe probe, PosteriorDetector detector) {
        this.probe = probe;
        this.detector = detector;
        context = probe.context;
        record = probe.state.getSequentialBuilder();
        metricCounts = new double[probe.getMetrics().length];
        metricExpectedCounts = new double[metricCounts.length];
        metricShares = new double[metricCounts.length];
    }

    /** Adds an entry of the {@link EventLog} for the probe's metric at {@code index}. */
    void addEvent(int index, int cohort, int flags) {
        if (!countedCohorts.get(cohort) || (flags & EventLog.ON_CANDIDATE) != 0) {
            return;
        }
        if ((flags & EventLog.COUNTED) != 0) {
            metricCounts[index]++;
            record.setOldCount(record.getOldCount() + 1)
                    .setContinuationScore(record.getContinuationScore() + Math.log(getContinuedRatio()));
        } else {
            repeatsByCohort.put(cohort, new Repeats(countRepeats(cohort) + 1, context.getTimeSeconds()));
        }
    }

    /** Must follow the events of the same time. Returns whether it has read the cohorts again. */
    boolean advanceTime(Decision decision) {
        long nowMillis = context.getTimeMillis();
        double seconds = (double) (nowMillis - tickMillis) / 1000;
        double expectedCount = countedRate * seconds;
        double retention = Math.exp(-Math.min(seconds / MEMORY_SECONDS, expectedCount / MEMORY_EVENT_COUNT));
        record.setContinuationScore(
                        Math.max(MIN_SCORE, record.getContinuationScore() - (getContinuedRatio() - 1) * expectedCount))
                .setOldCount(retention * record.getOldCount())
                .setOldExpectedCount(retention * (record.getOldExpectedCount() + expectedCount));
        for (int index = 0; index < metricCounts.length; index++) {
            metricCounts[index] *= retention;
            metricExpectedCounts[index] =
                    retention * (metricExpectedCounts[index] + metricShares[index] * expectedCount);
        }
        tickMillis = nowMillis;
        if (nowMillis < nextSumMillis) {
            return false;
        }
        nextSumMillis = nowMillis + SUM_INTERVAL_MILLIS * (1 + probe.state.getCohortsCount() / COHORTS_PER_INTERVAL);
        sumRates(decision);
        return true;
    }

    /** Returns whether {@code cohort} has been on the old model for its washout, and for as long as the rise outlasted the withdrawal. */
    boolean isSettled(int cohort) {
        return countedCohorts.get(cohort) && !context.assignments.isOnCandidate(cohort);
    }

    /** Returns whether most robots of {@code cohort} flood on the old model. */
    boolean isFlooding(int cohort) {
        int workingCount = context.observations.getWorkingCount(cohort);
        for (int metric : probe.getMetrics()) {
            if (2 * FloodRule.countFloodingRobots(context, cohort, metric, false) > workingCount) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether half of the robots are in cohorts that flood on the old model. The debounce makes their rate look low. */
    boolean isFlooded() {
        return flooded;
    }

    /** Returns whether a few robots of {@code cohort} have far more than their share of its events. */
    boolean hasFaultyRobots(int cohort) {
        double usualCount = detector.getRates().getRate(cohort, probe.getSignal())
                * (detector.getRates().getDebouncedRatio(cohort, probe.getSignal()) - 1)
                * context.observations.getWorkingCount(cohort)
                * REPEAT_MEMORY_SECONDS;
        return countRepeats(cohort) > 1.5 + usualCount + 2 * Math.sqrt(usualCount);
    }

    boolean hasEnded() {
        return !flooded && record.getContinuationScore() < -ENDED_SCORE - getSizeScore() / 2;
    }

    /** {@code margin} is added to the score that this takes. */
    boolean continues(double margin) {
        return flooded || record.getContinuationScore() > getContinuedScore() + margin;
    }

    /** Forgets the evidence beyond what shows that the rise continues, so that its end shows soon. */
    void limitScore() {
        record.setContinuationScore(Math.min(record.getContinuationScore(), getContinuedScore()));
    }

    /** Returns a margin, in nats, that grows with the events of the scope. */
    double getSizeScore() {
        return Math.log1p(scopeRate * SIZE_SECONDS);
    }

    /** Returns the recent events over their expected number. */
    double getLevel() {
        return (record.getOldCount() + 1) / (record.getOldExpectedCount() + 1);
    }

    /** Returns the same for the probe's metric at {@code index}. A probe of all metrics must not accept the rise of one for the others. */
    double getMetricLevel(int index) {
        return metricCounts.length == 1
                ? getLevel()
                : (metricCounts[index] + getLevel()) / (metricExpectedCounts[index] + 1);
    }

    /** Returns the level plus its standard error, or that of one metric less its standard error if that is higher. */
    double getUpperLevel() {
        return Math.max(
                getLevel() * (1 + 1 / Math.sqrt(record.getOldCount() + 1)),
                IntStream.range(0, metricCounts.length)
                        .mapToDouble(index -> getMetricLevel(index) * (1 - 1 / Math.sqrt(metricCounts[index] + 1)))
                        .max()
                        .orElseThrow());
    }

    /** Returns the same, nearer to 1 while there are few events. */
    double getShrunkLevel() {
        return (record.getOldCount() + PRIOR_EVENT_COUNT) / (record.getOldExpectedCount() + PRIOR_EVENT_COUNT);
    }

    /** Forgets the level, because the rise has ended. */
    void resetLevel() {
        record.clearOldCount().clearOldExpectedCount();
        Arrays.fill(metricCounts, 0);
        Arrays.fill(metricExpectedCounts, 0);
    }

    /** The tests of windows also find smaller rises, which are neither ended nor continued by CONTINUED_RATIO. */
    private double getContinuedRatio() {
        return record.getStartedByOdds()
                ? CONTINUED_RATIO
                : Math.max(MIN_CONTINUED_RATIO, Math.min(CONTINUED_RATIO, probe.state.getSuspectedRatio()));
    }

    private double getContinuedScore() {
        return Math.max(CONTINUED_SCORE, 2 + getSizeScore());
    }

    private double countRepeats(int cohort) {
        Repeats repeats = repeatsByCohort.get(cohort);
        return repeats == null ? 0 : repeats.getCount(context.getTimeSeconds());
    }

    private void sumRates(Decision decision) {
        long washoutMillis = CohortPeriod.getWashoutMillis(context);
        countedCohorts.clear();
        countedRate = 0;
        Arrays.fill(metricShares, 0);
        scopeRate = 0;
        int workingSum = 0;
        int floodingSum = 0;
        for (int cohort : probe.streamSample().toArray()) {
            double rate = detector.getRates().getRate(cohort, probe.getSignal());
            int workingCount = context.observations.getWorkingCount(cohort);
            scopeRate += rate * workingCount;
            long switchAgeMillis = context.assignments.getMillisSinceSwitch(cohort);
            boolean hasReturned = switchAgeMillis < context.getTimeMillis() - probe.state.getStartMillis();
            if (!context.assignments.isOnCandidate(cohort)
                    && switchAgeMillis
                            >= washoutMillis + (hasReturned && record.getProving() ? record.getCarryOverMillis() : 0)
                    && decision.hasFreshData(cohort)) {
                countedCohorts.set(cohort);
                for (int index = 0; index < metricShares.length; index++) {
                    metricShares[index] += context.offsets.getRate(probe.getMetrics()[index], cohort) * workingCount;
                }
                countedRate += rate
                        * Math.max(
                                0,
                                workingCount
                                        - context.observations
                                                .getCandidate(cohort)
                                                .getRobotCount(RobotGauge.WORKING));
                workingSum += workingCount;
                floodingSum += isFlooding(cohort) ? workingCount : 0;
            }
        }
        double totalRate = Arrays.stream(metricShares).sum() + Double.MIN_NORMAL;
        Arrays.setAll(metricShares, index -> metricShares[index] / totalRate);
        flooded = floodingSum > 0 && 2 * floodingSum >= workingSum;
    }
}
