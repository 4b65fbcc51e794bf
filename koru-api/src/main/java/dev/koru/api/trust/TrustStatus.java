package dev.koru.api.trust;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's root keys, and who has not followed their latest version.
 *
 * @param version 1 at first. Each rotation and each retirement adds 1
 * @param roots the operator, node and robot roots
 * @param nodes each node of the cluster
 * @param robots the unrevoked robots of the inventory
 * @param outdatedEmergencyKeys the unrevoked emergency keys that a replaced operator key has issued
 * @param obstacles why the previous roots cannot all be retired without force
 */
public record TrustStatus(
        int version,
        List<RootStatus> roots,
        List<NodeKeyStatus> nodes,
        RobotKeyStatus robots,
        List<String> outdatedEmergencyKeys,
        List<String> obstacles) {
    /**
     * One root. A fingerprint is the start of the SHA-256 digest of a public key.
     *
     * @param role {@code operator}, {@code node-ca} or {@code robot-ca}
     * @param current the fingerprint of the current key
     * @param previous that of the key which it has replaced, and which is trusted until it is retired
     * @param retired those of the keys that are no longer trusted
     */
    public record RootStatus(
            String role, String current, @Nullable String previous, List<String> retired) {}

    /**
     * How far one node has followed.
     *
     * @param name identifies the node
     * @param version the version that it trusts; absent if it does not answer
     * @param hasCurrentKeys whether it has its keys under the current roots of the cluster's version
     */
    public record NodeKeyStatus(String name, @Nullable Integer version, boolean hasCurrentKeys) {}

    /**
     * How far the robots have followed, by their last statuses.
     *
     * @param currentCount those that have the cluster's version
     * @param followingCount the connected ones that are about to fetch it
     * @param offlineCount those that fetch it when they return
     * @param neverConnectedCount those whose agent is unknown
     * @param unableCount those whose agent cannot follow a rotation, or whose key the cluster has not enrolled
     * @param unableRobots the ids of the first 100 of them
     */
    public record RobotKeyStatus(
            int currentCount,
            int followingCount,
            int offlineCount,
            int neverConnectedCount,
            int unableCount,
            List<String> unableRobots) {}
}
