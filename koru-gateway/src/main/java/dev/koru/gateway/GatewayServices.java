package dev.koru.gateway;

import dev.koru.runtime.Network;

/** The thread-safe objects that all shards share. */
record GatewayServices(
        String nodeName,
        Network network,
        QuorumConfirmer confirmer,
        OrderRelay relay,
        GatewayHealth health,
        PartitionLinks partitions,
        CounterLink counters,
        SiteRateLimiter activationLimiter,
        SessionRegistry sessions,
        GatewayMetrics metrics) {}
