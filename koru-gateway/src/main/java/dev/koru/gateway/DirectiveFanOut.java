package dev.koru.gateway;

import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import io.micrometer.core.instrument.Timer;
import java.util.concurrent.TimeUnit;

/**
 * Orders what a changed view makes one shard send: the withdrawals on active connections, the same on standbys, other changes, and
 * last the follow-ups of the withdrawals. Each delay grows with the burst before it, so that it does not compete with that for queues
 * and processors, and a small fleet has none. See journal/rollback-burst.md. Runs on the shard's event loop.
 */
final class DirectiveFanOut {
    /**
     * How many directives that revert nothing one thread of all gateways together sends at once. The others wait for their
     * robots' next frames, which spreads them, and the downloads and grants that follow, over a second.
     */
    private static final int MAX_DIRECTIVE_BURST = 500;

    /** This many withdrawals of one thread delay neither the standbys nor the follow-ups. */
    private static final int SMALL_BURST_COUNT = 400;

    private static final double STANDBY_DELAY_MILLIS_PER_WITHDRAWAL = 0.15;
    private static final long MAX_STANDBY_DELAY_MILLIS = 250;
    private static final double CHANGE_DELAY_MILLIS_PER_WITHDRAWAL = 0.2;
    private static final long MAX_CHANGE_DELAY_MILLIS = 400;
    private static final long FOLLOW_UP_DELAY_MILLIS_PER_WITHDRAWAL = 1;
    private static final long MAX_FOLLOW_UP_DELAY_MILLIS = 1500;

    /** After their delay, the follow-ups are spread over this multiple of it. */
    private static final int FOLLOW_UP_SPREAD_FACTOR = 3;

    private final EventLoop eventLoop;
    private final Shard shard;
    private final SessionTable sessions;
    private final Timer fanOutTimer;
    private final LossProber activeProber;
    private final LossProber standbyProber;
    private final DeadlineTimer standbyTimer;
    private final DeadlineTimer remainingChangesTimer;

    /** The withdrawals on active connections since the last pass over the standbys. */
    private int activeWithdrawalCount;

    private long followUpStartMillis = Long.MIN_VALUE;
    private long followUpSpreadMillis;

    DirectiveFanOut(EventLoop eventLoop, Shard shard, SessionTable sessions, Timer fanOutTimer) {
        this.eventLoop = eventLoop;
        this.shard = shard;
        this.sessions = sessions;
        this.fanOutTimer = fanOutTimer;
        activeProber = new LossProber(eventLoop, shard);
        standbyProber = new LossProber(eventLoop, shard);
        standbyTimer = new DeadlineTimer(eventLoop, this::sendStandbyWithdrawals);
        remainingChangesTimer = new DeadlineTimer(eventLoop, this::sendRemainingChanges);
    }

    /** Each robot gets a withdrawal on both connections, so it reverts despite one lost packet or failed gateway. */
    void sendChangedDirectives() {
        long startMillis = eventLoop.getTimeMillis();
        long startNanos = eventLoop.getNanoTime();
        activeWithdrawalCount += sendWithdrawals(false, activeProber);
        fanOutTimer.record(eventLoop.getNanoTime() - startNanos, TimeUnit.NANOSECONDS);
        boolean delaysStandbys =
                activeWithdrawalCount > SMALL_BURST_COUNT && shard.getView().isVeryLargeFleet();
        if (!delaysStandbys && !standbyTimer.isPending()) {
            sendStandbyWithdrawals();
        } else if (!standbyTimer.isPending()) {
            long delayMillis =
                    (long) (STANDBY_DELAY_MILLIS_PER_WITHDRAWAL * (activeWithdrawalCount - SMALL_BURST_COUNT));
            standbyTimer.setDeadline(startMillis + Math.min(MAX_STANDBY_DELAY_MILLIS, delayMillis));
        }
    }

    /** Returns whether a robot may get a directive that only follows up a withdrawal. */
    boolean isFollowUpDue(int robotId) {
        return eventLoop.getTimeMillis()
                >= followUpStartMillis + (long) (DialPacer.getPhase(robotId) * (double) followUpSpreadMillis);
    }

    private void sendStandbyWithdrawals() {
        int withdrawalCount = activeWithdrawalCount + sendWithdrawals(true, standbyProber);
        activeWithdrawalCount = 0;
        if (!remainingChangesTimer.isPending()) {
            remainingChangesTimer.setDelay(
                    Math.min(MAX_CHANGE_DELAY_MILLIS, (long) (CHANGE_DELAY_MILLIS_PER_WITHDRAWAL * withdrawalCount)));
        }
        // Further bursts must not postpone the follow-ups indefinitely.
        if (withdrawalCount > SMALL_BURST_COUNT
                && eventLoop.getTimeMillis() >= followUpStartMillis + 2 * followUpSpreadMillis) {
            long delayMillis = Math.min(
                    MAX_FOLLOW_UP_DELAY_MILLIS,
                    FOLLOW_UP_DELAY_MILLIS_PER_WITHDRAWAL * (withdrawalCount - SMALL_BURST_COUNT));
            followUpStartMillis = eventLoop.getTimeMillis() + delayMillis;
            followUpSpreadMillis = FOLLOW_UP_SPREAD_FACTOR * delayMillis;
        }
    }

    private int sendWithdrawals(boolean standby, LossProber prober) {
        int withdrawalCount = 0;
        for (RobotSession session : sessions.getSessions()) {
            if (session.isStandby() == standby && session.sendWithdrawal()) {
                withdrawalCount++;
                prober.addSession(session);
            }
        }
        return withdrawalCount;
    }

    private void sendRemainingChanges() {
        double remainingCount = shard.getView().getGatewayShare(MAX_DIRECTIVE_BURST);
        for (RobotSession session : sessions.getSessions()) {
            session.checkDirective();
            if (session.isDirectiveOutdated() && remainingCount-- > 0) {
                session.sendDueDirective();
            }
        }
    }
}
