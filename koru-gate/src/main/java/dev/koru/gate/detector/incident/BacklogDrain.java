package dev.koru.gate.detector.incident;

import dev.koru.gate.detector.Cusum;

/**
 * Drains a {@link Cusum} for late working time, without repeating what the clock drained while that data was missing. A
 * gap is an interval of over a second without events. Times are in seconds.
 */
final class BacklogDrain {
    private static final double MIN_GAP_SECONDS = 1;

    /** The backlog of a gap arrives within this time of the event that ends it. */
    private static final double CREDIT_TIMEOUT_SECONDS = 2;

    private final Cusum cusum;
    private double lastEventSeconds;
    private double scoreBeforeGap;
    private double gapEndSeconds;

    /** The score that the latest gap drained, less what its backlog has used. */
    private double credit;

    BacklogDrain(Cusum cusum) {
        this.cusum = cusum;
    }

    /** Replaces {@link Cusum#addEvent}. */
    void addEvent(double nowSeconds) {
        if (isInGap(nowSeconds)) {
            cusum.advanceTime(nowSeconds);
            credit = scoreBeforeGap - cusum.getRawScore();
            gapEndSeconds = nowSeconds;
        }
        lastEventSeconds = nowSeconds;
        cusum.addEvent(nowSeconds);
        scoreBeforeGap = cusum.getRawScore();
    }

    /** Does nothing during a gap, which has no burst of events to offset. */
    void drainBacklog(double amount, double nowSeconds) {
        if (!isInGap(nowSeconds)) {
            double usedCredit = nowSeconds - gapEndSeconds < CREDIT_TIMEOUT_SECONDS ? Math.min(credit, amount) : 0;
            credit -= usedCredit;
            cusum.drainScore(amount - usedCredit);
            scoreBeforeGap = cusum.getRawScore();
        }
    }

    /** Replaces {@link Cusum#resetScore}. */
    void resetScore() {
        cusum.resetScore();
        scoreBeforeGap = 0;
    }

    private boolean isInGap(double nowSeconds) {
        return nowSeconds - lastEventSeconds > MIN_GAP_SECONDS;
    }
}
