package dev.koru.agent.control;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The program that runs the model. All calls in both directions are on the agent's event loop, and never nested. */
public interface ControlProcess {
    String NO_MODEL_REASON = "the robot has no valid model";

    /** Receives the events of the control process. */
    interface Listener {
        /** The preloaded model can be switched to now. Repeat the call if the resulting permit expires unused. */
        void onSafePoint(String digest);

        /** A switch has completed. {@code digest} is null if no model runs. */
        void onModelRunning(@Nullable String digest);

        /** The model failed to load, or the process crashed while running it. */
        void onModelFailed(String digest);

        /** The robot's program has left its previous model during a pending switch, so further reports are those of {@code digest}. */
        default void onSwitchStarted(String digest) {}

        /** The control process has given up its permit. That is no failure, unless {@link #onModelFailed} follows. */
        default void onSwitchAborted() {}

        /** The process may have declined the aborted switch because of its grant deadline, so that is no evidence against the model. */
        default void onSwitchDeclined(String digest) {}

        /** The model's file is damaged or missing, so the process was not given it. */
        default void onModelDamaged(String digest) {}

        /** The process exits in an orderly way. */
        default void onDetached() {}

        /** {@link #isSwitchPending} may have become false although the running model is unchanged. */
        void onAssignmentConfirmed();
    }

    void start(Listener listener);

    /** Replaces the assignment. The process follows {@link ModelAssignment#selectModel}. */
    void applyAssignment(ModelAssignment assignment);

    /** Returns true if a switch that the listener has not heard of may be in progress, other than to the permit's model. */
    boolean isSwitchPending();

    /**
     * Makes the process announce another safe point, because the last one is old. Returns false if that is needless, as the
     * process starts a switch only at a safe point.
     */
    default boolean tryExpireSafePoint() {
        return false;
    }

    /** Returns true if a process of the previous agent may still be running, and has not returned. */
    default boolean isAwaitingPreviousProcess() {
        return false;
    }

    /** Returns true at the start if the revert that follows the previous agent's death is still in progress. */
    default boolean isPreviousRevertRunning() {
        return false;
    }

    /** Stops the robot, because a revert is overdue or no valid model can run. */
    void stopSafely(String reason);

    /** Returns what keeps the process from running a model or from reaching a safe point. */
    default Optional<Diagnosis> findProblem() {
        return Optional.empty();
    }
}
