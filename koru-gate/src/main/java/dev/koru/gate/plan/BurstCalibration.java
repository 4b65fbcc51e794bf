package dev.koru.gate.plan;

import dev.koru.gate.Metric;
import dev.koru.gate.history.FleetHistory;
import dev.koru.gate.history.HistoryTotals;
import dev.koru.gate.proto.Calibration;
import dev.koru.gate.proto.CohortDay;
import dev.koru.gate.proto.Excursion;
import dev.koru.gate.stats.Bets;
import dev.koru.gate.stats.CohortBets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Calibrates the tests for local bursts, from the A/A tests of the history. Pooled tests divide their scores by the
 * dispersion. Cohort tests require an excursion beyond an exponential tail that is fitted to the largest past ones.
 */
final class BurstCalibration {
    private static final int TAIL_SAMPLE_SIZE = 30;
    /** The largest excursions are censored, so that one extreme incident does not slow the tests for a week. */
    private static final int CENSORED_COUNT = 2;
    /** Fewer tested cohort-days may contain none of a kind of burst that matters. */
    private static final int MIN_TESTED_DAY_COUNT = 500;
    /** The size of the bursts that an uncalibrated test tolerates. */
    private static final double DEFAULT_FORGIVEN_EVENT_COUNT = 2;

    /** The level is spent over time with the density of a Lomax distribution, so it holds for a stage of any length. */
    private static final double SPENDING_SCALE_MILLIS = 1_200_000;

    private static final double SPENDING_SHAPE = 0.5;

    /** One burst tends to win several bets, so their error probabilities overlap. */
    private static final double BETS_PER_BURST = 3;

    /** Until there are this many tested events, each cohort is assumed to have a small blocked aisle every day. */
    private static final double PRIOR_EVENT_COUNT = 500;

    private static final double DEFAULT_PAIRS_PER_ROBOT_SECOND = 0.000002;
    private static final double MAX_DEFAULT_PAIRS_PER_EVENT = 0.15;

    private BurstCalibration() {}

    /** Fits the tails of the cohorts below and above the fleet's rate, whose debounce and bursts differ. */
    static void fitTails(List<List<CohortDay>> daysByCohort, Metric metric, Calibration.Builder calibration) {
        List<CohortDay> allDays = new ArrayList<>();
        List<CohortDay> lowRateDays = new ArrayList<>();
        List<CohortDay> highRateDays = new ArrayList<>();
        for (List<CohortDay> days : daysByCohort) {
            double rate = HistoryTotals.sumDays(days, metric).estimateRate(calibration.getFleetRate());
            List<CohortDay> testedDays =
                    days.stream().filter(CohortDay::getTested).toList();
            allDays.addAll(testedDays);
            (rate > calibration.getFleetRate() ? highRateDays : lowRateDays).addAll(testedDays);
        }
        boolean separate = Math.min(lowRateDays.size(), highRateDays.size()) >= MIN_TESTED_DAY_COUNT;
        calibration
                .setTestedDayCount(allDays.size())
                .addAllLowRateTails(fitGroup(separate ? lowRateDays : allDays, metric))
                .addAllHighRateTails(fitGroup(separate ? highRateDays : allDays, metric));
    }

    /** Estimates the variance of an event count over its mean. Each excess pair of events adds 2 to the variance. */
    static double estimateDispersion(List<List<CohortDay>> daysByCohort, Metric metric, double fleetRate) {
        double defaultPairsPerEvent = Math.min(MAX_DEFAULT_PAIRS_PER_EVENT, DEFAULT_PAIRS_PER_ROBOT_SECOND / fleetRate);
        double pairCount = PRIOR_EVENT_COUNT * defaultPairsPerEvent;
        double eventCount = PRIOR_EVENT_COUNT;
        for (List<CohortDay> days : daysByCohort) {
            for (CohortDay day : days) {
                if (day.getTested()) {
                    pairCount += day.getExcessPairCounts(metric.ordinal());
                    eventCount += (double) day.getEventCounts(metric.ordinal());
                }
            }
        }
        return 1 + 2 * Math.max(0, pairCount) / eventCount;
    }

