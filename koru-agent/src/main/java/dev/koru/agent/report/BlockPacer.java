package dev.koru.agent.report;

import java.util.random.RandomGenerator;

/**
 * Limits a robot's raw reports to what its uplink carries without a queue, so that summaries and orders pass at once.
 *
 * <p>A thousand robots can share an uplink whose queue holds a fraction of a packet for each, so no window can do this. Each
 * sample of the queueing delay instead grants a budget: a rate times the elapsed time, reduced by that delay. The rate follows
 * the delay more slowly. Blocks that passed without a queue are replaced at once, so a few robots fill an idle uplink within round
 * trips. See journal/uplink-pacing.md.
 */
final class BlockPacer {
    private static final double TARGET_DELAY_MILLIS = 180;

    /** The budget falls from all to nothing between these delays. */
    private static final double FULL_BUDGET_DELAY_MILLIS = 50;

    private static final double NO_BUDGET_DELAY_MILLIS = 280;

    /** Two delays in a row above this mean that the summaries themselves fill the uplink. */
    private static final long SATURATED_DELAY_MILLIS = 300;

    private static final long MIN_SATURATED_MILLIS = 10_000;

    /** A longer delay means repeated retransmissions, which is the only signal from an uplink with a short queue. */
    private static final long LOSS_DELAY_MILLIS = 500;

    /** One such delay reaches every robot when an uplink stalls or loses capacity. A strong response would then idle the link. */
    private static final double FIRST_LOSS_FACTOR = 0.7;

    private static final double REPEATED_LOSS_FACTOR = 0.1;
    private static final long LOSS_MEMORY_MILLIS = 30_000;

    /** Granted at any delay, so that other traffic on the uplink cannot stop a robot's usual reports. */
    private static final double MIN_BYTES_PER_SECOND = 16;

    /** A whole site can return from an outage at once. */
    private static final double RESTART_BYTES_PER_SECOND = 250;

    /**
     * The least rate while a site's handshakes and repeated summaries fill the queue. They end by themselves, so they reduce only
     * the budget. A lower rate would leave the uplink idle afterwards.
     */
    private static final double RECOVERY_BYTES_PER_SECOND = 500;

    private static final long RECOVERY_MILLIS = 20_000;

    /** The summaries of a 12 s outage take this long on an uplink that is a fifth short of its site's load. */
    private static final long MAX_RESUMPTION_DELAY_MILLIS = 3000;

    /** The most that a robot keeps without using it. */
    private static final double IDLE_BYTES_PER_SECOND = 2000;

    private static final double MAX_BYTES_PER_SECOND = 1_000_000;

    /** Outside slow start, the rate grows by up to this times its square root each second, so unequal rates converge. */
    private static final double GROWTH_FACTOR = 0.9;

    private static final double MIN_DECREASE_FACTOR = 0.6;

    /** In slow start the rate doubles each second, while the delay is at most this. */
    private static final long SLOW_START_DELAY_MILLIS = 25;

    private static final long SLOW_START_RESUMPTION_MILLIS = 6000;

    /** Timely reports are paced only from a delay above the target, until this long after the budget last mattered. */
    private static final long CONGESTION_MEMORY_MILLIS = 20_000;

    /** Blocks that wait in the socket during an outage would all arrive when it ends, ahead of every later summary. */
    private static final long MAX_ANSWER_WAIT_MILLIS = 900;

    /** A longer delay was an outage, although the connection has survived it. */
    private static final long OUTAGE_DELAY_MILLIS = 3000;

    /** Longer than the time between two samples. */
    private static final double MAX_BUDGET_SECONDS = 2.5;

    private final RandomGenerator random;
    private boolean enabled;
    private double bytesPerSecond = IDLE_BYTES_PER_SECOND;
    private double budgetBytes;
    private double roundingFraction;
    private long sentBytes;
    private int pingedBytes;
    private boolean limited;
    private long sampleTimeMillis;
    private long answerDeadlineMillis = Long.MAX_VALUE;
    private long previousDelayMillis;
    private long slowStartTimeMillis = Long.MIN_VALUE;
    private long congestedUntilMillis = Long.MIN_VALUE;
    private long recoveryEndMillis = Long.MIN_VALUE;
    private long lossTimeMillis = Long.MIN_VALUE;
    private long saturatedUntilMillis = Long.MIN_VALUE;

