package dev.koru.ingest.replica;

import dev.koru.ingest.IngestOptions;
import dev.koru.ingest.segment.BlockingWorker;
import dev.koru.ingest.segment.SegmentArchive;
import dev.koru.ingest.segment.SegmentArchiver;
import dev.koru.ingest.segment.SegmentFiles;
import dev.koru.ingest.segment.SegmentStore;
import dev.koru.ingest.segment.SumsStore;
import dev.koru.runtime.Disk;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.ObjectStore;
import java.util.Optional;
import java.util.concurrent.Executor;

/** The disks and worker threads on which a node stores, archives and exports segments. Thread-safe. */
public final class StorageServices {
    private record Archive(ObjectStore store, Executor worker) {}

    private final Disk segmentDisk;
    private final IngestOptions options;
    private final Executor segmentWorker;
    private final Executor exportWorker;
    private final Executor splitWorker;
    private final Executor sumsWorker;
    private final Optional<Archive> archive;

    public StorageServices(Environment environment, Disk segmentDisk, IngestOptions options) {
        this.segmentDisk = segmentDisk;
        this.options = options;
        segmentWorker = environment.createWorker("ingest-segments");
        exportWorker = environment.createWorker("ingest-export");
        splitWorker = environment.createWorker("ingest-splits");
        sumsWorker = environment.createWorker("ingest-sums");
        archive = options.archive().map(store -> new Archive(store, environment.createWorker("ingest-archive")));
    }

    SegmentStore createStore(String groupName, EventLoop eventLoop, SegmentStore.PeerSource peerSource) {
        return new SegmentStore(
                new SegmentFiles(segmentDisk, groupName),
                new BlockingWorker(segmentWorker, eventLoop),
                options.reservedDiskBytes(),
                peerSource);
    }

    Optional<SegmentArchiver> createArchiver(SegmentStore store, String groupName, EventLoop eventLoop) {
        return archive.map(target -> new SegmentArchiver(
                store, new SegmentArchive(target.store(), groupName), new BlockingWorker(target.worker(), eventLoop)));
    }

    SumsStore createSumsStore(SegmentStore store, EventLoop eventLoop) {
        return new SumsStore(store, new BlockingWorker(sumsWorker, eventLoop), options.segmentsPerSumsFile());
    }

    BlockingWorker createSplitWorker(EventLoop eventLoop) {
        return new BlockingWorker(splitWorker, eventLoop);
    }

    BlockingWorker createExportWorker(EventLoop eventLoop) {
        return new BlockingWorker(exportWorker, eventLoop);
    }
}
