package dev.koru.agent.report;

import com.google.protobuf.ByteString;
import dev.koru.agent.storage.SpoolBlock;
import dev.koru.protocol.TokenBucket;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.MetricReading;
import dev.koru.protocol.report.MetricSummaryWriter;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.wire.Attribution;
import dev.koru.protocol.wire.Summary;
import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Folds reports into summaries and blocks. A summary closes when it covers the summary period, when the model or the cohort
 * changes, and at once when a metric has its first event for 10 s, or for its debounce time down to 1 s: a rare event is evidence that should not wait, while
 * a storm adds few summaries in 10 s. If the gateway permits it, every second period in which nothing happens ends only the
 * block, and its summary continues. Confined to the agent's event loop.
 */
public final class ReportCollector {
    private static final int QUIET_PERIOD_MILLIS = 10_000;
    /** The four built-in incidents, and groups of named counters. */
    private static final int EVENT_KIND_COUNT = 16;

    /** The rate of summaries that close because their names are full. It leaves room for the others in the sender's limit. */
    private static final int MAX_OVERFLOWS_PER_SECOND = 8;

    /** With the wait for the sender's rate limits, a full summary is sent within one summary period. */
    private static final int FULL_SUMMARY_TIMEOUT_MILLIS = 800;

    /** A summary whose names are full. It covers no further report, but takes later measured values of its names. */
    private record FullSummary(Summary.Builder summary, MetricSummaryWriter metricWriter, long endMillis) {}

    private final EventLoop eventLoop;
    private final TokenBucket overflowLimiter;
    private final ReportSpool spool;
    private final FrameSender sender;
    private final ActivationCounter activationCounter;
    private final BlockBuilder blockBuilder;
    private final RandomGenerator samplingRandom;
    private final List<FullSummary> fullSummaries = new ArrayList<>(0);
    private final DeadlineTimer closeTimer;
    private final DeadlineTimer fullSummaryTimer;
    private final Summary.Builder summary = Summary.newBuilder();
    private final long[] lastEventMillis = new long[EVENT_KIND_COUNT];
    private MetricSummaryWriter metricWriter;
    private SpoolBlock.Site site = SpoolBlock.Site.UNKNOWN;
    private ReportSource source = ReportSource.ofModel(0);
    private long lastReportMillis;
    private boolean summaryOpen;
    private boolean nextReportUrgent;
    private int unsentIntervalMillis;
    private boolean working;

    /** Since the last frame, a report has had an event, or the model or the working state has changed. */
    private boolean changed;

    /** Alternates whatever happens, so that a change of the whole fleet does not synchronize its frames. */
    private boolean inFirstPeriod;

    public ReportCollector(
            EventLoop eventLoop, RandomGenerator random, long bootId, ReportSpool spool, FrameSender sender) {
        this.eventLoop = eventLoop;
        this.spool = spool;
        this.sender = sender;
        activationCounter = new ActivationCounter(eventLoop, sender::addSummary);
        overflowLimiter =
                new TokenBucket(MAX_OVERFLOWS_PER_SECOND, 8 * MAX_OVERFLOWS_PER_SECOND, eventLoop.getTimeMillis());
        blockBuilder = new BlockBuilder(bootId);
        // Sampling needs no cryptographic generator.
        samplingRandom = new SplittableRandom(random.nextLong());
        metricWriter = new MetricSummaryWriter(samplingRandom);
        closeTimer = new DeadlineTimer(eventLoop, this::closeSummary);
        fullSummaryTimer = new DeadlineTimer(eventLoop, this::closeSummary);
        Arrays.fill(lastEventMillis, eventLoop.getTimeMillis() - QUIET_PERIOD_MILLIS);
    }

    public void addReport(HealthReport report, long endMillis, ReportSource reportSource) {
        setSource(reportSource);
        if (summary.getIntervalMillis() + report.intervalMillis() > RobotLimits.MAX_INTERVAL_MILLIS) {
            closeSummary();
        }
        HealthReport remainder = fullSummaries.isEmpty() ? report : mergeIntoFullSummaries(report);
        if (!metricWriter.canKeepReadings(remainder)
                && (overflowLimiter.tryAcquire(1, eventLoop.getTimeMillis())
                        || !metricWriter.canKeepEvents(remainder))) {
            holdFullSummary();
        }
        lastReportMillis = endMillis;
        addRawReport(report, lastReportMillis);
        foldReport(remainder);
        unsentIntervalMillis += report.intervalMillis();
        boolean nextReportOverflows = unsentIntervalMillis + report.intervalMillis() > sender.getSummaryPeriodMillis();
        changed |= report.hasEvents() || report.working() != working;
        working = report.working();
        if (report.hasEvents() && recordEvents(report)) {
            sender.requestAcknowledgement();
            closeSummary();
        } else if (nextReportOverflows) {
            endPeriod(report.intervalMillis());
        } else if (nextReportUrgent) {
            queueSummary();
            sender.flush();
        } else if (!closeTimer.isPending()) {
            closeTimer.setDelay(sender.getSummaryPeriodMillis());
        }
        nextReportUrgent = false;
        // A saturated uplink lengthens the summary period, which must not delay the write to the spool.
        if (sender.isUplinkSaturated()
                && unsentIntervalMillis <= RobotLimits.SUMMARY_PERIOD_MILLIS
                && unsentIntervalMillis + report.intervalMillis() > RobotLimits.SUMMARY_PERIOD_MILLIS) {
            sealBlock();
        }
    }

