package dev.koru.consensus.storage;

import com.google.protobuf.UnsafeByteOperations;
import dev.koru.consensus.wire.ChunkRequest;
import dev.koru.consensus.wire.SnapshotChunk;
import dev.koru.consensus.wire.SnapshotMetadata;
import dev.koru.runtime.Checksums;
import dev.koru.runtime.Disk;
import dev.koru.runtime.DiskFile;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;

/**
 * Two snapshot files that are overwritten alternately. A file has a header and a body; the body is a delimited
 * {@link SnapshotMetadata} followed by the state. The header is written once the body is durable, and the valid header
 * with the higher index is current. Not thread-safe.
 */
public final class SnapshotStore {
    static final String FILE_PREFIX = "snapshot-";

    private static final int HEADER_CONTENT_BYTES = 2 * Long.BYTES + Integer.BYTES;
    private static final int BODY_OFFSET = HEADER_CONTENT_BYTES + Checksums.BYTES;
    private static final int BUFFER_BYTES = 64 << 10;

    /** Writes the state of a snapshot. */
    @FunctionalInterface
    public interface StateWriter {
        void writeState(OutputStream output) throws IOException;
    }

    /** Parses the state of a snapshot. */
    @FunctionalInterface
    public interface StateReader<T> {
        T readState(SnapshotMetadata metadata, InputStream input) throws IOException;
    }

    private record Header(int slot, long index, long bodyBytes, int checksum) {}

    private final Disk directory;
    private Header current = new Header(1, 0, 0, 0);

    SnapshotStore(Disk directory) throws IOException {
        this.directory = directory;
        loadHeader(0);
        loadHeader(1);
    }

    public long getSnapshotBytes() {
        return current.bodyBytes();
    }

    /** Durably replaces the current snapshot, unless that one is at least as recent. */
    public void saveSnapshot(SnapshotMetadata metadata, StateWriter writer) throws IOException {
        if (metadata.getIndex() <= current.index()) {
            return;
        }
        try (DiskFile file = openSlot(getSpareSlot())) {
            CRC32C checksum = new CRC32C();
            AtomicLong endOffset = new AtomicLong(BODY_OFFSET);
            OutputStream output = new BufferedOutputStream(
                    new CheckedOutputStream(FileStreams.openOutput(file, endOffset), checksum), BUFFER_BYTES);
            metadata.writeDelimitedTo(output);
            writer.writeState(output);
            output.flush();
            long bodyBytes = endOffset.get() - BODY_OFFSET;
            // A later snapshot that is somewhat larger then still fits on a full disk.
            FileStreams.reserveSpace(file, endOffset.get() + bodyBytes / 4);
            activateSlot(file, new Header(getSpareSlot(), metadata.getIndex(), bodyBytes, (int) checksum.getValue()));
        }
    }

    /** Verifies and parses the current snapshot, if there is one. */
    public <T> Optional<T> readSnapshot(StateReader<T> reader) throws IOException {
        if (current.index() == 0) {
            return Optional.empty();
        }
        try (DiskFile file = openSlot(current.slot())) {
            verifyCurrentBody(file);
            InputStream input = new BufferedInputStream(
                    FileStreams.openInput(file, BODY_OFFSET, current.bodyBytes()), BUFFER_BYTES);
            return Optional.of(reader.readState(SnapshotMetadata.parseDelimitedFrom(input), input));
        }
    }

    /** Returns the requested chunk, or the first chunk of the current snapshot if the requested one was replaced. */
    public Optional<SnapshotChunk> readChunk(ChunkRequest request, int maxBytes) throws IOException {
        if (current.index() == 0) {
            return Optional.empty();
        }
        boolean isAvailable =
                request.getSnapshotIndex() == current.index() && request.getOffset() < current.bodyBytes();
        long offset = isAvailable ? request.getOffset() : 0;
        byte[] data = new byte[(int) Math.min(maxBytes, current.bodyBytes() - offset)];
        try (DiskFile file = openSlot(current.slot())) {
            if (offset == 0) {
                verifyCurrentBody(file);
            }
            file.read(BODY_OFFSET + offset, ByteBuffer.wrap(data));
        }
        return Optional.of(SnapshotChunk.newBuilder()
                .setSnapshotIndex(current.index())
                .setOffset(offset)
                .setData(UnsafeByteOperations.unsafeWrap(data))
                .setTotalBytes(current.bodyBytes())
                .setChecksum(current.checksum())
                .build());
    }

    /**
     * Stores {@code chunk}, and returns whether the current snapshot is now at least as recent as the chunk's. It can be so
     * already, if an error followed the last chunk of an earlier download.
     */
    public boolean writeChunk(SnapshotChunk chunk) throws IOException {
        if (chunk.getSnapshotIndex() <= current.index()) {
            return true;
        }
        Header header =
                new Header(getSpareSlot(), chunk.getSnapshotIndex(), chunk.getTotalBytes(), chunk.getChecksum());
        try (DiskFile file = openSlot(header.slot())) {
            file.write(BODY_OFFSET + chunk.getOffset(), chunk.getData().asReadOnlyByteBuffer());
            boolean isComplete =
                    chunk.getOffset() + chunk.getData().size() == header.bodyBytes() && hasValidBody(file, header);
            if (isComplete) {
                activateSlot(file, header);
            }
            return isComplete;
        }
    }

    private void loadHeader(int slot) throws IOException {
        if (!directory.exists(FILE_PREFIX + slot)) {
            return;
        }
        try (DiskFile file = openSlot(slot)) {
            file.sync();
            current = Checksums.readHeader(file, HEADER_CONTENT_BYTES)
                    .map(content -> new Header(slot, content.getLong(), content.getLong(), content.getInt()))
                    .filter(header -> header.index() > current.index())
                    .orElse(current);
        }
    }

    private void activateSlot(DiskFile file, Header header) throws IOException {
        file.sync();
        directory.sync();
        ByteBuffer content = ByteBuffer.allocate(BODY_OFFSET)
                .putLong(header.index())
                .putLong(header.bodyBytes())
                .putInt(header.checksum());
        file.write(0, Checksums.sealRecord(content));
        file.sync();
        current = header;
    }

    private void verifyCurrentBody(DiskFile file) throws IOException {
        if (!hasValidBody(file, current)) {
            throw new CorruptDataException(FILE_PREFIX + current.slot() + " does not match its checksum");
        }
    }

    private static boolean hasValidBody(DiskFile file, Header header) throws IOException {
        if (file.getSize() < BODY_OFFSET + header.bodyBytes()) {
            return false;
        }
        CRC32C checksum = new CRC32C();
        new CheckedInputStream(FileStreams.openInput(file, BODY_OFFSET, header.bodyBytes()), checksum)
                .transferTo(OutputStream.nullOutputStream());
        return (int) checksum.getValue() == header.checksum();
    }

    private int getSpareSlot() {
        return 1 - current.slot();
    }

    private DiskFile openSlot(int slot) throws IOException {
        return directory.openFile(FILE_PREFIX + slot);
    }
}