    static boolean isCalibrated(Calibration calibration) {
        return calibration.getTestedDayCount() >= MIN_TESTED_DAY_COUNT;
    }

    /** Adds the minimum excursions to the bets of a cohort that has {@code cohortRate} events per robot-second. */
    static Bets requireExcursions(Bets bets, Calibration calibration, double cohortRate) {
        List<Calibration.Tail> tails = cohortRate > calibration.getFleetRate()
                ? calibration.getHighRateTailsList()
                : calibration.getLowRateTailsList();
        return bets.withExcursionFloor((bet, elapsedMillis) -> {
            double dailyLevel = BETS_PER_BURST
                    * bets.getWeight(bet)
                    * SPENDING_SHAPE
                    * FleetHistory.DAY_MILLIS
                    / SPENDING_SCALE_MILLIS
                    * StrictMath.pow(1 + elapsedMillis / SPENDING_SCALE_MILLIS, -1 - SPENDING_SHAPE);
            double logRatio = isCalibrated(calibration)
                    ? 0
                    : DEFAULT_FORGIVEN_EVENT_COUNT * bets.getLogEffect(bet) - StrictMath.log(bets.getWeight(bet));
            if (bet < tails.size()) {
                Calibration.Tail tail = tails.get(bet);
                double quantile = tail.getStart() + tail.getScale() * StrictMath.log(tail.getDailyRate() / dailyLevel);
                logRatio = Math.max(logRatio, quantile);
            }
            return StrictMath.exp(logRatio);
        });
    }

    /** Returns the probability, by the fitted tails, that a burst exceeds a minimum excursion in {@code elapsedMillis}. */
    static double estimateAlarmProbability(Bets bets, long elapsedMillis) {
        return BETS_PER_BURST
                * IntStream.range(0, bets.getCount())
                        .mapToDouble(bets::getWeight)
                        .max()
                        .orElse(0)
                * (1 - Math.pow(1 + elapsedMillis / SPENDING_SCALE_MILLIS, -SPENDING_SHAPE));
    }

    private static List<Calibration.Tail> fitGroup(List<CohortDay> days, Metric metric) {
        List<Excursion> excursions = days.stream()
                .flatMap(day -> day.getExcursionsList().stream())
                .filter(excursion -> excursion.getMetric() == metric.ordinal())
                .toList();
        return IntStream.range(0, days.isEmpty() ? 0 : CohortBets.COUNT)
                .mapToObj(bet -> fitTail(excursions, bet, days.size()))
                .toList();
    }

    private static Calibration.Tail fitTail(List<Excursion> excursions, int bet, int dayCount) {
        double[] peaks = excursions.stream()
                .filter(excursion -> excursion.getBet() == bet)
                .mapToDouble(Excursion::getLogRatio)
                .sorted()
                .toArray();
        int count = Math.min(TAIL_SAMPLE_SIZE, peaks.length);
        double start = count < peaks.length ? peaks[peaks.length - count - 1] : CohortBets.MIN_RECORDED_EXCURSION;
        int censoredCount = count == TAIL_SAMPLE_SIZE ? CENSORED_COUNT : 0;
        // One pseudo-observation with the scale of pure chance, which is 1.
        double totalExcess = 1;
        for (int i = peaks.length - count; i < peaks.length; i++) {
            totalExcess += peaks[Math.min(i, peaks.length - 1 - censoredCount)] - start;
        }
        return Calibration.Tail.newBuilder()
                .setStart(start)
                .setScale(Math.max(1, totalExcess / (count - censoredCount + 1)))
                .setDailyRate((count + 1.0) / dayCount)
                .build();
    }
}
