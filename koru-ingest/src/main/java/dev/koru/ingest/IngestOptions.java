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
 * @param reservedDiskBytes a replica writes no segments below this much free space, which is left to the logs
 * @param archive receives a copy of each sealed segment, from a worker of its own
 */
public record IngestOptions(
        int segmentBytes, long reservedDiskBytes, LogOptions logOptions, Optional<ObjectStore> archive) {
    public static final IngestOptions DEFAULT =
            new IngestOptions(15 << 20, Disk.REPORT_RESERVE_BYTES, LogOptions.HIGH_THROUGHPUT, Optional.empty());

    public IngestOptions {
        HealthReport.checkRange("segmentBytes", segmentBytes, 128 << 20);
        HealthReport.checkRange("reservedDiskBytes", reservedDiskBytes, Long.MAX_VALUE);
    }

    public IngestOptions withArchive(ObjectStore store) {
        return new IngestOptions(segmentBytes, reservedDiskBytes, logOptions, Optional.of(store));
    }
}
