package dev.koru.gate.stats;

/**
 * The rollback bets of a single cohort. The history records excursions by index of these bets, so changing their effects
 * requires a new stored format.
 */
public final class CohortBets {
    public static final int COUNT = 4;
    /** The history omits excursions below this log likelihood ratio, which chance alone reaches every few days. */
    public static final double MIN_RECORDED_EXCURSION = 7;

    private static final double[] COHORT_LOG_EFFECTS = {0.65, 1.1, 2.1, 3.0};
    private static final double[] COHORT_PRIORS = {0.3, 0.35, 0.33, 0.02};

    private CohortBets() {}

    public static Bets createBets(double level, double variance) {
        return Bets.create(1, COHORT_LOG_EFFECTS, COHORT_PRIORS, level, Bets.ROLLBACK_MARGIN_SCALE * variance);
    }
}
