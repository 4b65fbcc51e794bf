package dev.koru.agent.link;

import dev.koru.protocol.TokenBucket;
import dev.koru.protocol.report.ActivationLimits;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.Summary;
import dev.koru.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * Sends changed incident counters on the standby connection too, so that neither a lost packet nor a failed gateway that the
 * robot has not yet noticed delays its evidence. Copies merge by their maximum. Confined to the agent's event loop.
 */
final class CounterCopier {
    /** In a flood of events, further copies wait until the active gateway is late. */
    private static final double COPIES_PER_SECOND = 0.1;

    private static final int MAX_COPY_BURST = 3;

    private final EventLoop eventLoop;
    private final TokenBucket copyLimit;
    private @Nullable Summary pendingSummary;
    private long pendingEndMillis;

    CounterCopier(EventLoop eventLoop) {
        this.eventLoop = eventLoop;
        copyLimit = new TokenBucket(COPIES_PER_SECOND, MAX_COPY_BURST, eventLoop.getTimeMillis());
    }

    /** Call it for each frame of the active connection. */
    void recordFrame(ReportFrame.Builder frame, @Nullable GatewaySession standby) {
        for (int index = frame.getSummariesCount() - 1; index >= 0; index--) {
            Summary summary = frame.getSummaries(index);
            if (ActivationLimits.hasNewEvents(summary)) {
                pendingSummary = summary;
                pendingEndMillis = eventLoop.getTimeMillis() - summary.getAgeMillis();
                if (standby != null && copyLimit.tryAcquire(1, eventLoop.getTimeMillis())) {
                    sendPendingCopy(standby);
                }
                return;
            }
        }
    }

    void sendPendingCopy(GatewaySession standby) {
        long ageMillis = eventLoop.getTimeMillis() - pendingEndMillis;
        if (pendingSummary != null && ageMillis <= RobotLimits.LATE_AGE_MILLIS) {
            standby.sendCounterCopy(pendingSummary.toBuilder()
                    .clearMetricNames()
                    .clearMetrics()
                    .setAgeMillis((int) ageMillis)
                    .build());
        }
        pendingSummary = null;
    }
}
