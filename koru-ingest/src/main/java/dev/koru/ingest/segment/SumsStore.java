package dev.koru.ingest.segment;

import dev.koru.ingest.proto.SegmentPeriod;
import dev.koru.runtime.Futures;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's stored hourly sums. It derives them from its own segment files in the background, the newest hour first, so they are
 * not replicated, nothing waits for them, and a query reads the segments of any that are absent. They expire with their directory.
 * Call it on the partition's event loop, unless a method says otherwise.
 */
public final class SumsStore {
    private static final Logger LOG = LoggerFactory.getLogger(SumsStore.class);

    private static final long IDLE_DELAY_MILLIS = 10_000;

    /** The worker pauses this many times as long as it has worked, so that a backlog takes at most a quarter of a core. */
    private static final int PAUSE_FACTOR = 3;

    private final SegmentStore segments;
    private final SegmentFiles files;
    private final BlockingWorker worker;
    private final int segmentsPerFile;
    private final ConcurrentNavigableMap<Long, SumsId> idsByFirstNumber = new ConcurrentSkipListMap<>();
    private final Set<SegmentId> listedPeriods = new HashSet<>();
    private long generation;
    private long nextRunMillis = Long.MIN_VALUE;

    /** {@code worker} must be neither that of {@code segments} nor that of queries. */
    public SumsStore(SegmentStore segments, BlockingWorker worker, int segmentsPerFile) {
        this.segmentsPerFile = segmentsPerFile;
        this.segments = segments;
        files = segments.getFiles();
        this.worker = worker;
    }

    /** Runs about once a second, and starts to write one file if that is due. {@code logGeneration} is 0 while it is unknown. */
    public void runMaintenance(long logGeneration) {
        long startMillis = worker.eventLoop().getTimeMillis();
        if (startMillis < nextRunMillis || logGeneration == 0 || !segments.isListed()) {
            return;
        }
        if (generation != logGeneration) {
            generation = logGeneration;
            idsByFirstNumber.clear();
            listedPeriods.clear();
        }
        long firstNumber = segments.getCatalog().getFirstSegmentNumber();
        idsByFirstNumber.headMap(firstNumber).clear();
        listedPeriods.removeIf(id -> id.number() < firstNumber);
        nextRunMillis = Long.MAX_VALUE;
        listNewPeriods().thenCompose(listed -> writeNextFile()).whenComplete((written, failure) -> {
            if (failure != null) {
                LOG.warn(
                        "Hourly sums of {} cannot be stored, so queries read the segments: {}",
                        files.getPartitionName(),
                        Futures.unwrapFailure(failure).getMessage());
            }
            long nowMillis = worker.eventLoop().getTimeMillis();
            nextRunMillis = nowMillis
                    + (failure == null && written ? PAUSE_FACTOR * (nowMillis - startMillis) : IDLE_DELAY_MILLIS);
        });
    }

    /** Returns the sums that start with segment {@code id}. Any thread may call it. */
    Optional<SumsId> findSums(SegmentId id, long logGeneration) {
        return Optional.ofNullable(idsByFirstNumber.get(id.number()))
                .filter(sums -> sums.firstSegment().equals(id) && sums.logGeneration() == logGeneration);
    }

    /** Blocks, on any thread. The result is empty if the file is unreadable, which is then written again. */
    Optional<RobotSums> readSums(SumsId id) {
        try {
            return Optional.of(RobotSums.parseFile(files.readSums(id)));
        } catch (IOException e) {
            LOG.warn("{} of {} will be recomputed: {}", id.getFileName(), files.getPartitionName(), e.getMessage());
            idsByFirstNumber.remove(id.firstSegment().number(), id);
            return Optional.empty();
        }
    }

    /** Finds the files that an earlier process has written. */
    private CompletableFuture<Void> listNewPeriods() {
        long logGeneration = generation;
        List<SegmentId> firstIds = segments.getCatalog().periods().stream()
                .filter(period -> !listedPeriods.contains(SegmentId.createFirstId(period)))
                .map(SegmentId::createFirstId)
                .toList();
        return firstIds.isEmpty()
                ? CompletableFuture.allOf()
                : worker.submitAction(() -> {
                            for (SegmentId firstId : firstIds) {
                                files.listSums(firstId).stream()
                                        .filter(id -> id.logGeneration() == logGeneration)
                                        .forEach(this::addId);
                            }
                        })
                        .thenRun(() -> listedPeriods.addAll(firstIds));
    }

    /** Completes with false if no file is due. */
    private CompletableFuture<Boolean> writeNextFile() {
        List<SegmentPeriod> periods = segments.getCatalog().periods();
        for (int index = periods.size() - 1;
                index >= 0 && segments.getStorageProblem().isEmpty();
                index--) {
            Optional<SumsId> due = findDueRange(periods.get(index), index < periods.size() - 1);
            if (due.isPresent()) {
                return worker.submitTask(() -> writeFile(due.get()))
                        .thenCompose(unreadableId -> unreadableId
                                .map(id -> segments.readSegment(id).thenApply(reported -> false))
                                .orElse(CompletableFuture.completedFuture(true)));
            }
        }
        return CompletableFuture.completedFuture(false);
    }

    /** Returns the first range of written segments that has no sums and cannot grow. */
    private Optional<SumsId> findDueRange(SegmentPeriod period, boolean hasEnded) {
        long periodEnd = period.getFirstSegmentNumber() + period.getSegmentCount();
        for (long number = period.getFirstSegmentNumber(); number < periodEnd; ) {
            Map.Entry<Long, SumsId> next = idsByFirstNumber.ceilingEntry(number);
            if (next != null && next.getKey() == number) {
                number = next.getValue().endNumber();
                continue;
            }
            long maxEnd = Math.min(number + segmentsPerFile, next == null ? Long.MAX_VALUE : next.getKey());
            SumsId range = new SumsId(
                    SegmentId.createFirstId(period).withNumber(number), Math.min(maxEnd, periodEnd), generation);
            if ((hasEnded || maxEnd <= periodEnd)
                    && range.listSegments().stream().allMatch(segments::isWritten)) {
                return Optional.of(range);
            }
            number = range.endNumber();
        }
        return Optional.empty();
    }

    /** Sums a prefix of {@code range} on the worker. Returns the segment that was unreadable, if that prevented it. */
    private Optional<SegmentId> writeFile(SumsId range) throws IOException {
        RobotSumsBuilder builder = new RobotSumsBuilder();
        long endNumber = range.firstSegment().number();
        for (; endNumber < range.endNumber() && !builder.isFull(); endNumber++) {
            SegmentId segment = range.firstSegment().withNumber(endNumber);
            try {
                builder.addSegment(files.readContent(segment, ReportFilter.ALL));
            } catch (IOException e) {
                return Optional.of(segment);
            }
        }
        SumsId id = new SumsId(range.firstSegment(), endNumber, range.logGeneration());
        files.writeSums(id, builder.encodeFile());
        addId(id);
        return Optional.empty();
    }

    private void addId(SumsId id) {
        idsByFirstNumber.put(id.firstSegment().number(), id);
    }
}
