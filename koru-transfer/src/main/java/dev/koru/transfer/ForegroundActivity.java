package dev.koru.transfer;

import dev.koru.protocol.wire.ModelChunkRequest;

/** Tells whether a link carries a download that a robot waits for, so that background ones should yield. Thread-safe. */
public final class ForegroundActivity {
    private static final long IDLE_TIMEOUT_MILLIS = 1500;

    private volatile long activeUntilMillis = Long.MIN_VALUE;

    public void recordChunk(ModelChunkRequest request, long nowMillis) {
        if (!request.getBackground()) {
            activeUntilMillis = nowMillis + IDLE_TIMEOUT_MILLIS;
        }
    }

    public boolean isActive(long nowMillis) {
        return nowMillis < activeUntilMillis;
    }
}
