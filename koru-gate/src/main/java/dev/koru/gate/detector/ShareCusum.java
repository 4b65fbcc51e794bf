package dev.koru.gate.detector;

/**
 * A CUSUM test that some events have ten times their usual share of a reference stream that includes them. Whatever
 * raises the whole stream cancels out, so unlike {@link Cusum} it needs no allowance for shocks.
 */
public final class ShareCusum {
    public static final double NULL_RATIO = 2;
    public static final double RATIO = 10;
    private static final double EVENT_SCORE = Math.log(RATIO / NULL_RATIO);

    private float score;
    private int eventCount;
    private float expectedCount;
    private long startMillis;
    private int lastReferenceCount;

    /**
     * Adds an event and returns the score.
     *
     * @param referenceCount the events of the reference stream so far, this one included
     * @param usualShare the share of them that is expected to be tested events
     */
    public double addEvent(int referenceCount, double usualShare, long nowMillis) {
        int otherCount = referenceCount - lastReferenceCount - 1;
        lastReferenceCount = referenceCount;
        double share = Math.min(0.99, usualShare);
        double cost = Math.log((1 + (RATIO - 1) * share) / (1 + (NULL_RATIO - 1) * share));
        score -= (float) (otherCount * cost);
        expectedCount += (float) (otherCount * share / (1 - share));
        if (score <= 0) {
            resetScore();
            startMillis = nowMillis;
        }
        score += (float) (EVENT_SCORE - cost);
        eventCount++;
        return score;
    }

    public long getStartMillis() {
        return startMillis;
    }

    public void resetScore() {
        score = 0;
        eventCount = 0;
        expectedCount = 0;
    }

    /** Returns the number of events since the score was last 0. */
    public int getEventCount() {
        return eventCount;
    }

    /** Returns what the other events predict for those, but no less than the tested ratio implies. */
    public double getExpectedCount() {
        return Math.max(expectedCount, eventCount / RATIO);
    }
}
