package dev.koru.agent.local;

import dev.koru.runtime.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Estimates when reports ended. Those that waited in the socket while the agent was frozen get consecutive times from the
 * start of the pause, so that the cluster flags them as late. A client that was suspended together with the agent leaves no
 * such backlog. Confined to the agent's event loop.
 */
final class ReportClock {
    private static final Duration TICK_PERIOD = Duration.ofSeconds(1);
    private static final long MIN_PAUSE_MILLIS = 2500;

    /** Fewer reports can accumulate while the agent resumes. */
    private static final long MIN_BACKLOG_MILLIS = 1500;

    private final EventLoop eventLoop;
    private final Map<SocketClient, Long> endTimesMillis = new HashMap<>();
    private long tickMillis;
    private long pauseStartMillis;
    private long pauseEndMillis = Long.MIN_VALUE;

    ReportClock(EventLoop eventLoop) {
        this.eventLoop = eventLoop;
        tickMillis = eventLoop.getTimeMillis();
        eventLoop.scheduleRepeating(TICK_PERIOD, this::detectPause);
    }

    /** See {@link SocketClient#getBurstLineCount}. */
    long estimateEndMillis(SocketClient client, int intervalMillis, int burstLineCount) {
        detectPause();
        if (tickMillis > pauseEndMillis + MIN_PAUSE_MILLIS
                || (burstLineCount - 1L) * intervalMillis < MIN_BACKLOG_MILLIS) {
            return tickMillis;
        }
        long endMillis = Math.min(tickMillis, endTimesMillis.getOrDefault(client, pauseStartMillis) + intervalMillis);
        endTimesMillis.put(client, endMillis);
        return endMillis;
    }

    private void detectPause() {
        long nowMillis = eventLoop.getTimeMillis();
        if (nowMillis - tickMillis >= MIN_PAUSE_MILLIS) {
            pauseStartMillis = tickMillis;
            pauseEndMillis = nowMillis;
            endTimesMillis.clear();
        }
        tickMillis = nowMillis;
    }
}
