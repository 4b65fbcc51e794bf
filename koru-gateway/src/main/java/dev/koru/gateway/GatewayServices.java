package dev.koru.gateway;

import dev.koru.runtime.Network;
import java.util.List;

/**
 * The thread-safe objects that all shards share.
 *
 * @param partitions indexed by partition id
 */
record GatewayServices(
        Network network,
        QuorumConfirmer confirmer,
        OrderRelay relay,
        IsolationDetector isolation,
        List<PartitionLink> partitions,
        SiteRateLimiter activationLimiter,
        SessionRegistry sessions,
        GatewayMetrics metrics) {}
