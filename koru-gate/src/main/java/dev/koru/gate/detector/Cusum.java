package dev.koru.gate.detector;

/**
 * A CUSUM test (Page, 1954) of a Poisson rate against twice that rate: each event adds ln 2, and the score drains at the
 * lower rate. It is drained lazily. Times are in seconds.
 */
public final class Cusum {
    public static final double THRESHOLD = 12;
    static final double EVENT_SCORE = Math.log(2);

    private float score;

    private float drainRate;
    private int eventCount;
    private double updatedSeconds;
    private double startSeconds;

    // The highest drain rates of the current and of the previous second.
    private float peakDrainRate;
    private float previousPeakDrainRate;

    /** Drains up to {@code nowSeconds}, and returns whether the score is 0. */
    public boolean advanceTime(double nowSeconds) {
        double seconds = nowSeconds - updatedSeconds;
        drainScore(drainRate * seconds + (getRecentDrainRate() - drainRate) * Math.min(1, seconds));
        if ((long) nowSeconds != (long) updatedSeconds) {
            previousPeakDrainRate = seconds > 2 ? drainRate : peakDrainRate;
            peakDrainRate = drainRate;
        }
        updatedSeconds = nowSeconds;
        return score == 0;
    }

    public void addEvent(double nowSeconds) {
        if (advanceTime(nowSeconds)) {
            startSeconds = nowSeconds;
            eventCount = 0;
        }
        score += (float) EVENT_SCORE;
        eventCount++;
    }

    public void drainScore(double amount) {
        score = amount < score ? (float) (score - amount) : 0;
    }

    public void resetScore() {
        score = 0;
    }

    /** Drains at the previous rate first. Otherwise a fall in exposure would cause an alarm. */
    public void setDrainRate(double newDrainRate, double nowSeconds) {
        advanceTime(nowSeconds);
        peakDrainRate = Math.max(peakDrainRate, (float) newDrainRate);
        drainRate = (float) newDrainRate;
    }

    public double getDrainRate() {
        return drainRate;
    }

    /** Returns the score at the last update, less a second's drain, because a summary brings a second's events at once. */
    public double getScore() {
        return score - getRecentDrainRate();
    }

    /** Returns the score at the last update. */
    public double getRawScore() {
        return score;
    }

    /** When robots leave the candidate, their last events arrive with or after the news that they have left. */
    private float getRecentDrainRate() {
        return Math.max(peakDrainRate, previousPeakDrainRate);
    }

    /** Returns the number of events since the score was last 0. */
    public int getEventCount() {
        return eventCount;
    }

    /** Returns the time that those events cover. */
    public double getDurationSeconds() {
        return updatedSeconds - startSeconds + 1;
    }
}
