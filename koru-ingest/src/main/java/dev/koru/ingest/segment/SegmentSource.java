package dev.koru.ingest.segment;

import java.io.IOException;

/** Reads the parts of a segment that can match a filter. It blocks. */
@FunctionalInterface
interface SegmentSource {
    SegmentContent readContent(SegmentId id, ReportFilter filter) throws IOException;
}
