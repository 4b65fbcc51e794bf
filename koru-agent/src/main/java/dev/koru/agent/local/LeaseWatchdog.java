package dev.koru.agent.local;

import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the lease of a client whose clock is unknown, which may read its deadline days late. If the agent is frozen at the
 * deadline, a child process resumes it, or kills it and so closes the socket. Confined to the agent's event loop.
 */
public final class LeaseWatchdog implements Consumer<OptionalLong> {
    private static final Logger LOG = LoggerFactory.getLogger(LeaseWatchdog.class);

    /** Lets a live agent act first. With the script's 700 ms, it fits in the margin of a lease. */
    private static final long GRACE_MILLIS = 300;

    /** A withdrawal has reached the socket after this time, unless the agent froze. */
    private static final long DISARM_DELAY_MILLIS = 500;

    private final EventLoop eventLoop;
    private final WatchdogProcess process;
    private final DeadlineTimer disarmTimer;
    private OptionalLong deadlineMillis = OptionalLong.empty();

    public LeaseWatchdog(EventLoop eventLoop, HookRunner hookRunner) {
        this.eventLoop = eventLoop;
        process = new WatchdogProcess(hookRunner::startUnrecordedWatchdog, "lease-watchdog.sh");
        // A kill would first scan all processes, which can outlast the watchdog's timeout on an overloaded robot.
        disarmTimer = new DeadlineTimer(eventLoop, process::release);
    }

    /** Follows the lease deadline on the agent's clock, which is empty if no such client has a permit. */
    @Override
    public void accept(OptionalLong nextDeadlineMillis) {
        if (nextDeadlineMillis.isPresent()) {
            disarmTimer.cancel();
            writeTimeout(nextDeadlineMillis.getAsLong(), 0);
        } else if (deadlineMillis.isPresent()) {
            disarmTimer.setDelay(DISARM_DELAY_MILLIS);
            writeTimeout(deadlineMillis.getAsLong(), DISARM_DELAY_MILLIS);
        }
        deadlineMillis = nextDeadlineMillis;
    }

    private void writeTimeout(long leaseDeadlineMillis, long minRemainingMillis) {
        long remainingMillis = Math.max(minRemainingMillis, leaseDeadlineMillis - eventLoop.getTimeMillis());
        try {
            process.writeLine(
                    BigDecimal.valueOf(remainingMillis + GRACE_MILLIS, 3).toPlainString(), List.of(), Map.of());
        } catch (IOException e) {
            LOG.error("Cannot arm the lease watchdog: {}", e.toString());
        }
    }
}
