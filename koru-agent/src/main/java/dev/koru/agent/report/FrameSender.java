package dev.koru.agent.report;

import dev.koru.agent.storage.SpoolBlock;
import dev.koru.protocol.TokenBucket;
import dev.koru.protocol.report.ActivationLimits;
import dev.koru.protocol.report.FrameEncoder;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.Hold;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.Summary;
import dev.koru.protocol.wire.SummaryId;
import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Sends summaries, blocks and the status in frames, at half of the rates that {@link RobotLimits} allows. It keeps the
 * newest 128 unacknowledged summaries until they expire. Their raw reports stay in the spool, and only
 * those wait for a {@link BlockPacer}. After an outage a ping goes first, because a whole site may be returning.
 * Confined to the agent's event loop.
 */
public final class FrameSender {
    private static final int MAX_QUEUED_SUMMARIES = 128;
    /**
     * The oldest summaries that a connection left unacknowledged do not expire. The cluster may have stored their reports in
     * time, and then does not score those.
     */
    private static final int MAX_RETAINED_SUMMARIES = 16;

    private static final int MAX_SUMMARY_BYTES_PER_FRAME = 8192;
    /** A heartbeat is due this long after a summary, so a reporting robot sends no empty frames. */
    private static final int HEARTBEAT_MARGIN_MILLIS = 250;

    /** A frame requests an acknowledgement every 2 s. Each one costs a packet, and shows that the gateway runs. */
    private static final int ACKNOWLEDGEMENT_PERIOD_MILLIS = 1100;

    /** A gateway that has been healthy for less time answers late by itself, which says nothing about the uplink. */
    private static final int MIN_GATEWAY_HEALTHY_SECONDS = 10;

    private static final int RATE_LIMIT_RETRY_MILLIS = 100;
    /** A lease nonce is the send time, shifted to make room for several frames in one millisecond. */
    private static final int NONCE_COUNTER_BITS = 8;

    private record QueuedSummary(Summary summary, long endMillis) {
        /** A signal is in no raw report, so it does not expire. */
        boolean isSignal() {
            return isFailure() || summary.getStopped() || ActivationLimits.endsActivation(summary);
        }

        boolean isFailure() {
            return summary.getCrashed() || summary.getSelfReverted() || summary.getUncleanRestart();
        }

        int getAgeMillis(long nowMillis) {
            return (int) Math.min(Integer.MAX_VALUE, nowMillis - endMillis);
        }

        Summary withAge(long nowMillis) {
            return summary.toBuilder().setAgeMillis(getAgeMillis(nowMillis)).build();
        }

        /** The gate takes a signal of this boot as current. One of an earlier boot can predate the rollout. */
        Summary toWire(long nowMillis) {
            return isSignal() && !summary.hasOrigin() && !summary.hasActivationCounts() ? summary : withAge(nowMillis);
        }
    }

    private final EventLoop eventLoop;
    private final RandomGenerator random;
    private final ReportSpool spool;
    private final Consumer<ReportFrame.Builder> output;
    private final long startMillis;
    private final TokenBucket frameLimiter;
    private final TokenBucket summaryLimiter;
    private final BlockPacer pacer;
    private final ActivationRecorder activations;
    private final DeadlineTimer flushTimer;
    private final HoldQueue holds = new HoldQueue();
    private final List<QueuedSummary> summaries = new ArrayList<>(2);
    private Consumer<List<Summary>> failureListener = signals -> {};
    private int sentSummaryCount;
    private long lastSummarySequence;
    private RobotStatus status = RobotStatus.getDefaultInstance();
    private long statusSequence;
    private boolean statusSent;
    private boolean connected;
    private boolean pingAnswered;
    private boolean frameRequired;
    private boolean gatewaysAnswerPings;
    private boolean awaitingFirstAnswer;

    /** No summary or block is sent before this time. */
    private long resumeTimeMillis = Long.MIN_VALUE;