    BlockPacer(RandomGenerator random, long nowMillis) {
        this.random = random;
        sampleTimeMillis = nowMillis;
    }

    /** Stops pacing until the next sample. A gateway of feature level 6 answers no ping. */
    void disablePacing() {
        enabled = false;
        limited = false;
        saturatedUntilMillis = Long.MIN_VALUE;
    }

    void restartAfterOutage(long nowMillis) {
        bytesPerSecond = RESTART_BYTES_PER_SECOND;
        budgetBytes = RESTART_BYTES_PER_SECOND;
        slowStartTimeMillis = nowMillis;
        sampleTimeMillis = nowMillis;
    }

    /** Paces timely reports too, because those of the outage would arrive in one burst. */
    void assumeCongestion(long nowMillis) {
        congestedUntilMillis = nowMillis + CONGESTION_MEMORY_MILLIS;
        recoveryEndMillis = nowMillis + RECOVERY_MILLIS;
    }

    /** {@code blockBytes} is the size of the reports in the ping's frame. */
    void recordPing(int blockBytes, long nowMillis) {
        pingedBytes += blockBytes;
        answerDeadlineMillis = Math.min(answerDeadlineMillis, nowMillis + MAX_ANSWER_WAIT_MILLIS);
    }

    void recordQueueingDelay(long delayMillis, long nowMillis) {
        answerDeadlineMillis = Long.MAX_VALUE;
        double elapsedSeconds = Math.min(MAX_BUDGET_SECONDS, (nowMillis - sampleTimeMillis) / 1000.0);
        // One long delay alone can be a random loss.
        long sustainedMillis = Math.min(delayMillis, previousDelayMillis);
        boolean lost = delayMillis > LOSS_DELAY_MILLIS;
        previousDelayMillis = delayMillis;
        sampleTimeMillis = nowMillis;
        if (delayMillis > TARGET_DELAY_MILLIS && !isCongested()) {
            bytesPerSecond = Math.max(bytesPerSecond, 2 * computeUsedRate(elapsedSeconds));
        }
        if (delayMillis > TARGET_DELAY_MILLIS || (limited && isCongested())) {
            congestedUntilMillis = nowMillis + CONGESTION_MEMORY_MILLIS;
        }
        if (lost || sustainedMillis > SLOW_START_DELAY_MILLIS) {
            // Slow start overshoots by one doubling.
            bytesPerSecond /= needsSample() ? 2 : 1;
            slowStartTimeMillis = nowMillis + SLOW_START_RESUMPTION_MILLIS;
        }
        if (lost || sustainedMillis > SATURATED_DELAY_MILLIS) {
            saturatedUntilMillis = nowMillis + random.nextLong(MIN_SATURATED_MILLIS, 3 * MIN_SATURATED_MILLIS);
        }
        double rate = delayMillis > TARGET_DELAY_MILLIS
                ? computeLowerRate(delayMillis, sustainedMillis, elapsedSeconds)
                : computeHigherRate(delayMillis, elapsedSeconds);
        if (lost) {
            // Pings that were sent before the previous loss was noticed are part of it.
            if (nowMillis - delayMillis >= lossTimeMillis) {
                rate *= nowMillis - LOSS_MEMORY_MILLIS > lossTimeMillis ? FIRST_LOSS_FACTOR : REPEATED_LOSS_FACTOR;
            }
            lossTimeMillis = nowMillis;
        }
        if (delayMillis > OUTAGE_DELAY_MILLIS) {
            rate = Math.min(rate, RESTART_BYTES_PER_SECOND);
        }
        double minRate = nowMillis < recoveryEndMillis ? RECOVERY_BYTES_PER_SECOND : MIN_BYTES_PER_SECOND;
        bytesPerSecond = Math.max(minRate, Math.min(MAX_BYTES_PER_SECOND, rate));
        grantBudget(delayMillis, elapsedSeconds);
    }