    /** Spools adjacent reports, the last of which ends now, without summaries. */
    public void addBacklog(List<HealthReport> reports) {
        closeSummary();
        long endMillis = eventLoop.getTimeMillis()
                - reports.stream().mapToLong(HealthReport::intervalMillis).sum();
        for (HealthReport report : reports) {
            endMillis += report.intervalMillis();
            addRawReport(report, endMillis);
        }
        sealBlock();
        sender.flush();
    }

    /** Spools a gap, which the next frame carries. It ends the summary, whose reports must be consecutive. */
    public void addGap(int reportCount) {
        queueSummary();
        sealBlock();
        blockBuilder.addGap(reportCount, eventLoop.getTimeMillis());
        sealBlock();
    }

    /** Spools a gap outside the sequence of this boot. */
    public void addNumberedGap(long clientId, long offset, int reportCount, Runnable onDurable) {
        queueSummary();
        sealBlock();
        spool.addForeignBlock(
                new SpoolBlock(
                        clientId,
                        offset + 1,
                        reportCount,
                        site,
                        source.modelId(),
                        eventLoop.getTimeMillis(),
                        0,
                        ByteString.EMPTY,
                        ByteString.EMPTY),
                onDurable);
    }

    public long getLastSequence() {
        return blockBuilder.getLastSequence();
    }

    /** Sends a summary that covers no time, and carries a model and a flag. A repeated one has its origin and age. */
    public void addSignal(Summary.Builder signal) {
        closeSummary();
        sender.requestAcknowledgement();
        // The site selects the partition that deduplicates a repeated signal.
        boolean keepsSite = signal.hasOrigin() && signal.getSiteId() != SpoolBlock.Site.UNKNOWN.id();
        sender.addSummary(
                keepsSite ? signal : signal.setSiteId(site.id()).setCohortNumber(site.cohortNumber()),
                eventLoop.getTimeMillis() - signal.getAgeMillis());
        sender.flush();
    }

    /**
     * Keeps the time of the next frame, so that a decision does not synchronize the frames of the fleet. If {@code urgent},
     * the first report gets a frame of its own, because the gate times its looks from the first exposure.
     */
    public void setModel(ReportSource runningSource, boolean urgent) {
        if (runningSource.modelId() != source.modelId()) {
            nextReportUrgent = urgent;
        }
        setSource(runningSource);
    }

    /** Begins a new activation if the robot has moved. */
    public void setSite(SpoolBlock.Site newSite) {
        if (site.equals(SpoolBlock.Site.UNKNOWN)) {
            sender.assignFirstSite(newSite);
        } else if (!newSite.equals(site)) {
            queueSummary();
            activationCounter.endActivation();
            closeSummary();
        }
        site = newSite;
    }

    public ActivationCounter getActivationCounter() {
        return activationCounter;
    }

    public void closeSummary() {
        closeTimer.cancel();
        unsentIntervalMillis = 0;
        changed = false;
        inFirstPeriod = true;
        queueSummary();
        sender.flush();
    }

    private void endPeriod(int reportIntervalMillis) {
        if (!sender.permitsDoublePeriod()) {
            closeSummary();
        } else if (!inFirstPeriod || unsentIntervalMillis > sender.getSummaryPeriodMillis()) {
            sender.requestAcknowledgement();
            closeSummary();
        } else if (changed || !fullSummaries.isEmpty() || sender.hasUnsentChanges()) {
            closeSummary();
            inFirstPeriod = false;
        } else {
            sealBlock();
            unsentIntervalMillis = 0;
            inFirstPeriod = false;
            closeTimer.setDelay(sender.getSummaryPeriodMillis() + reportIntervalMillis);
        }
    }

    private void setSource(ReportSource newSource) {
        if (!newSource.equals(source)) {
            queueSummary();
            source = newSource;
            changed = true;
        }
    }

    private void queueSummary() {
        fullSummaryTimer.cancel();
        while (!fullSummaries.isEmpty()) {
            queueOldestFullSummary();
        }
        if (summaryOpen) {
            summaryOpen = false;
            sealBlock();
            sendSummary(summary, metricWriter, lastReportMillis);
            summary.clear();
        }
    }

