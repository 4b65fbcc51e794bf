package dev.koru.netty;

import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Passes a daemon's standard error through a bounded queue, so that a reader that stalls cannot block an event loop. Output
 * that does not fit is dropped and counted. Thread-safe.
 */
public final class LogQueue extends OutputStream {
    static final int CAPACITY_BYTES = 256 * 1024;
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(1);

    private static volatile @Nullable LogQueue standardError;

    private final PrintStream target;
    private final Queue<byte[]> chunks = new ArrayDeque<>();
    private int queuedBytes;
    private long droppedBytes;

    private LogQueue(PrintStream target) {
        this.target = target;
    }

    /** Replaces {@link System#err}, to which the logger writes. */
    public static void replaceStandardError() {
        LogQueue queue = startQueue(System.err);
        standardError = queue;
        System.setErr(new PrintStream(queue, true));
        Runtime.getRuntime().addShutdownHook(new Thread(queue::awaitDrain));
    }

    /** Waits up to a second for the queued output. A process calls it after its last line. */
    public static void drainStandardError() {
        LogQueue queue = standardError;
        if (queue != null) {
            queue.awaitDrain();
        }
    }

    static LogQueue startQueue(PrintStream target) {
        LogQueue queue = new LogQueue(target);
        Thread writer = new Thread(queue::copyChunks, "log");
        writer.setDaemon(true);
        writer.start();
        return queue;
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
        if (droppedBytes > 0 || queuedBytes + length > CAPACITY_BYTES) {
            droppedBytes += length;
        } else {
            addChunk(Arrays.copyOfRange(bytes, offset, offset + length));
        }
    }

    synchronized void awaitDrain() {
        long deadlineNanos = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
        try {
            while (!chunks.isEmpty() && deadlineNanos - System.nanoTime() > 0) {
                TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized void addChunk(byte[] chunk) {
        chunks.add(chunk);
        queuedBytes += chunk.length;
        notifyAll();
    }

    private void copyChunks() {
        try {
            while (true) {
                target.writeBytes(awaitChunk());
                target.flush();
                removeChunk();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized byte[] awaitChunk() throws InterruptedException {
        while (chunks.isEmpty()) {
            wait();
        }
        return chunks.element();
    }

    private synchronized void removeChunk() {
        queuedBytes -= chunks.remove().length;
        if (chunks.isEmpty() && droppedBytes > 0) {
            addChunk(("\nDropped " + droppedBytes + " bytes of this log, because its reader did not keep up\n")
                    .getBytes(StandardCharsets.UTF_8));
            droppedBytes = 0;
        }
        notifyAll();
    }
}
