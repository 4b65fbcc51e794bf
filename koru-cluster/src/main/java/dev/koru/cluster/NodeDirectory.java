package dev.koru.cluster;

import dev.koru.protocol.Stamps;
import dev.koru.protocol.wire.LeaderAnnouncement;
import dev.koru.protocol.wire.Stamp;
import dev.koru.protocol.wire.Topology;
import dev.koru.runtime.AddressResolver;
import dev.koru.runtime.NodeAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The known nodes and partitions: first from the node's configuration, then from the committed topology. Thread-safe. */
public final class NodeDirectory implements AddressResolver {
    private final Map<String, Topology.Node> nodes = new ConcurrentHashMap<>();
    private final Map<String, NodeAddress> overrides = new HashMap<>();
    private final Consumer<Topology> listener;
    private Stamp stamp = Stamp.getDefaultInstance();
    private volatile Topology topology;
    private volatile Optional<String> announcedLeaderName = Optional.empty();

    public NodeDirectory(Topology initialTopology) {
        this(initialTopology, List.of(), changed -> {});
    }

    /**
     * Creates a directory that starts from {@code initialTopology}.
     *
     * @param addressOverrides addresses to dial instead of the advertised ones, for example through a proxy
     * @param listener receives each changed topology
     */
    public NodeDirectory(Topology initialTopology, List<NodeAddress> addressOverrides, Consumer<Topology> listener) {
        this.topology = initialTopology;
        this.listener = listener;
        addressOverrides.forEach(address -> overrides.put(address.name(), address));
        addAddresses();
    }

    /** Adopts {@code committed} unless a topology with a later stamp is known. */
    public synchronized void update(Stamp committedStamp, Topology committed) {
        if (Stamps.isOlder(committedStamp, stamp) || committed.getNodesCount() == 0) {
            return;
        }
        stamp = committedStamp;
        if (!committed.equals(topology)) {
            topology = committed;
            addAddresses();
            listener.accept(committed);
        }
    }

    /** Like {@link #update}, and also records the leader. */
    public synchronized void acceptAnnouncement(LeaderAnnouncement announcement) {
        update(announcement.getStamp(), announcement.getTopology());
        if (announcement.hasLeader() && announcement.getStamp().getGeneration() == stamp.getGeneration()) {
            addNode(announcement.getLeader());
            announcedLeaderName = Optional.of(announcement.getLeader().getName());
        }
    }

    /** Makes {@code node} known, whether or not the topology lists it. */
    public void addNode(Topology.Node node) {
        nodes.putIfAbsent(node.getName(), node);
    }

    /** Also finds a node that the topology does not list. */
    public Optional<Topology.Node> findNode(String nodeName) {
        return Optional.ofNullable(nodes.get(nodeName));
    }

    public Optional<String> findAnnouncedLeaderName() {
        return announcedLeaderName;
    }

    public Topology getTopology() {
        return topology;
    }

    @Override
    public Optional<NodeAddress> findAddress(String nodeName) {
        return Optional.ofNullable(overrides.get(nodeName)).or(() -> findAdvertisedAddress(nodeName));
    }

    /** Also resolves a removed node, which stays a Raft member until its replicas have moved. */
    @Override
    public Optional<NodeAddress> findAdvertisedAddress(String nodeName) {
        return findNode(nodeName).map(node -> new NodeAddress(node.getName(), node.getHost(), node.getBasePort()));
    }

    public List<String> getNodeNames(Predicate<Topology.Node> filter) {
        return topology.getNodesList().stream()
                .filter(filter)
                .map(Topology.Node::getName)
                .toList();
    }

    private void addAddresses() {
        for (Topology.Node node : topology.getNodesList()) {
            nodes.put(node.getName(), node);
        }
    }
}
