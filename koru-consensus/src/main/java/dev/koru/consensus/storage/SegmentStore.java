package dev.koru.consensus.storage;

import dev.koru.consensus.wire.LogBatch;
import dev.koru.runtime.Disk;
import dev.koru.runtime.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The write-ahead log: a sequence of segment files that are reused, oldest first, once a snapshot covers them. Each
 * frame is synced before the next is written, so only the last frame can be torn. Not thread-safe.
 */
public final class SegmentStore implements Closeable {
    static final String FILE_PREFIX = "segment-";

    private static final Logger LOG = LoggerFactory.getLogger(SegmentStore.class);
    private static final int MAX_PREALLOCATED_BYTES = 1 << 20;
    private static final int MAX_FREE_FILE_COUNT = 12;

    private record SegmentFile(String name, SegmentHeader header) {}

    private record FullSegment(String name, long maxIndex) {}

    private record OpenSegment(String name, SegmentHeader header, DiskFile file) {}

    private final Disk directory;
    private final Deque<String> freeNames = new ArrayDeque<>();
    private final Deque<FullSegment> fullSegments = new ArrayDeque<>();
    private final FrameCodec codec = new FrameCodec();
    private @Nullable OpenSegment current;
    private int endOffset;
    private long maxIndex;

    private SegmentStore(Disk directory) {
        this.directory = directory;
    }

    /** Opens the store and passes every stored batch to {@code consumer}, oldest first. */
    static SegmentStore open(Disk directory, Consumer<LogBatch> consumer) throws IOException {
        SegmentStore store = new SegmentStore(directory);
        List<SegmentFile> segments = store.findSegments();
        for (int index = 0; index < segments.size(); index++) {
            SegmentFile segment = segments.get(index);
            try {
                if (index > 0 && segment.header().previousEndOffset() != store.endOffset) {
                    throw new CorruptDataException("the segment before " + segment.name() + " is incomplete");
                }
                store.replaySegment(segment, consumer);
            } catch (IOException e) {
                store.close();
                throw e;
            }
        }
        return store;
    }

    /**
     * Writes and syncs {@code batch}, in a new segment if the current one would exceed {@code segmentBytes}.
     *
     * @throws IOException if a write failed, for example on a full disk; the call may be repeated with the same batch
     * @throws UncheckedIOException if a sync failed, after which the content of the file is unknown
     */
    public void appendBatch(LogBatch batch, int segmentBytes, RandomGenerator random) throws IOException {
        int frameBytes = FrameCodec.getFrameBytes(batch);
        OpenSegment segment = current;
        if (segment == null || (endOffset > SegmentHeader.BYTES && endOffset + frameBytes > segmentBytes)) {
            if (segment != null) {
                // The next use of this file can end later than this one.
                FileStreams.reserveSpace(segment.file(), segmentBytes);
            }
            segment = startSegment(segmentBytes, random.nextLong());
            maintainFreeFiles(segmentBytes);
        }
        segment.file()
                .write(endOffset, codec.encodeFrame(batch, segment.header().salt()));
        syncFile(segment.file());
        endOffset += frameBytes;
        recordMaxIndex(batch);
    }

    public boolean hasFreeFile() {
        return !freeNames.isEmpty();
    }

    /** Allows the reuse of the segments that a durable snapshot at {@code snapshotIndex} covers. */
    public void releaseSegments(long snapshotIndex) {
        while (!fullSegments.isEmpty() && fullSegments.element().maxIndex() <= snapshotIndex) {
            freeNames.add(fullSegments.remove().name());
        }
    }

    @Override
    public void close() throws IOException {
        if (current != null) {
            current.file().close();
        }
    }

