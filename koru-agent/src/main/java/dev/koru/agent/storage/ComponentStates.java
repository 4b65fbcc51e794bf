package dev.koru.agent.storage;

import dev.koru.protocol.Components;
import dev.koru.runtime.EventLoop;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Gives each component its own {@link StateStorage} within the one saved state, whose top level is that of the main component.
 * A component is saved only once the cluster has named it, so a mistyped name leaves nothing behind. Confined to the agent's event loop.
 */
public final class ComponentStates {
    private final StateStorage storage;
    private final EventLoop eventLoop;
    private final Set<String> registeredComponents = new TreeSet<>(Set.of(Components.MAIN));
    private AgentState root;

    public ComponentStates(StateStorage storage, EventLoop eventLoop) {
        this.storage = storage;
        this.eventLoop = eventLoop;
        root = storage.loadState().orElse(AgentState.getDefaultInstance());
        registeredComponents.addAll(root.getComponentStatesMap().keySet());
    }

    /** Returns the components whose states are saved, sorted by name. */
    public Set<String> getRegisteredComponents() {
        return registeredComponents;
    }

    /** Saves the further states of {@code component}. */
    public void registerComponent(String component) {
        registeredComponents.add(component);
    }

    public StateStorage openStorage(String component) {
        return new ComponentStorage(component, findInitialState(component));
    }

    private Optional<AgentState> findInitialState(String component) {
        if (component.equals(Components.MAIN)) {
            return storage.loadState()
                    .map(state -> state.toBuilder().clearComponentStates().build());
        }
        if (root.containsComponentStates(component)) {
            return Optional.of(root.getComponentStatesOrThrow(component));
        }
        if (root.hasSiteId()) {
            // A new component obeys no directive that the robot has fenced off.
            return Optional.of(AgentState.newBuilder()
                    .setClusterId(root.getClusterId())
                    .setHighestStamp(root.getHighestStamp())
                    .setCohortId(root.getCohortId())
                    .setKnownGood(ModelSlot.getDefaultInstance())
                    .build());
        }
        // The lost state may have revoked this component's installed model too.
        boolean stateLost = storage.loadState().isPresent() && !root.hasKnownGood();
        return stateLost ? Optional.of(AgentState.getDefaultInstance()) : Optional.empty();
    }

    private final class ComponentStorage implements StateStorage {
        private final String component;
        private final Optional<AgentState> initialState;

        ComponentStorage(String component, Optional<AgentState> initialState) {
            this.component = component;
            this.initialState = initialState;
        }

        @Override
        public Optional<AgentState> loadState() {
            return initialState;
        }

        @Override
        public boolean hasUnreadState() {
            return storage.hasUnreadState();
        }

        @Override
        public void saveState(AgentState state, Runnable onDurable) {
            if (!registeredComponents.contains(component)) {
                eventLoop.execute(onDurable);
                return;
            }
            if (!component.equals(Components.MAIN)) {
                root = root.toBuilder().putComponentStates(component, state).build();
            } else if (root.getComponentStatesCount() > 0) {
                root = state.toBuilder()
                        .putAllComponentStates(root.getComponentStatesMap())
                        .build();
            } else {
                root = state;
            }
            storage.saveState(root, onDurable);
        }

        @Override
        public Optional<String> findFailure() {
            return storage.findFailure();
        }
    }
}
