package dev.koru.agent.link;

import dev.koru.protocol.report.RobotLimits;

/**
 * How long a robot waits for an answer before it suspects its gateway. It follows the slowest recent answer instead of
 * the mean, so retransmissions and a saturated server lengthen it at once.
 */
final class ResponseTimeout {
    private static final long MARGIN_MILLIS = 200;
    private static final double DECAY_PER_RESPONSE = 0.9;

    private double peakMillis;

    void recordResponseTime(long responseMillis) {
        peakMillis = Math.max(peakMillis * DECAY_PER_RESPONSE, (double)
                Math.min(responseMillis, RobotLimits.SILENCE_TIMEOUT_MILLIS / 2));
    }

    long getTimeoutMillis() {
        return MARGIN_MILLIS + (long) (1.5 * peakMillis);
    }
}
