package dev.koru.api.report;

import dev.koru.api.Validation;

/**
 * An order to double the number of ingest partitions, and its result.
 *
 * @param partitionCount the number afterwards, which makes a repeated request harmless
 */
public record SplitRequest(int partitionCount) {
    public static final int MAX_PARTITION_COUNT = 256;

    public SplitRequest {
        Validation.requireRange("partition_count", partitionCount, 2, MAX_PARTITION_COUNT);
    }
}
