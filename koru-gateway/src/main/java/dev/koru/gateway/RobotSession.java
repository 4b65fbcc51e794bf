package dev.koru.gateway;

import dev.koru.protocol.Components;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.StableIds;
import dev.koru.protocol.report.BlockTotals;
import dev.koru.protocol.report.FrameDecoder;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.Capability;
import dev.koru.protocol.wire.DegradationReason;
import dev.koru.protocol.wire.Directive;
import dev.koru.protocol.wire.DirectiveUpdate;
import dev.koru.protocol.wire.GatewayMessage;
import dev.koru.protocol.wire.Hello;
import dev.koru.protocol.wire.PromotionReport;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.SequenceRange;
import dev.koru.protocol.wire.Stamp;
import dev.koru.runtime.Connection;
import dev.koru.runtime.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An admitted robot: its directive, and the heartbeats of its connection. Runs on its shard's event loop. */
final class RobotSession {
    /** Longer than the robot's frame period, so that a healthy connection needs no separate heartbeat. */
    private static final long HEARTBEAT_MILLIS = 1250;

    /** For a robot that requests its acknowledgements. With the shard's scan period, the silence is at most 2.5 s. */
    private static final long ON_REQUEST_HEARTBEAT_MILLIS = 2250;

    /** A standby has no idle timeout. TCP closes it when it cannot deliver these heartbeats. */
    private static final long STANDBY_HEARTBEAT_MILLIS = 30_000;

    private static final long IDLE_TIMEOUT_MILLIS = 8000;

    /** Applies near the connection limit, so that standbys cannot lock out a robot that has no connection. */
    private static final long EVICTION_TIMEOUT_MILLIS = 1000;
    /** A connection that closes within its idle timeout plus this time after a fault of the cluster is attributed to that fault. */
    private static final long FAULT_MARGIN_MILLIS = 2000;

    private final Connection<GatewayMessage> connection;
    private final Shard shard;
    private final DirectiveTracker directives;
    private final boolean acknowledgesOnRequest;
    private final boolean acceptsAcknowledgementDelay;
    private final boolean countsActivations;
    private ReportForwarder forwarder;
    private FleetView.Placement placement;
    private FrameDecoder decoder;

    private boolean directiveOutdated;
    private boolean sentDegraded;
    /** The components for which the robot has reported no known-good model. */
    private Set<String> outOfServiceComponents = Set.of();
    /** The robot's highest stamp, while this gateway is behind it. */
    private @Nullable Stamp awaitedStamp;

    /** An active session closes after a pause of the gateway that ended later than this. */
    private long pauseCutoffMillis;

    /** The delay that the robot has been told, which postpones the heartbeat. */
    private int acknowledgementDelayMillis;

    /** The robot has been told that it may skip every second frame. */
    private boolean periodDoubled;

    private int tableIndex = SessionTable.NO_INDEX;
    private long sendTimeMillis;
    private long receiveTimeMillis;
    private boolean superseded;
    private boolean standby;

    RobotSession(Connection<GatewayMessage> connection, Shard shard, FleetView.Placement placement, Hello hello) {
        this.connection = connection;
        this.shard = shard;
        this.placement = placement;
        this.standby = hello.getStandby();
        this.countsActivations = hello.getCapabilitiesList().contains(Capability.CAPABILITY_ACTIVATIONS);
        this.directives = new DirectiveTracker(hello, shard.getView(), placement);
        this.acknowledgesOnRequest = hello.getAcknowledgeOnRequest();
        this.acceptsAcknowledgementDelay = hello.getAcceptsAcknowledgementDelay();
        this.pauseCutoffMillis = shard.getEventLoop().getTimeMillis();
        this.decoder = new FrameDecoder(pauseCutoffMillis);
        this.forwarder = new ReportForwarder(this, shard, placement, hello.getBootId());
    }

    String getRobotName() {
        return connection.getPeerName();
    }

