package dev.koru.gate.monitor;

import dev.koru.gate.Metric;
import dev.koru.gate.proto.CohortDay;
import dev.koru.gate.proto.CohortSnapshot;
import dev.koru.gate.proto.Excursion;
import dev.koru.gate.stats.Bets;
import dev.koru.gate.stats.CohortBets;
import java.util.Arrays;

/**
 * A permanent A/A test of one cohort against the rest of its site. Its daily peaks show how much evidence of harm
 * local problems produce without any change of model, and its pair counts show how much events cluster.
 */
final class ExcursionTracker {
    /** The margins are wider than a typical cohort test's, so that the peaks measure bursts and not drift. */
    private static final Bets BETS = CohortBets.createBets(1e-5, 0.03);

    private static final double MIN_RECORDED_PEAK = StrictMath.exp(CohortBets.MIN_RECORDED_EXCURSION);

    /** Limits the noise from a cohort that has most of its site's events. */
    private static final double MIN_OTHER_SHARE = 0.25;

    /** Indexed by {@code metric * CohortBets.COUNT + bet}. */
    private final double[] excursions = new double[Metric.COUNT * CohortBets.COUNT];

    private final double[] peaks = new double[excursions.length];
    private final double[] excessPairCounts = new double[Metric.COUNT];
    private boolean tested;

    /** Scores an event at the site, while {@code restingCount} robots of the cohort have had one recently. */
    void addEvent(Metric metric, boolean onCohort, double share, int restingCount) {
        tested = true;
        excessPairCounts[metric.ordinal()] +=
                restingCount * ((onCohort ? 1 : 0) - share) / Math.max(MIN_OTHER_SHARE, 1 - share);
        for (int bet = 0; bet < CohortBets.COUNT; bet++) {
            int index = metric.ordinal() * CohortBets.COUNT + bet;
            excursions[index] = Bets.extendExcursion(excursions[index], BETS.computeFactor(bet, onCohort, share));
            if (excursions[index] > MIN_RECORDED_PEAK) {
                peaks[index] = Math.max(peaks[index], excursions[index]);
            }
        }
    }

    void recordResults(CohortDay.Builder day) {
        if (!tested) {
            return;
        }
        day.setTested(true);
        Arrays.stream(excessPairCounts).forEach(count -> day.addExcessPairCounts((float) count));
        for (int index = 0; index < peaks.length; index++) {
            if (peaks[index] > 0) {
                day.addExcursions(Excursion.newBuilder()
                        .setMetric(index / CohortBets.COUNT)
                        .setBet(index % CohortBets.COUNT)
                        .setLogRatio((float) StrictMath.log(peaks[index]))
                        .build());
            }
        }
    }

    void startDay() {
        Arrays.fill(excursions, 0);
        Arrays.fill(peaks, 0);
        Arrays.fill(excessPairCounts, 0);
        tested = false;
    }

    void saveState(CohortSnapshot.Builder state) {
        Arrays.stream(excursions).forEach(state::addExcursions);
        Arrays.stream(peaks).forEach(state::addExcursionPeaks);
        Arrays.stream(excessPairCounts).forEach(state::addExcessPairCounts);
        state.setTested(tested);
    }

    void restoreState(CohortSnapshot state) {
        Arrays.setAll(excursions, state::getExcursions);
        Arrays.setAll(peaks, state::getExcursionPeaks);
        Arrays.setAll(excessPairCounts, state::getExcessPairCounts);
        tested = state.getTested();
    }
}
