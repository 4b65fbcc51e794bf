package dev.koru.agent.link;

import dev.koru.protocol.Services;
import dev.koru.protocol.Stamps;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.report.SessionClock;
import dev.koru.protocol.wire.DegradationReason;
import dev.koru.protocol.wire.DirectiveUpdate;
import dev.koru.protocol.wire.GatewayMessage;
import dev.koru.protocol.wire.GrantRequest;
import dev.koru.protocol.wire.Hello;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.RobotMessage;
import dev.koru.protocol.wire.Summary;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.Network;
import dev.koru.runtime.NodeAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** One connection to a gateway, with its timeouts. Confined to the agent's event loop. */
final class GatewaySession implements ConnectionListener<GatewayMessage> {
    /** Long enough for a queue of handshakes. A frozen gateway does not cost this time, because attempts overlap. */
    private static final long CONNECT_TIMEOUT_MILLIS = 9000;

    private static final long ACTIVE_SILENCE_TIMEOUT_MILLIS = 6000;
    private static final long STANDBY_SILENCE_TIMEOUT_MILLIS = 45_000;

    /** A ping is the session's age modulo this period, which keeps it within three bytes. */
    private static final int PING_PERIOD_MILLIS = 2_000_000;

    /** Covers the tags and lengths of a message, its frame and its orders, and the fields of a Hello. */
    private static final int MESSAGE_OVERHEAD_BYTES = 1024;

    /** Receives the events of a session. */
    interface Owner {
        void onOpen(GatewaySession session);

        void onMessage(GatewaySession session, GatewayMessage message, boolean wasHealthy);

        /** Precedes {@link #onMessage} for the answer to a ping. */
        void onRoundTrip(GatewaySession session, long roundTripMillis);

        void onResponseOverdue(GatewaySession session);

        void onClose(GatewaySession session, String reason);
    }

    private final EventLoop eventLoop;
    private final NodeAddress address;
    private final ResponseTimeout responseTimeout;
    private final Owner owner;
    private final long startMillis;
    private final Connection<RobotMessage> connection;
    private final DeadlineTimer silenceTimer;
    private final DeadlineTimer responseTimer;

    /** The held orders that either side has sent on this connection. */
    private final Set<Long> exchangedOrderIds = new HashSet<>();

    private final SessionClock sessionClock = new SessionClock();
    private Hello hello = Hello.getDefaultInstance();
    private long requestMillis;
    private int acknowledgementDelayMillis;
    private long shortestRoundTripMillis = Long.MAX_VALUE;
    private boolean awaitingDirective;
    private boolean overdue;
    private boolean degraded;
    private DegradationReason degradationReason = DegradationReason.DEGRADATION_REASON_NONE;
    private String region = "";
    private boolean current;
    private boolean timedOut;
    private long gatewayGeneration;
    private long robotGeneration;

    GatewaySession(
            EventLoop eventLoop, Network network, NodeAddress address, ResponseTimeout responseTimeout, Owner owner) {
        this.eventLoop = eventLoop;
        this.address = address;
        this.responseTimeout = responseTimeout;
        this.owner = owner;
        startMillis = eventLoop.getTimeMillis();
        connection = network.connect(Services.ROBOT, address, eventLoop, this);
        silenceTimer = new DeadlineTimer(eventLoop, () -> {
            timedOut = true;
            connection.close();
        });
        responseTimer = new DeadlineTimer(eventLoop, () -> {
            overdue = true;
            owner.onResponseOverdue(this);
        });
        silenceTimer.setDelay(CONNECT_TIMEOUT_MILLIS);
    }

    NodeAddress getAddress() {
        return address;
    }

    long getAgeMillis() {
        return eventLoop.getTimeMillis() - startMillis;
    }

    boolean isOpen() {
        return connection.isOpen();
    }

    /** Returns the region in the gateway's last directive, which is empty in a cluster without regions. */
    String getRegion() {
        return region;
    }

    /** Valid once the gateway has answered the Hello. */
    long getShortestRoundTripMillis() {
        return shortestRoundTripMillis;
    }

    DegradationReason getDegradationReason() {
        return degradationReason;
    }

    boolean hasSamePeer(GatewaySession other) {
        return other.isOpen() && other.connection.getPeerName().equals(connection.getPeerName());
    }

    boolean isStandby() {
        return hello.getStandby();
    }

    /** Returns false if the gateway is behind a stamp that the robot had when it sent its Hello. */
    boolean isCurrent() {
        return current;
    }

    /** Returns whether a restore or a rebuild has replaced the gateway's cluster, so that what it stores is lost. */
    boolean isSuperseded() {
        return gatewayGeneration < robotGeneration;
    }

    void setRobotGeneration(long generation) {
        robotGeneration = generation;
    }

    boolean isOverdue() {
        return overdue;
    }

    boolean isHealthy() {
        return current && !isSuperseded() && !degraded && !overdue;
    }

    boolean hasTimedOut() {
        return timedOut;
    }

    void close() {
        connection.close();
    }

    void sendHello(Hello.Builder next, List<RevertOrder> heldOrders) {
        exchangedOrderIds.clear();
        sessionClock.findMillis(eventLoop.getTimeMillis()).ifPresent(next::setSessionMillis);
        sessionClock.restartClock(eventLoop.getTimeMillis());
        hello = next.setObeysRevertOrders(true)
                .setAcknowledgeOnRequest(true)
                .setAcceptsAcknowledgementDelay(true)
                .addAllHeldOrders(takeUnsentOrders(heldOrders, ReportFrame.newBuilder()))
                .build();
        robotGeneration = hello.getHighestStamp().getGeneration();
        awaitingDirective = true;
        connection.send(RobotMessage.newBuilder().setHello(hello).build());
        expectResponse();
        silenceTimer.setDelay(CONNECT_TIMEOUT_MILLIS);
    }

