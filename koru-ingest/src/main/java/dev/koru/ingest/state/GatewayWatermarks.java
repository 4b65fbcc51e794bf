package dev.koru.ingest.state;

import dev.koru.ingest.proto.PartitionSnapshot;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Tracks the time on the log clock up to which every live gateway has delivered its frames. Lateness and silence are
 * judged against this watermark, so frames that wait at a gateway during an election are neither late nor missing.
 */
final class GatewayWatermarks {
    static final long GATEWAY_TIMEOUT_MILLIS = 3000;

    private final Map<Long, PartitionSnapshot.Gateway> liveGateways = new LinkedHashMap<>();
    private long watermarkMillis;
    private long membershipVersion;

    /** No gateway's deadline is earlier, so most entries need not visit every gateway. */
    private long minDeadlineMillis = Long.MIN_VALUE;

    GatewayWatermarks(PartitionSnapshot snapshot) {
        snapshot.getGatewaysList().forEach(gateway -> liveGateways.put(gateway.getBootId(), gateway));
        watermarkMillis = snapshot.getWatermarkMillis();
    }

    void recordBatch(long gatewayBootId, long batchWatermarkMillis, long clockMillis) {
        membershipVersion += isLive(gatewayBootId) ? 0 : 1;
        liveGateways.put(
                gatewayBootId,
                PartitionSnapshot.Gateway.newBuilder()
                        .setBootId(gatewayBootId)
                        .setWatermarkMillis(batchWatermarkMillis)
                        .setDeadlineMillis(clockMillis + GATEWAY_TIMEOUT_MILLIS)
                        .build());
        long slowestMillis = batchWatermarkMillis;
        for (PartitionSnapshot.Gateway gateway : liveGateways.values()) {
            slowestMillis = Math.min(slowestMillis, gateway.getWatermarkMillis());
        }
        watermarkMillis = Math.max(watermarkMillis, slowestMillis);
    }

    /** Gives every gateway a full timeout to reconnect after the partition itself was unavailable. */
    void extendDeadlines(long clockMillis) {
        liveGateways.replaceAll((bootId, gateway) -> gateway.toBuilder()
                .setDeadlineMillis(clockMillis + GATEWAY_TIMEOUT_MILLIS)
                .build());
    }

    /** Returns true if a gateway timed out. */
    boolean removeSilentGateways(long clockMillis) {
        if (clockMillis <= minDeadlineMillis) {
            return false;
        }
        boolean removed = liveGateways.values().removeIf(gateway -> gateway.getDeadlineMillis() < clockMillis);
        minDeadlineMillis = liveGateways.values().stream()
                .mapToLong(PartitionSnapshot.Gateway::getDeadlineMillis)
                .reduce(clockMillis + GATEWAY_TIMEOUT_MILLIS, Math::min);
        membershipVersion += removed ? 1 : 0;
        return removed;
    }

    /** Returns a number that changes with the set of live gateways. */
    long getMembershipVersion() {
        return membershipVersion;
    }

    boolean isLive(long gatewayBootId) {
        return liveGateways.containsKey(gatewayBootId);
    }

    long getWatermarkMillis() {
        return watermarkMillis;
    }

    void writeTo(PartitionSnapshot.Builder snapshot) {
        snapshot.setWatermarkMillis(watermarkMillis).addAllGateways(liveGateways.values());
    }
}
