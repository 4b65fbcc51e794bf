package dev.koru.gateway;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The newest session of each robot, and the session counts of all shards. Thread-safe. */
final class SessionRegistry {
    private final Map<String, RobotSession> sessionsByRobotName = new ConcurrentHashMap<>();
    private final AtomicInteger activeCount = new AtomicInteger();
    private final AtomicInteger standbyCount = new AtomicInteger();
    private final Map<Integer, Integer> activeCountsBySiteId = new ConcurrentHashMap<>();
    private final UnlistedRobotTracker unlistedRobots = new UnlistedRobotTracker();

    UnlistedRobotTracker getUnlistedRobots() {
        return unlistedRobots;
    }

    /** Returns the robot's previous session, if any. */
    @Nullable
    RobotSession addSession(RobotSession session) {
        getCounter(session).incrementAndGet();
        addToSite(session, session.isStandby() ? 0 : 1);
        return sessionsByRobotName.put(session.getRobotName(), session);
    }

    void removeSession(RobotSession session) {
        getCounter(session).decrementAndGet();
        addToSite(session, session.isStandby() ? 0 : -1);
        sessionsByRobotName.remove(session.getRobotName(), session);
    }

    /** Records that a standby session has become active, or the reverse. */
    void recordModeChange(RobotSession session) {
        (session.isStandby() ? activeCount : standbyCount).decrementAndGet();
        getCounter(session).incrementAndGet();
        addToSite(session, session.isStandby() ? -1 : 1);
    }

    /** Returns a live view of the names of the robots with an active or standby session. */
    Set<String> getRobotNames() {
        return sessionsByRobotName.keySet();
    }

    int getActiveCount() {
        return activeCount.get();
    }

    int getActiveCount(int siteId) {
        return activeCountsBySiteId.getOrDefault(siteId, 0);
    }

    int getStandbyCount() {
        return standbyCount.get();
    }

    private void addToSite(RobotSession session, int increment) {
        activeCountsBySiteId.merge(session.getPlacement().siteId(), increment, Integer::sum);
    }

    private AtomicInteger getCounter(RobotSession session) {
        return session.isStandby() ? standbyCount : activeCount;
    }
}
