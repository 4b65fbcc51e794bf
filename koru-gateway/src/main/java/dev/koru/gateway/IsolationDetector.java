package dev.koru.gateway;

import dev.koru.runtime.EventLoop;
import java.time.Duration;

/**
 * Notices that no controller answers at all, long before the loss of a majority can be told from an election. It counts
 * periods instead of time, so a pause of this process is not mistaken for silence. Runs on the gateway's control event loop.
 */
final class IsolationDetector {
    private static final Duration PERIOD = Duration.ofMillis(50);

    /** Every controller answers a heartbeat each 250 ms. */
    private static final int MAX_SILENT_PERIODS = 8;

    private int silentPeriods;
    private volatile boolean isolated;

    /** Runs {@code listener} each time that the gateway becomes isolated. Thread-safe. */
    void start(EventLoop eventLoop, Runnable listener) {
        eventLoop.scheduleRepeating(PERIOD, () -> {
            if (!isolated && ++silentPeriods >= MAX_SILENT_PERIODS) {
                isolated = true;
                listener.run();
            }
        });
    }

    void recordMessage() {
        silentPeriods = 0;
        isolated = false;
    }

    /** Thread-safe. */
    boolean isIsolated() {
        return isolated;
    }
}
