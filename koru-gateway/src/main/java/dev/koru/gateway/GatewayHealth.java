package dev.koru.gateway;

import dev.koru.protocol.wire.DegradationReason;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Determines why the gateway cannot serve a site, which decides whether its robots should dial other gateways. Thread-safe. */
final class GatewayHealth {
    /** After a partition recovers, the gateway has this long to find its leader and get an answer. */
    private static final long RECOVERY_GRACE_MILLIS = 4000;

    private final QuorumConfirmer confirmer;
    private final IsolationDetector isolation;
    private final PartitionLinks partitions;
    private final Map<Integer, Long> graceEndsByPartitionId = new ConcurrentHashMap<>();

    GatewayHealth(QuorumConfirmer confirmer, IsolationDetector isolation, PartitionLinks partitions) {
        this.confirmer = confirmer;
        this.isolation = isolation;
        this.partitions = partitions;
    }

    /** Records the partitions from which a confirmed leader has no recent data. */
    void recordUnavailablePartitions(List<Integer> partitionIds, long nowMillis) {
        partitionIds.forEach(partitionId -> graceEndsByPartitionId.put(partitionId, nowMillis + RECOVERY_GRACE_MILLIS));
    }

    /** Returns true only if {@link #findDegradation} finds none for any site. */
    boolean servesAllSites(long nowMillis) {
        return confirmer.hasMajority() && !isolation.isIsolated() && partitions.areAllHealthy(nowMillis);
    }

    DegradationReason findDegradation(int siteId, long nowMillis) {
        PartitionLink partition = partitions.getSiteLink(siteId);
        if (!confirmer.hasMajority() || (isolation.isIsolated() && partition.isSilent(nowMillis))) {
            return DegradationReason.DEGRADATION_REASON_NO_MAJORITY;
        }
        if (partition.isHealthy(nowMillis)) {
            return DegradationReason.DEGRADATION_REASON_NONE;
        }
        return nowMillis < graceEndsByPartitionId.getOrDefault(partitions.getPartitionId(siteId), Long.MIN_VALUE)
                ? DegradationReason.DEGRADATION_REASON_PARTITION_UNAVAILABLE
                : DegradationReason.DEGRADATION_REASON_PARTITION_UNREACHABLE;
    }
}
