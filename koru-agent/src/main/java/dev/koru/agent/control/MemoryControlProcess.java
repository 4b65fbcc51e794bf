package dev.koru.agent.control;

import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A control process without model files that is always at a safe point. It serves one agent. Its monitor guards the selection
 * of the model, which a second thread can change.
 */
public final class MemoryControlProcess implements ControlProcess {
    /** Observes model switches. A null digest means no model. */
    public interface Observer {
        /** Returns the duration of the switch. A later switch aborts this one. It can run on the deadline loop. */
        Duration onSwitchStarted(@Nullable String digest);

        /** Runs before the agent learns of the switch, so a report submitted here belongs to the old model. */
        default void onSwitchCompleted(@Nullable String digest) {}
    }

    private final EventLoop eventLoop;
    private final Observer observer;
    private final DeadlineTimer switchTimer;
    private @Nullable EventLoop deadlineLoop;
    private @Nullable Listener listener;
    private ModelAssignment assignment = ModelAssignment.NONE;
    private @Nullable String selectedDigest;
    private @Nullable String runningDigest;
    private boolean switchPending;
    private long switchEndMillis;
    private boolean leaseCheckPending;

    public MemoryControlProcess(EventLoop eventLoop, Observer observer) {
        this.eventLoop = eventLoop;
        this.observer = observer;
        switchTimer = new DeadlineTimer(eventLoop, this::completeSwitch);
    }

    /**
     * Starts the revert at a lease's deadline on {@code loop}, as a real control process does however late its agent is. With
     * null, only the agent's next assignment starts it.
     */
    public synchronized void setDeadlineLoop(@Nullable EventLoop loop) {
        deadlineLoop = loop;
    }

    public @Nullable String getRunningDigest() {
        return runningDigest;
    }

    public synchronized ModelAssignment getAssignment() {
        return assignment;
    }

    /** Crashes on the running model, if any, and restarts on the known-good one. */
    public void crash() {
        String digest = runningDigest;
        if (digest != null) {
            runningDigest = null;
            synchronized (this) {
                selectedDigest = null;
            }
            Objects.requireNonNull(listener).onModelFailed(digest);
            applyAssignment(assignment);
        }
    }

    public void reportDamage(String digest) {
        Objects.requireNonNull(listener).onModelDamaged(digest);
    }

    @Override
    public void start(Listener listener) {
        this.listener = listener;
    }

    @Override
    public synchronized void applyAssignment(ModelAssignment assignment) {
        this.assignment = assignment;
        if (tryStartSwitch()) {
            switchTimer.setDeadline(switchEndMillis);
        }
        scheduleLeaseCheck();
        announceSafePoint();
    }

    @Override
    public synchronized boolean isSwitchPending() {
        return switchPending;
    }

    @Override
    public void stopSafely(String reason) {
        runningDigest = null;
        eventLoop.execute(() -> Objects.requireNonNull(listener).onModelRunning(runningDigest));
    }

    private boolean tryStartSwitch() {
        String digest = assignment.selectModel(selectedDigest, eventLoop.getTimeMillis());
        if (Objects.equals(digest, selectedDigest)) {
            return false;
        }
        selectedDigest = digest;
        switchPending = true;
        switchEndMillis = observer.onSwitchStarted(digest).toMillis() + eventLoop.getTimeMillis();
        return true;
    }

    private void scheduleLeaseCheck() {
        ModelAssignment.Permit permit = assignment.permit();
        if (deadlineLoop != null
                && !leaseCheckPending
                && permit != null
                && permit.digest().equals(selectedDigest)) {
            leaseCheckPending = true;
            deadlineLoop.schedule(
                    Duration.ofMillis(Math.max(0, permit.leaseDeadlineMillis() - eventLoop.getTimeMillis())),
                    this::checkLease);
        }
    }

    private synchronized void checkLease() {
        leaseCheckPending = false;
        if (deadlineLoop != null && selectedDigest != null && tryStartSwitch()) {
            eventLoop.execute(this::completeSwitch);
        }
        scheduleLeaseCheck();
    }

    private void completeSwitch() {
        String digest;
        synchronized (this) {
            if (!switchPending) {
                return;
            }
            if (eventLoop.getTimeMillis() < switchEndMillis) {
                switchTimer.setDeadline(switchEndMillis);
                return;
            }
            switchPending = false;
            digest = selectedDigest;
            observer.onSwitchCompleted(digest);
        }
        runningDigest = digest;
        Objects.requireNonNull(listener).onModelRunning(digest);
        announceSafePoint();
    }

    private void announceSafePoint() {
        String digest = assignment.preloadDigest();
        if (digest != null) {
            eventLoop.execute(() -> {
                if (canSwitchTo(digest)) {
                    Objects.requireNonNull(listener).onSafePoint(digest);
                }
            });
        }
    }

    private synchronized boolean canSwitchTo(String digest) {
        return !switchPending && !digest.equals(selectedDigest);
    }
}
