package dev.koru.http.route;

import dev.koru.api.json.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Makes any number of exports cost about as much as one: it produces one page at a time, and then pauses for as long as
 * that page took. A single client spends that pause on the page itself. Idle time counts toward later pauses, up to
 * {@link #MAX_CREDIT_NANOS}, so a short query whose pages take longer to find than to send has none. Thread-safe.
 */
final class ExportThrottle {
    /** A page that took longer was waiting, not computing. */
    private static final long MAX_PAUSE_NANOS = Duration.ofMillis(500).toNanos();

    private static final long MAX_CREDIT_NANOS = Duration.ofSeconds(3).toNanos();

    private final Lock lock = new ReentrantLock(true);

    /** A time in the past is a credit. */
    private long nextStartNanos = System.nanoTime() - MAX_CREDIT_NANOS;

    /** Retains each write as its own array. */
    static final class ChunkedOutput extends OutputStream {
        private final List<byte[]> chunks = new ArrayList<>();

        @Override
        public void write(int value) {
            chunks.add(new byte[] {(byte) value});
        }

        @Override
        public void write(byte[] source, int offset, int length) {
            chunks.add(Arrays.copyOfRange(source, offset, offset + length));
        }

        void writeTo(OutputStream target) throws IOException {
            for (byte[] chunk : chunks) {
                target.write(chunk);
            }
        }
    }

    @FunctionalInterface
    interface PageReader {
        Object readPage() throws IOException;
    }

    /**
     * Returns the page as JSON, so that a slow client delays no other. It is in small chunks, because each array of a whole
     * page would start a marking cycle of the garbage collector.
     */
    ChunkedOutput encodePage(PageReader reader) throws IOException {
        lock.lock();
        try {
            while (nextStartNanos - System.nanoTime() > 0) {
                LockSupport.parkNanos(nextStartNanos - System.nanoTime());
            }
            long startNanos = System.nanoTime();
            ChunkedOutput output = new ChunkedOutput();
            Json.MAPPER.writeValue(output, reader.readPage());
            long endNanos = System.nanoTime();
            long creditNanos = Math.min(MAX_CREDIT_NANOS, startNanos - nextStartNanos);
            nextStartNanos = endNanos + Math.min(MAX_PAUSE_NANOS, endNanos - startNanos) - creditNanos;
            return output;
        } finally {
            lock.unlock();
        }
    }
}
