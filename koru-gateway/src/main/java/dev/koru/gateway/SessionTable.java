package dev.koru.gateway;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/**
 * The sessions of one shard, with the time at which each has to check its timers. The times are in one array, so a scan loads only
 * the sessions that are due into the CPU cache. Runs on the shard's event loop.
 */
final class SessionTable {
    static final int NO_INDEX = -1;

    private final List<RobotSession> sessions = new ArrayList<>();
    private long[] checkTimesMillis = new long[16];
    private int activeCount;

    /** Returns a live view, with the recently added sessions mostly at its end. */
    List<RobotSession> getSessions() {
        return Collections.unmodifiableList(sessions);
    }

    int getActiveCount() {
        return activeCount;
    }

    void addSession(RobotSession session) {
        if (sessions.size() == checkTimesMillis.length) {
            checkTimesMillis = Arrays.copyOf(checkTimesMillis, 2 * sessions.size());
        }
        session.setTableIndex(sessions.size());
        sessions.add(session);
        activeCount += session.isStandby() ? 0 : 1;
        requestCheck(session);
    }

    /** Does nothing if {@code session} has been removed. */
    void removeSession(RobotSession session) {
        int index = session.getTableIndex();
        if (index != NO_INDEX) {
            int lastIndex = sessions.size() - 1;
            sessions.set(index, sessions.get(lastIndex));
            sessions.get(index).setTableIndex(index);
            checkTimesMillis[index] = checkTimesMillis[lastIndex];
            sessions.remove(lastIndex);
            session.setTableIndex(NO_INDEX);
            activeCount -= session.isStandby() ? 0 : 1;
        }
    }

    /** Records that a standby session has become active, or the reverse. */
    void recordModeChange(RobotSession session) {
        if (session.getTableIndex() != NO_INDEX) {
            activeCount += session.isStandby() ? -1 : 1;
        }
    }

    /** Makes {@code session} due at the next scan. */
    void requestCheck(RobotSession session) {
        if (session.getTableIndex() != NO_INDEX) {
            checkTimesMillis[session.getTableIndex()] = Long.MIN_VALUE;
        }
    }

    /** Applies {@code check} to each session that is due by {@code limitMillis}, and then reads its next time. */
    void checkDueSessions(long limitMillis, Consumer<RobotSession> check) {
        for (int index = 0; index < sessions.size(); index++) {
            if (checkTimesMillis[index] <= limitMillis) {
                RobotSession session = sessions.get(index);
                check.accept(session);
                checkTimesMillis[index] = session.getNextCheckMillis();
            }
        }
    }
}