    FleetView.Placement getPlacement() {
        return placement;
    }

    int getTableIndex() {
        return tableIndex;
    }

    void setTableIndex(int tableIndex) {
        this.tableIndex = tableIndex;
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

    /** Returns false while the gateway's view is known to be behind the robot's. */
    boolean isViewCurrent() {
        return awaitedStamp == null;
    }

    boolean isStandby() {
        return standby;
    }

    /** Returns whether the robot has reported that it has no known-good model of {@code component}. */
    boolean isOutOfService(String component) {
        return outOfServiceComponents.contains(component);
    }

    /** Returns {@link CohortState#EMPTY} if the view or the agent lacks {@code component}. */
    CohortState getState(FleetView view, String component) {
        return directives.getState(view, placement).getState(component);
    }

    CounterForwarder getCounters() {
        return forwarder.getCounters();
    }

    boolean isMonitored() {
        return forwarder.getLease().isMonitored(getEventLoop().getTimeMillis());
    }

    /** Sends {@code message}, or closes the connection if the robot has stopped reading. */
    void send(GatewayMessage message) {
        if (connection.isWritable() && !isAbandoned()) {
            // In a later task, the connection would have left the CPU cache, and a fan-out would hold its first orders
            // back.
            connection.sendAndFlush(message);
            sendTimeMillis = getEventLoop().getTimeMillis();
        } else {
            connection.close();
        }
    }

    /** Answers the first Hello, or one that switches between the active and the standby mode. */
    void acceptHello(Hello hello, long nowMillis) {
        decoder = new FrameDecoder(nowMillis
                - (hello.hasSessionMillis() ? decoder.getTransitMillis(hello.getSessionMillis(), nowMillis) : 0));
        sendTimeMillis = nowMillis;
        receiveTimeMillis = nowMillis;
        acknowledgementDelayMillis = 0;
        periodDoubled = false;
        shard.requestCheck(this);
        boolean demoted = !standby && hello.getStandby();
        if (standby && !hello.getStandby()) {
            // This Hello and the frames behind it may have waited in the socket during a pause that has just ended.
            pauseCutoffMillis = nowMillis - RobotLimits.SILENCE_TIMEOUT_MILLIS;
            standby = false;
            shard.recordModeChange(this);
        } else if (demoted) {
            standby = true;
            shard.recordModeChange(this);
            shard.getGrantIssuer().removeRequest(this);
            forwarder.close();
            forwarder = new ReportForwarder(this, shard, placement, hello.getBootId());
        }
        acceptPromotion(hello.getPromotion(), hello.getHighestStamp());
        hello.getComponentPromotionsList().stream()
                .limit(Components.MAX_COUNT)
                .forEach(promotion -> acceptPromotion(promotion, hello.getHighestStamp()));
        acceptOrders(hello.getHeldOrdersList());
        awaitedStamp = shard.getView().isOlderThan(hello.getHighestStamp()) ? hello.getHighestStamp() : null;
        // The Hello that makes a connection the standby follows one that has already reserved a slot.
        int retryAfterMillis = demoted ? 0 : shard.getDialPacer().reserveSlotMillis();
        sendUpdate(directives.takeUpdate(shard.getView(), placement), retryAfterMillis);
    }

    /** Throws {@link IllegalArgumentException} if {@code received} is invalid. */
    void acceptFrame(ReportFrame received, long nowMillis) {
        ReportFrame frame = decoder.decodeFrame(received, nowMillis, getCounters());
        List<BlockTotals> blockTotals = FrameValidator.validateFrame(frame);
        if (isAbandoned()) {
            // The frame waited in the socket, so its ages are too low. The robot resends it.
            connection.close();
            return;
        }
        // Only a healthy answer leads to an activation, so only that postpones the eviction of a standby.
        if (!standby || !isDegraded(nowMillis)) {
            receiveTimeMillis = nowMillis;
        }
        if (!standby && !hasEarlierGeneration()) {
            forwarder.forwardFrame(frame, blockTotals, awaitedStamp == null, nowMillis);
        } else if (frame.hasCounterCopy() && !hasEarlierGeneration()) {
            getCounters().forwardCopy(frame.getCounterCopy(), nowMillis);
        }
        if (frame.hasStatus()) {
            outOfServiceComponents = findComponentsWithoutModel(frame.getStatus());
        }
        if (frame.getHoldsCount() > 0) {
            shard.getServices()
                    .relay()
                    .getHolds()
                    .addHolds(placement.robotId(), shard.getView().getGeneration(), frame.getHoldsList());
        }
        if (frame.getHeldOrdersCount() > 0) {
            acceptOrders(frame.getHeldOrdersList());
            directiveOutdated = true;
        }
        if (standby
                || (acknowledgesOnRequest
                        ? frame.getAcknowledgementRequested()
                        : forwarder.isAcknowledgementPending())) {
            sendAcknowledgement(nowMillis, frame.getPing());
        } else {
            sendDueDirective();
        }
    }

    private static Set<String> findComponentsWithoutModel(RobotStatus status) {
        Set<String> components = new HashSet<>();
        if (status.getKnownGoodModelId() == 0) {
            components.add(Components.MAIN);
        }
        status.getComponentStatusesMap().forEach((component, own) -> {
            if (own.getKnownGoodModelId() == 0) {
                components.add(component);
            }
        });
        return Set.copyOf(components);
    }

    /** Closes the connection of a robot that was removed, revoked or moved to another site. */
    void refreshPlacement() {
        FleetView.Placement current = shard.getView().findRobot(getRobotName()).orElse(null);
        if (current == null || current.siteId() != placement.siteId() || current.robotId() != placement.robotId()) {
            connection.close();
        } else {
            placement = current;
        }
    }

    /** Sends the directive at once if it takes the robot off its model, and returns whether it does. */
    boolean sendWithdrawal() {
        DirectiveUpdate.Builder update = directives.takeWithdrawal(shard.getView(), placement);
        if (update != null) {
            sendUpdate(update, 0);
        }
        return update != null;
    }

    boolean hasUnacknowledgedData() {
        return connection.hasUnacknowledgedData();
    }

    /** A changed directive waits for the next frame or heartbeat. */
    void checkDirective() {
        directiveOutdated = directives.isOutdated(shard.getView(), placement);
    }

    boolean isDirectiveOutdated() {
        return directiveOutdated;
    }

    /** A directive that only follows up a withdrawal waits for a later frame while the withdrawals of other robots are under way. */
    void sendDueDirective() {
        if (directiveOutdated
                && (shard.getFanOut().isFollowUpDue(placement.robotId())
                        || !directives.isFollowUp(shard.getView(), placement))) {
            sendOutdatedDirective();
        }
    }

    /** A directive that only starts a download waits for a later frame while too many robots have just started one. */
    void sendOutdatedDirective() {
        if (directiveOutdated
                && (!directives.onlyStartsDownload(shard.getView(), placement)
                        || shard.getDialPacer().tryAdmitDownload(standby))) {
            sendDirective();
        }
    }

    Directive createDirective() {
        return directives.createDirective(shard.getView(), placement);
    }

    private void sendDirective() {
        sendUpdate(directives.takeUpdate(shard.getView(), placement), 0);
    }

    private void sendUpdate(DirectiveUpdate.Builder update, int retryAfterMillis) {
        directiveOutdated = false;
        if (isOpen()) {
            DegradationReason reason = findDegradation(getEventLoop().getTimeMillis());
            recordSentDegradation(reason);
            if (update.hasDirective()) {
                update.setRegion(shard.getRegion());
            }
            send(GatewayMessage.newBuilder()
                    .setDirectiveUpdate(update.setDegraded(sentDegraded)
                            .setDegradationReason(reason)
                            .setQuiet(shard.getDialPacer().isQuiet()))
                    .setRetryAfterMillis(Math.max(retryAfterMillis, getSearchDelayMillis()))
                    .build());
        }
    }

    private void recordSentDegradation(DegradationReason reason) {
        sentDegraded = canOtherGatewayHelp(reason);
        if (sentDegraded) {
            shard.requestCheck(this);
        }
    }

    private int getSearchDelayMillis() {
        return sentDegraded ? shard.getDialPacer().getSearchDelayMillis(placement.robotId()) : 0;
    }

    void sendAcknowledgement(long nowMillis) {
        sendAcknowledgement(nowMillis, 0);
    }

    private void sendAcknowledgement(long nowMillis, int ping) {
        sendDueDirective();
        DegradationReason reason = findDegradation(nowMillis);
        recordSentDegradation(reason);
        acknowledgementDelayMillis =
                acceptsAcknowledgementDelay && !standby ? shard.getView().getAcknowledgementDelayMillis() : 0;
        periodDoubled = acknowledgementDelayMillis > 0 && shard.getView().permitsDoublePeriod();
        Acknowledgement.Builder acknowledgement = forwarder
                .drainAcknowledgement(nowMillis)
                .setLeaseNonce(forwarder.getLease().takeRenewal(shard.getConfirmedRound()))
                .setSessionMillis(decoder.getSessionMillis(nowMillis))
                .setSummaryPeriodMillis(shard.getView().getSummaryPeriodMillis())
                .setAcknowledgementDelayMillis(acknowledgementDelayMillis)
                .setPermitsDoublePeriod(periodDoubled)
                .setHealthySeconds((int) (getHealthyMillis(nowMillis) / 1000))
                .setPing(ping)
                .setDegradationReason(reason)
                .setDegraded(sentDegraded);
        directives.setLeaseRolloutIds(acknowledgement);
        if (countsActivations && !standby) {
            getCounters().completeAcknowledgement(acknowledgement);
        }
        GatewayMessage message = GatewayMessage.newBuilder()
                .setAcknowledgement(acknowledgement)
                .setRetryAfterMillis(standby ? 0 : getSearchDelayMillis())
                .build();
        for (SequenceRange range : message.getAcknowledgement().getRangesList()) {
            shard.getServices().metrics().acknowledgedReports().increment(range.getReportCount());
        }
        send(message);
    }

    void checkTimers(long nowMillis, boolean servesAllSites) {
        if (awaitedStamp != null && !shard.getView().isOlderThan(awaitedStamp)) {
            awaitedStamp = null;
            sendDirective();
        }
        if (nowMillis > getIdleDeadlineMillis()) {
            connection.close();
        } else if (isHeartbeatDue(nowMillis, servesAllSites)) {
            sendAcknowledgement(nowMillis);
        }
    }

    /** Returns the time before which {@link #checkTimers} does nothing, as long as the gateway serves all sites. */
    long getNextCheckMillis() {
        return sentDegraded || awaitedStamp != null
                ? Long.MIN_VALUE
                : Math.min(getIdleDeadlineMillis(), getHeartbeatTimeMillis());
    }

    /** Closes this session if it is an idle standby, and returns whether it does. */
    boolean tryEvict(long nowMillis) {
        if (!standby || nowMillis - receiveTimeMillis <= EVICTION_TIMEOUT_MILLIS || !isOpen()) {
            return false;
        }
        send(GatewayMessage.newBuilder()
                .setRejection("the gateway's open-file limit leaves no socket for a standby connection")
                .build());
        connection.close();
        return true;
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
            forwarder.forwardDisconnection(
                    getHealthyMillis(nowMillis) < getIdleTimeoutMillis() + FAULT_MARGIN_MILLIS, nowMillis);
        }
    }

