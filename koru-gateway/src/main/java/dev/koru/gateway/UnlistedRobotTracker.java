package dev.koru.gateway;

import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.NodeHeartbeat;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/** The robots that have a certificate and were rejected lately, because a restore has lost their import. Thread-safe. */
final class UnlistedRobotTracker {
    /** A rejected robot tries a gateway at least every 13 s. */
    private static final long EXPIRY_MILLIS = 30_000;

    private static final int MAX_DIGEST_COUNT = 16;

    private record Rejection(String digest, long timeMillis) {}

    private final Map<String, Rejection> rejectionsByName = new ConcurrentSkipListMap<>();

    /** {@code digest} is the robot's promoted model, and is ignored if it is malformed. */
    void recordRejection(String robotName, String digest, long nowMillis) {
        rejectionsByName.put(robotName, new Rejection(ModelDigests.isValid(digest) ? digest : "", nowMillis));
    }

    /** Adds the robots that {@code view} still lacks to {@code heartbeat}. */
    NodeHeartbeat.Builder describeRobots(NodeHeartbeat.Builder heartbeat, FleetView view, long nowMillis) {
        rejectionsByName
                .entrySet()
                .removeIf(entry -> nowMillis - entry.getValue().timeMillis() > EXPIRY_MILLIS
                        || view.findLastCohortId(entry.getKey()).isPresent());
        rejectionsByName.forEach((name, rejection) -> {
            NodeHeartbeat.UnlistedRobots.Builder robots = heartbeat.getUnlistedRobotsBuilder();
            robots.setRobotCount(robots.getRobotCount() + 1).setExampleName(name);
            String digest = rejection.digest();
            if (robots.containsCountsByDigest(digest) || robots.getCountsByDigestCount() < MAX_DIGEST_COUNT) {
                robots.putCountsByDigest(digest, robots.getCountsByDigestOrDefault(digest, 0) + 1);
            }
        });
        return heartbeat;
    }
}
