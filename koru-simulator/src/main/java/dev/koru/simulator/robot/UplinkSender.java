package dev.koru.simulator.robot;

import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;

/**
 * The TCP sender of one connection through a {@link SiteUplink}: an unbounded socket buffer, the congestion window of
 * RFC 5681, and the doubling retransmission timeout of RFC 6298. Confined to the agent's event loop.
 */
final class UplinkSender {
    /** The Ethernet, IPv4 and TCP headers, with timestamps. */
    static final int HEADER_BYTES = 66;

    static final int MAX_SEGMENT_BYTES = 1_448;

    /** The TLS record and the length prefix of a message. */
    private static final int FRAMING_BYTES = 26;

    private static final int INITIAL_WINDOW = 10;
    private static final long MAX_TIMEOUT_MILLIS = 120_000;

    /** Learns that the last byte of a message has entered the router. */
    interface Listener {
        /** {@code wireBytes} includes the message's share of the packets' headers. */
        void onTransmitted(long queueMillis, double wireBytes);
    }

    private static final class Message {
        final Listener listener;
        int unsentBytes;
        double wireBytes;

        Message(int sizeBytes, Listener listener) {
            unsentBytes = sizeBytes;
            this.listener = listener;
        }
    }

    private final SiteUplink uplink;
    private final EventLoop eventLoop;
    private final BooleanSupplier linkUp;
    private final long roundTripMillis;
    private final DeadlineTimer timer;
    private final Deque<Message> messages = new ArrayDeque<>(1);
    /** When each packet in flight is acknowledged. */
    private final Deque<Long> acknowledgementMillis = new ArrayDeque<>(1);

    private long unsentBytes;
    private double window = INITIAL_WINDOW;
    private double slowStartThreshold = Double.POSITIVE_INFINITY;
    private long timeoutMillis;
    private long retransmissionMillis = Long.MIN_VALUE;

    UplinkSender(SiteUplink uplink, EventLoop eventLoop, BooleanSupplier linkUp, long roundTripMillis) {
        this.uplink = uplink;
        this.eventLoop = eventLoop;
        this.linkUp = linkUp;
        this.roundTripMillis = roundTripMillis;
        timeoutMillis = roundTripMillis + LinkModel.MIN_RETRANSMISSION_MILLIS;
        timer = new DeadlineTimer(eventLoop, this::transmitPackets);
    }

    void addMessage(int sizeBytes, Listener listener) {
        processAcknowledgements();
        messages.addLast(new Message(sizeBytes + FRAMING_BYTES, listener));
        unsentBytes += sizeBytes + FRAMING_BYTES;
        transmitPackets();
    }

    /** The peer has reset the connection, so its unsent messages use no capacity. */
    void discardMessages() {
        messages.clear();
        unsentBytes = 0;
    }

    /** Call it when the link returns. */
    void transmitPackets() {
        processAcknowledgements();
        while (unsentBytes > 0 && linkUp.getAsBoolean()) {
            long nowMillis = eventLoop.getTimeMillis();
            if (nowMillis < retransmissionMillis) {
                timer.setDeadline(retransmissionMillis);
                return;
            }
            if (acknowledgementMillis.size() >= window && uplink.isLimited()) {
                timer.setDeadline(acknowledgementMillis.getFirst());
                return;
            }
            int segmentBytes = (int) Math.min(unsentBytes, MAX_SEGMENT_BYTES);
            long queueMillis = uplink.offerPacket(segmentBytes + HEADER_BYTES);
            if (queueMillis == SiteUplink.DROPPED) {
                handleLoss(nowMillis);
            } else {
                acknowledgementMillis.addLast(nowMillis + queueMillis + roundTripMillis);
                timeoutMillis = queueMillis + roundTripMillis + LinkModel.MIN_RETRANSMISSION_MILLIS;
                consumeBytes(segmentBytes, queueMillis);
            }
        }
    }

    /** The window grows only while it limits the sender. */
    private void processAcknowledgements() {
        while (!acknowledgementMillis.isEmpty() && acknowledgementMillis.getFirst() <= eventLoop.getTimeMillis()) {
            acknowledgementMillis.removeFirst();
            if (unsentBytes > 0) {
                window += window < slowStartThreshold ? 1 : 1 / window;
            }
        }
    }

    /** The acknowledgements of other packets reveal a loss after one round trip. Without any, only the timeout does. */
    private void handleLoss(long nowMillis) {
        slowStartThreshold = Math.max(2, acknowledgementMillis.size() / 2.0);
        if (acknowledgementMillis.isEmpty()) {
            window = 1;
            retransmissionMillis = nowMillis + timeoutMillis;
            timeoutMillis = Math.min(2 * timeoutMillis, MAX_TIMEOUT_MILLIS);
        } else {
            window = slowStartThreshold;
            retransmissionMillis = Math.max(nowMillis + 1, acknowledgementMillis.getLast());
        }
    }

    private void consumeBytes(int segmentBytes, long queueMillis) {
        unsentBytes -= segmentBytes;
        Deque<Message> completed = new ArrayDeque<>(1);
        for (int remaining = segmentBytes; remaining > 0; ) {
            Message message = messages.getFirst();
            int bytes = Math.min(remaining, message.unsentBytes);
            remaining -= bytes;
            message.unsentBytes -= bytes;
            message.wireBytes += bytes * (1 + (double) HEADER_BYTES / segmentBytes);
            if (message.unsentBytes == 0) {
                completed.addLast(messages.removeFirst());
            }
        }
        completed.forEach(message -> message.listener.onTransmitted(queueMillis, message.wireBytes));
    }
}
