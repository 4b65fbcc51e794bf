package dev.koru.agent;

import dev.koru.protocol.Services;
import dev.koru.protocol.report.FrameDecoder;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.Capability;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.Directive;
import dev.koru.protocol.wire.DirectiveUpdate;
import dev.koru.protocol.wire.GatewayMessage;
import dev.koru.protocol.wire.Grant;
import dev.koru.protocol.wire.GrantRequest;
import dev.koru.protocol.wire.Hello;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.RobotMessage;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import dev.koru.testkit.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;

/** One gateway of a {@link FakeCluster}. */
public final class FakeGateway {
    private static final int HEARTBEAT_MILLIS = 2500;
    private static final int STANDBY_HEARTBEAT_MILLIS = 30_000;

    public final SimulatedMachine machine;
    public final List<RevertOrder> carriedOrders = new ArrayList<>();
    public boolean degraded;
    public boolean quiet;
    public String region = "";
    public int retryAfterMillis;

    private final FakeCluster cluster;
    private final List<Connection<GatewayMessage>> connections = new ArrayList<>();
    private final List<Connection<GatewayMessage>> standbyConnections = new ArrayList<>();
    private EventLoop eventLoop;
    private long healthySinceMillis;

    FakeGateway(FakeCluster cluster, SimulatedMachine machine) {
        this.cluster = cluster;
        this.machine = machine;
        start();
    }

    public void start() {
        Environment environment = machine.start();
        connections.clear();
        standbyConnections.clear();
        eventLoop = environment.createEventLoop("gateway");
        healthySinceMillis = eventLoop.getTimeMillis();
        environment.getNetwork().listen(Services.ROBOT, List.of(eventLoop), Session::new);
    }

    public void broadcastDirective(Directive directive) {
        connections.forEach(connection -> connection.send(createUpdate(directive)));
    }

    public int getStandbyCount() {
        return standbyConnections.size();
    }

    public boolean hasStandby(String robotName) {
        return standbyConnections.stream()
                .anyMatch(connection -> connection.getPeerName().equals(robotName));
    }

    public void rejectStandbyConnections() {
        standbyConnections.forEach(FakeGateway::rejectConnection);
    }

    public void rejectConnections() {
        connections.forEach(FakeGateway::rejectConnection);
    }

    private static void rejectConnection(Connection<GatewayMessage> connection) {
        connection.send(
                GatewayMessage.newBuilder().setRejection("too few sockets").build());
    }

    private GatewayMessage createUpdate(Directive directive) {
        return GatewayMessage.newBuilder()
                .setDirectiveUpdate(DirectiveUpdate.newBuilder()
                        .setDirective(directive)
                        .setAddresses(cluster.addresses)
                        .addAllRevertOrders(cluster.revertOrders)
                        .addAllSettledOrderIds(cluster.settledOrderIds)
                        .addAllCapabilities(
                                directive.getComponentsCount() > 0
                                        ? List.of(Capability.CAPABILITY_COMPONENTS)
                                        : List.of())
                        .setQuiet(quiet)
                        .setRegion(region)
                        .setDegraded(degraded))
                .setRetryAfterMillis(retryAfterMillis)
                .build();
    }

    private Acknowledgement acknowledgeFrame(ReportFrame frame) {
        Acknowledgement.Builder acknowledgement = Acknowledgement.newBuilder()
                .setPing(cluster.answersPings ? frame.getPing() : 0)
                .setDegraded(degraded)
                .setAcknowledgementDelayMillis(cluster.permittedAcknowledgementDelayMillis)
                .setPermitsDoublePeriod(cluster.permitsDoublePeriod)
                .setSummaryPeriodMillis(cluster.summaryPeriodMillis);
        if (degraded) {
            healthySinceMillis = eventLoop.getTimeMillis();
        } else if (cluster.acknowledging) {
            frame.getSummariesList().forEach(summary -> acknowledgement.setSummarySequence(summary.getSequence()));
            frame.getBlocksList()
                    .forEach(block -> acknowledgement
                            .addRangesBuilder()
                            .setBootId(block.getBootId())
                            .setFirstSequence(block.getFirstSequence())
                            .setReportCount(block.getReportCount()));
            DesiredState desired = cluster.directive.getDesired();
            acknowledgement
                    .setLeaseNonce(frame.getLeaseNonce())
                    .setLeaseRolloutId(desired.hasCandidate() ? desired.getRolloutId() : 0)
                    .setHealthySeconds((int) ((eventLoop.getTimeMillis() - healthySinceMillis) / 1000));
            cluster.directive.getComponentsList().stream()
                    .filter(state -> state.getDesired().hasCandidate()
                            && !cluster.unrenewedComponents.contains(state.getComponent()))
                    .forEach(state -> acknowledgement.putComponentLeaseRolloutIds(
                            state.getComponent(), state.getDesired().getRolloutId()));
        }
        return acknowledgement.build();
    }

