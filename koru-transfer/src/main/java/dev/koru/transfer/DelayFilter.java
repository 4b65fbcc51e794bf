package dev.koru.transfer;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;

/**
 * Separates a queue from jitter, as LEDBAT's filter of current delays does (RFC 6817): a queue delays every sample. A
 * sample that jitter cannot explain counts at once.
 */
public final class DelayFilter {
    private static final int SAMPLE_COUNT = 6;
    private static final long MAX_JITTER_MILLIS = 100;

    private final Deque<Long> samples = new ArrayDeque<>();

    /** Records {@code delayMillis}, and returns the part of it that is a queue. */
    public long filterSample(long delayMillis) {
        samples.addLast(delayMillis);
        if (samples.size() > SAMPLE_COUNT) {
            samples.removeFirst();
        }
        return Math.max(Collections.min(samples), delayMillis - MAX_JITTER_MILLIS);
    }
}
