package dev.koru.controller.service;

import dev.koru.cluster.NodeContext;
import dev.koru.cluster.NodeDirectory;
import dev.koru.controller.peer.NodeCaller;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.replica.Replica;
import dev.koru.protocol.Services;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.LeaderAnnouncement;
import dev.koru.protocol.wire.Topology;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Contacts the nodes that may not find the leader, because they connect only to the controllers of their last topology.
 * Runs on the replica's event loop.
 */
public record LeaderAnnouncer(NodeContext context, Replica replica, NodeService service, NodeCaller nodes) {
    private static final Duration PERIOD = Duration.ofSeconds(2);
    /** The addresses of former nodes are dialled for this long after the generation began. */
    private static final Duration FORMER_NODE_PERIOD = Duration.ofDays(30);

    /** Thread-safe. */
    public void start() {
        replica.getEventLoop().scheduleRepeating(PERIOD, this::sendAnnouncements);
    }

    private void sendAnnouncements() {
        if (!replica.isLeader()) {
            announceLeaderlessNode();
            return;
        }
        ControllerState state = replica.getState();
        LeaderAnnouncement.Builder announcement =
                LeaderAnnouncement.newBuilder().setStamp(state.getStamp()).setTopology(state.getTopology());
        context.directory().findNode(context.nodeName()).ifPresent(announcement::setLeader);
        List<ControllerRequest> request = List.of(ControllerRequest.newBuilder()
                .setLeaderAnnouncement(announcement)
                .build());
        listRecipients().forEach(name -> nodes.sendRequests(name, Services.CONTROLLER, request));
        for (Topology.Node former : listFormerNodes(state)) {
            // A former node can have the name of a present one.
            NodeDirectory address =
                    new NodeDirectory(Topology.newBuilder().addNodes(former).build());
            new NodeCaller(context.environment().getNetwork(), address, replica.getEventLoop())
                    .sendRequests(former.getName(), Services.CONTROLLER, request);
        }
    }

    /** A restored cluster may not list this node. Its other roles would tell that in their heartbeats. */
    private void announceLeaderlessNode() {
        context.directory()
                .findNode(context.nodeName())
                .filter(node -> !node.getIngest()
                        && !node.getGateway()
                        && replica.getLogStatus().leaderName().isEmpty())
                .map(node ->
                        ControllerRequest.newBuilder().setLeaderlessNode(node).build())
                .ifPresent(request -> context.directory().getNodeNames(Topology.Node::getController).stream()
                        .filter(name -> !name.equals(context.nodeName()))
                        .forEach(name -> nodes.sendRequests(name, Services.CONTROLLER, List.of(request))));
    }

    /**
     * Lists the nodes that a rebuild has replaced, and that would serve robots from their old state if they returned. A rebuilt
     * cluster without robots may be a rehearsal beside the live one, and so contacts none.
     */
    private List<Topology.Node> listFormerNodes(ControllerState state) {
        Instant end = Instant.ofEpochSecond(state.getStamp().getGeneration()).plus(FORMER_NODE_PERIOD);
        if (state.getFormerNodesCount() == 0
                || context.environment().getWallTime().isAfter(end)
                || service.getRecentHeartbeats().values().stream()
                        .noneMatch(heartbeat -> heartbeat.getConnectedRobotCount() > 0)) {
            return List.of();
        }
        return state.getFormerNodesList().stream()
                .filter(former -> state.getTopology().getNodesList().stream()
                        .noneMatch(node ->
                                node.getHost().equals(former.getHost()) && node.getBasePort() == former.getBasePort()))
                .toList();
    }

    /** Controllers learn the topology from the log, but no topology leads to a removed leader. */
    private Set<String> listRecipients() {
        Set<String> names = new TreeSet<>();
        if (context.directory().getNodeNames(Topology.Node::getController).contains(context.nodeName())) {
            names.addAll(context.directory().getNodeNames(node -> !node.getController()));
            names.removeAll(service.getRecentHeartbeats().keySet());
        } else {
            names.addAll(context.directory().getNodeNames(node -> true));
            names.addAll(replica.getLogStatus().getVoterNames());
        }
        return names;
    }
}
