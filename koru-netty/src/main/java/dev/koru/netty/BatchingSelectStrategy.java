package dev.koru.netty;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** Sleeps briefly when the event loop runs out of work, so that one wake-up serves the frames of many connections. */
record BatchingSelectStrategy(Supplier<Duration> sleepTime) implements SelectStrategy {

    @Override
    public int calculateStrategy(IntSupplier selectNow, boolean hasTasks) throws Exception {
        int readyCount = selectNow.get();
        if (hasTasks || readyCount > 0) {
            return readyCount;
        }
        LockSupport.parkNanos(sleepTime.get().toNanos());
        return SELECT;
    }
}
