package dev.koru.ingest.segment;

import dev.koru.protocol.wire.ReportQuery;
import dev.koru.protocol.wire.StoredReport;
import dev.koru.protocol.wire.StoredReportPage;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/**
 * Fills one page of a report query from as many consecutive segments as fit. Create it on the partition's event loop, and then use
 * it on the worker that owns the scanner.
 */
public final class PageReader {
    /** Bounds the time for which a page occupies the event loop that sends it. */
    private static final int MAX_REPORT_BYTES = 2 << 20;

    private static final int MAX_SUM_COUNT = 10_000;

    /** No further segment is started after this, so that the pages of all concurrent queries end within the controllers' timeout. */
    static final long MAX_DURATION_MILLIS = 500;

    private final ReportQuery query;
    private final ReportFilter filter;
    private final SegmentCatalog catalog;
    private final List<Long> unwrittenNumbers;
    private final SegmentFiles files;
    private final SumsStore storedSums;
    private final SegmentScanner scanner;
    private final CohortResolver cohorts;
    private final SegmentSummer summer;
    private final StoredReportPage.Builder page = StoredReportPage.newBuilder();
    private Cursor cursor;
    private int reportBytes;

    /**
     * The position of a query: {@code offset} matches of segment {@code segmentNumber} were read.
     *
     * @param generation that of the partition's log
     */
    public record Cursor(long generation, long segmentNumber, long offset, long endSegmentNumber) {
        Cursor moveTo(long nextSegmentNumber, long nextOffset) {
            return new Cursor(generation, nextSegmentNumber, nextOffset, endSegmentNumber);
        }
    }

    public PageReader(
            ReportQuery query,
            Cursor start,
            SegmentStore store,
            SumsStore storedSums,
            SegmentScanner scanner,
            CohortResolver cohorts) {
        this.query = query;
        this.storedSums = storedSums;
        this.scanner = scanner;
        this.cohorts = cohorts;
        cursor = start;
        filter = ReportFilter.fromQuery(query);
        catalog = store.getCatalog();
        unwrittenNumbers = store.listUnwrittenNumbers();
        files = store.getFiles();
        summer = new SegmentSummer(cohorts, filter, query.getBoundaryEpochMillisList());
    }

    /** Reads local files until the page is complete, or until one is unavailable. In that case it returns that segment. */
    public Optional<SegmentId> readLocalSegments(LongSupplier clockMillis) {
        long deadlineMillis = clockMillis.getAsLong() + MAX_DURATION_MILLIS;
        Optional<SegmentId> next = findNextSegment();
        while (next.isPresent()) {
            try {
                if (!addStoredSums(next.get())) {
                    addSegment(next.get(), this::readLocalContent);
                }
            } catch (IOException unavailable) {
                return next;
            }
            next = findNextSegment().filter(id -> hasRoom() && clockMillis.getAsLong() < deadlineMillis);
        }
        return Optional.empty();
    }

    /** Adds the segment that {@link #readLocalSegments} has returned. {@code file} is empty if no replica has it. */
    public void addFetchedSegment(SegmentId id, Optional<byte[]> file) throws IOException {
        if (file.isPresent()) {
            addSegment(id, (ignored, selection) -> SegmentFormat.parseFile(file.get(), selection));
        } else {
            page.setLostSegmentCount(1);
            cursor = cursor.moveTo(id.number() + 1, 0);
        }
    }

    /** Returns the position of the next page, or empty if this is the last. */
    public Optional<Cursor> findNextCursor() {
        return findNextSegment().map(id -> cursor);
    }

    /** Returns the page without its token. Call it once. */
    public StoredReportPage.Builder finishPage() {
        return page.setHasCohorts(query.getIncludeCohorts()).addAllSums(summer.listSums());
    }

    private Optional<SegmentId> findNextSegment() {
        return catalog.findNextSegment(cursor.segmentNumber(), filter.fromEpochMillis(), filter.toEpochMillis())
                .filter(id -> id.number() < cursor.endSegmentNumber());
    }

    private long getOffset(SegmentId id) {
        return id.number() == cursor.segmentNumber() ? cursor.offset() : 0;
    }

    private boolean hasRoom() {
        return page.getReportsCount() < query.getLimit()
                && reportBytes < MAX_REPORT_BYTES
                && summer.countSums() < MAX_SUM_COUNT;
    }

    /** Returns false if the segment {@code id} must be decoded instead. */
    private boolean addStoredSums(SegmentId id) {
        SumsId sumsId = storedSums.findSums(id, cursor.generation()).orElse(null);
        if (!query.getSummed()
                || sumsId == null
                || getOffset(id) > 0
                || sumsId.endNumber() > cursor.endSegmentNumber()) {
            return false;
        }
        Optional<RobotSums> sums = storedSums.readSums(sumsId);
        try {
            if (sums.isEmpty() || !summer.addStoredSums(sums.get(), sumsId.listSegments(), this::readLocalContent)) {
                return false;
            }
        } catch (IOException unavailable) {
            // The page reaches that segment by itself, and fetches it then.
            return false;
        }
        cursor = cursor.moveTo(sumsId.endNumber(), 0);
        return true;
    }

    private void addSegment(SegmentId id, SegmentSource source) throws IOException {
        OptionalLong nextOffset = OptionalLong.empty();
        if (query.getSummed()) {
            summer.addSegment(source.readContent(id, filter), getOffset(id));
        } else {
            nextOffset = scanner.scanSegment(
                    new SegmentScanner.Position(id, filter, getOffset(id)), source, this::addReport);
        }
        cursor = nextOffset.isPresent()
                ? cursor.moveTo(id.number(), nextOffset.getAsLong())
                : cursor.moveTo(id.number() + 1, 0);
    }

    private boolean addReport(StoredReport report) {
        StoredReport completed = query.getIncludeCohorts() ? cohorts.addCohort(report) : report;
        page.addReports(completed);
        reportBytes += completed.getSerializedSize();
        return hasRoom();
    }

    private SegmentContent readLocalContent(SegmentId id, ReportFilter selection) throws IOException {
        if (unwrittenNumbers.contains(id.number())) {
            throw new IOException("segment " + id + " is not written yet");
        }
        return files.readContent(id, selection);
    }
}