    private void grantBudget(long delayMillis, double elapsedSeconds) {
        double budgetFraction = Math.max(
                0,
                Math.min(
                        1,
                        (NO_BUDGET_DELAY_MILLIS - delayMillis) / (NO_BUDGET_DELAY_MILLIS - FULL_BUDGET_DELAY_MILLIS)));
        double unusedBytes = limited ? 0 : Math.max(0, budgetBytes);
        budgetBytes = Math.max(
                MIN_BYTES_PER_SECOND * elapsedSeconds,
                budgetFraction
                        * Math.min(bytesPerSecond * MAX_BUDGET_SECONDS, unusedBytes + bytesPerSecond * elapsedSeconds));
        if (delayMillis <= FULL_BUDGET_DELAY_MILLIS) {
            budgetBytes = Math.max(budgetBytes, (delayMillis <= SLOW_START_DELAY_MILLIS ? 2 : 1) * pingedBytes);
        }
        pingedBytes = 0;
        roundingFraction = random.nextDouble();
        enabled = true;
        limited = false;
        sentBytes = 0;
    }

    /**
     * Admits a block that exceeds the remaining budget with the probability of their ratio. Saving up for it would make a site's
     * robots send at the same time.
     */
    boolean tryAdmitBlock(int sizeBytes, boolean late, long nowMillis) {
        if (enabled && nowMillis > answerDeadlineMillis) {
            return false;
        }
        if (enabled && (late || isCongested())) {
            if (budgetBytes <= roundingFraction * sizeBytes) {
                limited = true;
                return false;
            }
            budgetBytes -= sizeBytes;
        }
        sentBytes += sizeBytes;
        return true;
    }

    /** Returns true while more frequent samples would raise the rate sooner. */
    boolean needsSample() {
        return limited && isInSlowStart();
    }

    /** Returns true if a block waits for the budget of the next sample. */
    boolean isLimited() {
        return limited;
    }

    /** Returns true if a frame with blocks needs a ping, because its answer would probably admit the next ones. */
    boolean needsBlockSample() {
        return limited && previousDelayMillis <= FULL_BUDGET_DELAY_MILLIS;
    }

    /** Returns the time for which a robot holds back its data after an outage, at the latest delay. */
    long drawResumptionDelayMillis() {
        double fraction =
                (previousDelayMillis - FULL_BUDGET_DELAY_MILLIS) / (NO_BUDGET_DELAY_MILLIS - FULL_BUDGET_DELAY_MILLIS);
        return enabled && fraction > 0
                ? (long) (random.nextDouble() * Math.min(1, fraction) * MAX_RESUMPTION_DELAY_MILLIS)
                : 0;
    }

    /** Returns true if the robot should send fewer summaries. */
    boolean isSaturated() {
        return sampleTimeMillis < saturatedUntilMillis;
    }

    private double computeUsedRate(double elapsedSeconds) {
        return sentBytes / Math.max(1, elapsedSeconds);
    }

    private boolean isCongested() {
        return sampleTimeMillis < congestedUntilMillis;
    }

    private boolean isInSlowStart() {
        return sampleTimeMillis >= slowStartTimeMillis;
    }

    private double computeLowerRate(long delayMillis, long sustainedMillis, double elapsedSeconds) {
        double factor = Math.max(MIN_DECREASE_FACTOR, 1 - (delayMillis / TARGET_DELAY_MILLIS - 1) / 4);
        double weight = sustainedMillis > TARGET_DELAY_MILLIS ? 1 : 0.25;
        return bytesPerSecond * Math.pow(factor, weight * Math.min(1, elapsedSeconds));
    }

    private double computeHigherRate(long delayMillis, double elapsedSeconds) {
        double rate = isInSlowStart() && delayMillis <= SLOW_START_DELAY_MILLIS
                ? Math.max(RESTART_BYTES_PER_SECOND / 2, bytesPerSecond * Math.pow(2, Math.min(1, elapsedSeconds)))
                : bytesPerSecond
                        + GROWTH_FACTOR
                                * Math.sqrt(bytesPerSecond)
                                * (1 - delayMillis / TARGET_DELAY_MILLIS)
                                * elapsedSeconds;
        // A rate that is not used has not been tested.
        double testedRate =
                Math.max(2 * computeUsedRate(elapsedSeconds), bytesPerSecond * Math.pow(0.5, elapsedSeconds));
        return limited ? rate : Math.min(rate, Math.max(IDLE_BYTES_PER_SECOND, testedRate));
    }
}
