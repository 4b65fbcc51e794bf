package dev.koru.agent.control;

import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A control process without model files that is always at a safe point. It serves one agent. */
public final class MemoryControlProcess implements ControlProcess {
    /** Observes model switches. A null digest means no model. */
    public interface Observer {
        /** Returns the duration of the switch. A later switch aborts this one. */
        Duration onSwitchStarted(@Nullable String digest);

        /** Runs before the agent learns of the switch, so a report submitted here belongs to the old model. */
        default void onSwitchCompleted(@Nullable String digest) {}
    }

    private final EventLoop eventLoop;
    private final Observer observer;
    private final DeadlineTimer switchTimer;
    private @Nullable Listener listener;
    private ModelAssignment assignment = ModelAssignment.NONE;
    private @Nullable String selectedDigest;
    private @Nullable String runningDigest;

    public MemoryControlProcess(EventLoop eventLoop, Observer observer) {
        this.eventLoop = eventLoop;
        this.observer = observer;
        switchTimer = new DeadlineTimer(eventLoop, this::completeSwitch);
    }

    public @Nullable String getRunningDigest() {
        return runningDigest;
    }

    /** Crashes on the running model, if any, and restarts on the known-good one. */
    public void crash() {
        String digest = runningDigest;
        if (digest != null) {
            runningDigest = null;
            selectedDigest = null;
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
    public void applyAssignment(ModelAssignment assignment) {
        this.assignment = assignment;
        startSwitch(assignment.selectModel(selectedDigest, eventLoop.getTimeMillis()));
        announceSafePoint();
    }

    @Override
    public boolean isSwitchPending() {
        return switchTimer.isPending();
    }

    @Override
    public void stopSafely(String reason) {
        runningDigest = null;
        eventLoop.execute(() -> Objects.requireNonNull(listener).onModelRunning(runningDigest));
    }

    private void startSwitch(@Nullable String digest) {
        if (!Objects.equals(digest, selectedDigest)) {
            selectedDigest = digest;
            switchTimer.setDelay(observer.onSwitchStarted(digest).toMillis());
        }
    }

    private void completeSwitch() {
        observer.onSwitchCompleted(selectedDigest);
        runningDigest = selectedDigest;
        Objects.requireNonNull(listener).onModelRunning(runningDigest);
        announceSafePoint();
    }

    private void announceSafePoint() {
        String digest = assignment.preloadDigest();
        if (digest != null) {
            eventLoop.execute(() -> {
                if (!switchTimer.isPending() && !digest.equals(selectedDigest)) {
                    Objects.requireNonNull(listener).onSafePoint(digest);
                }
            });
        }
    }
}