    private void holdFullSummary() {
        if (fullSummaries.isEmpty()) {
            fullSummaryTimer.setDeadline(lastReportMillis + FULL_SUMMARY_TIMEOUT_MILLIS);
        } else if (fullSummaries.size() == MAX_OVERFLOWS_PER_SECOND) {
            queueOldestFullSummary();
        }
        summaryOpen = false;
        sealBlock();
        fullSummaries.add(new FullSummary(summary.clone(), metricWriter, lastReportMillis));
        summary.clear();
        metricWriter = new MetricSummaryWriter(samplingRandom);
    }

    private void queueOldestFullSummary() {
        FullSummary oldest = fullSummaries.remove(0);
        sendSummary(oldest.summary(), oldest.metricWriter(), oldest.endMillis());
    }

    private void sendSummary(Summary.Builder finished, MetricSummaryWriter writer, long endMillis) {
        writer.drainInto(finished);
        if (!source.attribution().equals(Attribution.getDefaultInstance())) {
            finished.setAttribution(source.attribution());
        }
        activationCounter.addSummary(
                finished.setSiteId(site.id())
                        .setCohortNumber(site.cohortNumber())
                        .setModelId(source.modelId()),
                endMillis);
    }

    /** Returns {@code report} without the merged readings. An event stays with its report, by which the cluster deduplicates it. */
    private HealthReport mergeIntoFullSummaries(HealthReport report) {
        List<MetricReading> remaining = new ArrayList<>();
        for (MetricReading reading : report.readings()) {
            boolean isEvent = reading.isCounter() && reading.value() > 0;
            if (isEvent
                    || fullSummaries.stream()
                            .noneMatch(full -> full.metricWriter().tryMergeReading(reading))) {
                remaining.add(reading);
            }
        }
        return report.withReadings(remaining);
    }

    private void addRawReport(HealthReport report, long endMillis) {
        if (!blockBuilder.canAddReport(report, endMillis)) {
            sealBlock();
            sender.flush();
        }
        blockBuilder.addReport(report, endMillis);
    }

    private void sealBlock() {
        if (!blockBuilder.isEmpty()) {
            spool.addBlock(blockBuilder.sealBlock(site, source));
        }
    }

    private void foldReport(HealthReport report) {
        if (!summaryOpen) {
            summary.setFirstReportSequence(blockBuilder.getLastSequence());
        }
        summaryOpen = true;
        metricWriter.addReadings(report);
        summary.setReportCount(summary.getReportCount() + 1)
                .setIntervalMillis(summary.getIntervalMillis() + report.intervalMillis())
                .setWorkingMillis(summary.getWorkingMillis() + (report.working() ? report.intervalMillis() : 0))
                .setStuckCount(addCounts(summary.getStuckCount(), report.stuckCount()))
                .setSafetyStopCount(addCounts(summary.getSafetyStopCount(), report.safetyStopCount()))
                .setTakeoverCount(addCounts(summary.getTakeoverCount(), report.takeoverCount()))
                .setPickFailureCount(addCounts(summary.getPickFailureCount(), report.pickFailureCount()))
                .setPickAttemptCount(addCounts(summary.getPickAttemptCount(), report.pickAttemptCount()));
    }

    /** Returns true if the report ends the quiet period of a metric. */
    private boolean recordEvents(HealthReport report) {
        // By metric id.
        int[] counts = {report.takeoverCount(), report.stuckCount(), report.safetyStopCount(), report.pickFailureCount()
        };
        boolean firstEvent = false;
        for (int index = 0; index < counts.length; index++) {
            firstEvent |= counts[index] > 0 && recordEvent(index, activationCounter.getDebounceMillis(index));
        }
        for (MetricReading reading : report.readings()) {
            firstEvent |= reading.isCounter()
                    && reading.value() > 0
                    && recordEvent(
                            counts.length + Math.floorMod(reading.name().hashCode(), EVENT_KIND_COUNT - counts.length),
                            activationCounter.getDebounceMillis(reading.name()));
        }
        return firstEvent;
    }

    private boolean recordEvent(int kindIndex, int debounceMillis) {
        int quietMillis = Math.max(RobotLimits.SUMMARY_PERIOD_MILLIS, Math.min(QUIET_PERIOD_MILLIS, debounceMillis));
        boolean firstEvent = lastReportMillis - lastEventMillis[kindIndex] >= quietMillis;
        lastEventMillis[kindIndex] = lastReportMillis;
        return firstEvent;
    }

    private static int addCounts(int total, int count) {
        return Math.min(RobotLimits.MAX_EVENT_COUNT, total + count);
    }
}
