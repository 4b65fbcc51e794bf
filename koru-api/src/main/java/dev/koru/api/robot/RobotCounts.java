package dev.koru.api.robot;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The robots of a site or a cohort by state. A site has no hardware revision, task or cohort id.
 *
 * @param connectedCount includes the stuck robots
 * @param offlineCount robots that have connected before
 * @param neverConnectedCount robots without any report
 * @param stuckCount connected robots that make no progress
 * @param models what the robots ran when they were last connected
 */
public record RobotCounts(
        String site,
        @Nullable String hardwareRevision,
        @Nullable String task,
        @Nullable Integer cohortId,
        int robotCount,
        int connectedCount,
        int offlineCount,
        int neverConnectedCount,
        int stuckCount,
        List<ModelCount> models) {
    /**
     * The robots on one model.
     *
     * @param model the name, or the first 16 hex digits of the digest of a model that is not registered
     * @param digest absent for a model that is neither registered nor recalled
     */
    public record ModelCount(String model, @Nullable String digest, int robotCount) {}
}
