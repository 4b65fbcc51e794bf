package dev.koru.transfer;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.koru.protocol.ModelDigests;
import dev.koru.runtime.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Checks files against their SHA-256 digests. It can remember a CRC-32C for each block of an intact file, so that later
 * checks are much faster and can cover a part of it. Methods block and are thread-safe.
 */
final class FileVerifier {
    /** A file whose checksums have been displaced is hashed again at its next read. */
    private static final long MAX_MEMORY_BYTES = 48L << 20;

    private static final int ENTRY_BYTES = 250;

    record IntactContent(long sizeBytes, BlockChecksums blockChecksums) {
        long getMemoryBytes() {
            return ENTRY_BYTES + blockChecksums.getMemoryBytes();
        }
    }

    /** The hash state of a growing file, so that little work is left when it is complete. One thread uses it at a time. */
    static final class Scan {
        private final MessageDigest hasher = ModelDigests.createHasher();
        private final BlockChecksums blockChecksums = new BlockChecksums();
        private final boolean computesChecksums;
        private long offset;

        private Scan(boolean computesChecksums) {
            this.computesChecksums = computesChecksums;
        }

        /** {@code data} has just been written at {@code dataOffset}, which was the end of {@code file}. */
        void hashAppendedBytes(DiskFile file, long dataOffset, ByteBuffer data) throws IOException {
            if (computesChecksums) {
                hashUntil(file, file.getSize() / ModelStore.CHUNK_BYTES * ModelStore.CHUNK_BYTES);
            } else if (offset == dataOffset) {
                hasher.update(data.duplicate());
                offset += data.remaining();
            } else {
                hashUntil(file, file.getSize());
            }
        }

        private void hashUntil(DiskFile file, long endOffset) throws IOException {
            if (endOffset < offset) {
                throw new EOFException("the file was truncated below offset " + offset);
            }
            byte[] blocks = new byte[0];
            while (offset < endOffset) {
                int byteCount = ModelStore.getChunkSize(endOffset, offset, ModelStore.CHUNK_BYTES);
                blocks = blocks.length == byteCount ? blocks : new byte[byteCount];
                file.read(offset, ByteBuffer.wrap(blocks));
                hasher.update(blocks);
                if (computesChecksums) {
                    blockChecksums.addBytes(offset, blocks);
                }
                offset += blocks.length;
            }
        }
    }

    /** The least recently used file first. */
    private final Map<String, IntactContent> contentsByDigest = new LinkedHashMap<>(16, 0.75f, true);

    private final boolean remembersChecksums;
    private long memoryBytes;

    /** The checksums of a large release exceed an agent's heap. {@link #readVerifiedBytes} needs them. */
    FileVerifier(boolean remembersChecksums) {
        this.remembersChecksums = remembersChecksums;
    }

    Scan createScan() {
        return new Scan(remembersChecksums);
    }

    /** Throws {@link DigestMismatchException} unless the whole content of {@code file} has {@code digest}. */
    void verifyFile(DiskFile file, String digest) throws IOException {
        if (findContent(digest) == null) {
            hashFile(file, digest);
            return;
        }
        for (long offset = 0; offset <= file.getSize(); offset += ModelStore.CHUNK_BYTES) {
            readVerifiedBytes(file, digest, offset, ModelStore.CHUNK_BYTES);
        }
    }

    /** Like {@link #verifyFile}, for received content: a CRC detects damage, but not forgery. It completes {@code scan}. */
    IntactContent authenticateFile(DiskFile file, String digest, Scan scan) throws IOException {
        scan.hashUntil(file, file.getSize());
        String actualDigest = HexFormat.of().formatHex(scan.hasher.digest());
        if (!actualDigest.equals(digest)) {
            throw new DigestMismatchException(digest, "digest " + actualDigest);
        }
        IntactContent content = new IntactContent(scan.offset, scan.blockChecksums);
        if (remembersChecksums) {
            rememberContent(digest, content);
        }
        return content;
    }

    synchronized void forgetChecksums(String digest) {
        IntactContent content = contentsByDigest.remove(digest);
        memoryBytes -= content == null ? 0 : content.getMemoryBytes();
    }

    private synchronized @Nullable IntactContent findContent(String digest) {
        return contentsByDigest.get(digest);
    }

    private synchronized void rememberContent(String digest, IntactContent content) {
        forgetChecksums(digest);
        contentsByDigest.put(digest, content);
        memoryBytes += content.getMemoryBytes();
        while (memoryBytes > MAX_MEMORY_BYTES) {
            forgetChecksums(contentsByDigest.keySet().iterator().next());
        }
    }

    /** Returns up to {@code maxBytes} bytes, or throws {@link DigestMismatchException} if they are damaged. */
    ByteString readVerifiedBytes(DiskFile file, String digest, long offset, int maxBytes) throws IOException {
        IntactContent content = findContent(digest);
        if (content == null) {
            content = hashFile(file, digest);
        }
        if (file.getSize() != content.sizeBytes()) {
            throw new DigestMismatchException(digest, file.getSize() + " bytes instead of " + content.sizeBytes());
        }
        long start = Math.min(offset, content.sizeBytes());
        int blockBytes = content.blockChecksums().getBlockBytes();
        int skippedBytes = (int) (start % blockBytes);
        int blockCount = (skippedBytes + maxBytes + blockBytes - 1) / blockBytes;
        byte[] blocks = readBytes(file, start - skippedBytes, blockCount * blockBytes);
        if (!content.blockChecksums().matchesBytes(start - skippedBytes, blocks)) {
            throw new DigestMismatchException(digest, "a damaged block near offset " + start);
        }
        return UnsafeByteOperations.unsafeWrap(blocks, skippedBytes, Math.min(maxBytes, blocks.length - skippedBytes));
    }

    private IntactContent hashFile(DiskFile file, String digest) throws IOException {
        return authenticateFile(file, digest, createScan());
    }

    private static byte[] readBytes(DiskFile file, long offset, int maxBytes) throws IOException {
        byte[] data = new byte[ModelStore.getChunkSize(file.getSize(), offset, maxBytes)];
        if (data.length > 0) {
            file.read(offset, ByteBuffer.wrap(data));
        }
        return data;
    }
}
