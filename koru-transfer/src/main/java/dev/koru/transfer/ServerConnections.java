package dev.koru.transfer;

import dev.koru.runtime.NodeAddress;
import dev.koru.runtime.PeerKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The servers of one downloader, and its connections to them. It remembers the servers that kept a download waiting, so
 * that each file of a release does not wait for them again.
 */
final class ServerConnections {
    /** A server that fails sooner costs little to try again. */
    private static final long MIN_WAIT_MILLIS = 5000;

    private static final long PENALTY_MILLIS = 300_000;

    private final ModelDownloader.Context context;
    private final ModelDownloader.SpaceAllocator allocator;
    private final Map<NodeAddress, DownloadConnection> connections = new HashMap<>();
    private final Map<NodeAddress, Long> penaltyEndsMillis = new HashMap<>();

    /** The supplier may shuffle them, and the files of a release should share one connection. */
    private List<NodeAddress> servers = List.of();

    private long receivedBytes;

    ServerConnections(ModelDownloader.Context context, ModelDownloader.SpaceAllocator allocator) {
        this.context = context;
        this.allocator = allocator;
    }

    /** Reads the current servers. Their order changes only if they do, or if no connection is open. */
    void refreshServers() {
        List<NodeAddress> currentServers = context.servers().get();
        if (connections.isEmpty() || !Set.copyOf(currentServers).equals(Set.copyOf(servers))) {
            servers = currentServers;
        }
    }

    ModelDownloader.SpaceAllocator getAllocator() {
        return allocator;
    }

    long getReceivedBytes() {
        return receivedBytes;
    }

    /** Returns the connection to {@code server}, and opens it if there is none. */
    DownloadConnection getConnection(NodeAddress server) {
        return connections.computeIfAbsent(
                server,
                key -> new DownloadConnection(
                        context,
                        server,
                        allocator,
                        byteCount -> recordChunk(server, byteCount),
                        () -> connections.remove(server)));
    }

    /** Records a failure of a file on a connection to {@code server} that has made no progress for {@code stallMillis}. */
    void recordFailure(NodeAddress server, long stallMillis) {
        if (stallMillis >= MIN_WAIT_MILLIS) {
            penaltyEndsMillis.put(server, getTimeMillis() + PENALTY_MILLIS);
        }
        refreshServers();
    }

    /** Returns whether the first server is a site cache that has not stalled, and {@code server} is not. Gateways have no name. */
    boolean prefersCache(NodeAddress server) {
        return server.name().isEmpty()
                && servers.stream()
                        .findFirst()
                        .filter(first -> !first.name().isEmpty()
                                && penaltyEndsMillis.getOrDefault(first, Long.MIN_VALUE) <= getTimeMillis())
                        .isPresent();
    }

    /** Returns the servers that have stalled recently. Later failures do not change the result. */
    Set<NodeAddress> listStalledServers() {
        penaltyEndsMillis.values().removeIf(endMillis -> endMillis <= getTimeMillis());
        return Set.copyOf(penaltyEndsMillis.keySet());
    }

    /**
     * A gateway of feature level 6 refuses the first requests for a file that it is still fetching, which is no reason to
     * try a stalled server. A controller's refusal is, because only one controller has a new upload.
     */
    List<NodeAddress> listServers(Set<NodeAddress> stalledServers, boolean keepsFailing) {
        List<NodeAddress> responsiveServers = new ArrayList<>(servers);
        responsiveServers.removeAll(stalledServers);
        if (context.service().port().getClientKind() != PeerKind.ROBOT) {
            return Stream.concat(responsiveServers.stream(), servers.stream().filter(stalledServers::contains))
                    .toList();
        }
        return responsiveServers.isEmpty() || keepsFailing ? servers : responsiveServers;
    }

    /** A node's next files start at the controller that had the last one. A robot always starts at its site cache. */
    private void recordChunk(NodeAddress server, int byteCount) {
        receivedBytes += byteCount;
        if (byteCount > 0
                && servers.indexOf(server) > 0
                && context.service().port().getClientKind() != PeerKind.ROBOT) {
            servers = Stream.concat(Stream.of(server), servers.stream())
                    .distinct()
                    .toList();
        }
    }

    private long getTimeMillis() {
        return context.eventLoop().getTimeMillis();
    }
}
