package dev.koru.agent.storage;

import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * What survives a restart of the agent. Methods do not block. They are called, and run their callbacks in a later task,
 * on the agent's event loop.
 */
public interface AgentStorage extends StateStorage {
    /**
     * Passes the saved blocks, oldest first, to one of the consumers, which empties the queue. Some may have been acknowledged
     * already. It is called once, before any block is saved.
     *
     * @param onLoaded runs within this call
     * @param onRecovered runs later instead, after a read error, and must call {@link #replaceBlocks}
     */
    void loadBlocks(Consumer<Queue<SpoolBlock>> onLoaded, Consumer<Queue<SpoolBlock>> onRecovered);

    /**
     * Saves a new block, or returns false if the caller must compact the spool with {@link #replaceBlocks} instead. The
     * callback of a later block may run in place of {@code onDurable}.
     */
    boolean appendBlock(SpoolBlock block, long unacknowledgedBytes, Runnable onDurable);

    /** Atomically replaces all saved blocks. */
    void replaceBlocks(List<SpoolBlock> blocks, Runnable onDurable);
}
