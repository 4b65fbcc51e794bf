package dev.koru.gateway;

import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Sends a heartbeat behind each withdrawal that TCP has not acknowledged. If the withdrawal is lost, the robot's kernel then reports
 * the gap after one round trip, where a lone packet is retransmitted only after a further 200 ms or more. Many unacknowledged
 * withdrawals are in transit or in a queue, which more packets would overflow, so in a very large fleet the probes wait until few are left. See
 * journal/rollback-burst.md. Runs on the shard's event loop.
 */
final class LossProber {
    static final int MAX_PROBE_COUNT = 128;

    /** By then, the robots that are near have acknowledged a withdrawal. */
    private static final long CHECK_PERIOD_MILLIS = 20;

    private final EventLoop eventLoop;
    private final Shard shard;
    private final DeadlineTimer timer;
    private final Deque<RobotSession> sessions = new ArrayDeque<>();

    LossProber(EventLoop eventLoop, Shard shard) {
        this.shard = shard;
        this.eventLoop = eventLoop;
        timer = new DeadlineTimer(eventLoop, this::sendProbes);
    }

    /** Call it after {@code session} has sent a withdrawal. */
    void addSession(RobotSession session) {
        sessions.addLast(session);
        if (!timer.isPending()) {
            timer.setDelay(CHECK_PERIOD_MILLIS);
        }
    }

    private void sendProbes() {
        int maxCount = shard.getView().isVeryLargeFleet() ? MAX_PROBE_COUNT : Integer.MAX_VALUE;
        List<RobotSession> unacknowledged = new ArrayList<>();
        while (!sessions.isEmpty() && unacknowledged.size() <= maxCount) {
            RobotSession session = sessions.removeFirst();
            if (session.hasUnacknowledgedData()) {
                unacknowledged.add(session);
            }
        }
        if (unacknowledged.size() > maxCount) {
            sessions.addAll(unacknowledged);
            timer.setDelay(CHECK_PERIOD_MILLIS);
            return;
        }
        for (RobotSession session : unacknowledged) {
            session.sendAcknowledgement(eventLoop.getTimeMillis());
        }
    }
}
