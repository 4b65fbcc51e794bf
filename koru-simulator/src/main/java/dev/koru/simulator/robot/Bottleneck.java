package dev.koru.simulator.robot;

import java.util.function.LongSupplier;

/** A link of limited capacity, which robots can share. Thread-safe. */
public final class Bottleneck {
    /** A message of one packet waits for the router's buffer only, because the rest of a download waits at its sender. */
    private static final double BUFFER_MILLIS = 100;

    private static final int PACKET_BYTES = 1_400;

    private final double bytesPerMilli;
    private final LongSupplier clock;
    private double busyUntilMillis = Double.NEGATIVE_INFINITY;

    /** {@code clock} returns milliseconds. */
    public Bottleneck(double megabitsPerSecond, LongSupplier clock) {
        bytesPerMilli = megabitsPerSecond * 1_000 / Byte.SIZE;
        this.clock = clock;
    }

    /** Returns the milliseconds until a message that enters the link now has left it. */
    synchronized long reserveBytes(int sizeBytes) {
        long nowMillis = clock.getAsLong();
        double waitMillis = Math.max(0, busyUntilMillis - nowMillis);
        double sendMillis = sizeBytes / bytesPerMilli;
        busyUntilMillis = nowMillis + waitMillis + sendMillis;
        return Math.round(sendMillis + (sizeBytes <= PACKET_BYTES ? Math.min(waitMillis, BUFFER_MILLIS) : waitMillis));
    }
}
