package dev.koru.agent.site;

import dev.koru.protocol.wire.SiteHolds;
import dev.koru.protocol.wire.SiteReport;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** The robots that are connected to a site node, with their latest reports. Confined to the node's event loop. */
final class SiteSessions {
    /** What the sessions need of the node. */
    interface Listener {
        /** Returns whether the robot belongs to the site. The name is that of its certificate. */
        boolean isMember(String robotName);

        /** The default instance of {@code report} means that the robot has disconnected. */
        void onReport(String robotName, SiteReport report);

        SiteHolds getHolds();
    }

    private final EventLoop eventLoop;
    private final Listener listener;
    private final Map<String, Session> sessionsByName = new TreeMap<>();

    SiteSessions(EventLoop eventLoop, Listener listener) {
        this.eventLoop = eventLoop;
        this.listener = listener;
    }

    ConnectionListener<SiteReport> acceptConnection(Connection<SiteHolds> connection) {
        return new Session(connection);
    }

    int countRobots() {
        return sessionsByName.size();
    }

    /** Returns the latest report of each robot, without its events. */
    Stream<SiteReport> streamReports() {
        return sessionsByName.values().stream().map(session -> session.report);
    }

    void forEachReport(BiConsumer<String, SiteReport> action) {
        sessionsByName.forEach((name, session) -> action.accept(name, session.report));
    }

    /** Sends the holds to every robot, and closes the connections of silent robots and of those that have left the site. */
    void sendHolds() {
        SiteHolds holds = listener.getHolds();
        for (Session session : List.copyOf(sessionsByName.values())) {
            if (eventLoop.getTimeMillis() - session.reportMillis > SiteLink.TIMEOUT_MILLIS
                    || !listener.isMember(session.getName())) {
                session.connection.close();
            } else if (session.connection.isWritable()) {
                session.connection.send(holds);
            }
        }
    }

    private final class Session implements ConnectionListener<SiteReport> {
        final Connection<SiteHolds> connection;
        SiteReport report = SiteReport.getDefaultInstance();
        long reportMillis = eventLoop.getTimeMillis();

        Session(Connection<SiteHolds> connection) {
            this.connection = connection;
        }

        String getName() {
            return connection.getPeerName();
        }

        @Override
        public void onOpen() {
            if (!listener.isMember(getName())) {
                connection.close();
                return;
            }
            Session previous = sessionsByName.put(getName(), this);
            if (previous != null) {
                previous.connection.close();
            }
            connection.send(listener.getHolds());
        }

        @Override
        public void onMessage(SiteReport message) {
            if (equals(sessionsByName.get(getName()))) {
                report = message.toBuilder().clearEventNames().build();
                reportMillis = eventLoop.getTimeMillis();
                listener.onReport(getName(), message);
            }
        }

        @Override
        public void onClose(String reason) {
            if (sessionsByName.remove(getName(), this)) {
                listener.onReport(getName(), SiteReport.getDefaultInstance());
            }
        }
    }
}
