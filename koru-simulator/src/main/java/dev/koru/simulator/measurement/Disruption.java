package dev.koru.simulator.measurement;

import org.jspecify.annotations.Nullable;

/**
 * A period in which over 1% of the robots were stale or had just lost a connection, whatever the cause.
 *
 * @param startMs on the reference clock
 * @param recoveryMs until 99% of the robots delivered again for good, or null if they had not by the end of the run
 */
public record Disruption(
        long startMs,
        @Nullable Long recoveryMs,
        long peakStaleRobotCount,
        long lostConnectionCount,
        long dialCount,
        @Nullable Double dialsPerLostConnection,
        long electionCount) {

    public String describe() {
        return "%d robots stale at the peak; 99%% %s; %d dials for %d lost connections; %d elections"
                .formatted(
                        peakStaleRobotCount,
                        recoveryMs == null ? "never delivered again" : "delivered again after " + recoveryMs + " ms",
                        dialCount,
                        lostConnectionCount,
                        electionCount);
    }
}
