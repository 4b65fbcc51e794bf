package dev.koru.agent;

import dev.koru.protocol.Components;
import dev.koru.runtime.NodeAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * The settings of one agent.
 *
 * @param installedDigests by wire name, the known-good model of each configured component that has no saved state; empty if its
 *     file is unknown
 * @param spoolCapacityBytes above it, the oldest unacknowledged reports become gaps
 * @param revertTimeout a slower revert stops the robot
 */
public record AgentConfig(
        List<NodeAddress> gateways,
        Map<String, String> installedDigests,
        long spoolCapacityBytes,
        Duration revertTimeout) {
    /** Holds 24 hours of reports of any content at 5 a second, and about a month of typical ones at 1 a second. */
    public static final long DEFAULT_SPOOL_CAPACITY_BYTES = 8L << 20;

    public static final Duration DEFAULT_REVERT_TIMEOUT = Duration.ofSeconds(20);

    public AgentConfig {
        if (gateways.isEmpty()) {
            throw new IllegalArgumentException("gateways is empty, expected at least one address");
        }
    }

    /** {@code installedDigest} is that of the main component. */
    public AgentConfig(List<NodeAddress> gateways, String installedDigest) {
        this(gateways, Map.of(Components.MAIN, installedDigest), DEFAULT_SPOOL_CAPACITY_BYTES, DEFAULT_REVERT_TIMEOUT);
    }

    public String getInstalledDigest(String component) {
        return installedDigests.getOrDefault(component, "");
    }
}
