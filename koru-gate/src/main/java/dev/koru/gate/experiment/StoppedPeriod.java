package dev.koru.gate.experiment;

/**
 * The bet on one coin flip, which gave one cohort the candidate with {@code probability}. The period stops by a rule that reads
 * only event times. If the candidate changes nothing, those do not depend on the coin, so neither does the likelihood ratio L,
 * and the payoff L / (1 - p + pL) on the candidate and 1 / (1 - p + pL) on the old model has a mean of exactly 1. A wrong {@code
 * rate} or {@code ratio} costs only power. Times are seconds from the start of the counting.
 */
public final class StoppedPeriod {
    /** A harmed scope can have a spared cohort, or a wrong baseline. This bounds the loss of one period. */
    private static final double UNHARMED_PROBABILITY = 0.04;

    private static final double MAX_LOG_RATIO = Math.log(1000);
    private static final double FLOOD_LOG_RATIO = Math.log(100);

    // The likelihood ratios of a period whose change point test has stopped it, and of one that has timed out.
    private static final double CHANGE_LOG_RATIO = Math.log(8);
    private static final double NO_CHANGE_LOG_RATIO = Math.log(0.2);

    // Before the expected change, a stop is mostly due to a shock. It needs a higher score, and has a lower ratio.
    private static final double EARLY_CHANGE_LOG_RATIO = Math.log(1.5);
    private static final double EARLY_THRESHOLD_INCREASE = 5;

    /** The ratio against which the change point test is most sensitive. */
    private static final double CHANGE_RATIO = 4;

    private final double probability;
    private final double rate;
    private final double ratio;
    private final int eventLimit;
    private final double changeThreshold;
    private final double changeSeconds;
    private final double timeoutSeconds;
    private double upperLogRatio = Double.POSITIVE_INFINITY;
    private double lowerLogRatio = Double.NEGATIVE_INFINITY;
    private int eventCount;
    private double changeScore;
    private double lastEventSeconds;
    private boolean flooded;
    private double floodSeconds;

    private StoppedPeriod(
            double probability,
            double rate,
            double ratio,
            int eventLimit,
            double changeThreshold,
            double changeSeconds,
            double timeoutSeconds) {
        this.changeSeconds = changeSeconds;
        this.probability = probability;
        this.rate = rate;
        this.ratio = ratio;
        this.eventLimit = eventLimit;
        this.changeThreshold = changeThreshold;
        this.timeoutSeconds = timeoutSeconds;
    }

    /** Creates a period that stops at event number {@code eventLimit}, and tests {@code ratio} times {@code rate} events per second. */
    public static StoppedPeriod ofEventLimit(
            double probability, double rate, double ratio, int eventLimit, double timeoutSeconds) {
        return new StoppedPeriod(probability, rate, ratio, eventLimit, Double.POSITIVE_INFINITY, 0, timeoutSeconds);
    }

    /** Creates a period that stops when a CUSUM test finds a rise at any time. The rise is expected after {@code changeSeconds}. */
    public static StoppedPeriod ofChangePoint(
            double probability, double rate, double changeSeconds, double timeoutSeconds) {
        return new StoppedPeriod(
                probability,
                rate,
                CHANGE_RATIO,
                Integer.MAX_VALUE,
                4 + 0.75 * Math.log1p(rate * (timeoutSeconds - changeSeconds)),
                changeSeconds,
                timeoutSeconds);
    }

    /** Also stops the period when its log likelihood ratio leaves these bounds, as Wald's test does. Must precede the first event. */
    public StoppedPeriod limitLogRatio(double lower, double upper) {
        lowerLogRatio = lower;
        upperLogRatio = upper;
        return this;
    }

    public double getProbability() {
        return probability;
    }

    public double getRate() {
        return rate;
    }

    public int getEventCount() {
        return eventCount;
    }

    /** Has no effect once the period has stopped. The change point test compares with {@code currentRate} events per second. */
    public void addEvent(double seconds, double currentRate) {
        if (seconds > 0 && !hasStopped(seconds)) {
            eventCount++;
            changeScore = Math.max(0, changeScore - (ratio - 1) * currentRate * Math.max(0, seconds - lastEventSeconds))
                    + Math.log(ratio);
            lastEventSeconds = Math.max(lastEventSeconds, seconds);
        }
    }

    /** Stops the period, also before the counting has started. */
    public void markFlooded(double seconds) {
        flooded = true;
        floodSeconds = seconds;
    }

    public boolean hasStopped(double seconds) {
        return hasStoppedEarly() || seconds > computeQuietEndSeconds();
    }

    /** Returns the log payoff, as if no further event occurred before the timeout. */
    public double computeLogPayoff(boolean onCandidate) {
        double logRatio = computeLogRatio();
        return (onCandidate ? logRatio : 0) - Math.log1p(probability * Math.expm1(logRatio));
    }

    private boolean hasStoppedEarly() {
        return flooded
                || eventCount >= eventLimit
                || computePoissonLogRatio(lastEventSeconds) >= upperLogRatio
                || changeScore >= changeThreshold + (lastEventSeconds < changeSeconds ? EARLY_THRESHOLD_INCREASE : 0);
    }

    /** Returns the time at which the period stops if it has no further event. */
    private double computeQuietEndSeconds() {
        return Math.min(timeoutSeconds, (eventCount * Math.log(ratio) - lowerLogRatio) / ((ratio - 1) * rate));
    }

    private double computePoissonLogRatio(double seconds) {
        return eventCount * Math.log(ratio) - (ratio - 1) * rate * seconds;
    }

    private double computeLogRatio() {
        if (eventLimit == Integer.MAX_VALUE) {
            if (!hasStoppedEarly()) {
                return NO_CHANGE_LOG_RATIO;
            }
            return (flooded ? floodSeconds : lastEventSeconds) < changeSeconds
                    ? EARLY_CHANGE_LOG_RATIO
                    : CHANGE_LOG_RATIO;
        }
        if (flooded) {
            return FLOOD_LOG_RATIO;
        }
        double seconds = hasStoppedEarly() ? lastEventSeconds : computeQuietEndSeconds();
        double logRatio = Math.min(MAX_LOG_RATIO, computePoissonLogRatio(seconds));
        return Math.log(UNHARMED_PROBABILITY + (1 - UNHARMED_PROBABILITY) * Math.exp(logRatio));
    }
}
