package dev.koru.simulator.fault;

import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** The bytes in flight in one direction of a connection between two regions. One thread adds chunks, and another takes them. */
final class DelayLine {
    /** Linux's default limit of a TCP send buffer. */
    private static final int WINDOW_BYTES = 4 << 20;

    private static final int PACKET_BYTES = 1_448;
    private static final Duration MIN_RETRANSMISSION_TIMEOUT = Duration.ofMillis(200);

    /** The round trip of a link, and the probability that it loses a packet. */
    record Conditions(Duration roundTrip, double packetLoss) {
        static final Conditions IDEAL = new Conditions(Duration.ZERO, 0);
    }

    @SuppressWarnings("ArrayRecordComponent") // Chunks are neither compared nor changed.
    private record Chunk(long dueNanos, byte[] bytes) {}

    private final Conditions conditions;
    private final SplittableRandom random = new SplittableRandom();
    private final BlockingQueue<Chunk> chunks = new LinkedBlockingQueue<>();
    /** Half of TCP's window is on its way, and the other half awaits its acknowledgement. */
    private final Semaphore freeBytes = new Semaphore(WINDOW_BYTES / 2);

    DelayLine(Conditions conditions) {
        this.conditions = conditions;
    }

    /** Blocks while the window is full. An empty chunk is the end of the stream. */
    void addChunk(byte[] bytes) throws InterruptedException {
        freeBytes.acquire(bytes.length);
        Duration delay = conditions.roundTrip().dividedBy(2);
        double packetCount = Math.ceil((double) bytes.length / PACKET_BYTES);
        if (random.nextDouble() >= Math.pow(1 - conditions.packetLoss(), packetCount)) {
            // The packets that follow a lost one reveal the loss without a timeout.
            delay = delay.plus(conditions.roundTrip())
                    .plus(packetCount > 1 ? Duration.ZERO : MIN_RETRANSMISSION_TIMEOUT);
        }
        chunks.add(new Chunk(System.nanoTime() + delay.toNanos(), bytes));
    }

    /** Blocks until the oldest chunk arrives. */
    byte[] takeChunk() throws InterruptedException {
        Chunk chunk = chunks.take();
        TimeUnit.NANOSECONDS.sleep(chunk.dueNanos() - System.nanoTime());
        freeBytes.release(chunk.bytes().length);
        return chunk.bytes();
    }
}
