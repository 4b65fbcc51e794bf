package dev.koru.gateway;

import dev.koru.runtime.Network;

/**
 * The thread-safe objects that all shards share.
 *
 */
record GatewayServices(
        Network network,
        QuorumConfirmer confirmer,
        OrderRelay relay,
        IsolationDetector isolation,
        PartitionLinks partitions,
        SiteRateLimiter activationLimiter,
        SessionRegistry sessions,
        GatewayMetrics metrics) {}
