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
    /** One bit for each kind of event that occurred. {@link SummaryBatchWriter} defines the bits. */
    EVENT_FLAGS
}
