package dev.koru.agent.storage;

import dev.koru.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Storage without a disk. To restart a robot, stop its agent and give the same instance to a new one. */
public final class MemoryStorage implements AgentStorage {
    private final EventLoop eventLoop;
    private @Nullable AgentState state;
    private List<SpoolBlock> blocks = List.of();

    public MemoryStorage(EventLoop eventLoop) {
        this.eventLoop = eventLoop;
    }

    @Override
    public Optional<AgentState> loadState() {
        return Optional.ofNullable(state);
    }

    @Override
    public void saveState(AgentState state, Runnable onDurable) {
        this.state = state;
        eventLoop.execute(onDurable);
    }

    @Override
    public void loadBlocks(Consumer<Queue<SpoolBlock>> onLoaded, Consumer<Queue<SpoolBlock>> onRecovered) {
        onLoaded.accept(new ArrayDeque<>(blocks));
        blocks = List.of();
    }

    /** Saves nothing: the agent calls {@link #replaceBlocks} when it stops. */
    @Override
    public boolean appendBlock(SpoolBlock block, long unacknowledgedBytes, Runnable onDurable) {
        return true;
    }

    @Override
    public void replaceBlocks(List<SpoolBlock> blocks, Runnable onDurable) {
        this.blocks = blocks;
        eventLoop.execute(onDurable);
    }
}
