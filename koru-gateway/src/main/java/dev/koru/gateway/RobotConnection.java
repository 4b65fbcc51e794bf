package dev.koru.gateway;

import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.TokenBucket;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.wire.DirectiveUpdate;
import dev.koru.protocol.wire.GatewayMessage;
import dev.koru.protocol.wire.Hello;
import dev.koru.protocol.wire.RobotMessage;
import dev.koru.runtime.Cancellable;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Admits an authenticated robot, enforces the message limits, and passes valid messages to its session. */
final class RobotConnection implements ConnectionListener<RobotMessage> {
    private static final Duration HELLO_TIMEOUT = Duration.ofSeconds(5);

    private final Connection<GatewayMessage> connection;
    private final Shard shard;
    private final TokenBucket messageLimit;
    private final TokenBucket summaryLimit;
    private final Cancellable helloTimer;
    private @Nullable RobotSession session;

    RobotConnection(Connection<GatewayMessage> connection, Shard shard) {
        this.connection = connection;
        this.shard = shard;
        long nowMillis = shard.getEventLoop().getTimeMillis();
        messageLimit = new TokenBucket(RobotLimits.MAX_MESSAGES_PER_SECOND, RobotLimits.MAX_MESSAGE_BURST, nowMillis);
        summaryLimit = new TokenBucket(
                RobotLimits.MAX_SUMMARIES_PER_SECOND, RobotLimits.MAX_UNACKNOWLEDGED_SUMMARIES, nowMillis);
        helloTimer = shard.getEventLoop()
                .schedule(HELLO_TIMEOUT, () -> reject("no Hello within " + HELLO_TIMEOUT.toSeconds() + " s"));
    }

    @Override
    public void onMessage(RobotMessage message) {
        try {
            dispatchMessage(message, shard.getEventLoop().getTimeMillis());
        } catch (IllegalArgumentException violation) {
            reject(String.valueOf(violation.getMessage()));
        }
    }

    @Override
    public void onClose(String reason) {
        helloTimer.cancel();
        if (session != null) {
            shard.removeSession(session);
            session.reportDisconnection();
        }
    }

    private void dispatchMessage(RobotMessage message, long nowMillis) {
        if (!messageLimit.tryAcquire(1, nowMillis)) {
            throw new IllegalArgumentException(
                    "more than " + RobotLimits.MAX_MESSAGES_PER_SECOND + " messages per second");
        }
        if (!summaryLimit.tryAcquire(message.getFrame().getSummariesCount(), nowMillis)) {
            throw new IllegalArgumentException(
                    "more than " + RobotLimits.MAX_SUMMARIES_PER_SECOND + " summaries per second");
        }
        if (session == null) {
            openSession(message, nowMillis);
        } else if (message.hasHello()
                && (session.isStandby() || message.getHello().getStandby())) {
            session.acceptHello(message.getHello(), nowMillis);
        } else if (message.hasFrame()) {
            session.acceptFrame(message.getFrame(), nowMillis);
        } else if (ModelDigests.isValid(message.getGrantRequest().getDigest())) {
            shard.getGrantIssuer().addRequest(session, message.getGrantRequest());
        } else {
            throw new IllegalArgumentException("expected a ReportFrame, or a GrantRequest with a SHA-256 digest");
        }
    }

    private void openSession(RobotMessage message, long nowMillis) {
        if (!message.hasHello()) {
            throw new IllegalArgumentException("the first message is " + message.getBodyCase() + ", expected HELLO");
        }
        helloTimer.cancel();
        FleetView.Placement placement =
                shard.getView().findRobot(connection.getPeerName()).orElse(null);
        if (placement == null) {
            if (shard.getView().getGeneration() > 1
                    && !shard.getView().isRevoked(connection.getPeerName())
                    && shard.getView()
                            .findLastCohortId(connection.getPeerName())
                            .isEmpty()) {
                shard.getServices()
                        .sessions()
                        .getUnlistedRobots()
                        .recordRejection(
                                connection.getPeerName(),
                                message.getHello().getPromotion().getDigest(),
                                nowMillis);
            }
            sendRevocations(message.getHello());
            throw new IllegalArgumentException(describeRefusal());
        }
        session = new RobotSession(connection, shard, placement, message.getHello());
        shard.addSession(session);
        session.acceptHello(message.getHello(), nowMillis);
    }

    private void sendRevocations(Hello hello) {
        RefusedRobots.findDirective(shard.getView(), connection.getPeerName(), hello)
                .ifPresent(directive -> connection.send(GatewayMessage.newBuilder()
                        .setDirectiveUpdate(DirectiveUpdate.newBuilder()
                                .setDirective(directive)
                                .setDegraded(true))
                        .build()));
    }

    private String describeRefusal() {
        if (shard.getView().getGeneration() == 0) {
            return "the gateway has not reached a controller yet";
        }
        String name = connection.getPeerName();
        return "robot " + name + (shard.getView().isRevoked(name) ? " is revoked" : " is not in the inventory");
    }

    private void reject(String reason) {
        shard.getServices().metrics().rejections().increment();
        connection.send(GatewayMessage.newBuilder().setRejection(reason).build());
        connection.close();
    }
}
