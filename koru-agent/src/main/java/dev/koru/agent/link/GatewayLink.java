package dev.koru.agent.link;

import static dev.koru.agent.link.GatewayPlanner.REBALANCE_DELAY_MILLIS;
import static dev.koru.protocol.report.RobotLimits.SILENCE_TIMEOUT_MILLIS;

import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.TokenBucket;
import dev.koru.protocol.wire.ClusterAddresses;
import dev.koru.protocol.wire.DirectiveUpdate;
import dev.koru.protocol.wire.GatewayMessage;
import dev.koru.protocol.wire.GrantRequest;
import dev.koru.protocol.wire.Hello;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.Network;
import dev.koru.runtime.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an active connection to one gateway and a standby connection to another. Both deliver directives and orders, so
 * the failure of one gateway does not delay a rollback. Canaries and controls behave identically.
 *
 * <p>The standby replaces a closed connection at once, and a late or degraded one if it answers that it is healthy. A late
 * gateway becomes the standby, so a false suspicion costs no handshake. A robot without a healthy gateway overlaps its
 * connection attempts, as in RFC 8305. A dial that can wait follows the gateway's retry time. {@link GatewayPlanner} selects
 * the addresses. Confined to the agent's event loop.
 */
public final class GatewayLink {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayLink.class);
    private static final int MAX_CONCURRENT_ATTEMPTS = 3;
    private static final long ATTEMPT_DELAY_MILLIS = 500;

    /** After this many failures, the cause is the robot's uplink or the whole cluster, which overlapping attempts would load. */
    private static final int COMMON_CAUSE_FAILURE_COUNT = 2;

    /** The second attempt still follows soon, and in another region, because one region may have failed too. */
    private static final List<Long> COMMON_CAUSE_ATTEMPT_DELAYS_MILLIS = List.of(1000L, 8000L);

    /** Each millisecond of queueing delay beyond the usual postpones a standby's handshake by this many. */
    private static final int STANDBY_DELAY_PER_QUEUEING_DELAY = 10;

    private static final long USUAL_QUEUEING_DELAY_MILLIS = 150;

    /** With regions, sockets are usually short because one region has failed, and that one can return. */
    private static final long REGIONAL_REJECTION_DELAY_MILLIS = 60_000;

    private static final long SEARCH_OVERLAP_MILLIS = 1000;
    private static final long FAILOVER_JITTER_MILLIS = 50;
    private static final long RETRY_JITTER_MILLIS = 500;
    private static final long MAX_RETRY_JITTER_MILLIS = 3000;
    private static final long PROBE_JITTER_MILLIS = 500;
    private static final long PROBE_BACKOFF_MILLIS = 5000;
    private static final long MAX_PROBE_BACKOFF_MILLIS = 10_000;
    private static final long STANDBY_DELAY_MILLIS = 2000;

    /** A slow handshake means that other robots are waiting for their first connection, so the standby waits longer. */
    private static final int STANDBY_DELAY_PER_CONNECT_TIME = 5;

    private static final long MAX_STANDBY_DELAY_MILLIS = 10_000;

    /** Late answers usually mean an overloaded gateway or uplink, which each further handshake would load more. */
    private static final double LATE_DIALS_PER_SECOND = 1.0 / 60;

    private static final int MAX_LATE_DIAL_BURST = 2;
    private static final long MAX_RETRY_AFTER_MILLIS = 300_000;

    /** Receives the link's events. */
    public interface Listener {
        Hello.Builder createHello();

        /** Returns the orders that every gateway must learn of. */
        List<RevertOrder> listHeldOrders();

        /** Runs for the updates of every connection, including the standby. */
        void onDirectiveUpdate(DirectiveUpdate update);

        default void onAddresses(ClusterAddresses addresses) {}

        /** A new connection has received its directive, and carries the robot's messages from now on. */
        void onConnected();

        void onDisconnected();

        /** {@code current} is false if the gateway is behind a stamp that the robot had when it connected. */
        void onMessage(GatewayMessage message, boolean current);
    }

    static {
        RevertOrders.loadClasses();
    }

    private final EventLoop eventLoop;
    private final Network network;
    private final RandomGenerator random;
    private final GatewaySource source;
    private final Listener listener;
    private final GatewayRotation rotation;
    private final GatewaySearch search;
    private final RegionTable regions;
    private final GatewayPlanner planner;
    private final TokenBucket lateDialLimit;
    private final CounterCopier counterCopier;
    private final DeadlineTimer connectTimer;

    /** Follows {@link #connectTimer}, and ends at the retry time that was current when that expired. */
    private final DeadlineTimer retryTimer;

    private final ResponseTimeout responseTimeout = new ResponseTimeout();
    private final QueueingDelay queueingDelay = new QueueingDelay();
    private final SessionOwner sessionOwner = new SessionOwner();
    private final List<GatewaySession> attempts = new ArrayList<>(1);
    private @Nullable GatewaySession active;
    private @Nullable GatewaySession standby;
    private int failedAttemptCount;

    /** The consecutive attempts that reached a connected gateway under another address. */
    private int aliasAttemptCount;

    private long standbyDelayMillis;
    private long retryTimeMillis = Long.MIN_VALUE;
    private GatewayPlanner.@Nullable Action plannedAction;
    private boolean swapRequested;
    private long addressListId;
    private String lastRejection = "";
    private String lastFailure = "";

    public GatewayLink(
            EventLoop eventLoop, Network network, RandomGenerator random, GatewaySource source, Listener listener) {
        this.eventLoop = eventLoop;
        this.network = network;
        this.random = random;
        this.source = source;
        this.listener = listener;
        rotation = new GatewayRotation(random.nextLong());
        search = new GatewaySearch(eventLoop, rotation);
        regions = new RegionTable(eventLoop);
        planner = new GatewayPlanner(eventLoop, random, rotation, regions);
        lateDialLimit = new TokenBucket(LATE_DIALS_PER_SECOND, MAX_LATE_DIAL_BURST, eventLoop.getTimeMillis());
        counterCopier = new CounterCopier(eventLoop);
        connectTimer = new DeadlineTimer(eventLoop, this::runPlannedAction);
        retryTimer = new DeadlineTimer(eventLoop, this::startAttempt);
    }

    public void start() {
        source.start(() -> {
            rotation.updateAddresses(source);
            standbyDelayMillis = STANDBY_DELAY_MILLIS;
            scheduleNextAttempt();
        });
        rotation.updateAddresses(source);
        startAttempt();
    }

    public void stop() {
        connectTimer.cancel();
        retryTimer.cancel();
        streamSessions().forEach(GatewaySession::close);
        attempts.clear();
        standby = null;
        active = null;
    }

    /** Discards {@code frame} if no gateway is connected. */
    public void sendFrame(ReportFrame.Builder frame) {
        if (active != null) {
            if (standby == null) {
                // Only a missing answer can tell this robot that its gateway no longer delivers reverts.
                frame.setAcknowledgementRequested(true);
            }
            active.sendFrame(frame, listener.listHeldOrders());
            counterCopier.recordFrame(frame, standby);
        }
    }

    /** Discards {@code request} if no gateway is connected. */
    public void sendGrantRequest(GrantRequest request) {
        if (active != null) {
            active.sendGrantRequest(request);
        }
    }

    public Optional<NodeAddress> findGateway() {
        return Optional.ofNullable(active).map(GatewaySession::getAddress);
    }

    /** Returns the time that the latest ping and its answer spent in queues, in both directions together. */
    public long getQueueingDelayMillis() {
        return queueingDelay.getDelayMillis();
    }

    /** Returns why the robot has no working connection. */
    public Optional<String> findFailure() {
        if (active == null) {
            return Optional.of(
                    lastRejection.isEmpty()
                            ? "no gateway is reachable" + lastFailure
                            : "the gateway refuses the robot: " + lastRejection);
        }
        if (active.isOverdue()) {
            return Optional.of("the gateway answers late");
        }
        return switch (active.getDegradationReason()) {
            case DEGRADATION_REASON_NO_MAJORITY -> Optional.of("the gateway reaches no majority of the controllers");
            case DEGRADATION_REASON_PARTITION_UNREACHABLE ->
                Optional.of("the gateway does not reach the robot's report partition");
            case DEGRADATION_REASON_PARTITION_UNAVAILABLE -> Optional.of("the robot's report partition is unavailable");
            default ->
                active.isHealthy()
                        ? Optional.empty()
                        : Optional.of("the gateway is outdated, or does not reach the controllers or the gate");
        };
    }

    private Stream<GatewaySession> streamSessions() {
        return Stream.concat(attempts.stream(), Stream.concat(Stream.ofNullable(active), Stream.ofNullable(standby)));
    }

    private void runPlannedAction() {
        if (standby != null && plannedAction != null && plannedAction != GatewayPlanner.Action.DIAL) {
            if (plannedAction == GatewayPlanner.Action.DISCARD_MEASUREMENTS) {
                planner.discardMeasurements();
            } else {
                swapRequested = plannedAction == GatewayPlanner.Action.SWAP;
                standby.requestHealth();
            }
            scheduleNextAttempt();
        } else if (hasHealthyGateway()) {
            long excessMillis = Math.max(0, queueingDelay.getDelayMillis() - USUAL_QUEUEING_DELAY_MILLIS);
            long uplinkDelayMillis =
                    Math.min(MAX_STANDBY_DELAY_MILLIS, STANDBY_DELAY_PER_QUEUEING_DELAY * excessMillis);
            retryTimer.setDeadline(Math.max(eventLoop.getTimeMillis() + uplinkDelayMillis, retryTimeMillis));
        } else if (hasDegradedGateway() && standby != null) {
            retryTimer.setDeadline(search.getNextDialTimeMillis());
        } else {
            startAttempt();
        }
    }

    private void startAttempt() {
        selectAddress()
                .ifPresent(address ->
                        attempts.add(new GatewaySession(eventLoop, network, address, responseTimeout, sessionOwner)));
        scheduleNextAttempt();
    }

    private Optional<NodeAddress> selectAddress() {
        List<NodeAddress> usedAddresses =
                streamSessions().map(GatewaySession::getAddress).toList();
        if (hasDegradedGateway()) {
            return search.takeNextAddress(
                    this::isWorthAnAttempt, address -> planner.isInOtherRegion(address, usedAddresses));
        }
        if (active != null
                && active.isOverdue()
                && standby != null
                && !lateDialLimit.tryAcquire(1, eventLoop.getTimeMillis())) {
            return Optional.empty();
        }
        return active != null && standby != null && active.isHealthy()
                ? planner.takeBetterAddress(active.getAddress(), standby.getAddress())
                : planner.takeReplacementAddress(this::isWorthAnAttempt, usedAddresses, !hasHealthyGateway());
    }

    /** The only address can be a load balancer, which leads to another gateway when the active one has failed. */
    private boolean isWorthAnAttempt(NodeAddress address) {
        if (mayLeadToHealthyGateway(address)) {
            return true;
        }
        if (rotation.getAddressCount() == 1) {
            return standby == null;
        }
        return streamSessions().noneMatch(session -> session.getAddress().equals(address));
    }

    /** A robot whose few configured addresses are all connected can be behind load balancers, and reach nothing else. */
    private boolean mayLeadToHealthyGateway(NodeAddress address) {
        if (!hasDegradedGateway()
                || attempts.stream().anyMatch(attempt -> attempt.getAddress().equals(address))) {
            return false;
        }
        List<NodeAddress> configured = source.listConfiguredGateways();
        return configured.contains(address)
                && Stream.concat(Stream.ofNullable(active), Stream.ofNullable(standby))
                        .map(GatewaySession::getAddress)
                        .toList()
                        .containsAll(configured);
    }

    private boolean hasHealthyGateway() {
        return active != null && active.isHealthy();
    }

    private boolean hasDegradedGateway() {
        return active != null && !active.isHealthy() && !active.isOverdue();
    }

    private void scheduleNextAttempt() {
        connectTimer.cancel();
        retryTimer.cancel();
        plannedAction = null;
        if (hasDegradedGateway() && search.isPassInProgress()) {
            if (attempts.isEmpty()) {
                connectTimer.setDelay(random.nextLong(FAILOVER_JITTER_MILLIS));
            } else if (attempts.size() < MAX_CONCURRENT_ATTEMPTS
                    && attempts.stream().noneMatch(GatewaySession::isOpen)) {
                connectTimer.setDelay(SEARCH_OVERLAP_MILLIS);
            }
        } else if (!attempts.isEmpty()) {
            if (attempts.size() < MAX_CONCURRENT_ATTEMPTS && (active == null || active.isOverdue())) {
                boolean commonCause = active == null && failedAttemptCount >= COMMON_CAUSE_FAILURE_COUNT;
                connectTimer.setDelay(
                        commonCause
                                ? COMMON_CAUSE_ATTEMPT_DELAYS_MILLIS.get(attempts.size() - 1)
                                : ATTEMPT_DELAY_MILLIS * attempts.size());
            }
        } else if (active == null) {
            long jitterMillis =
                    FAILOVER_JITTER_MILLIS + RETRY_JITTER_MILLIS * (failedAttemptCount / rotation.getAddressCount());
            connectTimer.setDelay(random.nextLong(Math.min(jitterMillis, MAX_RETRY_JITTER_MILLIS)));
        } else if (active.isOverdue() && needsStandby() && failedAttemptCount == 0) {
            // After a false suspicion the new connection becomes the standby, so its handshake is not wasted.
            connectTimer.setDelay(random.nextLong(responseTimeout.getTimeoutMillis() / 2));
        } else if (active.isOverdue()) {
            // A standby that is going to answer has done so by then, and so has a gateway that lost one packet.
            scheduleWithJitter(Math.max(
                    responseTimeout.getTimeoutMillis() + (standby == null ? 0 : standby.getShortestRoundTripMillis()),
                    getBackoffMillis(failedAttemptCount - 1)));
        } else if (!active.isHealthy()) {
            scheduleWithJitter(getBackoffMillis(standby == null ? failedAttemptCount : failedAttemptCount + 1));
        } else if (standby == null) {
            scheduleWithJitter(Math.max(standbyDelayMillis, getBackoffMillis(failedAttemptCount)));
        } else {
            GatewayPlanner.Step step = planner.planStep(active.getAddress(), standby.getAddress(), standby.isHealthy());
            plannedAction = step.action();
            connectTimer.setDeadline(step.timeMillis());
        }
    }

    private boolean needsStandby() {
        return standby == null && standbyDelayMillis < REBALANCE_DELAY_MILLIS;
    }

    private void scheduleWithJitter(long minDelayMillis) {
        connectTimer.setDelay(minDelayMillis + random.nextLong(minDelayMillis + PROBE_JITTER_MILLIS));
    }

    private static long getBackoffMillis(int attemptCount) {
        return Math.min(PROBE_BACKOFF_MILLIS * attemptCount, MAX_PROBE_BACKOFF_MILLIS);
    }

    private void sendHello(GatewaySession session, boolean asStandby) {
        session.sendHello(
                listener.createHello().setStandby(asStandby).setAddressListId(addressListId),
                listener.listHeldOrders());
    }

    private void onFirstDirective(GatewaySession session, boolean quiet) {
        aliasAttemptCount = 0;
        search.recordResponse(quiet);
        planner.recordSuccessfulAttempt();
        if (active == null) {
            // The failures before a robot's first connection were probably those of its own network.
            regions.clearExclusions();
        }
        standbyDelayMillis = Math.min(
                MAX_STANDBY_DELAY_MILLIS,
                STANDBY_DELAY_MILLIS + (quiet ? 0 : STANDBY_DELAY_PER_CONNECT_TIME * session.getAgeMillis()));
        if (active == null
                || (session.isHealthy()
                        && (!active.isHealthy() || planner.isBetter(session.getAddress(), active.getAddress())))) {
            activateSession(session);
        } else {
            replaceStandby(session);
            failedAttemptCount++;
        }
        scheduleNextAttempt();
        if (quiet && standby == null && attempts.isEmpty() && hasHealthyGateway()) {
            // Without a standby, a frozen gateway delays this robot's revert by seconds.
            connectTimer.setDelay(0);
        }
    }

    private void replaceStandby(GatewaySession session) {
        if (standby != null) {
            standby.close();
        }
        standby = session;
        if (!session.isStandby()) {
            sendHello(session, true);
        }
    }

    private void activateSession(GatewaySession session) {
        GatewaySession previous = active;
        active = session;
        if (session == standby) {
            standby = null;
        }
        if (previous != null && !previous.isHealthy()) {
            planner.recordFailover();
        }
        if (previous != null
                && previous.isOpen()
                && (standby == null || regions.isSameRegion(standby.getAddress(), session.getAddress()))
                && (previous.isOverdue() || previous.isHealthy())) {
            replaceStandby(previous);
        } else if (previous != null) {
            if (!previous.isHealthy()) {
                planner.recordLostConnection(previous.getAddress());
            }
            previous.close();
        }
        if (session.isStandby()) {
            sendHello(session, false);
        }
        failedAttemptCount = session.isHealthy() ? 0 : 1;
        search.reset();
        queueingDelay.startConnection(
                session.getRegion(), session.getShortestRoundTripMillis(), eventLoop.getTimeMillis());
        lastRejection = "";
        LOG.debug("Connected to gateway {}", session.getAddress());
        listener.onConnected();
    }

    /** A gateway spends no handshake on a socket that closes while it is queued. */
    private void cancelQueuedAttempts() {
        attempts.stream().filter(attempt -> !attempt.isOpen()).forEach(GatewaySession::close);
        attempts.removeIf(attempt -> !attempt.isOpen());
    }

    private void onRejection(GatewaySession session, String rejection) {
        if (session == standby && active != null) {
            // The gateway has too few sockets, which an early retry in its region would not change.
            regions.excludeRegion(session.getAddress(), REBALANCE_DELAY_MILLIS);
            if (!planner.hasOtherRegion(active.getAddress())) {
                standbyDelayMillis =
                        regions.getRegionCount() > 0 ? REGIONAL_REJECTION_DELAY_MILLIS : REBALANCE_DELAY_MILLIS;
            }
        }
        if (!rejection.equals(lastRejection)) {
            lastRejection = rejection;
            LOG.info("Gateway {} rejected the robot: {}", session.getAddress().host(), rejection);
        }
        session.close();
    }

    private void onActiveClosed(GatewaySession session) {
        rotation.continueAfter(session.getAddress());
        planner.recordLostConnection(session.getAddress());
        if (standby != null && standby.isOverdue()) {
            // The robot's network is probably down. Frames would wait in the socket, and all arrive when it returns.
            attempts.add(standby);
            // The Hello that activates it follows the answer, because the frames' clock starts with that Hello.
            sendHello(standby, true);
            standby = null;
            active = null;
            failedAttemptCount = COMMON_CAUSE_FAILURE_COUNT;
            listener.onDisconnected();
        } else if (standby != null) {
            activateSession(standby);
            // The standby can be degraded, so the next attempt has no backoff.
            failedAttemptCount = 0;
        } else {
            active = null;
            // Gateways that accept the robot and close at once must not cause a loop of handshakes.
            failedAttemptCount = session.getAgeMillis() < SILENCE_TIMEOUT_MILLIS ? 2 * rotation.getAddressCount() : 0;
            listener.onDisconnected();
        }
    }

    private void onAttemptFailed(GatewaySession session, String reason) {
        planner.recordFailedAttempt(session.getAddress());
        // A timeout has already spaced the attempts, so it adds no backoff.
        failedAttemptCount += session.hasTimedOut() && active != null ? 0 : 1;
        lastFailure = "; the last error, from " + session.getAddress().host() + ", was: " + reason;
        if (failedAttemptCount == 3 * rotation.getAddressCount() && active == null) {
            LOG.info("No gateway is reachable{}", lastFailure);
        }
    }

    private final class SessionOwner implements GatewaySession.Owner {
        @Override
        public void onOpen(GatewaySession session) {
            if (streamSessions().anyMatch(other -> other != session && session.hasSamePeer(other))) {
                // A Hello would make the gateway close the other session.
                session.close();
                // A search for a healthy gateway repeats connected addresses on purpose.
                if (!hasDegradedGateway() && ++aliasAttemptCount >= rotation.getAddressCount()) {
                    // Every address leads to one gateway, until DNS or a load balancer changes that.
                    standbyDelayMillis = REBALANCE_DELAY_MILLIS;
                }
                return;
            }
            if (!hasDegradedGateway()) {
                // In a search this gateway can be degraded too, and a queued attempt the only one that succeeds.
                cancelQueuedAttempts();
            }
            sendHello(session, active != null);
            scheduleNextAttempt();
        }

        @Override
        public void onMessage(GatewaySession session, GatewayMessage message, boolean wasHealthy) {
            if (message.hasRejection()) {
                onRejection(session, message.getRejection());
                return;
            }
            long retryAfterMillis =
                    Math.min(Integer.toUnsignedLong(message.getRetryAfterMillis()), MAX_RETRY_AFTER_MILLIS);
            if (session.isHealthy()) {
                retryTimeMillis = Math.max(retryTimeMillis, eventLoop.getTimeMillis() + retryAfterMillis);
            } else if (session == active) {
                search.setDialPeriodMillis(retryAfterMillis);
            }
            if (message.hasDirectiveUpdate()) {
                acceptUpdate(session, message.getDirectiveUpdate());
            }
            if (attempts.remove(session)) {
                onFirstDirective(session, message.getDirectiveUpdate().getQuiet());
            } else if (session == active) {
                if (!message.hasAcknowledgement() || !session.isSuperseded()) {
                    listener.onMessage(message, session.isCurrent());
                }
                checkActiveHealth(wasHealthy != session.isHealthy());
            } else if (session == standby && message.hasGrant()) {
                // It answers a request from before the failover, and its nonce is valid on any connection.
                listener.onMessage(message, session.isCurrent());
            } else if (session == standby) {
                if (session.isHealthy() && (swapRequested || !hasHealthyGateway())) {
                    activateSession(session);
                    scheduleNextAttempt();
                } else if (plannedAction != null
                        && (wasHealthy != session.isHealthy() || plannedAction == GatewayPlanner.Action.PING)) {
                    scheduleNextAttempt();
                }
                swapRequested = false;
            }
        }

        @Override
        public void onRoundTrip(GatewaySession session, long roundTripMillis) {
            regions.recordRoundTrip(session.getAddress(), roundTripMillis);
            if (session == active) {
                queueingDelay.recordRoundTrip(roundTripMillis, eventLoop.getTimeMillis());
            }
        }

        private void acceptUpdate(GatewaySession session, DirectiveUpdate update) {
            // Both connections deliver each order.
            if (update.hasDirective() || !listener.listHeldOrders().containsAll(update.getRevertOrdersList())) {
                listener.onDirectiveUpdate(update);
                long generation = listener.createHello().getHighestStamp().getGeneration();
                streamSessions().forEach(other -> other.setRobotGeneration(generation));
            }
            boolean addressesChanged = update.hasAddresses()
                    && addressListId != update.getAddresses().getListId();
            if (addressesChanged) {
                addressListId = update.getAddresses().getListId();
                planner.acceptAddresses(update.getAddresses());
            }
            if (update.hasAddresses()) {
                source.acceptAddresses(update.getAddresses());
                listener.onAddresses(update.getAddresses());
            }
            if (update.hasDirective()) {
                // The other connection can have named its region before this list arrived.
                streamSessions()
                        .filter(other ->
                                other == session || (addressesChanged && !regions.hasRegion(other.getAddress())))
                        .forEach(other -> regions.recordRegion(other.getAddress(), other.getRegion()));
            }
            if (addressesChanged && plannedAction != null) {
                scheduleNextAttempt();
            }
        }

        private void checkActiveHealth(boolean changed) {
            if (!hasHealthyGateway() && standby != null) {
                counterCopier.sendPendingCopy(standby);
                standby.requestHealth();
            }
            if (changed) {
                failedAttemptCount = 0;
                search.reset();
                if (hasHealthyGateway() && standby != null) {
                    cancelQueuedAttempts();
                }
                scheduleNextAttempt();
            }
        }

        @Override
        public void onResponseOverdue(GatewaySession session) {
            if (session == active) {
                checkActiveHealth(true);
            }
        }

        @Override
        public void onClose(GatewaySession session, String reason) {
            if (session == standby) {
                standby = null;
                swapRequested = false;
                planner.recordLostConnection(session.getAddress());
            } else if (session == active) {
                onActiveClosed(session);
            } else if (attempts.remove(session)) {
                onAttemptFailed(session, reason);
            } else {
                return;
            }
            scheduleNextAttempt();
        }
    }
}