    private long acknowledgementDueMillis = Long.MIN_VALUE;
    private int acknowledgementDelayMillis;
    private boolean doublePeriodPermitted;
    private FrameEncoder encoder = new FrameEncoder(0);
    private RobotStatus installation = RobotStatus.getDefaultInstance();
    private int summaryPeriodMillis = RobotLimits.SUMMARY_PERIOD_MILLIS;
    private long lastNonce;
    private long lastContactMillis = Long.MIN_VALUE;

    public FrameSender(
            EventLoop eventLoop, RandomGenerator random, ReportSpool spool, Consumer<ReportFrame.Builder> output) {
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
        activations = new ActivationRecorder(eventLoop, this::findSummaryEnd);
        pacer = new BlockPacer(random, startMillis);
        flushTimer = new DeadlineTimer(eventLoop, this::flush);
    }

    /** Passes the unacknowledged signals of failures, each with its origin and age, to {@code listener} whenever they change. */
    public void setFailureListener(long bootId, Consumer<List<Summary>> listener) {
        failureListener = signals -> listener.accept(signals.stream()
                .map(signal -> signal.hasOrigin()
                        ? signal
                        : signal.toBuilder()
                                .setOrigin(
                                        SummaryId.newBuilder().setBootId(bootId).setSequence(signal.getSequence()))
                                .build())
                .toList());
    }

    public ActivationRecorder getActivations() {
        return activations;
    }

    /** Sends everything that is unacknowledged again. */
    public void onConnected() {
        connected = true;
        frameRequired = true;
        int retainedCount = Math.min(sentSummaryCount, MAX_RETAINED_SUMMARIES);
        sentSummaryCount = 0;
        statusSent = false;
        pingAnswered = false;
        acknowledgementDelayMillis = 0;
        doublePeriodPermitted = false;
        activations.onConnected();
        long nowMillis = eventLoop.getTimeMillis();
        encoder = new FrameEncoder(nowMillis);
        summaries
                .subList(retainedCount, summaries.size())
                .removeIf(queued ->
                        !queued.isSignal() && queued.getAgeMillis(nowMillis) > RobotLimits.SUMMARY_EXPIRY_MILLIS);
        spool.restartSending();
        holds.restartSending();
        // Only an outage delays the backlog, or an unstable connection would postpone it repeatedly.
        if (lastContactMillis < nowMillis - RobotLimits.LATE_AGE_MILLIS) {
            spool.delayBacklog(nowMillis, random);
            pacer.restartAfterOutage(nowMillis);
            if (lastContactMillis != Long.MIN_VALUE) {
                pacer.assumeCongestion(nowMillis);
                awaitingFirstAnswer = gatewaysAnswerPings;
            }
        }
        lastContactMillis = nowMillis;
        flush();
    }

    public void onDisconnected() {
        connected = false;
        flushTimer.cancel();
    }

    /** Precedes {@link #onConnected}, and {@link #onAcknowledgement} for the answer to a ping. */
    public void onQueueingDelay(long delayMillis) {
        pingAnswered = true;
        pacer.recordQueueingDelay(delayMillis, eventLoop.getTimeMillis());
    }

