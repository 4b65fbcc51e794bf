package dev.koru.ingest.segment;

import dev.koru.runtime.Futures;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies a replica's segments to an archive, oldest first, and never deletes there. Call it on the partition's event loop. */
public final class SegmentArchiver {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentArchiver.class);
    private static final long RETRY_DELAY_MILLIS = 30_000;

    private final SegmentStore store;
    private final SegmentFiles archive;
    private final BlockingWorker worker;
    private final Set<SegmentId> unarchivedIds = new LinkedHashSet<>();
    private long nextRunMillis = Long.MIN_VALUE;
    private String problem = "";

    /** {@code store} must be unused so far. {@code worker} must not be its worker, so that a stalled archive delays no local write. */
    public SegmentArchiver(SegmentStore store, SegmentFiles archive, BlockingWorker worker) {
        this.store = store;
        this.archive = archive;
        this.worker = worker;
        store.setFileListener(unarchivedIds::add);
    }

    public boolean isArchived(SegmentId id) {
        return !unarchivedIds.contains(id);
    }

    /** Returns why the last attempt failed, or the empty string. */
    public String getProblem() {
        return problem;
    }

    public boolean hasArchivedAll() {
        return unarchivedIds.isEmpty();
    }

    /** Starts to copy the segments that are not archived yet, unless a copy is in progress or failed recently. */
    public void archiveSegments() {
        if (worker.eventLoop().getTimeMillis() >= nextRunMillis) {
            nextRunMillis = Long.MAX_VALUE;
            worker.submitTask(archive::getFreeBytes).whenComplete((freeBytes, failure) -> {
                problem = failure == null ? "" : failure.toString();
                archiveNextSegment(List.copyOf(unarchivedIds).iterator());
            });
        }
    }

    private void archiveNextSegment(Iterator<SegmentId> ids) {
        if (!ids.hasNext()) {
            nextRunMillis = worker.eventLoop().getTimeMillis() + RETRY_DELAY_MILLIS;
            return;
        }
        SegmentId id = ids.next();
        worker.submitTask(() -> archive.hasSegment(id))
                .thenCompose(exists -> exists ? CompletableFuture.completedFuture(true) : copySegment(id))
                .whenComplete((archived, failure) -> {
                    if (failure != null) {
                        problem = Futures.unwrapFailure(failure).toString();
                        LOG.warn(
                                "Segment {} of {} cannot be archived, and is retained until it is: {}",
                                id,
                                archive.getPartitionName(),
                                failure.getMessage());
                    } else if (archived) {
                        unarchivedIds.remove(id);
                    }
                    archiveNextSegment(failure == null ? ids : Collections.emptyIterator());
                });
    }

    private CompletableFuture<Boolean> copySegment(SegmentId id) {
        return store.readSegment(id)
                .thenCompose(content -> worker.submitTask(() -> {
                    if (content.isPresent()) {
                        archive.writeSegment(id, content.get());
                    }
                    return content.isPresent();
                }));
    }
}