    void sendFrame(ReportFrame.Builder frame, List<RevertOrder> heldOrders) {
        if (frame.getAcknowledgementRequested()) {
            frame.setPing(createPing());
            expectResponse();
        }
        connection.send(RobotMessage.newBuilder()
                .setFrame(frame.addAllHeldOrders(takeUnsentOrders(heldOrders, frame)))
                .build());
    }

    void sendGrantRequest(GrantRequest request) {
        connection.send(RobotMessage.newBuilder().setGrantRequest(request).build());
    }

    /** Makes the gateway of a standby connection send a heartbeat now, unless an answer is outstanding. */
    void requestHealth() {
        if (!isAwaitingResponse()) {
            sendStandbyFrame(ReportFrame.newBuilder());
        }
    }

    /** Like {@link #requestHealth}, so an event also shows whether the standby still works. */
    void sendCounterCopy(Summary copy) {
        ReportFrame.Builder frame = ReportFrame.newBuilder().setCounterCopy(copy);
        sessionClock.findMillis(eventLoop.getTimeMillis()).ifPresent(frame::setSessionMillis);
        sendStandbyFrame(frame);
    }

    private void sendStandbyFrame(ReportFrame.Builder frame) {
        if (!isAwaitingResponse()) {
            silenceTimer.setDelay(ACTIVE_SILENCE_TIMEOUT_MILLIS);
        }
        sendFrame(frame.setAcknowledgementRequested(true), List.of());
    }

    @Override
    public void onOpen() {
        owner.onOpen(this);
    }

    @Override
    public void onMessage(GatewayMessage message) {
        if (message.hasAcknowledgement() && awaitingDirective) {
            // It belongs to the mode before the last Hello.
            return;
        }
        boolean wasHealthy = isHealthy();
        if (isAwaitingResponse()) {
            responseTimeout.recordResponseTime(eventLoop.getTimeMillis() - requestMillis);
            // After a later Hello, a message that was already on its way would pass for the answer.
            if (awaitingDirective && shortestRoundTripMillis == Long.MAX_VALUE) {
                shortestRoundTripMillis = eventLoop.getTimeMillis() - requestMillis;
            }
            responseTimer.cancel();
            overdue = false;
        }
        if (message.hasAcknowledgement()) {
            acknowledgementDelayMillis = RobotLimits.getAcknowledgementDelayMillis(message.getAcknowledgement());
        }
        silenceTimer.setDelay(
                isStandby()
                        ? STANDBY_SILENCE_TIMEOUT_MILLIS
                        : ACTIVE_SILENCE_TIMEOUT_MILLIS + acknowledgementDelayMillis);
        sessionClock.recordReading(message.getAcknowledgement().getSessionMillis(), eventLoop.getTimeMillis());
        if (message.hasAcknowledgement()) {
            degraded = message.getAcknowledgement().getDegraded();
            degradationReason = message.getAcknowledgement().getDegradationReason();
            if (message.getAcknowledgement().getPing() != 0) {
                long roundTripMillis = Math.floorMod(
                        createPing() - message.getAcknowledgement().getPing(), PING_PERIOD_MILLIS);
                shortestRoundTripMillis = Math.min(shortestRoundTripMillis, roundTripMillis);
                owner.onRoundTrip(this, roundTripMillis);
            }
        } else if (message.hasDirectiveUpdate()) {
            DirectiveUpdate update = message.getDirectiveUpdate();
            degraded = update.getDegraded();
            degradationReason = update.getDegradationReason();
            if (update.hasDirective()) {
                region = update.getRegion();
                awaitingDirective = false;
                gatewayGeneration = update.getDirective().getStamp().getGeneration();
                current = !Stamps.isOlder(update.getDirective().getStamp(), hello.getHighestStamp());
            }
            update.getRevertOrdersList().forEach(order -> exchangedOrderIds.add(order.getOrderId()));
            update.getSettledOrderIdsList().forEach(exchangedOrderIds::remove);
        }
        owner.onMessage(this, message, wasHealthy);
    }

    @Override
    public void onClose(String reason) {
        silenceTimer.cancel();
        responseTimer.cancel();
        owner.onClose(this, timedOut ? "the gateway does not answer" : reason);
    }

    /** Returns the orders that fit a message beside {@code frame}. The others follow with later frames. */
    private List<RevertOrder> takeUnsentOrders(List<RevertOrder> heldOrders, ReportFrame.Builder frame) {
        List<RevertOrder> orders = new ArrayList<>(0);
        int freeBytes = heldOrders.isEmpty()
                ? 0
                : RobotLimits.MAX_FRAME_BYTES
                        - MESSAGE_OVERHEAD_BYTES
                        - frame.build().getSerializedSize();
        for (RevertOrder order : heldOrders) {
            if (orders.size() < RobotLimits.MAX_CARRIED_ORDERS
                    && order.getSerializedSize() <= freeBytes
                    && exchangedOrderIds.add(order.getOrderId())) {
                orders.add(order);
                freeBytes -= order.getSerializedSize();
            }
        }
        return orders;
    }

    private int createPing() {
        return 1 + (int) (getAgeMillis() % PING_PERIOD_MILLIS);
    }

    private boolean isAwaitingResponse() {
        return overdue || responseTimer.isPending();
    }

    private void expectResponse() {
        if (!isAwaitingResponse()) {
            requestMillis = eventLoop.getTimeMillis();
            responseTimer.setDelay(responseTimeout.getTimeoutMillis());
        }
    }
}
