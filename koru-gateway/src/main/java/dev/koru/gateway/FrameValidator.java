package dev.koru.gateway;

import static dev.koru.protocol.report.HealthReport.checkRange;

import dev.koru.protocol.Components;
import dev.koru.protocol.report.ActivationLimits;
import dev.koru.protocol.report.BlockTotals;
import dev.koru.protocol.report.MetricNames;
import dev.koru.protocol.report.MetricSummaryReader;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.wire.ReportBlock;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.Summary;
import java.util.ArrayList;
import java.util.List;

/** Checks a frame before it can enter a replicated log. A violation is an {@link IllegalArgumentException}. */
final class FrameValidator {
    private static final long MAX_SEQUENCE = 1L << 48;
    private static final int MAX_GAP_REPORTS = 1 << 30;
    private static final long MAX_AGE_MILLIS = 1L << 48;
    private static final int MAX_SITE_NAME_BYTES = 512;
    /** Larger than a valid summary or block without its variable-length fields. Bounds unknown fields. */
    private static final int MAX_HEADER_BYTES = 128;

    private static final int MAX_STATUS_BYTES =
            2 * MAX_HEADER_BYTES + RobotLimits.MAX_CAUSE_BYTES + RobotLimits.MAX_AGENT_VERSION_BYTES;

    private FrameValidator() {}

    /** Returns the totals of each block. */
    static List<BlockTotals> validateFrame(ReportFrame frame) {
        frame.getSummariesList().forEach(FrameValidator::validateSummary);

        if (frame.hasCounterCopy()) {
            validateSummary(frame.getCounterCopy());
        }
        if (frame.hasStatus()) {
            validateStatus(frame.getStatus());
        }
        List<BlockTotals> totals = new ArrayList<>(frame.getBlocksCount());
        for (ReportBlock block : frame.getBlocksList()) {
            totals.add(validateBlock(block));
        }
        return totals;
    }

    /** Accepts unknown conditions, which a later agent can send. */
    private static void validateStatus(RobotStatus status) {
        checkRange("component count", status.getComponentStatusesCount(), RobotLimits.MAX_COMPONENTS - 1);
        checkRange(
                "status size",
                status.getSerializedSize() - status.getActivationLog().getSerializedSize(),
                MAX_STATUS_BYTES * (1L + status.getComponentStatusesCount()));
        status.getComponentStatusesMap().forEach((component, componentStatus) -> {
            if (!Components.isValidName(component) || componentStatus.getComponentStatusesCount() > 0) {
                throw new IllegalArgumentException("a component's status has an invalid name or further components");
            }
            validateStatus(componentStatus);
        });
        ActivationLimits.validateLog(status.getActivationLog());
        checkRange("cause size", status.getCauseBytes().size(), RobotLimits.MAX_CAUSE_BYTES);
        checkRange("agent_version size", status.getAgentVersionBytes().size(), RobotLimits.MAX_AGENT_VERSION_BYTES);
    }

    private static void validateSummary(Summary summary) {
        byte[] metrics = summary.getMetrics().toByteArray();
        checkRange(
                "summary size",
                summary.getSerializedSize()
                        - summary.getMetricNames().size()
                        - metrics.length
                        - summary.getAttribution().getSerializedSize()
                        - summary.getActivationCounts().getSerializedSize(),
                MAX_HEADER_BYTES);
        ActivationLimits.validateAttribution(summary.getAttribution());
        MetricSummaryReader.validateMetrics(
                metrics, 0, metrics.length, MetricNames.countNames(summary.getMetricNames()));
        checkRange("first_report_sequence", summary.getFirstReportSequence(), MAX_SEQUENCE);
        checkRange("report_count", summary.getReportCount(), Integer.MAX_VALUE);
        checkSequence(summary.getSequence());
        if (summary.hasActivationCounts()) {
            ActivationLimits.validateCounts(summary);
        }
        if (summary.hasOrigin()) {
            checkSequence(summary.getOrigin().getSequence());
        }
        checkRange("age_millis", summary.getAgeMillis(), Integer.MAX_VALUE);
        checkRange("interval_millis", summary.getIntervalMillis(), RobotLimits.MAX_INTERVAL_MILLIS);
        checkRange("working_millis", summary.getWorkingMillis(), summary.getIntervalMillis());
        checkRange("stuck_count", summary.getStuckCount(), RobotLimits.MAX_EVENT_COUNT);
        checkRange("safety_stop_count", summary.getSafetyStopCount(), RobotLimits.MAX_EVENT_COUNT);
        checkRange("takeover_count", summary.getTakeoverCount(), RobotLimits.MAX_EVENT_COUNT);
        checkRange("pick_failure_count", summary.getPickFailureCount(), RobotLimits.MAX_EVENT_COUNT);
        checkRange("pick_attempt_count", summary.getPickAttemptCount(), RobotLimits.MAX_EVENT_COUNT);
    }

    private static BlockTotals validateBlock(ReportBlock block) {
        checkRange(
                "block header size",
                block.getSerializedSize()
                        - block.getReports().size()
                        - block.getMetricNames().size()
                        - block.getAttribution().getSerializedSize()
                        - block.getSiteName().size(),
                MAX_HEADER_BYTES);
        ActivationLimits.validateAttribution(block.getAttribution());
        checkRange("site_name size", block.getSiteName().size(), MAX_SITE_NAME_BYTES);
        checkSequence(block.getFirstSequence());
        checkRange("site_id", block.getSiteId(), Integer.MAX_VALUE);
        checkRange("age_millis", block.getAgeMillis(), MAX_AGE_MILLIS);
        checkRange(
                "report_count",
                block.getReportCount(),
                block.getGap() ? MAX_GAP_REPORTS : RobotLimits.MAX_REPORTS_PER_BLOCK);
        if (block.getReportCount() == 0) {
            throw new IllegalArgumentException("report_count is 0, expected at least 1");
        }
        return BlockTotals.sumBlock(block);
    }

    private static void checkSequence(long sequence) {
        if (sequence < 1 || sequence > MAX_SEQUENCE) {
            throw new IllegalArgumentException("sequence is " + sequence + ", expected 1 to " + MAX_SEQUENCE);
        }
    }
}
