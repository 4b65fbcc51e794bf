package dev.koru.consensus.transport;

import dev.koru.consensus.wire.RaftMessage;
import dev.koru.runtime.Connection;
import dev.koru.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;

/** The connections of one replica. Call the public methods on the event loop of the group. */
public final class GroupTransport {
    private record Route(String nodeName, Lane lane) {}

    private final HostTransport host;
    private final MemberAddresses addresses;
    private final String groupName;
    private final EventLoop eventLoop;
    private final MessageReceiver receiver;
    private final Map<Route, OutboundLink> outboundLinks = new LinkedHashMap<>();
    private final Map<Route, Connection<RaftMessage>> inboundConnections = new LinkedHashMap<>();
    private boolean isClosed;

    GroupTransport(
            HostTransport host,
            MemberAddresses addresses,
            String groupName,
            EventLoop eventLoop,
            MessageReceiver receiver) {
        this.host = host;
        this.addresses = addresses;
        this.groupName = groupName;
        this.eventLoop = eventLoop;
        this.receiver = receiver;
    }

    public MemberAddresses getAddresses() {
        return addresses;
    }

    /** Sends {@code message}, or drops it if its connection is not open. */
    public void sendMessage(RaftMessage message) {
        Route route = new Route(message.getRecipient().getNodeName(), Lane.of(message));
        if (message.getRecipientBootId() == 0) {
            getLink(route).sendRequest(message);
            return;
        }
        Connection<RaftMessage> connection = inboundConnections.get(route);
        if (connection != null) {
            connection.getEventLoop().execute(() -> {
                if (connection.isWritable()) {
                    connection.send(message);
                }
            });
        }
    }

    /** Keeps the connections to {@code nodeName} open, so that a failover does not wait for TLS handshakes. */
    public void keepConnected(String nodeName) {
        getLink(new Route(nodeName, Lane.CONTROL)).keepConnected();
        getLink(new Route(nodeName, Lane.BULK)).keepConnected();
    }

    /** Closes the connections that are unused or do not respond. */
    public void checkTimeouts() {
        outboundLinks.values().forEach(OutboundLink::checkTimeouts);
        outboundLinks.values().removeIf(OutboundLink::isUnused);
    }

    public void close() {
        isClosed = true;
        host.removeGroup(groupName);
        outboundLinks.values().forEach(OutboundLink::close);
        inboundConnections.values().forEach(GroupTransport::closeInbound);
    }

    /** Uses a separate task even on the same event loop, so that a failed invariant halts the process. */
    void deliverMessage(RaftMessage message) {
        eventLoop.execute(() -> receiver.onMessage(message));
    }

    void addInbound(Connection<RaftMessage> connection, Lane lane) {
        String nodeName = connection.getPeerName();
        eventLoop.execute(() -> {
            Connection<RaftMessage> obsolete =
                    isClosed ? connection : inboundConnections.put(new Route(nodeName, lane), connection);
            if (obsolete != null) {
                closeInbound(obsolete);
            }
            outboundLinks.forEach((route, link) -> {
                if (route.nodeName().equals(nodeName)) {
                    link.resetBackoff();
                }
            });
        });
    }

    void removeInbound(Connection<RaftMessage> connection, Lane lane) {
        String nodeName = connection.getPeerName();
        eventLoop.execute(() -> {
            if (inboundConnections.remove(new Route(nodeName, lane), connection) && lane == Lane.CONTROL) {
                receiver.onPeerDisconnected(nodeName);
            }
        });
    }

    private OutboundLink getLink(Route route) {
        return outboundLinks.computeIfAbsent(
                route,
                absent -> new OutboundLink(
                        eventLoop,
                        host.createHello(groupName, route.lane()),
                        listener -> addresses
                                .findAddress(route.nodeName())
                                .map(address -> host.connect(address, eventLoop, listener)),
                        this::deliverMessage,
                        () -> onOutboundClosed(route)));
    }

    /** Heartbeats detect a dead peer first, so the bulk connection does not wait for its own timeout. */
    private void onOutboundClosed(Route route) {
        OutboundLink bulkLink = outboundLinks.get(new Route(route.nodeName(), Lane.BULK));
        if (route.lane() == Lane.CONTROL && bulkLink != null) {
            bulkLink.close();
        }
    }

    private static void closeInbound(Connection<RaftMessage> connection) {
        connection.getEventLoop().execute(connection::close);
    }
}