    private long getIdleTimeoutMillis() {
        return IDLE_TIMEOUT_MILLIS + (periodDoubled ? RobotLimits.MAX_SUMMARY_PERIOD_MILLIS : 0);
    }

    private long getIdleDeadlineMillis() {
        return standby ? Long.MAX_VALUE : receiveTimeMillis + getIdleTimeoutMillis();
    }

    private long getHeartbeatTimeMillis() {
        if (standby) {
            return sendTimeMillis + STANDBY_HEARTBEAT_MILLIS;
        }
        return sendTimeMillis
                + (acknowledgesOnRequest ? ON_REQUEST_HEARTBEAT_MILLIS + acknowledgementDelayMillis : HEARTBEAT_MILLIS);
    }

    private boolean isHeartbeatDue(long nowMillis, boolean servesAllSites) {
        return nowMillis >= getHeartbeatTimeMillis()
                || (!standby
                        && acknowledgesOnRequest
                        && sentDegraded != (servesAllSites ? hasEarlierGeneration() : isDegraded(nowMillis)));
    }

    /** Returns true after a pause of this gateway that made the robot close the connection. */
    private boolean isAbandoned() {
        return !standby && shard.getPauseDetector().hasPausedSince(pauseCutoffMillis);
    }

    /** A rebuild may have replaced this gateway's partitions. The session closes if the view reaches the robot's generation. */
    private boolean hasEarlierGeneration() {
        return awaitedStamp != null
                && awaitedStamp.getGeneration() > shard.getView().getGeneration();
    }

