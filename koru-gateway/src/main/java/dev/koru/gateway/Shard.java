package dev.koru.gateway;

import dev.koru.protocol.TokenBucket;
import dev.koru.protocol.wire.OrderDelivery;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.PauseDetector;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The sessions of one event loop. Views and confirmations arrive in the order in which the controllers sent them. */
final class Shard {
    private static final Duration SCAN_PERIOD = Duration.ofMillis(250);

    /**
     * How many directives that revert nothing one thread of all gateways together sends at once. The others wait for their
     * robots' next frames, which spreads them, and the downloads and grants that follow, over a second.
     */
    private static final int MAX_DIRECTIVE_BURST = 500;

    /** Less than a tenth of the handshakes that one thread can do. */
    private static final int MAX_QUIET_SESSIONS_PER_SECOND = 50;

    private final EventLoop eventLoop;
    private final GatewayServices services;
    private final Set<RobotSession> sessions = new LinkedHashSet<>();
    private final GrantIssuer grantIssuer;
    private final PauseDetector pauseDetector;
    private final StandbyDelay standbyDelay;
    private volatile FleetView view = FleetView.EMPTY;
    private final TokenBucket quietSessions;
    private boolean quiet;
    private long confirmedRound;
    private long majorityLossMillis;

    Shard(EventLoop eventLoop, GatewayServices services) {
        this.eventLoop = eventLoop;
        this.services = services;
        this.grantIssuer = new GrantIssuer(eventLoop, services);
        this.pauseDetector = new PauseDetector(eventLoop);
        this.standbyDelay = new StandbyDelay(eventLoop, this::sendStandbyWithdrawals, this::sendRemainingChanges);
        this.quietSessions = new TokenBucket(
                MAX_QUIET_SESSIONS_PER_SECOND, MAX_QUIET_SESSIONS_PER_SECOND, eventLoop.getTimeMillis());
        this.majorityLossMillis = eventLoop.getTimeMillis();
        eventLoop.scheduleRepeating(SCAN_PERIOD, this::scanSessions);
    }

    EventLoop getEventLoop() {
        return eventLoop;
    }

    GatewayServices getServices() {
        return services;
    }

    GrantIssuer getGrantIssuer() {
        return grantIssuer;
    }

    PauseDetector getPauseDetector() {
        return pauseDetector;
    }

    /** Any thread may call it. */
    FleetView getView() {
        return view;
    }

    long getConfirmedRound() {
        return confirmedRound;
    }

    /** Returns the time since this thread was last paused or the gateway last lacked a majority. */
    long getHealthyMillis(long nowMillis) {
        return Math.min(pauseDetector.getUninterruptedMillis(), nowMillis - majorityLossMillis);
    }

    /** Returns whether few sessions opened shortly before the latest one. */
    boolean isQuiet() {
        return quiet;
    }

    void addSession(RobotSession session) {
        quiet = quietSessions.tryAcquire(1, eventLoop.getTimeMillis());
        sessions.add(session);
        RobotSession previous = services.sessions().addSession(session);
        if (previous != null) {
            previous.getEventLoop().execute(previous::supersede);
        }
    }

    void removeSession(RobotSession session) {
        sessions.remove(session);
        grantIssuer.removeRequest(session);
        services.sessions().removeSession(session);
    }

    void applyView(FleetView next) {
        if (next.getGeneration() != view.getGeneration()) {
            // A restore from backup can reassign robot ids, and erase the cohort of a session that is still closing.
            sessions.forEach(RobotSession::close);
            sessions.forEach(grantIssuer::removeRequest);
            sessions.clear();
        }
        boolean robotsChanged = !next.hasSameRobots(view);
        boolean directivesChanged = !next.hasSameDirectives(view);
        for (RevertOrder order : next.getOrders()) {
            if (!view.knowsOrder(order.getOrderId())) {
                standbyDelay.addOrder(order.getOrderId());
            }
        }
        view = next;
        if (robotsChanged) {
            sessions.forEach(RobotSession::refreshPlacement);
        }
        if (directivesChanged) {
            sendChangedDirectives();
        }
    }

    private void sendChangedDirectives() {
        long startNanos = eventLoop.getNanoTime();
        int withdrawalCount = sendWithdrawals(false);
        services.metrics().fanOut().record(eventLoop.getNanoTime() - startNanos, TimeUnit.NANOSECONDS);
        standbyDelay.startDelay(withdrawalCount);
    }

    private int sendWithdrawals(boolean standby) {
        int withdrawalCount = 0;
        for (RobotSession session : sessions) {
            if (session.isStandby() == standby && session.sendWithdrawal()) {
                withdrawalCount++;
            }
        }
        return withdrawalCount;
    }

    /** Serves the standbys whose active gateway is unknown or in {@code gatewayNames}. */
    private void sendStandbyWithdrawals(Set<String> gatewayNames) {
        for (RobotSession session : sessions) {
            String activeName = session.getActiveGatewayName();
            if (session.isStandby() && (activeName.isEmpty() || gatewayNames.contains(activeName))) {
                session.sendWithdrawal();
            }
        }
    }

    private void sendRemainingChanges() {
        sendWithdrawals(true);
        double remainingCount = view.getGatewayShare(MAX_DIRECTIVE_BURST);
        for (RobotSession session : sessions) {
            session.checkDirective();
            if (session.isDirectiveOutdated() && remainingCount-- > 0) {
                session.sendOutdatedDirective();
            }
        }
    }

    void recordDelivery(OrderDelivery delivery) {
        standbyDelay.recordDelivery(delivery);
    }

    void applyConfirmation(long round) {
        confirmedRound = Math.max(confirmedRound, round);
        grantIssuer.answerRequests(confirmedRound, view);
    }

    void scanSessions() {
        long nowMillis = eventLoop.getTimeMillis();
        if (!services.confirmer().hasMajority()) {
            majorityLossMillis = nowMillis;
            grantIssuer.refuseRequests();
        }
        for (RobotSession session : sessions) {
            session.checkTimers(nowMillis);
        }
    }
}
