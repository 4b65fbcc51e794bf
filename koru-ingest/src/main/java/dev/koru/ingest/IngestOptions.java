package dev.koru.ingest;

import dev.koru.consensus.LogOptions;
import dev.koru.protocol.report.HealthReport;
import dev.koru.runtime.Disk;
import dev.koru.runtime.ObjectStore;
import java.util.Optional;

/**
 * The local settings of an ingest node.
 *
 * @param segmentBytes the uncompressed size at which a leader seals the open segment
 * @param segmentsPerSumsFile a query of hourly sums decodes fewer segments than this at each end of its window. The default is about
 *     10 minutes of 42,000 robots
 * @param reservedDiskBytes a replica writes no segments below this much free space, which is left to the logs
 * @param archive receives a copy of each sealed segment, from a worker of its own
 */
public record IngestOptions(
        int segmentBytes,
        int segmentsPerSumsFile,
        long reservedDiskBytes,
        LogOptions logOptions,
        Optional<ObjectStore> archive) {
    public static final IngestOptions DEFAULT =
            new IngestOptions(15 << 20, 32, Disk.REPORT_RESERVE_BYTES, LogOptions.HIGH_THROUGHPUT, Optional.empty());

    public IngestOptions {
        HealthReport.checkRange("segmentBytes", segmentBytes, 128 << 20);
        if (segmentsPerSumsFile < 1) {
            throw new IllegalArgumentException(
                    "segmentsPerSumsFile is " + segmentsPerSumsFile + ", expected at least 1");
        }
        HealthReport.checkRange("reservedDiskBytes", reservedDiskBytes, Long.MAX_VALUE);
    }

    public IngestOptions withArchive(ObjectStore store) {
        return new IngestOptions(segmentBytes, segmentsPerSumsFile, reservedDiskBytes, logOptions, Optional.of(store));
    }
}
