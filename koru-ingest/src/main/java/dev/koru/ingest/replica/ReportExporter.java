package dev.koru.ingest.replica;

import com.google.protobuf.ByteString;
import dev.koru.cluster.ClusterView;
import dev.koru.ingest.proto.PartitionEntry;
import dev.koru.ingest.segment.BlockingWorker;
import dev.koru.ingest.segment.CohortResolver;
import dev.koru.ingest.segment.ReportFilter;
import dev.koru.ingest.segment.SegmentId;
import dev.koru.ingest.segment.SegmentScanner;
import dev.koru.ingest.segment.SegmentStore;
import dev.koru.ingest.segment.SegmentSummer;
import dev.koru.ingest.state.PartitionQueries;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.ReportQuery;
import dev.koru.protocol.wire.StoredReport;
import dev.koru.protocol.wire.StoredReportPage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/**
 * Answers report queries on the leader. The first page seals the open segment, so an export reads immutable files,
 * includes every report that was acknowledged before it began, and can continue on another leader.
 */
final class ReportExporter {
    private static final int MAX_CONCURRENT_PAGES = 4;
    /** Under a second of work, so that the pages of all concurrent queries end within the controllers' timeout. */
    private static final long MAX_SUMMED_READING_COUNT = 4_000_000;

    private final PartitionLog log;
    private final SegmentStore store;
    private final SegmentFetcher fetcher;
    private final BlockingWorker worker;
    private final ControllerLink controllers;
    private final SegmentScanner scanner = new SegmentScanner();

    private int activePageCount;

    /** Fills a page from a segment file on the worker. Returns the next offset, or empty at the end of the file. */
    @FunctionalInterface
    private interface PageReader {
        OptionalLong readPage(byte[] file, StoredReportPage.Builder page) throws IOException;
    }

    /** The position of an export: {@code offset} reports of segment {@code segmentNumber} were scanned. */
    private record Cursor(long generation, long segmentNumber, long offset, long endSegmentNumber) {
        private static final int SIZE_BYTES = 4 * Long.BYTES;

        static Cursor parseToken(ByteString token) {
            if (token.size() != SIZE_BYTES) {
                throw new IllegalArgumentException("page_token has " + token.size() + " bytes, expected " + SIZE_BYTES);
            }
            ByteBuffer buffer = token.asReadOnlyByteBuffer();
            Cursor cursor = new Cursor(buffer.getLong(), buffer.getLong(), buffer.getLong(), buffer.getLong());
            HealthReport.checkRange("the offset in page_token", cursor.offset(), Integer.MAX_VALUE);
            return cursor;
        }

        /** Returns the token of another position in this export, or the empty token if that is its end. */
        ByteString createToken(long nextSegmentNumber, long nextOffset) {
            if (nextSegmentNumber >= endSegmentNumber) {
                return ByteString.EMPTY;
            }
            return ByteString.copyFrom(ByteBuffer.allocate(SIZE_BYTES)
                    .putLong(generation)
                    .putLong(nextSegmentNumber)
                    .putLong(nextOffset)
                    .putLong(endSegmentNumber)
                    .array());
        }
    }

    ReportExporter(
            PartitionLog log,
            SegmentStore store,
            SegmentFetcher fetcher,
            BlockingWorker worker,
            ControllerLink controllers) {
        this.controllers = controllers;
        this.log = log;
        this.store = store;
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
        Cursor cursor = Cursor.parseToken(token);
        if (cursor.generation() != generation) {
            throw new IllegalArgumentException("page_token is from generation " + cursor.generation()
                    + " of the partition, expected " + generation);
        }
        // The catalog of a deposed leader can end before the cursor, which would look like the end of the export.
        return log.getGroup().confirmLeadership().thenApply(position -> cursor);
    }

    private CompletableFuture<ByteString> readPageAt(ReportQuery query, Cursor cursor) {
        ReportFilter filter = ReportFilter.fromQuery(query);
        Optional<SegmentId> next = store.getCatalog()
                .findNextSegment(cursor.segmentNumber(), filter.fromEpochMillis(), filter.toEpochMillis());
        if (next.isEmpty() || next.get().number() >= cursor.endSegmentNumber()) {
            return CompletableFuture.completedFuture(ByteString.EMPTY);
        }
        SegmentId id = next.get();
        long offset = id.number() == cursor.segmentNumber() ? cursor.offset() : 0;
        SegmentScanner.Position start = new SegmentScanner.Position(id, filter, offset);
        PageReader reader = query.getSummed() ? createSumReader(start, query) : createReportReader(start, query);
        return fetcher.readSegment(id)
                .thenCompose(content -> worker.submitTask(() -> {
                    StoredReportPage.Builder page = StoredReportPage.newBuilder()
                            .setHasCohorts(query.getIncludeCohorts())
                            .setNextPageToken(cursor.createToken(id.number() + 1, 0));
                    if (content.isEmpty()) {
                        page.setLostSegmentCount(1);
                    } else {
                        reader.readPage(content.get(), page)
                                .ifPresent(nextOffset ->
                                        page.setNextPageToken(cursor.createToken(id.number(), nextOffset)));
                    }
                    return page.build().toByteString();
                }));
    }

    private PageReader createReportReader(SegmentScanner.Position start, ReportQuery query) {
        UnaryOperator<StoredReport> completer =
                query.getIncludeCohorts() ? captureCohortResolver()::addCohort : UnaryOperator.identity();
        return (file, page) ->
                scanner.scanSegment(start, file, query.getLimit(), report -> page.addReports(completer.apply(report)));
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

    private PageReader createSumReader(SegmentScanner.Position start, ReportQuery query) {
        SegmentSummer summer = new SegmentSummer(captureCohortResolver(), query.getBoundaryEpochMillisList());
        return (file, page) -> {
            OptionalLong nextOffset = scanner.sumSegment(start, file, MAX_SUMMED_READING_COUNT, summer);
            page.addAllSums(summer.listSums());
            return nextOffset;
        };
    }
}
