package dev.koru.gateway;

import dev.koru.protocol.wire.ConfirmationResponse;
import dev.koru.protocol.wire.RobotGauges;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.PauseDetector;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** The sessions of one event loop. Views and confirmations arrive in the order in which the controllers sent them. */
final class Shard {
    private static final Duration SCAN_PERIOD = Duration.ofMillis(250);

    private final EventLoop eventLoop;
    private final GatewayServices services;
    private final SessionTable sessions = new SessionTable();
    private final int shardCount;
    private final GrantIssuer grantIssuer;
    private final PauseDetector pauseDetector;
    private final DirectiveFanOut fanOut;
    private final DialPacer dialPacer;

    private volatile FleetView view = FleetView.EMPTY;
    private String region = "";
    private long confirmedRound;
    private long majorityLossMillis;

    Shard(EventLoop eventLoop, GatewayServices services, int shardCount) {
        this.shardCount = shardCount;
        this.eventLoop = eventLoop;
        this.services = services;
        this.grantIssuer = new GrantIssuer(eventLoop, services);
        this.pauseDetector = new PauseDetector(eventLoop);
        this.fanOut = new DirectiveFanOut(
                eventLoop, this, sessions, services.metrics().fanOut());
        this.dialPacer = new DialPacer(eventLoop);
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

    String getRegion() {
        return region;
    }

    long getConfirmedRound() {
        return confirmedRound;
    }

    /** Returns the time since this thread was last paused or the gateway last lacked a majority. */
    long getHealthyMillis(long nowMillis) {
        return Math.min(pauseDetector.getUninterruptedMillis(), nowMillis - majorityLossMillis);
    }

    DialPacer getDialPacer() {
        return dialPacer;
    }

    DirectiveFanOut getFanOut() {
        return fanOut;
    }

    void addSession(RobotSession session) {
        dialPacer.recordHandshake();
        sessions.addSession(session);
        RobotSession previous = services.sessions().addSession(session);
        if (previous != null) {
            previous.getEventLoop().execute(previous::supersede);
        }
    }

    void removeSession(RobotSession session) {
        sessions.removeSession(session);
        grantIssuer.removeRequest(session);
        services.sessions().removeSession(session);
    }

    /** Records that a standby session has become active, or the reverse. */
    void recordModeChange(RobotSession session) {
        sessions.recordModeChange(session);
        services.sessions().recordModeChange(session);
    }

    /** Call it when {@link RobotSession#getNextCheckMillis} may have become earlier. */
    void requestCheck(RobotSession session) {
        sessions.requestCheck(session);
    }

    void applyView(FleetView next) {
        if (next.getGeneration() != view.getGeneration()) {
            // A restore from backup can reassign robot ids, and erase the cohort of a session that is still closing.
            for (RobotSession session : List.copyOf(sessions.getSessions())) {
                session.close();
                grantIssuer.removeRequest(session);
                sessions.removeSession(session);
            }
        }
        boolean robotsChanged = !next.hasSameRobots(view);
        boolean directivesChanged = !next.hasSameDirectives(view);
        view = next;
        region = next.getAddresses().getRegion(services.nodeName());
        if (robotsChanged) {
            sessions.getSessions().forEach(RobotSession::refreshPlacement);
        }
        if (directivesChanged) {
            fanOut.sendChangedDirectives();
        }
    }

    void applyConfirmation(ConfirmationResponse confirmation) {
        confirmedRound = Math.max(confirmedRound, confirmation.getRequestId());
        grantIssuer.answerRequests(confirmation, view);
    }

    /** Counts the robots in {@code partitionIds} that send counters. */
    RobotGauges.Builder countRobots(Set<Integer> partitionIds) {
        GaugeWriter gauges = new GaugeWriter();
        long nowMillis = eventLoop.getTimeMillis();
        sessions.getSessions().forEach(session -> session.getCounters().addToGauges(gauges, partitionIds, nowMillis));
        return gauges.getGauges();
    }

    void scanSessions() {
        long nowMillis = eventLoop.getTimeMillis();
        if (!services.confirmer().hasMajority()) {
            majorityLossMillis = nowMillis;
            grantIssuer.refuseRequests();
        }
        evictStandbys(nowMillis);
        boolean servesAllSites = services.health().servesAllSites(nowMillis);
        sessions.checkDueSessions(
                servesAllSites ? nowMillis : Long.MAX_VALUE, session -> session.checkTimers(nowMillis, servesAllSites));
        dialPacer.setActiveCount(sessions.getActiveCount());
    }

    /** Closes only this shard's part of the excess, because each evicted robot dials another gateway. */
    private void evictStandbys(long nowMillis) {
        int remainingCount = (services.network().getExcessConnectionCount() + shardCount - 1) / shardCount;
        List<RobotSession> candidates = sessions.getSessions();
        for (int index = candidates.size() - 1; index >= 0 && remainingCount > 0; index--) {
            remainingCount -= candidates.get(index).tryEvict(nowMillis) ? 1 : 0;
        }
    }
}