    private final class Session implements ConnectionListener<RobotMessage> {
        private final Connection<GatewayMessage> connection;

        private final List<ReportFrame> pendingFrames = new ArrayList<>();
        private FrameDecoder decoder = new FrameDecoder(0);
        private boolean awaitingFirstFrame;
        private boolean standby;
        private final DeadlineTimer heartbeatTimer =
                new DeadlineTimer(eventLoop, () -> sendAcknowledgement(ReportFrame.getDefaultInstance()));

        Session(Connection<GatewayMessage> connection) {
            this.connection = connection;
            cluster.handshakeCount++;
        }

        private void admitRobot() {
            scheduleHeartbeat();
            // As in a real gateway, a robot's new session supersedes its earlier one.
            connections.stream()
                    .filter(earlier -> earlier.getPeerName().equals(connection.getPeerName()))
                    .forEach(Connection::close);
            connections.add(connection);
            if (standby) {
                standbyConnections.add(connection);
            }
            connection.send(createUpdate(cluster.directive));
        }

        private void sendAcknowledgement(ReportFrame frame) {
            cluster.acknowledgementCount++;
            connection.send(GatewayMessage.newBuilder()
                    .setAcknowledgement(acknowledgeFrame(frame))
                    .setRetryAfterMillis(degraded ? retryAfterMillis : 0)
                    .build());
            scheduleHeartbeat();
        }

        private void scheduleHeartbeat() {
            heartbeatTimer.setDelay(
                    standby
                            ? STANDBY_HEARTBEAT_MILLIS
                            : HEARTBEAT_MILLIS + cluster.permittedAcknowledgementDelayMillis);
        }

        /** Keeps the session clock of a real gateway, up to the first frame after each Hello. */
        private void recordTransitTime(RobotMessage message) {
            long nowMillis = eventLoop.getTimeMillis();
            if (message.hasHello()) {
                Hello hello = message.getHello();
                decoder = new FrameDecoder(nowMillis
                        - (hello.hasSessionMillis()
                                ? decoder.getTransitMillis(hello.getSessionMillis(), nowMillis)
                                : 0));
                awaitingFirstFrame = !hello.getStandby();
            } else if (awaitingFirstFrame && message.hasFrame()) {
                awaitingFirstFrame = false;
                cluster.firstFrameTransitMillis.add(
                        decoder.getTransitMillis(message.getFrame().getSessionMillis(), nowMillis));
            }
        }

        @Override
        public void onMessage(RobotMessage message) {
            recordTransitTime(message);
            carriedOrders.addAll(message.getHello().getHeldOrdersList());
            carriedOrders.addAll(message.getFrame().getHeldOrdersList());
            if (message.hasHello() && connections.contains(connection)) {
                standby = message.getHello().getStandby();
                standbyConnections.remove(connection);
                if (standby) {
                    standbyConnections.add(connection);
                }
                scheduleHeartbeat();
                connection.send(createUpdate(cluster.directive));
            } else if (standby) {
                sendAcknowledgement(ReportFrame.newBuilder()
                        .setPing(message.getFrame().getPing())
                        .build());
            } else if (message.hasHello()) {
                cluster.helloCount++;
                cluster.lastHello = message.getHello();
                standby = message.getHello().getStandby();
                eventLoop.schedule(cluster.helloDelay, this::admitRobot);
            } else if (message.hasFrame()) {
                cluster.frames.add(message.getFrame());
                pendingFrames.add(message.getFrame());
                int blockCost = pendingFrames.stream()
                        .flatMap(frame -> frame.getBlocksList().stream())
                        .mapToInt(RobotLimits::getBlockCost)
                        .sum();
                if (message.getFrame().getAcknowledgementRequested()
                        || blockCost >= RobotLimits.BULK_WINDOW_BYTES / 4) {
                    ReportFrame.Builder merged = ReportFrame.newBuilder();
                    pendingFrames.forEach(merged::mergeFrom);
                    pendingFrames.clear();
                    eventLoop.schedule(cluster.acknowledgementDelay.get(), () -> sendAcknowledgement(merged.build()));
                }
            } else if (cluster.granting && !degraded) {
                cluster.grantCount++;
                GrantRequest request = message.getGrantRequest();
                cluster.grantRequests.add(request);
                Grant grant = Grant.newBuilder()
                        .setNonce(request.getNonce())
                        .setDigest(request.getDigest())
                        .setComponent(request.getComponent())
                        .setDirective(cluster.directive)
                        .build();
                eventLoop.schedule(
                        cluster.grantDelay,
                        () -> connection.send(
                                GatewayMessage.newBuilder().setGrant(grant).build()));
            }
        }

        @Override
        public void onClose(String reason) {
            connections.remove(connection);
            standbyConnections.remove(connection);
            heartbeatTimer.cancel();
        }
    }
}
