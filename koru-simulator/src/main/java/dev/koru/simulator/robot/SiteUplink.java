package dev.koru.simulator.robot;

import java.util.function.LongSupplier;

/** The router between a site's robots and the servers: one queue that drops packets when it is full. Thread-safe. */
public final class SiteUplink {
    /** The result of {@link #offerPacket} for a packet that did not fit in the queue. */
    static final long DROPPED = -1;

    private static final int LOAD_WINDOW_SECONDS = 5;

    private final LongSupplier clock;
    /** The bytes that robots sent in each of the latest seconds, at the index of that second modulo the length. */
    private final long[] offeredBytes = new long[LOAD_WINDOW_SECONDS + 1];

    private long currentSecond;
    /** 0 without a limit. */
    private double bytesPerMilli;

    private double queueBytes;
    private double busyUntilMillis;
    private long carriedBytes;
    private long droppedPacketCount;
    private double storedBytes;

    /** The current capacity, which is 0 without a limit, and the totals of all periods with a limit. */
    public record Counters(long bytesPerSecond, long carriedBytes, long storedBytes, long droppedPacketCount) {}

    /** {@code clock} returns milliseconds. */
    public SiteUplink(LongSupplier clock) {
        this.clock = clock;
    }

    /** Has no effect while a limit applies, so each robot of the site can request it. */
    public synchronized void setLimit(double bytesPerSecond, double newQueueBytes) {
        if (!isLimited()) {
            bytesPerMilli = Math.max(1, bytesPerSecond) / 1_000;
            queueBytes = newQueueBytes;
            busyUntilMillis = (double) clock.getAsLong();
        }
    }

    public synchronized void removeLimit() {
        bytesPerMilli = 0;
    }

    /** Returns the mean bytes per second, with all headers, that robots sent in the last five whole seconds. */
    public synchronized double measureLoad() {
        long sum = -offeredBytes[advanceSecond()];
        for (long bytes : offeredBytes) {
            sum += bytes;
        }
        return (double) sum / LOAD_WINDOW_SECONDS;
    }

    public synchronized Counters getCounters() {
        return new Counters(
                Math.round(bytesPerMilli * 1_000), carriedBytes, Math.round(storedBytes), droppedPacketCount);
    }

    synchronized boolean isLimited() {
        return bytesPerMilli > 0;
    }

    /** Returns the milliseconds until a packet of {@code sizeBytes} has left the router, or {@link #DROPPED}. */
    synchronized long offerPacket(int sizeBytes) {
        offeredBytes[advanceSecond()] += sizeBytes;
        if (!isLimited()) {
            return 0;
        }
        double nowMillis = (double) clock.getAsLong();
        double waitMillis = Math.max(0, busyUntilMillis - nowMillis);
        if (waitMillis * bytesPerMilli >= queueBytes) {
            droppedPacketCount++;
            return DROPPED;
        }
        carriedBytes += sizeBytes;
        busyUntilMillis = nowMillis + waitMillis + sizeBytes / bytesPerMilli;
        return Math.round(busyUntilMillis - nowMillis);
    }

    synchronized void addStoredBytes(double bytes) {
        storedBytes += bytes;
    }

    /** Returns the index of the current second in {@code offeredBytes}. */
    private int advanceSecond() {
        long second = clock.getAsLong() / 1_000;
        for (currentSecond = Math.max(currentSecond, second - offeredBytes.length); currentSecond < second; ) {
            offeredBytes[Math.floorMod(++currentSecond, offeredBytes.length)] = 0;
        }
        return Math.floorMod(currentSecond, offeredBytes.length);
    }
}
