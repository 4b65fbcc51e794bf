package dev.koru.controller.service;

import dev.koru.cluster.NodeContext;
import dev.koru.controller.peer.NodeCaller;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.replica.Replica;
import dev.koru.protocol.Services;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.LeaderAnnouncement;
import dev.koru.protocol.wire.Topology;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Contacts the nodes that may not find the leader, because they connect only to the controllers of their last topology.
 * Runs on the replica's event loop.
 */
public record LeaderAnnouncer(NodeContext context, Replica replica, NodeService service, NodeCaller nodes) {
    private static final Duration PERIOD = Duration.ofSeconds(2);

    /** Thread-safe. */
    public void start() {
        replica.getEventLoop().scheduleRepeating(PERIOD, this::sendAnnouncements);
    }

    private void sendAnnouncements() {
        if (!replica.isLeader()) {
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
