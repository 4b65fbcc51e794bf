package dev.koru.protocol.report;

/** The columns of a summary batch, which has one row per summary. Their order is part of the wire and log formats. */
public enum SummaryColumn {
    ROBOT_ID,
    BOOT_ID,
    /** The time from the arrival of the frame to the seal of the batch. */
    WAIT_MILLIS,
    /** 0 in the row of a frame without a summary. */
    SEQUENCE,
    MODEL_INDEX,
    AGE_MILLIS,
    WORKING_MILLIS,
    PICK_ATTEMPT_COUNT,
    /** {@link SummaryBatchWriter} defines the bits. */
    FLAGS,
    /** This and the later columns are absent at feature level 1. */
    INTERVAL_MILLIS,
    TAKEOVER_COUNT,
    STUCK_COUNT,
    SAFETY_STOP_COUNT,
    PICK_FAILURE_COUNT,
    FIRST_REPORT_SEQUENCE,
    REPORT_COUNT,
    METRIC_NAMES_INDEX,
    /** The row's share of the batch's metrics. */
    METRICS_BYTES
}
