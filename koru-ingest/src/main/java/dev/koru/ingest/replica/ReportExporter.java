package dev.koru.ingest.replica;

import com.google.protobuf.ByteString;
import dev.koru.cluster.ClusterView;
import dev.koru.ingest.proto.PartitionEntry;
import dev.koru.ingest.segment.BlockingWorker;
import dev.koru.ingest.segment.CohortResolver;
import dev.koru.ingest.segment.PageReader;
import dev.koru.ingest.segment.PageReader.Cursor;
import dev.koru.ingest.segment.ReportFilter;
import dev.koru.ingest.segment.SegmentScanner;
import dev.koru.ingest.segment.SegmentStore;
import dev.koru.ingest.segment.SumsStore;
import dev.koru.ingest.state.PartitionQueries;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.ReportQuery;
import dev.koru.protocol.wire.StoredReportPage;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/**
 * Answers report queries on the leader. The first page seals the open segment, so an export reads immutable files,
 * includes every report that was acknowledged before it began, and can continue on another leader.
 */
final class ReportExporter {
    private static final int MAX_CONCURRENT_PAGES = 4;
    private static final int TOKEN_BYTES = 4 * Long.BYTES;

    private final PartitionLog log;
    private final SegmentStore store;
    private final SumsStore sums;
    private final SegmentFetcher fetcher;
    private final BlockingWorker worker;
    private final ControllerLink controllers;
    private final SegmentScanner scanner = new SegmentScanner();

    private int activePageCount;

    ReportExporter(
            PartitionLog log,
            SegmentStore store,
            SumsStore sums,
            SegmentFetcher fetcher,
            BlockingWorker worker,
            ControllerLink controllers) {
        this.controllers = controllers;
        this.log = log;
        this.store = store;
        this.sums = sums;
        this.fetcher = fetcher;
        this.worker = worker;
    }

    /** Returns a serialized {@link StoredReportPage}. Throws {@link IllegalArgumentException} if {@code query} is invalid. */
    CompletableFuture<ByteString> readPage(ReportQuery query) {
        SegmentScanner.checkLimit(query.getLimit());
        if (activePageCount >= MAX_CONCURRENT_PAGES) {
            return Responses.deferRequest(activePageCount + " report queries are in progress");
        }
        CompletableFuture<Cursor> cursor = findCursor(query);
        activePageCount++;
        return cursor.thenCompose(position -> readPageAt(query, position))
                .whenComplete((page, failure) -> activePageCount--);
    }

    private CompletableFuture<Cursor> findCursor(ReportQuery query) {
        ByteString token = query.getPageToken();
        long generation = log.getGroup().getStatus().generation();
        if (token.isEmpty()) {
            // Once this entry is applied, so is every report whose arrival time precedes the query.
            return log.proposeEntry(PartitionEntry.newBuilder())
                    .thenCompose(applied -> log.getState()
                                    .hasUnsealedArrivalBefore(
                                            ReportFilter.fromQuery(query).toEpochMillis())
                            ? CompletableFuture.allOf(log.proposeSeal())
                            : CompletableFuture.allOf())
                    .thenApply(result ->
                            new Cursor(generation, 0, 0, store.getCatalog().nextSegmentNumber()));
        }
        Cursor cursor = parseToken(token);
        if (cursor.generation() != generation) {
            throw new IllegalArgumentException("page_token is from generation " + cursor.generation()
                    + " of the partition, expected " + generation);
        }
        // The catalog of a deposed leader can end before the cursor, which would look like the end of the export.
        return log.getGroup().confirmLeadership().thenApply(position -> cursor);
    }

    private CompletableFuture<ByteString> readPageAt(ReportQuery query, Cursor cursor) {
        PageReader reader = new PageReader(query, cursor, store, sums, scanner, captureCohortResolver());
        return worker.submitTask(() -> reader.readLocalSegments(worker.eventLoop()::getTimeMillis))
                .thenCompose(unavailable -> unavailable.isEmpty()
                        ? worker.submitTask(() -> finishPage(reader))
                        : fetcher.readSegment(unavailable.get())
                                .thenCompose(file -> worker.submitTask(() -> {
                                    reader.addFetchedSegment(unavailable.get(), file);
                                    return finishPage(reader);
                                })));
    }

    private static ByteString finishPage(PageReader reader) {
        return reader.finishPage()
                .setNextPageToken(
                        reader.findNextCursor().map(ReportExporter::createToken).orElse(ByteString.EMPTY))
                .build()
                .toByteString();
    }

    private static Cursor parseToken(ByteString token) {
        if (token.size() != TOKEN_BYTES) {
            throw new IllegalArgumentException("page_token has " + token.size() + " bytes, expected " + TOKEN_BYTES);
        }
        ByteBuffer buffer = token.asReadOnlyByteBuffer();
        Cursor cursor = new Cursor(buffer.getLong(), buffer.getLong(), buffer.getLong(), buffer.getLong());
        HealthReport.checkRange("the offset in page_token", cursor.offset(), Integer.MAX_VALUE);
        return cursor;
    }

    private static ByteString createToken(Cursor cursor) {
        return ByteString.copyFrom(ByteBuffer.allocate(TOKEN_BYTES)
                .putLong(cursor.generation())
                .putLong(cursor.segmentNumber())
                .putLong(cursor.offset())
                .putLong(cursor.endSegmentNumber())
                .array());
    }

    private CohortResolver captureCohortResolver() {
        PartitionQueries state = log.getState();
        FleetTable fleet = controllers
                .findView()
                .filter(view -> view.stamp().getGeneration()
                        == state.getConfiguration().getStamp().getGeneration())
                .map(ClusterView::fleet)
                .orElse(FleetTable.getDefaultInstance());
        return state.getRobots().captureCohortResolver(fleet);
    }
}
