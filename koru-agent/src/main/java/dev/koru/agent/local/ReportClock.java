package dev.koru.agent.local;

import dev.koru.runtime.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Determines when reports ended, so that the cluster flags those as late that waited for the agent. An identified client
 * states that on its own clock. Other reports that waited in the socket while the agent was frozen get consecutive times from
 * the start of the pause. A client that was suspended together with the agent leaves no such backlog. Confined to the agent's event loop.
 */
final class ReportClock {
    private static final Duration TICK_PERIOD = Duration.ofSeconds(1);
    private static final long MIN_PAUSE_MILLIS = 2500;

    /** Fewer reports can accumulate while the agent resumes. */
    private static final long MIN_BACKLOG_MILLIS = 1500;

    private final EventLoop eventLoop;
    private final Map<SocketClient, Long> endTimesMillis = new HashMap<>();

    /** The agent's clock minus the client's. Time in transit only raises a sample, so each is the lowest so far. */
    private final Map<SocketClient, Long> clockOffsetsMillis = new HashMap<>();

    private long tickMillis;
    private long pauseStartMillis;
    private long pauseEndMillis = Long.MIN_VALUE;

    ReportClock(EventLoop eventLoop) {
        this.eventLoop = eventLoop;
        tickMillis = eventLoop.getTimeMillis();
        eventLoop.scheduleRepeating(TICK_PERIOD, this::detectPause);
    }

    /** Records that {@code client} has just sent {@code clockMillis}, and returns the offset of its clock. */
    long recordClientTime(SocketClient client, long clockMillis) {
        return clockOffsetsMillis.merge(client, eventLoop.getTimeMillis() - clockMillis, Math::min);
    }

    void removeClient(SocketClient client) {
        clockOffsetsMillis.remove(client);
    }

    /** See {@link SocketClient#getBurstLineCount}. */
    long findEndMillis(SocketClient client, ControlRequest.Report report, int burstLineCount) {
        Long clockMillis = report.clockMillis();
        return clockMillis != null && clockOffsetsMillis.containsKey(client)
                ? clockMillis + recordClientTime(client, clockMillis)
                : estimateEndMillis(client, report.intervalMillis(), burstLineCount);
    }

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
