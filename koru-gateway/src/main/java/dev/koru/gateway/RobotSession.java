package dev.koru.gateway;

import dev.koru.protocol.runtime.Connection;
import dev.koru.protocol.runtime.EventLoop;
import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.DirectiveUpdate;
import dev.koru.protocol.wire.GatewayMessage;
import dev.koru.protocol.wire.Hello;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.Stamp;
import org.jspecify.annotations.Nullable;

/** An admitted robot: its directive, and the heartbeats of its connection. Runs on its shard's event loop. */
final class RobotSession {
    /** Longer than the robot's frame period, so that a healthy connection needs no separate heartbeat. */
    private static final long HEARTBEAT_MILLIS = 1250;

    private static final long IDLE_TIMEOUT_MILLIS = 8000;
    /** Applies near the connection limit, so that probes cannot lock out a robot that has no connection. */
    private static final long PROBE_TIMEOUT_MILLIS = 1000;
    /** A connection that closes within this time after a fault of the cluster is attributed to that fault. */
    private static final long FAULT_WINDOW_MILLIS = IDLE_TIMEOUT_MILLIS + 2000;

    private final Connection<GatewayMessage> connection;
    private final Shard shard;
    private final ReportForwarder forwarder;
    private FleetView.Placement placement;
    private DesiredState sentState = DesiredState.getDefaultInstance();
    private long canaryRolloutId;
    /** The robot's highest stamp, while this gateway is behind it. */
    private @Nullable Stamp awaitedStamp;

    private long sendTimeMillis;
    private long receiveTimeMillis;
    private boolean superseded;

    RobotSession(Connection<GatewayMessage> connection, Shard shard, FleetView.Placement placement, Hello hello) {
        this.connection = connection;
        this.shard = shard;
        this.placement = placement;
        this.awaitedStamp = shard.getView().isOlderThan(hello.getHighestStamp()) ? hello.getHighestStamp() : null;
        this.receiveTimeMillis = shard.getEventLoop().getTimeMillis();
        this.forwarder = new ReportForwarder(this, shard, placement, hello.getBootId());
    }

    String getRobotName() {
        return connection.getPeerName();
    }

    FleetView.Placement getPlacement() {
        return placement;
    }

    EventLoop getEventLoop() {
        return shard.getEventLoop();
    }

    boolean isOpen() {
        return connection.isOpen();
    }

    void close() {
        connection.close();
    }

    boolean isMonitored() {
        return forwarder.getLease().isMonitored(getEventLoop().getTimeMillis());
    }

    /** Sends {@code message}, or closes the connection if the robot has stopped reading. */
    void send(GatewayMessage message) {
        if (connection.isWritable()) {
            connection.send(message);
            sendTimeMillis = getEventLoop().getTimeMillis();
        } else {
            connection.close();
        }
    }

    void acceptFrame(ReportFrame frame, long nowMillis) {
        receiveTimeMillis = nowMillis;
        forwarder.forwardFrame(frame, nowMillis);
    }

    /** Closes the connection of a robot that was removed, revoked or moved to another site. */
    void refreshPlacement() {
        FleetView.Placement current = shard.getView().findRobot(getRobotName()).orElse(null);
        if (current == null || current.siteId() != placement.siteId() || current.robotId() != placement.robotId()) {
            connection.close();
        } else if (!current.equals(placement)) {
            placement = current;
            sendDirective();
        }
    }

    void sendDirectiveIfChanged() {
        FleetView view = shard.getView();
        if (isOpen()
                && (canaryRolloutId != view.getCanaryRolloutId(placement.cohortId())
                        || !sentState.equals(view.getClusterView().getDesiredState(placement.cohortId())))) {
            sendDirective();
        }
    }

    void sendDirective() {
        if (!isOpen()) {
            return;
        }
        DirectiveUpdate update = shard.getView().createDirectiveUpdate(placement);
        sentState = update.getDirective().getDesired();
        canaryRolloutId = shard.getView().getCanaryRolloutId(placement.cohortId());
        send(GatewayMessage.newBuilder()
                .setDirectiveUpdate(
                        update.toBuilder().setDegraded(isDegraded(getEventLoop().getTimeMillis())))
                .build());
    }

    void sendAcknowledgement(long nowMillis) {
        Acknowledgement.Builder acknowledgement = forwarder
                .drainAcknowledgement()
                .setLeaseNonce(forwarder.getLease().takeRenewal(shard.getConfirmedRound()))
                .setLeaseRolloutId(canaryRolloutId)
                .setHealthySeconds((int) (getHealthyMillis(nowMillis) / 1000))
                .setDegraded(isDegraded(nowMillis));
        send(GatewayMessage.newBuilder().setAcknowledgement(acknowledgement).build());
    }

    void checkTimers(long nowMillis) {
        if (awaitedStamp != null && !shard.getView().isOlderThan(awaitedStamp)) {
            awaitedStamp = null;
            sendDirective();
        }
        boolean evictable =
                !forwarder.hasForwardedStatus() && shard.getServices().network().isNearConnectionLimit();
        if (nowMillis - receiveTimeMillis > (evictable ? PROBE_TIMEOUT_MILLIS : IDLE_TIMEOUT_MILLIS)) {
            connection.close();
        } else if (nowMillis - sendTimeMillis >= HEARTBEAT_MILLIS) {
            sendAcknowledgement(nowMillis);
        }
    }

    /** Closes this session because the robot has a newer one on this gateway. */
    void supersede() {
        superseded = true;
        connection.close();
    }

    void reportDisconnection() {
        long nowMillis = getEventLoop().getTimeMillis();
        forwarder.close();
        if (!superseded) {
            forwarder.forwardDisconnection(getHealthyMillis(nowMillis) < FAULT_WINDOW_MILLIS, nowMillis);
        }
    }

    private boolean isDegraded(long nowMillis) {
        return !shard.getServices().confirmer().hasMajority()
                || !forwarder.getPartition().isHealthy(nowMillis);
    }

    private long getHealthyMillis(long nowMillis) {
        return Math.min(
                shard.getHealthyMillis(nowMillis), forwarder.getPartition().getHealthyMillis(nowMillis));
    }
}
