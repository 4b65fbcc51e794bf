package dev.koru.transfer;

import dev.koru.runtime.EventLoop;
import dev.koru.runtime.NodeAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Remembers the servers that kept a download waiting, so that each file of a release does not wait for them again. */
final class ServerRanking {
    /** A server that fails sooner costs little to try again. */
    private static final long MIN_WAIT_MILLIS = 5000;

    private static final long PENALTY_MILLIS = 300_000;

    private final EventLoop eventLoop;
    private final Map<NodeAddress, Long> penaltyEndsMillis = new HashMap<>();

    ServerRanking(EventLoop eventLoop) {
        this.eventLoop = eventLoop;
    }

    /** {@code progressMillis} is the time of the attempt's last chunk, or of its start. */
    void recordFailure(NodeAddress server, long progressMillis) {
        if (eventLoop.getTimeMillis() - progressMillis >= MIN_WAIT_MILLIS) {
            penaltyEndsMillis.put(server, eventLoop.getTimeMillis() + PENALTY_MILLIS);
        }
    }

    /** Returns the servers that have stalled recently. Later failures do not change the result. */
    Set<NodeAddress> listStalledServers() {
        penaltyEndsMillis.values().removeIf(endMillis -> endMillis <= eventLoop.getTimeMillis());
        return Set.copyOf(penaltyEndsMillis.keySet());
    }
}
