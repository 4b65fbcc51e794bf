package dev.koru.agent.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.wire.Attribution;
import dev.koru.protocol.wire.ReportBlock;

/**
 * A {@link ReportBlock} that has not been acknowledged.
 *
 * @param endMillis the end of the last report, on the agent's clock
 * @param durationMillis the sum of the reports' intervals
 * @param reports empty for a gap
 * @param metricNames encoded by {@link dev.koru.protocol.report.MetricNames}
 */
public record SpoolBlock(
        long bootId,
        long firstSequence,
        int reportCount,
        Site site,
        long modelId,
        long endMillis,
        long durationMillis,
        ByteString reports,
        ByteString metricNames,
        Attribution attribution) {
    /** Creates a block without an attribution. */
    public SpoolBlock(
            long bootId,
            long firstSequence,
            int reportCount,
            Site site,
            long modelId,
            long endMillis,
            long durationMillis,
            ByteString reports,
            ByteString metricNames) {
        this(
                bootId,
                firstSequence,
                reportCount,
                site,
                modelId,
                endMillis,
                durationMillis,
                reports,
                metricNames,
                Attribution.getDefaultInstance());
    }

    /**
     * The site and the cohort in which reports were made.
     *
     * @param id selects the partition that deduplicates them
     * @param name labels them if a restore has reassigned {@code id}; empty in data of the first release
     * @param cohortNumber as in {@link ReportBlock}
     */
    public record Site(int id, ByteString name, int cohortNumber) {
        /** The site of reports that precede the robot's first directive. */
        public static final Site UNKNOWN = new Site(-1, ByteString.EMPTY, 0);
    }

    public static final int MAX_ENCODED_BYTES = 4096;

    public static final int MAX_GAP_REPORT_COUNT = 1 << 30;
    private static final int MAX_MERGE_SKEW_MILLIS = 500;
    /** The heap that a block occupies besides its reports, including its copy during a compaction. */
    private static final int OVERHEAD_BYTES = 256;

    /** The result has the record's wall-clock time. */
    static SpoolBlock fromRecord(SpoolRecord record) {
        ReportBlock block = record.getBlock();
        return new SpoolBlock(
                block.getBootId(),
                block.getFirstSequence(),
                block.getReportCount(),
                new Site(block.getSiteId(), block.getSiteName(), block.getCohortNumber()),
                block.getModelId(),
                record.getEndEpochMillis(),
                record.getDurationMillis(),
                block.getReports(),
                block.getMetricNames(),
                block.getAttribution());
    }

    SpoolRecord toRecord(long epochOffsetMillis) {
        return SpoolRecord.newBuilder()
                .setBlock(toWire(endMillis))
                .setEndEpochMillis(endMillis + epochOffsetMillis)
                .setDurationMillis(durationMillis)
                .build();
    }

    public ReportBlock toWire(long nowMillis) {
        ReportBlock.Builder block = ReportBlock.newBuilder();
        if (!attribution.equals(Attribution.getDefaultInstance())) {
            block.setAttribution(attribution);
        }
        return block.setBootId(bootId)
                .setFirstSequence(firstSequence)
                .setReportCount(reportCount)
                .setSiteId(site.id())
                .setSiteName(site.name())
                .setCohortNumber(site.cohortNumber())
                .setModelId(modelId)
                .setAgeMillis(Math.max(0, nowMillis - endMillis))
                .setReports(reports)
                .setMetricNames(metricNames)
                .setGap(isGap())
                .build();
    }

    public boolean isGap() {
        return reports.isEmpty();
    }

    /** Returns what the block counts against the spool's capacity. */
    public int getSizeBytes() {
        return OVERHEAD_BYTES + reports.size() + metricNames.size();
    }

    public SpoolBlock toGap() {
        return new SpoolBlock(
                bootId,
                firstSequence,
                reportCount,
                site,
                modelId,
                endMillis,
                durationMillis,
                ByteString.EMPTY,
                ByteString.EMPTY);
    }

    long getEndSequence() {
        return firstSequence + reportCount;
    }

    /** Returns a gap of this block's boot, site and model that ends before {@code endSequence}. */
    SpoolBlock createGap(long startSequence, long endSequence, long gapEndMillis) {
        int gapCount = (int) Math.min(endSequence - startSequence, MAX_GAP_REPORT_COUNT);
        return new SpoolBlock(
                bootId,
                endSequence - gapCount,
                gapCount,
                site,
                modelId,
                gapEndMillis,
                0,
                ByteString.EMPTY,
                ByteString.EMPTY);
    }

    SpoolBlock withEndMillis(long newEndMillis) {
        return new SpoolBlock(
                bootId,
                firstSequence,
                reportCount,
                site,
                modelId,
                newEndMillis,
                durationMillis,
                reports,
                metricNames,
                attribution);
    }

    /** Sets the site, unless the block already has one. */
    public SpoolBlock withDefaultSite(Site defaultSite) {
        return !site.equals(Site.UNKNOWN)
                ? this
                : new SpoolBlock(
                        bootId,
                        firstSequence,
                        reportCount,
                        defaultSite,
                        modelId,
                        endMillis,
                        durationMillis,
                        reports,
                        metricNames,
                        attribution);
    }

    public boolean canMerge(SpoolBlock next) {
        if (next.bootId != bootId
                || next.firstSequence != getEndSequence()
                || !next.site.equals(site)
                || next.modelId != modelId
                || !next.attribution.equals(attribution)
                || !next.metricNames.equals(metricNames)
                || next.isGap() != isGap()) {
            return false;
        }
        if (isGap()) {
            return (long) reportCount + next.reportCount <= MAX_GAP_REPORT_COUNT;
        }
        return reportCount + next.reportCount <= RobotLimits.MAX_REPORTS_PER_BLOCK
                && reports.size() + next.reports.size() <= MAX_ENCODED_BYTES
                && isAdjacent(endMillis, next.endMillis - next.durationMillis);
    }

    /** Returns true if reports that start at {@code nextStartMillis} may share a block with those before. */
    public static boolean isAdjacent(long previousEndMillis, long nextStartMillis) {
        return Math.abs(nextStartMillis - previousEndMillis) <= MAX_MERGE_SKEW_MILLIS;
    }

    /** Keeps the times of this block's reports, so the error of repeated merges does not accumulate. */
    public SpoolBlock merge(SpoolBlock next) {
        return new SpoolBlock(
                bootId,
                firstSequence,
                reportCount + next.reportCount,
                site,
                modelId,
                isGap() ? next.endMillis : endMillis + next.durationMillis,
                durationMillis + next.durationMillis,
                // A flat copy needs half the heap of a rope of small pieces.
                UnsafeByteOperations.unsafeWrap(reports.concat(next.reports).toByteArray()),
                metricNames,
                attribution);
    }
}
