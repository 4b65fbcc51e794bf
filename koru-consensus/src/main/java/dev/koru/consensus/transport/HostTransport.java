package dev.koru.consensus.transport;

import dev.koru.consensus.wire.Hello;
import dev.koru.consensus.wire.RaftMessage;
import dev.koru.runtime.AddressResolver;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.Network;
import dev.koru.runtime.NodeAddress;
import dev.koru.runtime.Port;
import dev.koru.runtime.Service;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts the Raft connections of one port and routes each to the group that its first message names. Thread-safe. */
public final class HostTransport {
    private static final Logger LOG = LoggerFactory.getLogger(HostTransport.class);

    private static final Duration BUSY_CHECK_PERIOD = Duration.ofMillis(50);

    private final Network network;
    private final Service<RaftMessage, RaftMessage> service;
    private final String clusterId;
    private final AddressResolver addressResolver;
    private final Map<String, GroupTransport> groups = new ConcurrentHashMap<>();

    public HostTransport(
            Network network, Port port, int maxMessageBytes, String clusterId, AddressResolver addressResolver) {
        this.network = network;
        this.service =
                new Service<>(port, RaftMessage.parser(), maxMessageBytes, RaftMessage.parser(), maxMessageBytes);
        this.clusterId = clusterId;
        this.addressResolver = addressResolver;
    }

    public void startListening(EventLoop eventLoop) {
        network.listen(service, List.of(eventLoop), InboundListener::new);
        eventLoop.scheduleRepeating(
                BUSY_CHECK_PERIOD, () -> groups.values().forEach(GroupTransport::sendDueBusyNotice));
    }

    public GroupTransport openGroup(String groupName, EventLoop eventLoop, MessageReceiver receiver) {
        GroupTransport group =
                new GroupTransport(this, new MemberAddresses(addressResolver), groupName, eventLoop, receiver);
        groups.put(groupName, group);
        return group;
    }

    void removeGroup(String groupName) {
        groups.remove(groupName);
    }

    Connection<RaftMessage> connect(
            NodeAddress address, EventLoop eventLoop, ConnectionListener<RaftMessage> listener) {
        return network.connect(service, address, eventLoop, listener);
    }

    RaftMessage createHello(String groupName, Lane lane) {
        return RaftMessage.newBuilder()
                .setHello(Hello.newBuilder()
                        .setClusterId(clusterId)
                        .setGroupName(groupName)
                        .setBulk(lane == Lane.BULK))
                .build();
    }

    /** Returns whether {@code message} names the authenticated peer as its sender, and closes the connection if not. */
    static boolean verifySender(Connection<RaftMessage> connection, RaftMessage message) {
        boolean isAuthentic = message.getSender().getNodeName().equals(connection.getPeerName());
        if (!isAuthentic) {
            LOG.warn("Node {} sent a Raft message under another name", connection.getPeerName());
            connection.close();
        }
        return isAuthentic;
    }

    private final class InboundListener implements ConnectionListener<RaftMessage> {
        private final Connection<RaftMessage> connection;
        private @Nullable GroupTransport group;
        private Lane lane = Lane.CONTROL;

        InboundListener(Connection<RaftMessage> connection) {
            this.connection = connection;
        }

        @Override
        public void onMessage(RaftMessage message) {
            if (group == null) {
                onHello(message);
            } else if (verifySender(connection, message)) {
                group.deliverMessage(message);
            }
        }

        @Override
        public void onClose(String reason) {
            if (group != null) {
                group.removeInbound(connection, lane);
            }
        }

        private void onHello(RaftMessage message) {
            if (message.getHello().getClusterId().equals(clusterId)) {
                group = groups.get(message.getHello().getGroupName());
            } else {
                LOG.warn("Node {} does not belong to cluster {}", connection.getPeerName(), clusterId);
            }
            if (group == null) {
                connection.close();
            } else {
                lane = Lane.of(message);
                group.addInbound(connection, lane);
            }
        }
    }
}
