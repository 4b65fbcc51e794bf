package dev.koru.agent.link;

import static dev.koru.protocol.report.RobotLimits.SILENCE_TIMEOUT_MILLIS;

import dev.koru.agent.AgentConfig;
import dev.koru.protocol.Services;
import dev.koru.protocol.Stamps;
import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.DirectiveUpdate;
import dev.koru.protocol.wire.GatewayMessage;
import dev.koru.protocol.wire.Hello;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.RobotMessage;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.Network;
import dev.koru.runtime.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an active connection to one gateway and a standby connection to another. Both deliver directives, so the failure
 * of one gateway does not delay a rollback. It knows nothing about models, so canaries and controls behave identically.
 *
 * <p>Each robot tries the gateways in its own random order. The standby replaces a closed or silent connection at once. A
 * degraded gateway still delivers suspend orders, so the robot stays on it until the standby answers that it is healthy,
 * and meanwhile tries the other gateways at increasing intervals. Confined to the agent's event loop.
 */
public final class GatewayLink {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayLink.class);

    private static final long MAX_CONNECT_TIMEOUT_MILLIS = 9000;
    private static final long FAILOVER_JITTER_MILLIS = 50;
    private static final long RETRY_JITTER_MILLIS = 500;
    private static final long MAX_RETRY_JITTER_MILLIS = 3000;
    private static final long PROBE_JITTER_MILLIS = 500;
    private static final long PROBE_BACKOFF_MILLIS = 5000;
    private static final long MAX_PROBE_BACKOFF_MILLIS = 10_000;
    private static final long REBALANCE_DELAY_MILLIS = 600_000;
    private static final long STANDBY_DELAY_MILLIS = 2000;
    private static final long STANDBY_SILENCE_TIMEOUT_MILLIS = 45_000;

    /** A slow handshake means that other robots are waiting for their first connection, so the standby waits longer. */
    private static final int STANDBY_DELAY_PER_CONNECT_TIME = 5;

    /** Receives the link's events. */
    public interface Listener {
        Hello.Builder createHello();

        /** Runs for the updates of every connection, including the standby. */
        void onDirectiveUpdate(DirectiveUpdate update);

        /** A new connection has received its directive, and carries the robot's messages from now on. */
        void onConnected();

        void onDisconnected();

        /** {@code current} is false if the gateway is behind a stamp that the robot had when it connected. */
        void onMessage(GatewayMessage message, boolean current);
    }

    private final EventLoop eventLoop;
    private final Network network;
    private final RandomGenerator random;
    private final List<NodeAddress> gateways = new ArrayList<>();
    private final Listener listener;
    private final DeadlineTimer connectTimer;
    private @Nullable Session activeSession;
    private @Nullable Session pendingSession;
    private @Nullable Session standbySession;
    private int nextGatewayIndex;
    private int failedAttemptCount;

    /** The consecutive attempts that reached the active gateway under another address. */
    private int aliasAttemptCount;

    private long connectTimeoutMillis = SILENCE_TIMEOUT_MILLIS;
    private long standbyDelayMillis;
    private String lastRejection = "";

    public GatewayLink(
            EventLoop eventLoop, Network network, RandomGenerator random, AgentConfig config, Listener listener) {
        this.eventLoop = eventLoop;
        this.network = network;
        this.random = random;
        this.listener = listener;
        config.gateways().forEach(address -> gateways.add(random.nextInt(gateways.size() + 1), address));
        connectTimer = new DeadlineTimer(eventLoop, this::connectToNextGateway);
    }

    public void start() {
        connectToNextGateway();
    }

    public void stop() {
        connectTimer.cancel();
        closeSession(activeSession);
        closeSession(pendingSession);
        closeSession(standbySession);
        standbySession = null;
        activeSession = null;
        pendingSession = null;
    }

    /** Discards {@code message} if no gateway is connected. */
    public void send(RobotMessage message) {
        if (activeSession != null) {
            activeSession.connection.send(message);
        }
    }

    public Optional<NodeAddress> findGateway() {
        return Optional.ofNullable(activeSession).map(session -> gateways.get(session.gatewayIndex));
    }

    private void connectToNextGateway() {
        while (isAttemptRedundant(nextGatewayIndex)) {
            nextGatewayIndex = (nextGatewayIndex + 1) % gateways.size();
        }
        int gatewayIndex = nextGatewayIndex;
        nextGatewayIndex = (nextGatewayIndex + 1) % gateways.size();
        if (standbySession != null && standbySession.gatewayIndex == gatewayIndex) {
            standbySession.requestHealth();
            scheduleNextAttempt();
        } else {
            pendingSession = new Session(gatewayIndex);
        }
    }

    /** Each message of a degraded gateway already requests the standby's health, so attempts go to a third gateway. */
    private boolean isAttemptRedundant(int gatewayIndex) {
        if (activeSession == null) {
            return false;
        }
        boolean hasStandby = standbySession != null && standbySession.gatewayIndex == gatewayIndex;
        return activeSession.gatewayIndex == gatewayIndex
                || (hasStandby && !activeSession.isHealthy() && gateways.size() > 2);
    }

    private void scheduleNextAttempt() {
        connectTimer.cancel();
        if (pendingSession != null) {
            return;
        }
        if (activeSession == null) {
            long jitterMillis = FAILOVER_JITTER_MILLIS + RETRY_JITTER_MILLIS * (failedAttemptCount / gateways.size());
            connectTimer.setDelay(random.nextLong(Math.min(jitterMillis, MAX_RETRY_JITTER_MILLIS)));
        } else if (gateways.size() == 1) {
            return;
        } else if (!activeSession.isHealthy()) {
            scheduleWithJitter(getBackoffMillis(standbySession == null ? failedAttemptCount : failedAttemptCount + 1));
        } else if (standbySession == null) {
            scheduleWithJitter(Math.max(standbyDelayMillis, getBackoffMillis(failedAttemptCount)));
        } else if (activeSession.gatewayIndex != 0) {
            // Returning to the first choice spreads the fleet evenly again after a gateway restart.
            nextGatewayIndex = 0;
            scheduleWithJitter(REBALANCE_DELAY_MILLIS);
        }
    }

    private void scheduleWithJitter(long minDelayMillis) {
        connectTimer.setDelay(minDelayMillis + random.nextLong(minDelayMillis + PROBE_JITTER_MILLIS));
    }

    private static long getBackoffMillis(int attemptCount) {
        return Math.min(PROBE_BACKOFF_MILLIS * attemptCount, MAX_PROBE_BACKOFF_MILLIS);
    }

    private boolean isBetterThanActive(Session session) {
        return activeSession == null
                || (session.isHealthy() && (!activeSession.isHealthy() || session.gatewayIndex == 0));
    }

    private void onFirstDirective(Session session) {
        pendingSession = null;
        aliasAttemptCount = 0;
        standbyDelayMillis = STANDBY_DELAY_MILLIS
                + STANDBY_DELAY_PER_CONNECT_TIME * (eventLoop.getTimeMillis() - session.startMillis);
        if (isBetterThanActive(session)) {
            activateSession(session);
        } else {
            closeSession(standbySession);
            standbySession = session;
            session.resetSilenceTimer();
            failedAttemptCount++;
        }
        scheduleNextAttempt();
    }

    private void activateSession(Session session) {
        closeSession(activeSession);
        activeSession = session;
        if (session == standbySession) {
            standbySession = null;
        }
        session.endStandby();
        failedAttemptCount = session.isHealthy() ? 0 : 1;
        connectTimeoutMillis = SILENCE_TIMEOUT_MILLIS;
        lastRejection = "";
        LOG.debug("Connected to gateway {}", gateways.get(session.gatewayIndex));
        listener.onConnected();
    }

    private void onSessionClosed(Session session, String reason) {
        if (session == standbySession) {
            standbySession = null;
        } else if (session == activeSession && standbySession != null) {
            activateSession(standbySession);
            // The standby can be degraded, so the next attempt has no backoff, and the failed gateway comes last.
            failedAttemptCount = 0;
            nextGatewayIndex = (session.gatewayIndex + 1) % gateways.size();
        } else if (session == activeSession) {
            activeSession = null;
            failedAttemptCount = 0;
            nextGatewayIndex = (session.gatewayIndex + 1) % gateways.size();
            if (eventLoop.getTimeMillis() - session.startMillis < SILENCE_TIMEOUT_MILLIS) {
                // Gateways that accept the robot and close at once must not cause a loop of handshakes.
                failedAttemptCount = 2 * gateways.size();
            }
            if (pendingSession != null) {
                pendingSession.silenceTimer.setDeadline(pendingSession.startMillis + SILENCE_TIMEOUT_MILLIS);
            }
            listener.onDisconnected();
        } else if (session == pendingSession) {
            onAttemptFailed(session, reason);
        } else {
            return;
        }
        scheduleNextAttempt();
    }

    private void onAttemptFailed(Session session, String reason) {
        pendingSession = null;
        // A timeout has already spaced the attempts, so it adds no backoff.
        failedAttemptCount += session.timedOut && activeSession != null ? 0 : 1;
        aliasAttemptCount = session.alias ? aliasAttemptCount + 1 : 0;
        if (session.alias && aliasAttemptCount >= gateways.size() - 1) {
            // Every address leads to one gateway, until DNS or a load balancer changes that.
            standbyDelayMillis = REBALANCE_DELAY_MILLIS;
        }
        if (failedAttemptCount == 3 * gateways.size() && activeSession == null) {
            LOG.info(
                    "No gateway is reachable. Last error, from {}: {}",
                    gateways.get(session.gatewayIndex).host(),
                    reason);
        }
    }

    private static void closeSession(@Nullable Session session) {
        if (session != null) {
            session.connection.close();
        }
    }

    private final class Session implements ConnectionListener<GatewayMessage> {
        private final int gatewayIndex;
        private final long startMillis = eventLoop.getTimeMillis();
        private Hello hello =
                listener.createHello().setStandby(activeSession != null).build();
        private final Connection<RobotMessage> connection;
        private final DeadlineTimer silenceTimer;
        private boolean degraded;
        private boolean current;
        private boolean timedOut;
        private boolean alias;
        private boolean healthRequested;

        Session(int gatewayIndex) {
            this.gatewayIndex = gatewayIndex;
            connection = network.connect(Services.ROBOT, gateways.get(gatewayIndex), eventLoop, this);
            silenceTimer = new DeadlineTimer(eventLoop, this::onTimeout);
            silenceTimer.setDelay(connectTimeoutMillis);
        }

        private void onTimeout() {
            if (this == pendingSession) {
                timedOut = true;
                // Two frozen gateways are rarer than a long queue of handshakes, which an early timeout would waste.
                connectTimeoutMillis = MAX_CONNECT_TIMEOUT_MILLIS;
            }
            connection.close();
        }

        boolean isHealthy() {
            return current && !degraded;
        }

        /** Makes the gateway of a standby connection send a heartbeat now. */
        void requestHealth() {
            if (!healthRequested) {
                healthRequested = true;
                silenceTimer.setDelay(SILENCE_TIMEOUT_MILLIS);
                connection.send(RobotMessage.newBuilder()
                        .setFrame(ReportFrame.getDefaultInstance())
                        .build());
            }
        }

        /** Repeats the Hello, because the other connection may have raised the robot's highest stamp. */
        void endStandby() {
            if (hello.getStandby()) {
                hello = listener.createHello().build();
                sendHello();
                resetSilenceTimer();
            }
        }

        private void sendHello() {
            connection.send(RobotMessage.newBuilder().setHello(hello).build());
        }

        void resetSilenceTimer() {
            silenceTimer.setDelay(this == standbySession ? STANDBY_SILENCE_TIMEOUT_MILLIS : SILENCE_TIMEOUT_MILLIS);
        }

        @Override
        public void onOpen() {
            alias = activeSession != null
                    && activeSession.connection.getPeerName().equals(connection.getPeerName());
            if (alias) {
                // A Hello would make the gateway close the active session.
                connection.close();
                return;
            }
            // The gateway is alive, and its half of the handshake may still be queued.
            silenceTimer.setDelay(MAX_CONNECT_TIMEOUT_MILLIS);
            sendHello();
        }

        @Override
        public void onMessage(GatewayMessage message) {
            resetSilenceTimer();
            boolean wasHealthy = isHealthy();
            if (message.hasRejection()) {
                onRejection(message.getRejection());
            } else if (message.hasDirectiveUpdate()) {
                onDirectiveUpdate(message.getDirectiveUpdate());
            } else if (this == activeSession) {
                if (message.hasAcknowledgement()) {
                    degraded = message.getAcknowledgement().getDegraded();
                }
                listener.onMessage(message, current);
                if (!isHealthy() && standbySession != null) {
                    standbySession.requestHealth();
                }
            } else if (this == standbySession) {
                onStandbyHeartbeat(message.getAcknowledgement());
            }
            if (this == activeSession && wasHealthy != isHealthy()) {
                failedAttemptCount = 0;
                scheduleNextAttempt();
            }
        }

        private void onDirectiveUpdate(DirectiveUpdate update) {
            degraded = update.getDegraded();
            current = !Stamps.isOlder(update.getDirective().getStamp(), hello.getHighestStamp());
            listener.onDirectiveUpdate(update);
            if (this == pendingSession) {
                onFirstDirective(this);
            }
        }

        private void onStandbyHeartbeat(Acknowledgement heartbeat) {
            degraded = heartbeat.getDegraded();
            if (healthRequested && isBetterThanActive(this)) {
                activateSession(this);
                scheduleNextAttempt();
            }
            healthRequested = false;
        }

        private void onRejection(String rejection) {
            if (this == standbySession) {
                // The gateway has too few sockets, which an early retry would not change.
                standbyDelayMillis = REBALANCE_DELAY_MILLIS;
            }
            if (!rejection.equals(lastRejection)) {
                lastRejection = rejection;
                LOG.info(
                        "Gateway {} rejected the robot: {}",
                        gateways.get(gatewayIndex).host(),
                        rejection);
            }
            connection.close();
        }

        @Override
        public void onClose(String reason) {
            silenceTimer.cancel();
            onSessionClosed(this, reason);
        }
    }
}
