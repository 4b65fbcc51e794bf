package dev.koru.protocol.report;

/** The columns of a report batch, which has one row per block. Their order is part of the wire and log formats. */
public enum ReportColumn {
    ROBOT_ID,
    /** 1 if the block is from before the robot's current boot, and therefore late. */
    EARLIER_BOOT,
    /** The time from the arrival of the frame to the seal of the batch. */
    WAIT_MILLIS,
    /** The row's share of the batch's reports. 0 for a gap. */
    SIZE_BYTES,
    /** A site id, or {@link ReportBatchWriter#REMOVED_SITE_ID}. */
    SITE_ID,
    MODEL_INDEX,
    BOOT_ID,
    FIRST_SEQUENCE,
    REPORT_COUNT,
    AGE_MILLIS
}
