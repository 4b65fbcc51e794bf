package dev.koru.gateway;

import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.runtime.EventLoop;
import dev.koru.protocol.runtime.PauseDetector;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The sessions of one event loop. Views and confirmations arrive in the order in which the controllers sent them. */
final class Shard {
    private static final Duration SCAN_PERIOD = Duration.ofMillis(250);
    private static final long PAUSE_THRESHOLD_MILLIS = 1500;

    /** Most directives on standby connections are duplicates, so they wait until the other fan-out has ended. */
    private static final Duration STANDBY_DIRECTIVE_DELAY = Duration.ofMillis(250);

    private final EventLoop eventLoop;
    private final GatewayServices services;
    private final Set<RobotSession> sessions = new LinkedHashSet<>();
    private final GrantIssuer grantIssuer;
    private final PauseDetector pauseDetector;
    private FleetView view = FleetView.EMPTY;
    private long confirmedRound;
    private long scanTimeMillis;
    private long faultTimeMillis;

    Shard(EventLoop eventLoop, GatewayServices services) {
        this.eventLoop = eventLoop;
        this.services = services;
        this.grantIssuer = new GrantIssuer(eventLoop, services);
        this.pauseDetector = new PauseDetector(eventLoop);
        this.scanTimeMillis = eventLoop.getTimeMillis();
        this.faultTimeMillis = scanTimeMillis;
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

    FleetView getView() {
        return view;
    }

    long getConfirmedRound() {
        return confirmedRound;
    }

    /** Returns the time since this thread was last paused or the gateway last lacked a majority. */
    long getHealthyMillis(long nowMillis) {
        return nowMillis - scanTimeMillis > PAUSE_THRESHOLD_MILLIS ? 0 : nowMillis - faultTimeMillis;
    }

    void addSession(RobotSession session) {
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
            // A restore from backup can reassign robot ids.
            sessions.forEach(RobotSession::close);
        }
        boolean robotsChanged = !next.hasSameRobots(view);
        boolean settingsChanged = !next.hasSameSettings(view);
        boolean assignmentsChanged = !next.hasSameAssignments(view);
        view = next;
        if (robotsChanged) {
            sessions.forEach(RobotSession::refreshPlacement);
        }
        if (settingsChanged) {
            sessions.forEach(RobotSession::sendDirective);
        } else if (assignmentsChanged) {
            sendChangedDirectives();
        }
    }

    private void sendChangedDirectives() {
        long startNanos = eventLoop.getNanoTime();
        for (RobotSession session : sessions) {
            if (!session.isStandby()) {
                session.sendDirectiveIfChanged();
            }
        }
        eventLoop.execute(
                () -> services.metrics().fanOut().record(eventLoop.getNanoTime() - startNanos, TimeUnit.NANOSECONDS));
        eventLoop.schedule(STANDBY_DIRECTIVE_DELAY, () -> sessions.forEach(RobotSession::sendDirectiveIfChanged));
    }

    void applyConfirmation(long round) {
        confirmedRound = Math.max(confirmedRound, round);
        grantIssuer.answerRequests(confirmedRound, view);
    }

    /** Returns true shortly after a pause that was long enough for robots to abandon what they sent during it. */
    boolean mayReadStaleInput(long nowMillis) {
        return pauseDetector.hasPausedSince(nowMillis - RobotLimits.SILENCE_TIMEOUT_MILLIS);
    }

    private void scanSessions() {
        long nowMillis = eventLoop.getTimeMillis();
        boolean hasMajority = services.confirmer().hasMajority();
        if (!hasMajority || nowMillis - scanTimeMillis > PAUSE_THRESHOLD_MILLIS) {
            faultTimeMillis = nowMillis;
        }
        scanTimeMillis = nowMillis;
        if (!hasMajority) {
            grantIssuer.refuseRequests();
        }
        for (RobotSession session : sessions) {
            session.checkTimers(nowMillis);
        }
    }
}
