package dev.koru.agent.fencing;

import dev.koru.agent.control.ControlProcess;
import dev.koru.agent.control.ModelAssignment;
import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Delivers assignments to the control process, and stops the robot if it does not follow them in time. */
final class ControlMonitor {
    private final ControlProcess control;
    private final long revertTimeoutMillis;
    private final DeadlineTimer revertTimer;
    private @Nullable ModelAssignment assignment;
    private @Nullable String runningDigest;

    ControlMonitor(EventLoop eventLoop, ControlProcess control, Duration revertTimeout) {
        this.control = control;
        revertTimeoutMillis = revertTimeout.toMillis();
        revertTimer = new DeadlineTimer(
                eventLoop, () -> control.stopSafely("the revert did not complete in " + revertTimeoutMillis + " ms"));
    }

    @Nullable
    String getRunningDigest() {
        return runningDigest;
    }

    void setRunningDigest(@Nullable String digest) {
        runningDigest = digest;
    }

    void applyAssignment(ModelAssignment next) {
        boolean wasInService = assignment == null || assignment.fallbackDigest() != null || assignment.permit() != null;
        if (!next.equals(assignment)) {
            assignment = next;
            control.applyAssignment(next);
        }

        if (wasInService && next.fallbackDigest() == null && next.permit() == null) {
            control.stopSafely("the robot has no valid model");
        }
        if (next.allowsModel(runningDigest)) {
            revertTimer.cancel();
        } else if (!revertTimer.isPending()) {
            revertTimer.setDelay(revertTimeoutMillis);
        }
    }

    /** Returns true if the control process has left every model that its assignment does not allow. */
    boolean hasCompletedReverts() {
        return !revertTimer.isPending() && !control.isSwitchPending();
    }

    void stop() {
        revertTimer.cancel();
    }
}
