package dev.koru.agent.storage;

import java.util.Optional;

/**
 * Keeps a fencing state across restarts of the agent. Methods do not block. They are called, and run their callbacks in a later
 * task, on the agent's event loop.
 */
public interface StateStorage {
    /** Returns empty on the first start. */
    Optional<AgentState> loadState();

    /** Returns true if {@link #loadState} lacks a saved state that the next start may find. No state is saved in this run. */
    default boolean hasUnreadState() {
        return false;
    }

    /** Returns true while the known-good model is the installed one, and the saved state does not name its file. */
    default boolean needsInstalledModel() {
        return loadState()
                .map(state ->
                        state.hasKnownGood() && state.getKnownGood().getDigest().isEmpty())
                .orElse(true);
    }

    /** Runs {@code onDurable} once this state or a later one is durable. */
    void saveState(AgentState state, Runnable onDurable);

    /** Returns why writes do not complete. */
    default Optional<String> findFailure() {
        return Optional.empty();
    }
}
