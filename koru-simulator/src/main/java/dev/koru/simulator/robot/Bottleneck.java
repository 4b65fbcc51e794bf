package dev.koru.simulator.robot;

import java.time.Duration;
import java.util.function.LongSupplier;

/** A link of limited capacity, which robots can share. Thread-safe. */
public final class Bottleneck {
    private static final int PACKET_BYTES = 1_400;

    private final double bytesPerMilli;
    private final double bufferMillis;
    private final LongSupplier clock;
    private double busyUntilMillis = Double.NEGATIVE_INFINITY;

    /**
     * A message of one packet waits for the router's {@code buffer} only, because the rest of a download waits at its sender.
     * {@code clock} returns milliseconds.
     */
    public Bottleneck(double megabitsPerSecond, Duration buffer, LongSupplier clock) {
        bufferMillis = (double) buffer.toMillis();
        bytesPerMilli = megabitsPerSecond * 1_000 / Byte.SIZE;
        this.clock = clock;
    }

    /** Returns the milliseconds until a message that enters the link now has left it. */
    synchronized long reserveBytes(int sizeBytes) {
        long nowMillis = clock.getAsLong();
        double waitMillis = Math.max(0, busyUntilMillis - nowMillis);
        double sendMillis = sizeBytes / bytesPerMilli;
        busyUntilMillis = nowMillis + waitMillis + sendMillis;
        return Math.round(sendMillis + (sizeBytes <= PACKET_BYTES ? Math.min(waitMillis, bufferMillis) : waitMillis));
    }
}
