package dev.koru.agent.fencing;

import dev.koru.agent.control.ControlProcess;
import dev.koru.agent.control.Diagnosis;
import dev.koru.agent.control.ModelAssignment;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Delivers assignments to the control process, and stops the robot if it does not follow them in time. */
final class ControlMonitor {
    /** Covers the difference between the clocks of the agent and of the control process. */
    private static final long MIN_REMAINING_LEASE_MILLIS = 1000;

    private final EventLoop eventLoop;
    private final ControlProcess control;
    private final long revertTimeoutMillis;
    private final DeadlineTimer revertTimer;
    private @Nullable ModelAssignment assignment;
    private @Nullable String runningDigest;
    private @Nullable String assignedDigest;
    private long assignedMillis;
    private int switchMillis;

    /** A model was withdrawn that the control process may have entered without announcing it. */
    private boolean revertPending;

    private boolean revertOverdue;
    private boolean inService = true;

    ControlMonitor(EventLoop eventLoop, ControlProcess control, Duration revertTimeout) {
        this.eventLoop = eventLoop;
        this.control = control;
        revertTimeoutMillis = revertTimeout.toMillis();
        revertTimer = new DeadlineTimer(eventLoop, () -> {
            revertOverdue = true;
            control.stopSafely("the revert did not complete in " + revertTimeoutMillis + " ms");
        });
    }

    @Nullable
    String getRunningDigest() {
        return runningDigest;
    }

    void setRunningDigest(@Nullable String digest) {
        if (digest != null && runningDigest != null && !digest.equals(runningDigest) && digest.equals(assignedDigest)) {
            switchMillis = (int) Math.max(1, eventLoop.getTimeMillis() - assignedMillis);
        }
        runningDigest = digest;
    }

    /** Returns the duration of the last switch from one model to another, or 0. */
    int getSwitchMillis() {
        return switchMillis;
    }

    Optional<Diagnosis> findProblem() {
        return revertOverdue
                ? Optional.of(new Diagnosis(
                        RobotStatus.Condition.CONDITION_REVERT_OVERDUE,
                        "the control process has not left a withdrawn model, and was ordered to stop"))
                : control.findProblem();
    }

    /** With {@code waiting}, the lack of a model lasts only until another component has switched, and needs no safe stop. */
    void applyAssignment(ModelAssignment next, boolean waiting) {
        boolean wasInService = inService;
        inService = waiting || next.fallbackDigest() != null || next.permit() != null;
        String nextDigest =
                next.permit() == null ? next.fallbackDigest() : next.permit().digest();
        if (!Objects.equals(nextDigest, assignedDigest)) {
            assignedDigest = nextDigest;
            assignedMillis = eventLoop.getTimeMillis();
        }
        boolean reverts = assignment != null && next.revertsModelOf(assignment);
        if (!next.equals(assignment)) {
            assignment = next;
            control.applyAssignment(next);
        }

        if (wasInService && !inService) {
            control.stopSafely(ControlProcess.NO_MODEL_REASON);
        }
        revertPending = (revertPending || reverts) && control.isSwitchPending();
        if (next.allowsModel(runningDigest) && !revertPending) {
            revertTimer.cancel();
            revertOverdue = false;
        } else if (!revertTimer.isPending() && (reverts || !revertOverdue)) {
            revertTimer.setDelay(revertTimeoutMillis);
        }
    }

    /** Continues a revert of the previous agent. Call it before the first assignment. */
    void resumeRevert() {
        revertPending = control.isAwaitingPreviousProcess();
    }

    boolean isRevertPending() {
        return revertPending || (assignment != null && !assignment.allowsModel(runningDigest));
    }

    /** Returns true if the control process has left every model that its assignment does not allow. */
    boolean hasCompletedReverts() {
        return assignment != null && assignment.allowsModel(runningDigest) && !control.isSwitchPending();
    }

    /** Returns the model of the permit, if the control process runs it and has had no cause to leave it for the fallback. */
    Optional<String> findLeasedDigest() {
        return Optional.ofNullable(assignment == null ? null : assignment.permit())
                .filter(permit -> permit.digest().equals(runningDigest)
                        && !control.isSwitchPending()
                        && permit.leaseDeadlineMillis() - eventLoop.getTimeMillis() > MIN_REMAINING_LEASE_MILLIS)
                .map(ModelAssignment.Permit::digest);
    }

    void stop() {
        revertTimer.cancel();
    }
}
