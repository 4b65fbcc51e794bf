package dev.koru.simulator.measurement;

import dev.koru.simulator.wire.FleetCounters;

/**
 * What the uplinks of one {@code limit_uplink} action carried, relative to their capacity over {@code durationMs}.
 *
 * @param megabitsPerSecond the capacity of all those sites together
 * @param storedOnceShare the packets of summaries and blocks that were acknowledged, each counted once
 */
public record UplinkUsage(
        double megabitsPerSecond,
        long durationMs,
        double utilization,
        double storedOnceShare,
        long droppedPacketCount) {

    /** {@code end} must be read while the limit still applies. */
    public static UplinkUsage computeUsage(FleetCounters start, FleetCounters end, long durationMillis) {
        double capacityBytes = Math.max(1, (double) end.getUplinkBytesPerSecond() * (double) durationMillis / 1_000);
        return new UplinkUsage(
                roundToThousandths((double) end.getUplinkBytesPerSecond() * Byte.SIZE / 1e6),
                durationMillis,
                roundToThousandths(
                        (double) (end.getUplinkCarriedBytes() - start.getUplinkCarriedBytes()) / capacityBytes),
                roundToThousandths(
                        (double) (end.getUplinkStoredBytes() - start.getUplinkStoredBytes()) / capacityBytes),
                end.getUplinkDroppedPacketCount() - start.getUplinkDroppedPacketCount());
    }

    public String describe() {
        return "%s Mbit/s for %d s, %d%% used, %d%% by data that was stored once; %d packets dropped"
                .formatted(
                        megabitsPerSecond,
                        durationMs / 1_000,
                        Math.round(100 * utilization),
                        Math.round(100 * storedOnceShare),
                        droppedPacketCount);
    }

    private static double roundToThousandths(double value) {
        return (double) Math.round(1_000 * value) / 1_000;
    }
}
