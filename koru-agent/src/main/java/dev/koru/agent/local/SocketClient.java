package dev.koru.agent.local;

import dev.koru.api.json.Json;
import dev.koru.protocol.report.HealthReport;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection to the control socket. One thread reads, another writes, and any thread may send. */
class SocketClient {
    static final int MAX_LINE_BYTES = 65_536;

    private static final Logger LOG = LoggerFactory.getLogger(SocketClient.class);
    private static final int MAX_QUEUED_RESPONSES = 64;
    private static final long MIN_BLOCKED_WRITE_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long BACKLOG_TIMEOUT_NANOS = Duration.ofSeconds(20).toNanos();
    private static final ControlResponse END_MARKER = new ControlResponse.Refusal("");

    private final SocketChannel channel;
    private final ByteBuffer input = ByteBuffer.allocate(MAX_LINE_BYTES).flip();
    private final BlockingQueue<ControlResponse> responses = new ArrayBlockingQueue<>(MAX_QUEUED_RESPONSES);

    /** Confined to the reading thread, as is {@link #inputFilled}. */
    private int burstLineCount;

    private boolean inputFilled;

    /** The start of the write in progress. */
    private volatile OptionalLong writeStartNanos = OptionalLong.empty();

    private volatile long backlogEndNanos = System.nanoTime();

    /** Confined to the agent's event loop. */
    private long lastRequestMillis;

    /** The interval of the client's last report if the robot worked in it, and otherwise 0. Confined to the agent's event loop. */
    private int workingIntervalMillis;

    SocketClient(SocketChannel channel) {
        this.channel = channel;
    }

    void recordReport(HealthReport report) {
        workingIntervalMillis = report.working() ? report.intervalMillis() : 0;
    }

    /** Returns by how much the next report of a working client is overdue. It is 0 for one that is idle or never reports. */
    long getOverdueMillis(long nowMillis) {
        return workingIntervalMillis == 0 ? 0 : Math.max(0, nowMillis - lastRequestMillis - workingIntervalMillis);
    }

    long getLastRequestMillis() {
        return lastRequestMillis;
    }

    void recordRequest(long nowMillis) {
        lastRequestMillis = nowMillis;
    }

    /** Returns true if the socket's buffer has recently been full, so that the client may have acted on an outdated response. */
    boolean hasBacklog() {
        return isWriteBlocked() || System.nanoTime() - backlogEndNanos < 0;
    }

    /** Queues {@code response}. An assignment or a confirmation replaces a queued one. A full queue closes the connection. */
    void send(ControlResponse response) {
        if (response instanceof ControlResponse.Assignment || response instanceof ControlResponse.Saved) {
            responses.removeIf(response.getClass()::isInstance);
        }
        if (!responses.offer(response)) {
            close();
        }
    }

    /**
     * Returns how many lines were waiting in the socket together with the last one read, including it, or {@link
     * Integer#MAX_VALUE} if they exceeded the buffer.
     */
    int getBurstLineCount() {
        return burstLineCount;
    }

    /** Returns the next line, or empty at the end of the stream. It truncates a line to {@link #MAX_LINE_BYTES}. */
    Optional<byte[]> readLine() throws IOException {
        ByteArrayOutputStream line = new ByteArrayOutputStream();
        while (input.hasRemaining() || fillInput()) {
            int end = input.position();
            while (end < input.limit() && input.array()[end] != '\n') {
                end++;
            }
            line.write(input.array(), input.position(), Math.min(end - input.position(), MAX_LINE_BYTES - line.size()));
            if (input.position(end).hasRemaining()) {
                input.get();
                return Optional.of(line.toByteArray());
            }
        }
        return Optional.empty();
    }

    /** Returns false at the end of the stream. */
    private boolean fillInput() throws IOException {
        int byteCount = channel.read(input.clear());
        input.flip();
        int lineCount = 0;
        for (int index = 0; index < byteCount; index++) {
            lineCount += input.get(index) == '\n' ? 1 : 0;
        }
        boolean filled = byteCount == input.capacity();
        burstLineCount = filled || inputFilled ? Integer.MAX_VALUE : lineCount;
        inputFilled = filled;
        return byteCount >= 0;
    }

    void writeLine(Object message) throws IOException {
        byte[] json = Json.encode(message);
        ByteBuffer line =
                ByteBuffer.allocate(json.length + 1).put(json).put((byte) '\n').flip();
        while (line.hasRemaining()) {
            channel.write(line);
        }
    }

    /** Writes queued responses until {@link #finishWriting}, and then closes the connection. */
    @SuppressWarnings("ReferenceEquality")
    void writeResponses() {
        try {
            for (ControlResponse response = responses.take(); response != END_MARKER; response = responses.take()) {
                writeResponse(response);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        close();
    }

    void finishWriting() {
        while (!responses.offer(END_MARKER)) {
            close();
            responses.clear();
        }
    }

    void close() {
        try {
            channel.close();
        } catch (IOException e) {
            LOG.warn("Cannot close a control socket connection: {}", e.toString());
        }
    }

    /** A failure leaves the connection open, because the client's last requests may still be unread. */
    private void writeResponse(ControlResponse response) {
        writeStartNanos = OptionalLong.of(System.nanoTime());
        try {
            writeLine(response);
        } catch (IOException e) {
            LOG.debug("Cannot write to a control socket connection", e);
        }
        if (isWriteBlocked()) {
            backlogEndNanos = System.nanoTime() + BACKLOG_TIMEOUT_NANOS;
        }
        writeStartNanos = OptionalLong.empty();
    }

    private boolean isWriteBlocked() {
        OptionalLong startNanos = writeStartNanos;
        return startNanos.isPresent() && System.nanoTime() - startNanos.getAsLong() > MIN_BLOCKED_WRITE_NANOS;
    }
}