    /** Returns the latest run of consecutive segments. All other files are free. */
    private List<SegmentFile> findSegments() throws IOException {
        NavigableMap<Long, SegmentFile> segments = new TreeMap<>();
        directory.listNames().stream()
                .filter(name -> name.startsWith(FILE_PREFIX))
                .forEach(freeNames::add);
        for (String name : freeNames) {
            try (DiskFile file = directory.openFile(name)) {
                SegmentHeader.readFrom(file)
                        .ifPresent(header -> segments.put(header.sequence(), new SegmentFile(name, header)));
            }
        }
        long missingSequence = segments.isEmpty() ? 0 : segments.lastKey();
        while (segments.containsKey(missingSequence)) {
            missingSequence--;
        }
        List<SegmentFile> latestRun =
                List.copyOf(segments.tailMap(missingSequence).values());
        latestRun.forEach(segment -> freeNames.remove(segment.name()));
        return latestRun;
    }

    private void replaySegment(SegmentFile segment, Consumer<LogBatch> consumer) throws IOException {
        DiskFile file = directory.openFile(segment.name());
        switchTo(new OpenSegment(segment.name(), segment.header(), file));
        // After a process crash, the page cache can hold a frame that was never synced.
        syncFile(file);
        ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(file.getSize()));
        file.read(0, content);
        long salt = segment.header().salt();
        endOffset = FrameCodec.decodeFrames(content, salt, consumer.andThen(this::recordMaxIndex));
        if (FrameCodec.hasFrameAfter(content, endOffset, salt)) {
            throw new CorruptDataException(segment.name() + " has an invalid frame at offset " + endOffset);
        }
    }

    /** The header is synced first, because new frames under the previous header would look like corruption. */
    private OpenSegment startSegment(int segmentBytes, long salt) throws IOException {
        if (freeNames.isEmpty()) {
            allocateFile(segmentBytes);
        }
        SegmentHeader header =
                new SegmentHeader(current == null ? 1 : current.header().sequence() + 1, salt, endOffset);
        DiskFile file = directory.openFile(freeNames.element());
        try {
            header.writeTo(file);
        } catch (IOException e) {
            file.close();
            throw e;
        }
        syncFile(file);
        OpenSegment segment = new OpenSegment(freeNames.remove(), header, file);
        switchTo(segment);
        return segment;
    }

    private void switchTo(OpenSegment next) throws IOException {
        OpenSegment previous = current;
        if (previous != null) {
            fullSegments.add(new FullSegment(previous.name(), maxIndex));
        }
        current = next;
        endOffset = SegmentHeader.BYTES;
        maxIndex = 0;
        if (previous != null) {
            previous.file().close();
        }
    }

    private void maintainFreeFiles(int segmentBytes) {
        try {
            while (freeNames.size() > MAX_FREE_FILE_COUNT) {
                directory.delete(freeNames.remove());
            }
            if (freeNames.isEmpty()) {
                allocateFile(segmentBytes);
            }
        } catch (IOException e) {
            LOG.warn("Cannot reserve the next log segment: {}", e.getMessage());
        }
    }

    private void allocateFile(int segmentBytes) throws IOException {
        int number = 0;
        while (directory.exists(FILE_PREFIX + number)) {
            number++;
        }
        String name = FILE_PREFIX + number;
        try (DiskFile file = directory.openFile(name)) {
            file.write(0, ByteBuffer.allocate(Math.min(segmentBytes, MAX_PREALLOCATED_BYTES)));
            if (current != null && current.header().sequence() > 1) {
                // A log that has filled a segment can be in its steady state before it first uses this file.
                FileStreams.reserveSpace(file, segmentBytes);
            }
            directory.sync();
        } catch (IOException e) {
            directory.delete(name);
            throw e;
        }
        freeNames.add(name);
    }

    private void recordMaxIndex(LogBatch batch) {
        maxIndex = Math.max(maxIndex, batch.getPreviousIndex() + batch.getEntriesCount());
    }

    private static void syncFile(DiskFile file) {
        try {
            file.sync();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot sync a log segment", e);
        }
    }
}
