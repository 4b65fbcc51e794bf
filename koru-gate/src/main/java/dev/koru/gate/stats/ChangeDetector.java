package dev.koru.gate.stats;

import dev.koru.gate.proto.DetectorState;

/**
 * Detects harm that starts at an unknown time: a sum of bets restarted at every instant (Shin, Ramdas and Rinaldo,
 * "E-detectors"). The restarts share a finite budget, so the sum of the bets' weights bounds the probability of ever
 * raising a false alarm. An alarm is permanent. Not thread-safe.
 */
public final class ChangeDetector {
    private static final double WARNING_WEALTH = 0.05;
    private static final long WARNING_MILLIS = 60_000;
    /** Keeps the wealth finite, and lets a warning end soon after its cause. */
    private static final double MAX_WEALTH = 100;

    private static final double MAX_SCORE = 100;
    private static final double MAX_PROGRESS_WITHOUT_ALARM = 0.99;

    /** The prior of the onset: at the start of the stage, or after minutes, or after hours. The shares sum to 1. */
    private static final double IMMEDIATE_ONSET_SHARE = 0.65;

    private static final double[] LATE_ONSET_SHARES = {0.175, 0.175};
    private static final double[] LATE_ONSET_MEDIAN_MILLIS = {120_000, 14_400_000};

    private final double[] wealth;
    private final double[] excursions;
    private Bets bets;
    private double releasedBudget;
    private boolean alarm;
    private long warningUntilMillis;

    public ChangeDetector(Bets bets) {
        this.bets = bets;
        this.wealth = new double[bets.getCount()];
        this.excursions = new double[bets.getCount()];
    }

    /** Returns the share of a stage's error budget that is assigned to onsets up to {@code elapsedMillis}. */
    public static double computeReleasedBudget(long elapsedMillis) {
        double budget = IMMEDIATE_ONSET_SHARE;
        for (int i = 0; i < LATE_ONSET_SHARES.length; i++) {
            budget += LATE_ONSET_SHARES[i] * elapsedMillis / (elapsedMillis + LATE_ONSET_MEDIAN_MILLIS[i]);
        }
        return budget;
    }

    /** Replaces the bets by others with the same weights. The wealth, the budget and the clock continue. */
    public void setBets(Bets newBets) {
        bets = newBets;
    }

    /** Starts the budget and the clock of a new stage. The wealth is kept. */
    public void startStage(Bets stageBets) {
        bets = stageBets;
        releasedBudget = 0;
        warningUntilMillis = 0;
    }

    /** Scores one event. Uses only basic arithmetic, so the result is identical on every replica. */
    public void addEvent(long elapsedMillis, boolean onCanary, double canaryShare) {
        releaseBudget(elapsedMillis);
        for (int bet = 0; bet < wealth.length; bet++) {
            double factor = bets.computeFactor(bet, onCanary, canaryShare);
            wealth[bet] *= factor;
            excursions[bet] = Bets.extendExcursion(excursions[bet], factor);
        }
        checkThresholds(elapsedMillis);
    }

    /** Adds the log likelihood ratios of a batch of events, by bet. */
    public void addScores(long elapsedMillis, double[] scores) {
        releaseBudget(elapsedMillis);
        for (int bet = 0; bet < wealth.length; bet++) {
            wealth[bet] *= Math.exp(Math.min(MAX_SCORE, scores[bet]));
        }
        checkThresholds(elapsedMillis);
    }

    /** Raises the alarm on evidence from outside the bets. */
    public void raiseAlarm() {
        alarm = true;
    }

    public boolean hasAlarm() {
        return alarm;
    }

    /** Returns whether the wealth was near the threshold in the minute before {@code elapsedMillis}. */
    public boolean hasWarning(long elapsedMillis) {
        return elapsedMillis < warningUntilMillis;
    }

    /** Returns the largest current excursion of any bet. Only {@link #addEvent} tracks excursions. */
    public double getMaxExcursion() {
        double max = 0;
        for (double excursion : excursions) {
            max = Math.max(max, excursion);
        }
        return max;
    }

    /** Returns the rate ratio, relative to its null, of the bet with the most wealth. */
    public double findLeadingEffect() {
        int leader = 0;
        for (int bet = 1; bet < wealth.length; bet++) {
            leader = wealth[bet] > wealth[leader] ? bet : leader;
        }
        return StrictMath.exp(bets.getLogEffect(leader));
    }

    public Bets getBets() {
        return bets;
    }

    /** Returns a value in [0, 1]; see {@link Bets#computeProgress}. */
    public double computeProgress() {
        return alarm ? 1 : Math.min(MAX_PROGRESS_WITHOUT_ALARM, bets.computeProgress(sumWealth()));
    }

    public DetectorState saveState() {
        DetectorState.Builder state = DetectorState.newBuilder()
                .setReleasedBudget(releasedBudget)
                .setAlarm(alarm)
                .setWarningUntilMillis(warningUntilMillis);
        for (int bet = 0; bet < wealth.length; bet++) {
            state.addWealth(wealth[bet]).addExcursions(excursions[bet]);
        }
        return state.build();
    }

    public void restoreState(DetectorState state) {
        for (int bet = 0; bet < wealth.length; bet++) {
            wealth[bet] = state.getWealth(bet);
            excursions[bet] = state.getExcursions(bet);
        }
        releasedBudget = state.getReleasedBudget();
        alarm = state.getAlarm();
        warningUntilMillis = state.getWarningUntilMillis();
    }

    private void releaseBudget(long elapsedMillis) {
        double budget = Math.max(releasedBudget, computeReleasedBudget(elapsedMillis));
        for (int bet = 0; bet < wealth.length; bet++) {
            wealth[bet] = Math.min(MAX_WEALTH, wealth[bet]) + (budget - releasedBudget) * bets.getWeight(bet);
        }
        releasedBudget = budget;
    }

    private void checkThresholds(long elapsedMillis) {
        if (sumWealth() < WARNING_WEALTH) {
            return;
        }
        double total = 0;
        for (int bet = 0; bet < wealth.length; bet++) {
            double minExcursion = bets.computeMinExcursion(bet, elapsedMillis);
            total += minExcursion > 0 ? Math.min(wealth[bet], excursions[bet] / minExcursion) : wealth[bet];
        }
        if (total >= WARNING_WEALTH) {
            warningUntilMillis = elapsedMillis + WARNING_MILLIS;
            alarm |= total >= 1;
        }
    }

    private double sumWealth() {
        double total = 0;
        for (double value : wealth) {
            total += value;
        }
        return total;
    }
}
