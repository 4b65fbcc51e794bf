package dev.koru.agent.local;

import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@code safe_stop} hook, one instance at a time, until it succeeds. Confined to the agent's event loop. */
final class SafeStopHook {
    private static final Logger LOG = LoggerFactory.getLogger(SafeStopHook.class);
    private static final long RETRY_DELAY_MILLIS = 2000;

    private final HookRunner hookRunner;
    private final Consumer<Boolean> onExit;
    private final DeadlineTimer retryTimer;

    /** Null unless a failure must be retried. */
    private @Nullable String reason;

    private boolean running;
    private long startCount;

    /** {@code onExit} receives whether a run of the hook succeeded. */
    SafeStopHook(EventLoop eventLoop, HookRunner hookRunner, Consumer<Boolean> onExit) {
        this.hookRunner = hookRunner;
        this.onExit = onExit;
        retryTimer = new DeadlineTimer(eventLoop, this::startHook);
    }

    void stopRobot(String nextReason) {
        reason = nextReason;
        if (!running) {
            LOG.error("Stopping the robot: {}", nextReason);
            startHook();
        }
    }

    /** A run that has started continues. */
    void cancelRetries() {
        reason = null;
        retryTimer.cancel();
    }

    boolean isRunning() {
        return running;
    }

    long getStartCount() {
        return startCount;
    }

    private void startHook() {
        retryTimer.cancel();
        List<String> command = hookRunner.getHooks().safeStop();
        if (reason == null || command.isEmpty()) {
            return;
        }
        running = true;
        startCount++;
        hookRunner.startHook(
                command,
                Map.of("KORU_REASON", reason),
                hookRunner.getHooks().resolveTimeout(),
                HookRunner.FailurePolicy.KEEP_RUNNING,
                exitCode -> {
                    running = false;
                    if (exitCode != 0 && reason != null) {
                        retryTimer.setDelay(RETRY_DELAY_MILLIS);
                    }
                    onExit.accept(exitCode == 0);
                });
    }
}
