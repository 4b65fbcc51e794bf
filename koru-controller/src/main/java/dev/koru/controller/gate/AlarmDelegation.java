package dev.koru.controller.gate;

import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.replica.Replica;
import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one replica able to roll back while a stage of a large fleet starts. While the leader draws and adopts the stage, the
 * followers act on their own alarms, and they adopt it only afterwards. See journal/gate-driver.md.
 */
final class AlarmDelegation {
    /** A faster start is not delegated, because each alarm that only a follower raises adds to the false rollbacks. */
    private static final Duration MIN_STALL = Duration.ofMillis(50);

    /** Ends a delegation whose draw is never saved, such as that of a preview or a refused advance. */
    private static final long SAVE_TIMEOUT_MILLIS = 2000;

    private static final long MAX_DEFERRAL_MILLIS = 1000;

    private final Replica replica;
    private final EventLoop replicaLoop;
    private final EventLoop gateLoop;
    private final Consumer<ControllerState> stateConsumer;
    private final DeadlineTimer saveTimer;
    private final DeadlineTimer deferralTimer;
    private @Nullable ControllerState deferredState;

    /** {@code stateConsumer} runs on {@code gateLoop}. */
    AlarmDelegation(Replica replica, EventLoop gateLoop, Consumer<ControllerState> stateConsumer) {
        this.replica = replica;
        this.gateLoop = gateLoop;
        this.stateConsumer = stateConsumer;
        replicaLoop = replica.getEventLoop();
        saveTimer = new DeadlineTimer(replicaLoop, () -> replica.setDelegating(false));
        deferralTimer = new DeadlineTimer(replicaLoop, this::deliverState);
    }

    /** Delegates if the current task of the gates' event loop lasts for {@link #MIN_STALL}. Call it from that task. */
    void beginStageStart() {
        AtomicBoolean drawing = new AtomicBoolean(true);
        replicaLoop.execute(() -> replicaLoop.schedule(MIN_STALL, () -> {
            if (drawing.get()) {
                saveTimer.cancel();
                replica.setDelegating(true);
            }
        }));
        gateLoop.execute(() -> {
            drawing.set(false);
            replicaLoop.execute(() -> saveTimer.setDelay(SAVE_TIMEOUT_MILLIS));
        });
    }

    /** Ends the delegation, once the gates have run with the saved stage. Thread-safe. */
    void finishStageStart() {
        replicaLoop.execute(() -> replica.setDelegating(false));
    }

    /** Passes {@code state} to the gates, at once unless the leader delegates. Call it on the replica's event loop. */
    void offerState(ControllerState state) {
        deferredState = state;
        if (!replica.isLeaderDelegating()) {
            deliverState();
        } else if (!deferralTimer.isPending()) {
            deferralTimer.setDelay(MAX_DEFERRAL_MILLIS);
        }
    }

    /** Passes on the deferred state if the delegation has ended. Call it on the replica's event loop. */
    void releaseState() {
        if (!replica.isLeaderDelegating()) {
            deliverState();
        }
    }

    private void deliverState() {
        ControllerState state = deferredState;
        if (state != null) {
            deferredState = null;
            deferralTimer.cancel();
            gateLoop.execute(() -> stateConsumer.accept(state));
        }
    }
}
