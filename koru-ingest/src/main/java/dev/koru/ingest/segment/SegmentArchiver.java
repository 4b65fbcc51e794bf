package dev.koru.ingest.segment;

import dev.koru.runtime.DamagedObjectException;
import dev.koru.runtime.Futures;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies a replica's segments to an archive, oldest first, and never deletes there. Call it on the partition's event loop. */
public final class SegmentArchiver {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentArchiver.class);
    private static final long RETRY_DELAY_MILLIS = 30_000;
    /** An unreachable network file system blocks instead of failing. */
    private static final long STALL_TIMEOUT_MILLIS = 60_000;

    /** What must hold for a segment to count as archived. */
    private enum Check {
        /** Suffices for the files that exist at the start, so that a restart does not read the whole archive. */
        FILE_EXISTS,
        CONTENT_MATCHES
    }

    private final SegmentStore store;
    private final SegmentArchive archive;
    private final BlockingWorker worker;
    private final Map<SegmentId, Check> pendingChecks = new LinkedHashMap<>();
    /** The segments that wait for their deletion, and that were marked as unarchived again for it. */
    private Set<SegmentId> recheckedIds = Set.of();

    private boolean recheckedAll;
    private boolean running;
    private long progressMillis;
    private long nextRunMillis = Long.MIN_VALUE;
    private String problem = "";

    /** {@code store} must be unused so far. {@code worker} must not be its worker, so that a stalled archive delays no local write. */
    public SegmentArchiver(SegmentStore store, SegmentArchive archive, BlockingWorker worker) {
        this.store = store;
        this.archive = archive;
        this.worker = worker;
        store.setFileListeners(
                id -> pendingChecks.putIfAbsent(id, Check.FILE_EXISTS),
                id -> pendingChecks.put(id, Check.CONTENT_MATCHES));
    }

    /**
     * Returns the segments among {@code ids} that may be deleted. The archive can have lost or damaged a file since it was
     * copied, so the first call for a segment starts a new check and omits it.
     */
    public Set<SegmentId> confirmArchived(Set<SegmentId> ids) {
        recheckSegments(ids.stream().filter(id -> !recheckedIds.contains(id)).toList());
        recheckedIds = ids;
        return ids.stream().filter(id -> !pendingChecks.containsKey(id)).collect(Collectors.toSet());
    }

    /** Returns why the last attempt failed or the current one is overdue, or the empty string. */
    public String getProblem() {
        return running && worker.eventLoop().getTimeMillis() - progressMillis > STALL_TIMEOUT_MILLIS
                ? "an operation has not returned for over " + STALL_TIMEOUT_MILLIS / 1000 + " s"
                : problem;
    }

    public boolean hasPendingSegments() {
        return !pendingChecks.isEmpty();
    }

    /** Like {@link #confirmArchived}, for the deletion of the whole replica. */
    public boolean confirmAllArchived() {
        if (!recheckedAll) {
            recheckedAll = true;
            recheckSegments(store.listFileIds());
        }
        return pendingChecks.isEmpty();
    }

    /** Starts to copy the segments that are not archived yet, unless a copy is in progress or failed recently. */
    public void archiveSegments() {
        if (!running && worker.eventLoop().getTimeMillis() >= nextRunMillis) {
            running = true;
            progressMillis = worker.eventLoop().getTimeMillis();
            worker.submitAction(archive.store()::checkAccess).whenComplete((checked, failure) -> {
                problem = failure == null ? "" : describeFailure(failure);
                archiveNextSegment(List.copyOf(pendingChecks.keySet()).iterator(), new HashMap<>());
            });
        }
    }

    private void recheckSegments(Collection<SegmentId> ids) {
        for (SegmentId id : ids) {
            if (pendingChecks.put(id, Check.CONTENT_MATCHES) != Check.CONTENT_MATCHES) {
                nextRunMillis = Long.MIN_VALUE;
            }
        }
    }

    /** {@code listing} belongs to the worker. */
    private void archiveNextSegment(Iterator<SegmentId> ids, Map<String, Set<SegmentId>> listing) {
        progressMillis = worker.eventLoop().getTimeMillis();
        if (!ids.hasNext()) {
            running = false;
            nextRunMillis = progressMillis + RETRY_DELAY_MILLIS;
            return;
        }
        SegmentId id = ids.next();
        Check check = pendingChecks.get(id);
        worker.submitTask(() -> check == Check.FILE_EXISTS && isListed(id, listing))
                .thenCompose(exists -> exists ? CompletableFuture.completedFuture(true) : copySegment(id))
                .whenComplete((archived, failure) -> {
                    if (failure != null) {
                        problem = describeFailure(failure);
                        LOG.warn(
                                "Segment {} of {} cannot be archived, and is retained until it is: {}",
                                id,
                                archive.partitionName(),
                                failure.getMessage());
                    } else if (archived) {
                        pendingChecks.remove(id, check);
                    }
                    archiveNextSegment(failure == null ? ids : Collections.emptyIterator(), listing);
                });
    }

    /** {@code listing} keeps the last directory, so that a restart costs one request for each hour instead of each segment. */
    private boolean isListed(SegmentId id, Map<String, Set<SegmentId>> listing) throws IOException {
        Set<SegmentId> ids = listing.get(id.directoryName());
        if (ids == null) {
            ids = Set.copyOf(archive.listSegments(id.directoryName()));
            listing.clear();
            listing.put(id.directoryName(), ids);
        }
        return ids.contains(id);
    }

    /** The message of a file system's error can be only a path. */
    private static String describeFailure(Throwable failure) {
        Throwable cause = Futures.unwrapFailure(failure);
        return cause instanceof FileSystemException || cause.getMessage() == null
                ? cause.toString()
                : cause.getMessage();
    }

    /** Without an intact local file, the result is true if a peer has archived an intact one. */
    private CompletableFuture<Boolean> copySegment(SegmentId id) {
        return store.readSegment(id)
                .thenCompose(content -> worker.submitTask(() -> {
                    if (content.isEmpty()) {
                        return readIntactCopy(id).isPresent();
                    }
                    writeUnlessArchived(id, content.get());
                    return true;
                }));
    }

    /** A forced recovery can commit entries that the lost majority had replaced, and so seal other rows under the same id. */
    private void writeUnlessArchived(SegmentId id, byte[] content) throws IOException {
        Optional<byte[]> archived = readIntactCopy(id);
        if (archived.isEmpty()) {
            archive.writeSegment(id, content);
        } else if (!SegmentReader.haveSameRows(archived.get(), content)) {
            writeUnlessArchived(id.getAlternativeId(), content);
        }
    }

    /** Throws if the store fails, because the copy may then be intact and have other rows. */
    private Optional<byte[]> readIntactCopy(SegmentId id) throws IOException {
        if (!archive.hasSegment(id)) {
            return Optional.empty();
        }
        try {
            return Optional.of(archive.readSegment(id));
        } catch (DamagedObjectException e) {
            LOG.warn("The archived copy of {}/{} is damaged: {}", archive.partitionName(), id, e.getMessage());
            return Optional.empty();
        }
    }
}