    private boolean isDegraded(long nowMillis) {
        return canOtherGatewayHelp(findDegradation(nowMillis));
    }

    private DegradationReason findDegradation(long nowMillis) {
        return hasEarlierGeneration()
                ? DegradationReason.DEGRADATION_REASON_SUPERSEDED
                : shard.getServices().health().findDegradation(placement.siteId(), nowMillis);
    }

    /** Only then is a robot told {@code degraded}, on which every agent dials other gateways. */
    private static boolean canOtherGatewayHelp(DegradationReason reason) {
        return reason != DegradationReason.DEGRADATION_REASON_NONE
                && reason != DegradationReason.DEGRADATION_REASON_PARTITION_UNAVAILABLE;
    }

    private long getHealthyMillis(long nowMillis) {
        return Math.min(
                shard.getHealthyMillis(nowMillis), forwarder.getPartition().getHealthyMillis(nowMillis));
    }

    /** Passes on a promotion that a restore may have lost. A robot can report only that of its own cohort. */
    private void acceptPromotion(PromotionReport reported, Stamp stamp) {
        if (reported.getRolloutId() != 0
                && shard.getView().hasComponent(reported.getComponent())
                && ModelDigests.isValid(reported.getDigest())
                && stamp.getGeneration() < shard.getView().getGeneration()
                && reported.getStableCohortId()
                        == StableIds.getStableCohortId(
                                shard.getView().getClusterView().fleet(), placement.cohortId())) {
            // The copy has no unknown fields, which would halt the controllers' log.
            shard.getServices()
                    .relay()
                    .getPromotions()
                    .addReport(PromotionReport.newBuilder()
                            .setStableCohortId(reported.getStableCohortId())
                            .setComponent(reported.getComponent())
                            .setDigest(reported.getDigest())
                            .setRolloutId(reported.getRolloutId())
                            .setStamp(Stamp.newBuilder()
                                    .setGeneration(stamp.getGeneration())
                                    .setEpoch(stamp.getEpoch())
                                    .setIndex(stamp.getIndex()))
                            .build());
        }
    }

    /** Passes on the orders that the robot holds, because their issuer may be gone. */
    private void acceptOrders(List<RevertOrder> heldOrders) {
        HealthReport.checkRange("the number of held orders", heldOrders.size(), RobotLimits.MAX_CARRIED_ORDERS);
        for (RevertOrder order : heldOrders) {
            if (!shard.getView().knowsOrder(order.getOrderId())) {
                shard.getServices().relay().acceptCarriedOrder(order);
            }
            directives.trackOrder(order.getOrderId());
        }
    }
}
