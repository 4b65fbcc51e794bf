package dev.koru.agent.report;

import dev.koru.protocol.TokenBucket;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.RobotMessage;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.Summary;
import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Sends summaries, blocks and the status in frames, at half of the rates that {@link RobotLimits} allows. It keeps the
 * newest 128 unacknowledged summaries until they expire. Their raw reports stay in the spool.
 * Confined to the agent's event loop.
 */
public final class FrameSender {
    private static final int MAX_QUEUED_SUMMARIES = 128;
    /** Longer than the report period, so a reporting robot sends no empty frames. */
    private static final int HEARTBEAT_MILLIS = 1250;

    private static final int RATE_LIMIT_RETRY_MILLIS = 100;
    /** A lease nonce is the send time, shifted to make room for several frames in one millisecond. */
    private static final int NONCE_COUNTER_BITS = 8;

    private record QueuedSummary(Summary summary, long endMillis) {}

    private final EventLoop eventLoop;
    private final RandomGenerator random;
    private final ReportSpool spool;
    private final Consumer<RobotMessage> output;
    private final long startMillis;
    private final TokenBucket frameLimiter;
    private final TokenBucket summaryLimiter;
    private final DeadlineTimer flushTimer;
    private final List<QueuedSummary> summaries = new ArrayList<>(2);
    private int sentSummaryCount;
    private long lastSummarySequence;
    private RobotStatus status = RobotStatus.getDefaultInstance();
    private long statusSequence;
    private boolean statusSent;
    private boolean connected;
    private boolean frameRequired;
    private long lastNonce;
    private long lastContactMillis = Long.MIN_VALUE;

    public FrameSender(EventLoop eventLoop, RandomGenerator random, ReportSpool spool, Consumer<RobotMessage> output) {
        this.eventLoop = eventLoop;
        this.random = random;
        this.spool = spool;
        this.output = output;
        startMillis = eventLoop.getTimeMillis();
        frameLimiter = new TokenBucket(
                RobotLimits.MAX_MESSAGES_PER_SECOND / 2.0, RobotLimits.MAX_MESSAGE_BURST / 2.0, startMillis);
        summaryLimiter = new TokenBucket(
                RobotLimits.MAX_SUMMARIES_PER_SECOND / 2.0,
                RobotLimits.MAX_UNACKNOWLEDGED_SUMMARIES / 2.0,
                startMillis);
        flushTimer = new DeadlineTimer(eventLoop, this::flush);
    }

    /** Sends everything that is unacknowledged again. */
    public void onConnected() {
        connected = true;
        frameRequired = true;
        sentSummaryCount = 0;
        statusSent = false;
        long nowMillis = eventLoop.getTimeMillis();
        summaries.removeIf(queued -> nowMillis - queued.endMillis() > RobotLimits.SUMMARY_EXPIRY_MILLIS);
        spool.restartSending();
        // Only an outage delays the backlog, or an unstable connection would postpone it repeatedly.
        if (lastContactMillis < nowMillis - RobotLimits.LATE_AGE_MILLIS) {
            spool.delayBacklog(nowMillis, random);
        }
        lastContactMillis = nowMillis;
        flush();
    }

    public void onDisconnected() {
        connected = false;
        flushTimer.cancel();
    }

    public void onAcknowledgement(Acknowledgement acknowledgement) {
        while (!summaries.isEmpty()
                && summaries.get(0).summary().getSequence() <= acknowledgement.getSummarySequence()) {
            removeOldestSummary();
        }
        acknowledgement.getRangesList().forEach(spool::acknowledgeRange);
        lastContactMillis = eventLoop.getTimeMillis();
        flush();
    }

    /** Returns when the frame with {@code leaseNonce} was sent, or empty if it cannot have been sent yet. */
    public OptionalLong findSendTime(long leaseNonce) {
        return leaseNonce > 0 && leaseNonce <= lastNonce
                ? OptionalLong.of(toSendTime(leaseNonce))
                : OptionalLong.empty();
    }

    /**
     * Adds {@code newStatus}, which has no sequence number, to the next frame if it has changed. A frame of its own would
     * compete with the fan-out of the directive that caused the change.
     */
    public void setStatus(RobotStatus newStatus) {
        if (!newStatus.equals(status)) {

            status = newStatus;
            statusSequence++;
            statusSent = false;
        }
    }

    void assignFirstSite(int siteId) {
        summaries.replaceAll(queued ->
                new QueuedSummary(queued.summary().toBuilder().setSiteId(siteId).build(), queued.endMillis()));
        spool.assignFirstSite(siteId, this::flush);
    }

    void addSummary(Summary.Builder summary, long endMillis) {
        if (summaries.size() == MAX_QUEUED_SUMMARIES) {
            removeOldestSummary();
        }
        summaries.add(
                new QueuedSummary(summary.setSequence(++lastSummarySequence).build(), endMillis));
    }

    /** Sends a frame if there is anything to send, or a heartbeat is due. */
    void flush() {
        long nowMillis = eventLoop.getTimeMillis();
        if (!connected) {
            return;
        }
        if (!frameLimiter.tryAcquire(1, nowMillis)) {
            flushTimer.setDelay(RATE_LIMIT_RETRY_MILLIS);
            return;
        }
        ReportFrame.Builder frame = ReportFrame.newBuilder().addAllBlocks(spool.takeBlocks(nowMillis));
        while (sentSummaryCount < summaries.size() && summaryLimiter.tryAcquire(1, nowMillis)) {
            QueuedSummary queued = summaries.get(sentSummaryCount++);
            frame.addSummaries(queued.summary().toBuilder()
                    .setAgeMillis((int) Math.min(Integer.MAX_VALUE, nowMillis - queued.endMillis())));
        }

        if (frame.getSummariesCount() + frame.getBlocksCount() > 0
                || frameRequired
                || nowMillis >= toSendTime(lastNonce) + HEARTBEAT_MILLIS) {
            frameRequired = false;
            if (!statusSent) {
                statusSent = true;
                frame.setStatus(status.toBuilder().setSequence(statusSequence));
            }
            lastNonce = Math.max(lastNonce + 1, (nowMillis - startMillis) << NONCE_COUNTER_BITS);
            output.accept(RobotMessage.newBuilder()
                    .setFrame(frame.setLeaseNonce(lastNonce))
                    .build());
        }
        flushTimer.setDeadline(
                sentSummaryCount < summaries.size()
                        ? nowMillis + RATE_LIMIT_RETRY_MILLIS
                        : toSendTime(lastNonce) + HEARTBEAT_MILLIS);
    }

    private long toSendTime(long leaseNonce) {
        return startMillis + (leaseNonce >> NONCE_COUNTER_BITS);
    }

    private void removeOldestSummary() {
        summaries.remove(0);
        sentSummaryCount = Math.max(0, sentSummaryCount - 1);
    }
}
