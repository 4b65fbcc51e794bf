package dev.koru.gate.scheduler;

import dev.koru.count.MetricSums;
import dev.koru.count.RobotGauge;
import dev.koru.gate.design.Tolerances;
import dev.koru.gate.detector.incident.Signals;
import dev.koru.gate.experiment.StoppedPeriod;
import dev.koru.gate.state.EventLog;
import dev.koru.gate.state.RolloutContext;
import dev.koru.protocol.wire.MetricDefinition;
import java.util.OptionalInt;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Feeds one cohort's events to its {@link StoppedPeriod}. Both arms start to count at the same time after the draw. Everything
 * else that differs between them omits events on the candidate, so slow switches, late reports and more work can only favor it.
 */
final class CohortPeriod {
    private static final double MIN_ATTEMPT_COUNT = 20;
    private static final double ATTEMPT_TOLERANCE = 1.1;

    final int cohort;
    final boolean onCandidate;
    final StoppedPeriod bet;

    private final RolloutContext context;
    private final boolean countsRepeats;
    private final long drawMillis;
    private final long countStartMillis;
    private final long warmUpEndMillis;
    private final int workingCount;
    private final double startSiteLevel;
    private final BurstTest burstTest;

    // By incident metric, the cohort's attempts before the draw: in all, and lately per second.
    private final double[] startAttemptCounts;
    private final double[] attemptRates;

    private OptionalInt floodingMetric = OptionalInt.empty();
    private long tickMillis;
    private double expectedCount;

    CohortPeriod(
            RolloutContext context,
            Signals signals,
            int cohort,
            boolean onCandidate,
            boolean countsRepeats,
            double siteLevel,
            StoppedPeriod bet) {
        startSiteLevel = siteLevel;
        this.context = context;
        this.cohort = cohort;
        this.onCandidate = onCandidate;
        this.countsRepeats = countsRepeats;
        this.bet = bet;
        drawMillis = context.getTimeMillis();
        countStartMillis = drawMillis + getWashoutMillis(context);
        tickMillis = countStartMillis;
        long warmUpMillis = context.layout.getSpec().getWarmUpMillis();
        warmUpEndMillis = warmUpMillis == 0 ? 0 : drawMillis + context.switchTimer.getSwitchMillis() + warmUpMillis;
        workingCount = context.observations.getWorkingCount(cohort);
        burstTest = new BurstTest(context, signals, cohort, onCandidate);
        MetricSums sums = context.observations.getSums(cohort);
        int[] metricIds = IntStream.range(0, context.layout.getIncidentMetricCount())
                .map(context.layout::getMetricId)
                .toArray();
        startAttemptCounts =
                IntStream.of(metricIds).mapToDouble(sums::getDenominator).toArray();
        attemptRates = IntStream.of(metricIds)
                .mapToDouble(metricId -> sums.getRecentDenominator(metricId) * 1000 / MetricSums.RECENT_MILLIS)
                .toArray();
    }

    /** Returns the time from a probe's switch until its cohort's events count. */
    static long getWashoutMillis(RolloutContext context) {
        return context.switchTimer.getSwitchMillis() + context.assignments.getProbeWashoutMillis();
    }

    /**
     * Adds an entry of the {@link EventLog}. The baseline stays that of the draw, because a later one has learned from this cohort only if
     * it is on the old model.
     */
    void addEvent(int metric, long timeMillis, int flags, double siteLevel, RandomGenerator random) {
        if ((countsRepeats || (flags & EventLog.REPEAT) == 0)
                && (!onCandidate
                        || ((flags & (EventLog.ON_CANDIDATE | EventLog.IN_WASHOUT)) == EventLog.ON_CANDIDATE
                                && random.nextDouble()
                                                * Math.max(1, computeExposureRatio(metric))
                                                * Tolerances.getToleratedRatio(context.layout.getMetric(metric))
                                        < 1))) {
            bet.addEvent(
                    (double) (timeMillis - countStartMillis) / 1000,
                    bet.getRate()
                            * siteLevel
                            / startSiteLevel
                            * context.observations.getWorkingCount(cohort)
                            / workingCount);
        }
    }

    /** Returns whether the period has stopped. */
    boolean advanceTime() {
        long nowMillis = context.getTimeMillis();
        if (nowMillis < warmUpEndMillis || (onCandidate && context.assignments.isWarmingUp(cohort))) {
            burstTest.restartWindow();
        }
        floodingMetric = burstTest.findFloodingMetric();
        floodingMetric.ifPresent(metric -> bet.markFlooded((double) (nowMillis - countStartMillis) / 1000));
        if (onCandidate && nowMillis > tickMillis) {
            int countedRobots = context.assignments.isInWashout(cohort)
                    ? 0
                    : Math.min(
                            workingCount,
                            context.observations.getCandidate(cohort).getRobotCount(RobotGauge.WORKING));
            expectedCount += bet.getRate() * countedRobots / workingCount * (double) (nowMillis - tickMillis) / 1000;
            tickMillis = nowMillis;
        }
        return bet.hasStopped((double) (nowMillis - countStartMillis) / 1000);
    }

    OptionalInt getFloodingMetric() {
        return floodingMetric;
    }

    /** Returns the events that a harmless candidate would have had. Robots that did not run it add none. */
    double getExpectedCount() {
        return expectedCount;
    }

    /** Returns how much more the robots work, or attempt, than before the draw. That excuses as many more events. */
    private double computeExposureRatio(int metric) {
        double workRatio = (double) context.observations.getWorkingCount(cohort) / workingCount;
        double usualCount = attemptRates[metric] * (double) (context.getTimeMillis() - drawMillis) / 1000;
        if (context.layout.getMetric(metric).getKind() != MetricDefinition.Kind.KIND_FAILURES
                || usualCount < MIN_ATTEMPT_COUNT) {
            return workRatio;
        }
        double attemptCount = context.observations.getSums(cohort).getDenominator(context.layout.getMetricId(metric))
                - startAttemptCounts[metric];
        return Math.max(workRatio, attemptCount / usualCount / ATTEMPT_TOLERANCE);
    }
}
