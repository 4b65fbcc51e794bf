package dev.koru.agent.report;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.koru.agent.storage.SpoolBlock;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.MetricNames;
import dev.koru.protocol.report.ReportCodec;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.wire.Attribution;
import java.io.ByteArrayOutputStream;

/** Numbers the reports of one boot and encodes them into blocks of one site and model. */
final class BlockBuilder {

    private final long bootId;
    private final ByteArrayOutputStream encodedReports = new ByteArrayOutputStream();
    private long firstSequence = 1;
    private MetricNames names = MetricNames.EMPTY;
    private int reportCount;
    private long durationMillis;
    private long endMillis;

    BlockBuilder(long bootId) {
        this.bootId = bootId;
    }

    void addReport(HealthReport report, long reportEndMillis) {
        names = names.withNamesOf(report);
        ReportCodec.append(report, names, encodedReports);
        reportCount++;
        durationMillis += report.intervalMillis();
        endMillis = reportEndMillis;
    }

    /** Numbers reports whose content is lost. The block must be empty, and sealed next. */
    void addGap(int gapReportCount, long gapEndMillis) {
        reportCount = gapReportCount;
        endMillis = gapEndMillis;
    }

    long getLastSequence() {
        return firstSequence + reportCount - 1;
    }

    boolean isEmpty() {
        return reportCount == 0;
    }

    /** A block stores only its last end time, so each report must start where the previous one ended. */
    boolean canAddReport(HealthReport report, long reportEndMillis) {
        return isEmpty()
                || (reportCount < RobotLimits.MAX_REPORTS_PER_BLOCK
                        && encodedReports.size() + ReportCodec.getMaxSizeBytes(report) <= SpoolBlock.MAX_ENCODED_BYTES
                        && SpoolBlock.isAdjacent(endMillis, reportEndMillis - report.intervalMillis())
                        && names.hasNamesOf(report));
    }

    SpoolBlock sealBlock(SpoolBlock.Site site, ReportSource source) {
        SpoolBlock block = new SpoolBlock(
                bootId,
                firstSequence,
                reportCount,
                site,
                source.modelId(),
                endMillis,
                durationMillis,
                UnsafeByteOperations.unsafeWrap(encodedReports.toByteArray()),
                encodedReports.size() == 0 ? ByteString.EMPTY : names.encoded(),
                encodedReports.size() == 0 ? Attribution.getDefaultInstance() : source.attribution());
        firstSequence += reportCount;
        reportCount = 0;
        durationMillis = 0;
        encodedReports.reset();
        return block;
    }
}
