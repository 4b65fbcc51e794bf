package dev.koru.ingest.segment;

import dev.koru.ingest.encoding.RangeSet;
import dev.koru.protocol.wire.StoredReport;
import java.util.HashMap;
import java.util.Map;

/** Recognizes the rows that a forced recovery or a rebuild has stored twice. Not thread-safe. */
final class DuplicateFilter {
    /** A posted incident has its key's hash as the boot id. A gap does not hide the reports that another generation has. */
    private record Source(String robotName, long bootId, boolean gap) {}

    private final Map<Source, RangeSet> seenSequences = new HashMap<>();

    /** Records {@code row}, and returns true if it is new. */
    boolean addRow(StoredReport row) {
        RangeSet sequences = seenSequences.computeIfAbsent(
                new Source(row.getRobotName(), row.getBootId(), row.getGapReportCount() > 0), absent -> new RangeSet());
        boolean isNew = !sequences.overlapsRange(row.getSequence(), row.getSequence());
        sequences.addRange(row.getSequence(), row.getSequence() + Math.max(0, row.getGapReportCount() - 1));
        return isNew;
    }
}
