package dev.koru.agent.site;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of a site node.
 *
 * @param site absent until a controller has answered
 * @param keyDigest what an operator registers with {@code koru site trust}
 * @param uplinkDown whether at least half of the connected robots have no gateway
 * @param syncAgeMillis the time since a controller last answered; absent if none has since the node's start
 * @param robotCount the other robots that the inventory has at the site
 * @param watchedModels those for which the node has baselines
 * @param saved whether the baselines and holds would survive a restart
 * @param problems what an operator must repair
 */
public record SiteNodeStatus(
        String name,
        @Nullable String site,
        String keyDigest,
        boolean uplinkDown,
        @Nullable Long syncAgeMillis,
        int robotCount,
        int connectedRobotCount,
        List<String> watchedModels,
        List<SiteHold> holds,
        boolean saved,
        List<String> problems) {

    /**
     * A hold, with the answers of the connected robots. Those that are not assigned its model are in no count.
     *
     * @param model the model's name, or else its digest
     * @param alertOnlyRobotCount the robots that keep the model, for lack of a usable fallback
     * @param rejectingRobotCount those that do not accept the node's key
     * @param pendingRobotCount those that have not answered yet
     */
    public record SiteHold(
            String holdId,
            String model,
            String reason,
            int heldRobotCount,
            int alertOnlyRobotCount,
            int rejectingRobotCount,
            int pendingRobotCount) {}
}
