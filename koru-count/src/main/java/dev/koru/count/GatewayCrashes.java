package dev.koru.count;

import dev.koru.protocol.wire.RobotGauges;

/** The crashes of one cohort on one model that gateways hold for a delayed partition. They count while the gateways' gauges do. */
final class GatewayCrashes {
    int crashCount;
    int crashedRobotCount;
    int failedRobotCount;
    long lastCrashMillis = TrackedRobot.NEVER;

    /** Adds one robot's crashes ({@code sign} 1), or removes them (-1). */
    void addRobot(RobotGauges.Crashes crashes, int sign, long nowMillis) {
        crashCount += sign * crashes.getCount();
        crashedRobotCount += sign;
        failedRobotCount += TrackedRobot.hasFailed(crashes.getCount(), crashes.getRunning()) ? sign : 0;
        if (sign > 0) {
            lastCrashMillis = Math.max(lastCrashMillis, nowMillis - crashes.getAgeMillis());
        }
    }
}
