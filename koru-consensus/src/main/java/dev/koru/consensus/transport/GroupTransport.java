package dev.koru.consensus.transport;

import dev.koru.consensus.wire.RaftMessage;
import dev.koru.runtime.Connection;
import dev.koru.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The connections of one replica. Call the public methods on the event loop of the group. */
public final class GroupTransport {
    /** A leader is busy once it has not armed its notice for this long. */
    private static final long MIN_BUSY_MILLIS = 75;

    /** A leader that is busy for longer is replaced. */
    private static final long MAX_BUSY_MILLIS = 1500;

    private record Route(String nodeName, Lane lane) {}

    private record ArmedNotice(RaftMessage message, List<Connection<RaftMessage>> connections, long timeMillis) {}

    private final HostTransport host;
    private final MemberAddresses addresses;
    private final String groupName;
    private final EventLoop eventLoop;
    private final MessageReceiver receiver;
    private final Map<Route, OutboundLink> outboundLinks = new LinkedHashMap<>();
    private final Map<Route, Connection<RaftMessage>> inboundConnections = new LinkedHashMap<>();
    private volatile @Nullable ArmedNotice armedNotice;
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

    /** Has the inbound event loop send {@code notice} to the peers if the next call of this method is overdue. */
    public void armBusyNotice(Optional<RaftMessage> notice) {
        armedNotice = notice.map(message -> new ArmedNotice(
                        message,
                        inboundConnections.entrySet().stream()
                                .filter(entry -> entry.getKey().lane() == Lane.CONTROL)
                                .map(Map.Entry::getValue)
                                .toList(),
                        eventLoop.getTimeMillis()))
                .orElse(null);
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

    /** Runs on the inbound event loop. */
    void sendDueBusyNotice() {
        ArmedNotice notice = armedNotice;
        long busyMillis = notice == null ? 0 : eventLoop.getTimeMillis() - notice.timeMillis();
        if (notice != null && busyMillis >= MIN_BUSY_MILLIS && busyMillis < MAX_BUSY_MILLIS) {
            notice.connections().stream()
                    .filter(Connection::isWritable)
                    .forEach(connection -> connection.send(notice.message()));
        }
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
