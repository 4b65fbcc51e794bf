package dev.koru.protocol.report;

/** The columns of a report batch, which has one row per block. Their order is part of the wire and log formats. */
public enum ReportColumn {
    ROBOT_ID,
    /** 1 if the block is from before the robot's current boot, and therefore late. */
    EARLIER_BOOT,
    /** The time from the arrival of the frame to the seal of the batch. */
    WAIT_MILLIS,

    /** A site id, {@link ReportBatchWriter#REMOVED_SITE_ID}, or at most {@link ReportBatchWriter#FIRST_NAMED_SITE_ID}. */
    SITE_ID,
    MODEL_INDEX,
    BOOT_ID,
    FIRST_SEQUENCE,
    AGE_MILLIS,

    /** The row's share of the batch's reports, or 0 for a gap. This and all later columns describe the reports. */
    SIZE_BYTES,
    REPORT_COUNT,
    SPAN_MILLIS,
    WORKING_MILLIS,
    STUCK_COUNT,
    SAFETY_STOP_COUNT,
    TAKEOVER_COUNT,
    PICK_FAILURE_COUNT,
    PICK_ATTEMPT_COUNT,
    /** This and the later columns are absent at feature level 1. */
    METRIC_NAMES_INDEX,
    SCORABLE
}
