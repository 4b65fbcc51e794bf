package dev.koru.ingest.segment;

import dev.koru.ingest.proto.SegmentColumns;
import java.util.List;

/**
 * The verified parts of a segment file that can match some filter.
 *
 * @param shared has the times, the metric names and the component models of the whole segment
 * @param chunks the columns of consecutive streams, in file order
 */
record SegmentContent(SegmentColumns shared, List<SegmentColumns> chunks) {}