    public void onAcknowledgement(Acknowledgement acknowledgement) {
        if (!pingAnswered) {
            pacer.disablePacing();
        }
        if (awaitingFirstAnswer && acknowledgement.getHealthySeconds() >= MIN_GATEWAY_HEALTHY_SECONDS) {
            resumeTimeMillis = eventLoop.getTimeMillis() + pacer.drawResumptionDelayMillis();
        }
        gatewaysAnswerPings |= acknowledgement.getPing() != 0;
        awaitingFirstAnswer = false;
        while (!summaries.isEmpty()
                && summaries.get(0).summary().getSequence() <= acknowledgement.getSummarySequence()) {
            QueuedSummary stored = summaries.get(0);
            removeSummary(0);
            // These two are older than their frames.
            if (!stored.summary().hasOrigin() && !ActivationLimits.endsActivation(stored.summary())) {
                activations.onSummaryStored(stored.summary().getSequence(), stored.endMillis());
            }
        }
        acknowledgement.getRangesList().forEach(spool::acknowledgeRange);
        lastContactMillis = eventLoop.getTimeMillis();
        encoder.onAcknowledgement(acknowledgement, lastContactMillis);
        acknowledgementDelayMillis = RobotLimits.getAcknowledgementDelayMillis(acknowledgement);
        summaryPeriodMillis = Math.max(
                RobotLimits.SUMMARY_PERIOD_MILLIS,
                Math.min(RobotLimits.MAX_SUMMARY_PERIOD_MILLIS, acknowledgement.getSummaryPeriodMillis()));
        doublePeriodPermitted = acknowledgement.getPermitsDoublePeriod();
        activations.setFramePeriod(getFramePeriodMillis(), acknowledgementDelayMillis);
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

    /** Adds the holds of {@code component} to the next frame, and to the first ones of each later connection. */
    public void setHolds(String component, List<Hold> newHolds) {
        holds.setHolds(component, newHolds);
    }

    public void setInstallation(RobotStatus newInstallation) {
        installation = newInstallation;
        statusSequence++;
        statusSent = false;
    }

    /** Makes every further status say that the agent is exiting. */
    public void markStopping() {
        setInstallation(installation.toBuilder().setStopping(true).build());
    }

    /** Runs {@code onDone} once all summaries are acknowledged, the robot is disconnected or {@code timeout} has passed. */
    public void awaitSummaries(Duration timeout, Runnable onDone) {
        if (summaries.isEmpty() || !connected || timeout.isNegative()) {
            onDone.run();
            return;
        }
        awaitingFirstAnswer = false;
        resumeTimeMillis = Long.MIN_VALUE;
        requestAcknowledgement();
        flush();
        eventLoop.schedule(
                Duration.ofMillis(RATE_LIMIT_RETRY_MILLIS),
                () -> awaitSummaries(timeout.minusMillis(RATE_LIMIT_RETRY_MILLIS), onDone));
    }

    /** Makes the gateway answer the next frame at once, so that evidence does not wait at a frozen one. */
    void requestAcknowledgement() {
        frameRequired = true;
    }

    boolean isUplinkSaturated() {
        return pacer.isSaturated();
    }

    int getSummaryPeriodMillis() {
        return pacer.isSaturated() ? RobotLimits.MAX_SUMMARY_PERIOD_MILLIS : summaryPeriodMillis;
    }

    /** A block that waits for its budget needs the sample of the next frame. */
    boolean permitsDoublePeriod() {
        return doublePeriodPermitted && !pacer.isLimited();
    }

    /** Returns whether the next frame has more than reports. */
    boolean hasUnsentChanges() {
        return !statusSent || sentSummaryCount < summaries.size() || holds.hasUnsentHolds();
    }

    /** Returns the longest time between the frames of a robot that reports. */
    private int getFramePeriodMillis() {
        return permitsDoublePeriod() ? 2 * getSummaryPeriodMillis() : getSummaryPeriodMillis();
    }

    void assignFirstSite(SpoolBlock.Site site) {
        summaries.replaceAll(queued -> new QueuedSummary(
                queued.summary().toBuilder()
                        .setSiteId(site.id())
                        .setCohortNumber(site.cohortNumber())
                        .build(),
                queued.endMillis()));
        spool.assignFirstSite(site, this::flush);
    }

    void addSummary(Summary.Builder summary, long endMillis) {
        if (summaries.size() == MAX_QUEUED_SUMMARIES) {
            removeSummary(IntStream.range(0, summaries.size())
                    .filter(index -> !summaries.get(index).isSignal())
                    .findFirst()
                    .orElse(0));
        }
        QueuedSummary queued =
                new QueuedSummary(summary.setSequence(++lastSummarySequence).build(), endMillis);
        summaries.add(queued);
        notifyIfFailure(queued);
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
        boolean paused = awaitingFirstAnswer || nowMillis < resumeTimeMillis;
        ReportFrame.Builder frame = paused ? ReportFrame.newBuilder() : takeData(nowMillis);
        if (frame.getSummariesCount() + frame.getBlocksCount() > 0
                || frameRequired
                || (!paused && nowMillis >= getHeartbeatTimeMillis())) {
            addPingIfDue(frame, nowMillis);
            frameRequired = false;
            if (!statusSent) {
                statusSent = true;
                frame.setStatus(status.toBuilder().mergeFrom(installation).setSequence(statusSequence));
                activations.completeStatus(frame.getStatusBuilder(), lastSummarySequence + 1);
            }
            holds.moveHoldsTo(frame, nowMillis);
            lastNonce = Math.max(lastNonce + 1, (nowMillis - startMillis) << NONCE_COUNTER_BITS);
            output.accept(encoder.finishFrame(frame.setLeaseNonce(lastNonce), nowMillis));
        }
        if (awaitingFirstAnswer) {
            flushTimer.cancel();
        } else if (paused) {
            flushTimer.setDeadline(resumeTimeMillis);
        } else if (sentSummaryCount < summaries.size() || spool.isFrameFull()) {
            flushTimer.setDelay(RATE_LIMIT_RETRY_MILLIS);
        } else {
            flushTimer.setDeadline(getHeartbeatTimeMillis());
        }
    }

    private ReportFrame.Builder takeData(long nowMillis) {
        ReportFrame.Builder frame = ReportFrame.newBuilder().addAllBlocks(spool.takeBlocks(nowMillis, pacer));
        int summaryBytes = 0;
        while (sentSummaryCount < summaries.size()
                && summaryBytes < MAX_SUMMARY_BYTES_PER_FRAME
                && summaryLimiter.tryAcquire(1, nowMillis)) {
            QueuedSummary queued = summaries.get(sentSummaryCount++);
            summaryBytes += queued.summary().getSerializedSize();
            frame.addSummaries(queued.toWire(nowMillis));
        }
        return frame;
    }

    private void addPingIfDue(ReportFrame.Builder frame, long nowMillis) {
        if (frameRequired
                || nowMillis >= acknowledgementDueMillis + (pacer.isLimited() ? 0 : acknowledgementDelayMillis)
                || (pacer.needsSample() && frame.getSummariesCount() > 0)) {
            acknowledgementDueMillis = nowMillis + ACKNOWLEDGEMENT_PERIOD_MILLIS;
        } else if (frame.getBlocksCount() == 0 || !pacer.needsBlockSample()) {
            return;
        }
        frame.setAcknowledgementRequested(true);
        pacer.recordPing(
                frame.getBlocksList().stream()
                        .mapToInt(block -> block.getReports().size())
                        .sum(),
                nowMillis);
    }

    private OptionalLong findSummaryEnd(long sequence) {
        return summaries.stream()
                .filter(queued -> queued.summary().getSequence() == sequence)
                .mapToLong(QueuedSummary::endMillis)
                .findFirst();
    }

    private long getHeartbeatTimeMillis() {
        return toSendTime(lastNonce) + getFramePeriodMillis() + HEARTBEAT_MARGIN_MILLIS;
    }

    private long toSendTime(long leaseNonce) {
        return startMillis + (leaseNonce >> NONCE_COUNTER_BITS);
    }

    private void removeSummary(int index) {
        QueuedSummary removed = summaries.remove(index);
        sentSummaryCount -= index < sentSummaryCount ? 1 : 0;
        notifyIfFailure(removed);
    }

    private void notifyIfFailure(QueuedSummary changed) {
        if (changed.isFailure()) {
            failureListener.accept(summaries.stream()
                    .filter(QueuedSummary::isFailure)
                    .map(queued -> queued.withAge(eventLoop.getTimeMillis()))
                    .toList());
        }
    }
}
