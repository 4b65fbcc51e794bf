package dev.koru.ingest.segment;

import dev.koru.ingest.proto.SegmentRows;
import dev.koru.ingest.proto.UnwrittenSegment;
import dev.koru.runtime.Futures;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's segment files: writes sealed segments, tracks which are present, verifies them in the background, and
 * deletes expired ones. Call it on the partition's event loop; futures complete there.
 */
public final class SegmentStore implements SegmentSink {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentStore.class);
    /** More unwritten segments than this are a storage problem. */
    private static final int MAX_PENDING_SEGMENTS = 2;

    private static final long SCRUB_PERIOD_MILLIS = 10_000;

    /** Supplies files that another replica has encoded. */
    @FunctionalInterface
    public interface PeerSource {
        /** The future completes within a timeout, on the event loop. It is empty if this replica must encode the file. */
        CompletableFuture<Optional<byte[]>> fetchCopy(SegmentId id);
    }

    private final SegmentFiles files;
    private final BlockingWorker worker;
    private final long reservedBytes;
    private final PeerSource peerSource;
    private final Deque<PendingSegment> pendingSegments = new ArrayDeque<>();
    private final SegmentIndex index = new SegmentIndex();

    /** Files that are not in the index because a read failed. The failure can be transient, so they are retried in turn. */
    private final Deque<SegmentId> unreadableIds = new ArrayDeque<>();

    private SegmentCatalog catalog = SegmentCatalog.EMPTY;
    private @Nullable SegmentCoverage coverage;
    private Consumer<SegmentId> listingListener = id -> {};
    private Consumer<SegmentId> writeListener = id -> {};
    private Optional<SegmentId> lastScrubbedId = Optional.empty();
    private long nextScrubMillis = Long.MIN_VALUE;
    private long freeBytes = Long.MAX_VALUE;
    private boolean listed;
    private boolean writing;
    private boolean maintaining;
    private String writeFailure = "";

    public SegmentStore(SegmentFiles files, BlockingWorker worker, long reservedBytes, PeerSource peerSource) {
        this.peerSource = peerSource;
        this.files = files;
        this.worker = worker;
        this.reservedBytes = reservedBytes;
    }

    @Override
    public void addSegment(SegmentId id, SegmentRows rows) {
        if (findPendingSegment(id).isEmpty()) {
            pendingSegments.add(new PendingSegment(id, rows));
        }
        writeNextSegment();
    }

    @Override
    public void setCatalog(SegmentCatalog catalog) {
        this.catalog = catalog;
        coverage = null;
    }

    @Override
    public BlockingWorker.Task<List<UnwrittenSegment>> capturePendingWrites() {
        List<PendingSegment> captured = List.copyOf(pendingSegments);
        if (isBelowReserve()) {
            return () -> captured.stream().map(PendingSegment::toUnwritten).toList();
        }
        return () -> {
            List<UnwrittenSegment> unwritten = new ArrayList<>();
            for (PendingSegment segment : captured) {
                try {
                    segment.writeOnce(files, Optional.empty());
                } catch (IOException e) {
                    // writeNextSegment retries it, and reports the failure.
                    unwritten.add(segment.toUnwritten());
                }
            }
            return unwritten;
        };
    }

    public SegmentCatalog getCatalog() {
        return catalog;
    }

    /** Also finds files outside the catalog, which lags behind the disk while the replica catches up. */
    public Optional<SegmentId> findStoredSegment(long number, long generation) {
        return Stream.concat(
                        pendingSegments.stream().map(PendingSegment::getId),
                        index.listSegments(number, number + 1).stream())
                .filter(id -> id.number() == number && id.generation() == generation)
                .findFirst();
    }

    /** Returns the verified file, or empty if this replica has no intact copy. */
    public CompletableFuture<Optional<byte[]>> readSegment(SegmentId id) {
        Optional<PendingSegment> pending = findPendingSegment(id);
        return worker.submitTask(
                        () -> Optional.of(pending.isPresent() ? pending.get().readFile(files) : files.readSegment(id)))
                .exceptionally(failure -> {
                    if (index.removeSegment(id)) {
                        unreadableIds.add(id);
                        LOG.warn(
                                "Segment {} of {} will be fetched from a peer: {}",
                                id,
                                files.getPartitionName(),
                                failure.getMessage());
                        coverage = null;
                    }
                    return Optional.empty();
                });
    }

    /** Verifies and durably stores a copy from a peer. */
    public CompletableFuture<Void> storeCopy(SegmentId id, byte[] content) {
        return worker.submitAction(() -> files.writeSegment(id, content))
                .thenRun(() -> recordStored(id, content.length));
    }

    /** Files beyond the catalog count as stored unless they are from an earlier generation than {@code generation}. */
    public SegmentCoverage getCoverage(long generation) {
        if (coverage == null || coverage.generation() != generation) {
            coverage = SegmentCoverage.compute(generation, catalog, index, pendingSegments);
        }
        return coverage;
    }

    /** Returns true once the files that existed at the start are known. Until then they count as missing. */
    public boolean isListed() {
        return listed;
    }

    public boolean hasFiles() {
        return !index.listSegments(0, Long.MAX_VALUE).isEmpty() || !unreadableIds.isEmpty();
    }

    SegmentFiles getFiles() {
        return files;
    }

    /** Returns whether the segment has a file that is not known to be unreadable, and that is not about to be replaced. */
    boolean isWritten(SegmentId id) {
        return index.listSegments(id.number(), id.number() + 1).contains(id)
                && findPendingSegment(id).isEmpty();
    }

    /** Returns the segments that have a file, readable or not. */
    List<SegmentId> listFileIds() {
        return Stream.concat(index.listSegments(0, Long.MAX_VALUE).stream(), unreadableIds.stream())
                .toList();
    }

    /** Returns why this replica cannot store more reports, or the empty string. */
    public String getStorageProblem() {
        if (isBelowReserve()) {
            return "free disk space is " + (freeBytes >> 20) + " MiB, below the reserve of " + (reservedBytes >> 20)
                    + " MiB";
        }
        if (writeFailure.isEmpty() && pendingSegments.size() > MAX_PENDING_SEGMENTS) {
            return pendingSegments.size() + " sealed segments are waiting for the disk";
        }
        return writeFailure;
    }

    /** Runs about once a second. Of the expired segments, only those that {@code selectDeletable} returns are deleted. */
    public void runMaintenance(UnaryOperator<Set<SegmentId>> selectDeletable) {
        writeNextSegment();
        if (maintaining) {
            return;
        }
        maintaining = true;
        CompletableFuture.allOf(
                        // Reads precede the deletion, so that they do not change the index while it runs.
                        scrubSegments()
                                .thenCompose(
                                        scrubbed -> listed ? deleteExpiredDirectory(selectDeletable) : listFiles()),
                        worker.submitTask(files::getFreeBytes).thenAccept(bytes -> freeBytes = bytes))
                .whenComplete((result, failure) -> {
                    maintaining = false;
                    if (failure != null) {
                        LOG.warn(
                                "Maintenance of the segments of {} failed: {}",
                                files.getPartitionName(),
                                failure.getMessage());
                    }
                });
    }

    public List<Long> listUnwrittenNumbers() {
        return pendingSegments.stream().map(segment -> segment.getId().number()).toList();
    }

    /**
     * During a storage problem, discards the unwritten segments that {@code isStoredElsewhere} accepts. They then count as
     * missing. The newest one stays, because only a write can show that a failure has ended.
     */
    public void skipSegments(Predicate<SegmentId> isStoredElsewhere) {
        List<PendingSegment> skipped = pendingSegments.stream()
                .limit(getStorageProblem().isEmpty() ? 0 : Math.max(0, pendingSegments.size() - 1))
                .skip(writing ? 1 : 0)
                .filter(segment -> isStoredElsewhere.test(segment.getId()))
                .toList();
        if (pendingSegments.removeAll(skipped)) {
            coverage = null;
        }
    }

    public CompletableFuture<?> deleteAll() {
        pendingSegments.clear();
        return worker.submitAction(files::deleteAll);
    }

    /** {@code onListed} receives each file that is found at the start, and {@code onWritten} each that is written or repaired. */
    void setFileListeners(Consumer<SegmentId> onListed, Consumer<SegmentId> onWritten) {
        listingListener = onListed;
        writeListener = onWritten;
    }

    private boolean isBelowReserve() {
        return freeBytes < reservedBytes;
    }

    private Optional<PendingSegment> findPendingSegment(SegmentId id) {
        return pendingSegments.stream()
                .filter(segment -> segment.getId().equals(id))
                .findFirst();
    }

    private void writeNextSegment() {
        PendingSegment segment = pendingSegments.peek();
        if (writing || segment == null || isBelowReserve()) {
            return;
        }
        writing = true;
        // A replica that is behind, or whose last write failed, does not depend on a peer.
        CompletableFuture<Optional<byte[]>> peerCopy = pendingSegments.size() == 1 && writeFailure.isEmpty()
                ? peerSource.fetchCopy(segment.getId())
                : CompletableFuture.completedFuture(Optional.empty());
        peerCopy.thenCompose(copy -> pendingSegments.contains(segment)
                        ? worker.submitTask(() -> segment.writeOnce(files, copy))
                        : CompletableFuture.failedFuture(new IOException("the replica was deleted")))
                .whenComplete((sizeBytes, failure) -> {
                    writing = false;
                    writeFailure = failure == null
                            ? ""
                            : "segment " + segment.getId() + " cannot be written: "
                                    + Futures.unwrapFailure(failure).getMessage();
                    if (failure == null) {
                        pendingSegments.remove(segment);
                        recordStored(segment.getId(), sizeBytes);
                        writeNextSegment();
                    }
                });
    }

    private void recordStored(SegmentId id, long sizeBytes) {
        addToIndex(id, sizeBytes);
        writeListener.accept(id);
    }

    private void addToIndex(SegmentId id, long sizeBytes) {
        index.addSegment(id, sizeBytes);
        unreadableIds.remove(id);
        coverage = null;
    }

    private CompletableFuture<Void> listFiles() {
        return worker.submitTask(files::listDirectories).thenCompose(names -> listNextDirectory(names.iterator()));
    }

    /** Uses one task per directory, so that neither segment writes nor summaries wait for the whole listing. */
    private CompletableFuture<Void> listNextDirectory(Iterator<String> directoryNames) {
        if (!directoryNames.hasNext()) {
            listed = true;
            return CompletableFuture.allOf();
        }
        String directoryName = directoryNames.next();
        return worker.submitTask(() -> files.listSegments(directoryName)).thenCompose(sizes -> {
            sizes.forEach((id, size) -> size.ifPresentOrElse(sizeBytes -> addToIndex(id, sizeBytes), () -> {
                LOG.warn("Segment {} of {} cannot be opened", id, files.getPartitionName());
                unreadableIds.add(id);
            }));
            sizes.keySet().forEach(listingListener);
            return listNextDirectory(directoryNames);
        });
    }

    private CompletableFuture<Void> deleteExpiredDirectory(UnaryOperator<Set<SegmentId>> selectDeletable) {
        SegmentId oldest = index.findOldestSegment(catalog::isExpired)
                .or(() -> unreadableIds.stream()
                        .filter(catalog::isExpired)
                        .min(Comparator.comparingLong(SegmentId::number)))
                .orElse(null);
        if (oldest == null) {
            return CompletableFuture.allOf();
        }
        Predicate<SegmentId> isInDirectory = id -> id.directoryName().equals(oldest.directoryName());
        List<SegmentId> readableIds = index.listDirectory(oldest);
        Set<SegmentId> expiredIds = new LinkedHashSet<>(readableIds);
        unreadableIds.stream().filter(isInDirectory).forEach(expiredIds::add);
        Set<SegmentId> deletableIds = selectDeletable.apply(expiredIds);
        if (deletableIds.isEmpty() || !deletableIds.containsAll(readableIds)) {
            return CompletableFuture.allOf();
        }
        unreadableIds.removeIf(deletableIds::contains);
        BlockingWorker.Action deletion = unreadableIds.stream().anyMatch(isInDirectory)
                ? () -> files.deleteSegments(readableIds)
                : () -> files.deleteDirectory(oldest.directoryName());
        return worker.submitAction(deletion).thenRun(() -> {
            LOG.info("Deleted the expired segments in {}/{}", files.getPartitionName(), oldest.directoryName());
            index.removeDirectory(oldest);
            coverage = null;
        });
    }

    /** Verifies one checksum per period, from the newest segment to the oldest, and retries unreadable files until one fails. */
    private CompletableFuture<Void> scrubSegments() {
        long nowMillis = worker.eventLoop().getTimeMillis();
        if (nowMillis < nextScrubMillis) {
            return CompletableFuture.allOf();
        }
        nextScrubMillis = nowMillis + SCRUB_PERIOD_MILLIS;
        lastScrubbedId = index.findPreviousSegment(lastScrubbedId);
        return CompletableFuture.allOf(
                retryUnreadableSegment(),
                lastScrubbedId.isEmpty() ? CompletableFuture.allOf() : readSegment(lastScrubbedId.get()));
    }

    private CompletableFuture<Void> retryUnreadableSegment() {
        SegmentId id = unreadableIds.poll();
        if (id == null) {
            return CompletableFuture.allOf();
        }
        unreadableIds.add(id);
        return readSegment(id).thenCompose(content -> {
            content.ifPresent(file -> recordStored(id, file.length));
            return content.isPresent() ? retryUnreadableSegment() : CompletableFuture.allOf();
        });
    }
}
