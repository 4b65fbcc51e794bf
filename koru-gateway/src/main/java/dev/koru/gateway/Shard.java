package dev.koru.gateway;

import dev.koru.protocol.wire.ConfirmationResponse;
import dev.koru.protocol.wire.RobotGauges;
import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.PauseDetector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The sessions of one event loop. Views and confirmations arrive in the order in which the controllers sent them. */
final class Shard {
    private static final Duration SCAN_PERIOD = Duration.ofMillis(250);

    /**
     * How many directives that revert nothing one thread of all gateways together sends at once. The others wait for their
     * robots' next frames, which spreads them, and the downloads and grants that follow, over a second.
     */
    private static final int MAX_DIRECTIVE_BURST = 500;

    /** Directives that revert nothing wait, so that they do not compete with a burst of withdrawals for queues and processors. */
    private static final double CHANGE_DELAY_MILLIS_PER_WITHDRAWAL = 0.2;

    private static final long MAX_CHANGE_DELAY_MILLIS = 400;

    /** By then, the robots that are near have acknowledged a withdrawal, and need no loss probe. See journal/gateway-cpu.md. */
    private static final long LOSS_PROBE_DELAY_MILLIS = 20;

    private final EventLoop eventLoop;
    private final GatewayServices services;
    private final Set<RobotSession> sessions = new LinkedHashSet<>();
    private final GrantIssuer grantIssuer;
    private final PauseDetector pauseDetector;
    private final DeadlineTimer remainingChangesTimer;
    private final DeadlineTimer lossProbeTimer;
    private final DialPacer dialPacer;

    /** The sessions that have sent a withdrawal since the last loss probes. */
    private final List<RobotSession> unprobedSessions = new ArrayList<>();

    /** A copy of {@link #sessions}, or null after a change. The cache misses of a loop overlap only in an array. */
    private RobotSession @Nullable [] sessionArray;

    private volatile FleetView view = FleetView.EMPTY;
    private String region = "";
    private long confirmedRound;
    private long majorityLossMillis;

    Shard(EventLoop eventLoop, GatewayServices services) {
        this.eventLoop = eventLoop;
        this.services = services;
        this.grantIssuer = new GrantIssuer(eventLoop, services);
        this.pauseDetector = new PauseDetector(eventLoop);
        this.remainingChangesTimer = new DeadlineTimer(eventLoop, this::sendRemainingChanges);
        this.lossProbeTimer = new DeadlineTimer(eventLoop, this::sendLossProbes);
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

    void addSession(RobotSession session) {
        dialPacer.recordHandshake();
        sessions.add(session);
        sessionArray = null;
        RobotSession previous = services.sessions().addSession(session);
        if (previous != null) {
            previous.getEventLoop().execute(previous::supersede);
        }
    }

    void removeSession(RobotSession session) {
        sessions.remove(session);
        sessionArray = null;
        grantIssuer.removeRequest(session);
        services.sessions().removeSession(session);
    }

    private RobotSession[] getSessionArray() {
        if (sessionArray == null) {
            sessionArray = sessions.toArray(new RobotSession[0]);
        }
        return sessionArray;
    }

    void applyView(FleetView next) {
        if (next.getGeneration() != view.getGeneration()) {
            // A restore from backup can reassign robot ids, and erase the cohort of a session that is still closing.
            sessions.forEach(RobotSession::close);
            sessions.forEach(grantIssuer::removeRequest);
            sessions.clear();
            sessionArray = null;
        }
        boolean robotsChanged = !next.hasSameRobots(view);
        boolean directivesChanged = !next.hasSameDirectives(view);
        view = next;
        region = next.getAddresses().getRegion(services.nodeName());
        if (robotsChanged) {
            sessions.forEach(RobotSession::refreshPlacement);
        }
        if (directivesChanged) {
            sendChangedDirectives();
        }
    }

    /** Each robot gets a withdrawal on both connections, so one lost packet or failed gateway delays no revert. */
    private void sendChangedDirectives() {
        long startNanos = eventLoop.getNanoTime();
        int withdrawalCount = sendWithdrawals(false);
        services.metrics().fanOut().record(eventLoop.getNanoTime() - startNanos, TimeUnit.NANOSECONDS);
        withdrawalCount += sendWithdrawals(true);
        if (withdrawalCount > 0 && !lossProbeTimer.isPending()) {
            lossProbeTimer.setDelay(LOSS_PROBE_DELAY_MILLIS);
        }
        if (!remainingChangesTimer.isPending()) {
            remainingChangesTimer.setDelay(
                    Math.min(MAX_CHANGE_DELAY_MILLIS, (long) (CHANGE_DELAY_MILLIS_PER_WITHDRAWAL * withdrawalCount)));
        }
    }

    private int sendWithdrawals(boolean standby) {
        int withdrawalCount = 0;
        for (RobotSession session : getSessionArray()) {
            if (session.isStandby() == standby && session.sendWithdrawal()) {
                withdrawalCount++;
                unprobedSessions.add(session);
            }
        }
        return withdrawalCount;
    }

    private void sendLossProbes() {
        for (RobotSession session : unprobedSessions) {
            session.sendLossProbe(eventLoop.getTimeMillis());
        }
        unprobedSessions.clear();
    }

    private void sendRemainingChanges() {
        double remainingCount = view.getGatewayShare(MAX_DIRECTIVE_BURST);
        for (RobotSession session : getSessionArray()) {
            session.checkDirective();
            if (session.isDirectiveOutdated() && remainingCount-- > 0) {
                session.sendOutdatedDirective();
            }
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
        sessions.forEach(session -> session.getCounters().addToGauges(gauges, partitionIds, nowMillis));
        return gauges.getGauges();
    }

    void scanSessions() {
        long nowMillis = eventLoop.getTimeMillis();
        if (!services.confirmer().hasMajority()) {
            majorityLossMillis = nowMillis;
            grantIssuer.refuseRequests();
        }
        int activeCount = 0;
        boolean servesAllSites = services.health().servesAllSites(nowMillis);
        boolean nearConnectionLimit = services.network().isNearConnectionLimit();
        for (RobotSession session : getSessionArray()) {
            session.checkTimers(nowMillis, servesAllSites, nearConnectionLimit);
            activeCount += session.isStandby() ? 0 : 1;
        }
        dialPacer.setActiveCount(activeCount);
    }
}
