package dev.koru.transfer;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.koru.protocol.ModelDigests;
import dev.koru.runtime.Checksums;
import dev.koru.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.security.MessageDigest;
import java.util.Collection;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Checks files against their SHA-256 digests. It remembers a CRC-32C for each block of an intact file, so that later
 * checks are much faster and can cover a part of it. Methods block and are thread-safe.
 */
public final class FileVerifier {
    private static final int BLOCK_BYTES = 16 * 1024;

    private record IntactContent(long sizeBytes, IntBuffer blockChecksums) {}

    private final Map<String, IntactContent> contentsByDigest = new ConcurrentHashMap<>();

    /** Throws {@link DigestMismatchException} unless the whole content of {@code file} has {@code digest}. */
    public void verifyFile(DiskFile file, String digest) throws IOException {
        if (!contentsByDigest.containsKey(digest)) {
            hashFile(file, digest);
            return;
        }
        for (long offset = 0; offset <= file.getSize(); offset += ModelStore.CHUNK_BYTES) {
            readVerifiedBytes(file, digest, offset, ModelStore.CHUNK_BYTES);
        }
    }

    /** Like {@link #verifyFile}, for received content: a CRC detects damage, but not forgery. */
    void authenticateFile(DiskFile file, String digest) throws IOException {
        hashFile(file, digest);
    }

    /** Frees the checksums of all other files. */
    public void retainChecksums(Collection<String> digests) {
        contentsByDigest.keySet().retainAll(digests);
    }

    /** Returns up to {@code maxBytes} bytes, or throws {@link DigestMismatchException} if they are damaged. */
    ByteString readVerifiedBytes(DiskFile file, String digest, long offset, int maxBytes) throws IOException {
        IntactContent content = contentsByDigest.get(digest);
        if (content == null) {
            content = hashFile(file, digest);
        }
        if (file.getSize() != content.sizeBytes()) {
            throw new DigestMismatchException(digest, file.getSize() + " bytes instead of " + content.sizeBytes());
        }
        long start = Math.min(offset, content.sizeBytes());
        int skippedBytes = (int) (start % BLOCK_BYTES);
        int blockCount = (skippedBytes + maxBytes + BLOCK_BYTES - 1) / BLOCK_BYTES;
        byte[] blocks = readBytes(file, start - skippedBytes, blockCount * BLOCK_BYTES);
        IntBuffer checksums = computeChecksums(blocks);
        if (!checksums.equals(content.blockChecksums().slice((int) (start / BLOCK_BYTES), checksums.limit()))) {
            throw new DigestMismatchException(digest, "a damaged block near offset " + start);
        }
        return UnsafeByteOperations.unsafeWrap(blocks, skippedBytes, Math.min(maxBytes, blocks.length - skippedBytes));
    }

    private IntactContent hashFile(DiskFile file, String digest) throws IOException {
        long sizeBytes = file.getSize();
        IntactContent content = new IntactContent(sizeBytes, IntBuffer.allocate((int) (sizeBytes / BLOCK_BYTES) + 1));
        MessageDigest hasher = ModelDigests.createHasher();
        for (long offset = 0; offset < sizeBytes; offset += ModelStore.CHUNK_BYTES) {
            byte[] blocks = readBytes(file, offset, ModelStore.getChunkSize(sizeBytes, offset, ModelStore.CHUNK_BYTES));
            hasher.update(blocks);
            content.blockChecksums().put(computeChecksums(blocks));
        }
        String actualDigest = HexFormat.of().formatHex(hasher.digest());
        if (!actualDigest.equals(digest)) {
            throw new DigestMismatchException(digest, "digest " + actualDigest);
        }
        contentsByDigest.put(digest, content);
        return content;
    }

    private static IntBuffer computeChecksums(byte[] blocks) {
        IntBuffer checksums = IntBuffer.allocate(blocks.length / BLOCK_BYTES + 1);
        for (int offset = 0; offset < blocks.length; offset += BLOCK_BYTES) {
            checksums.put(Checksums.computeChecksum(
                    ByteBuffer.wrap(blocks, offset, Math.min(BLOCK_BYTES, blocks.length - offset))));
        }
        return checksums.flip();
    }

    private static byte[] readBytes(DiskFile file, long offset, int maxBytes) throws IOException {
        byte[] data = new byte[ModelStore.getChunkSize(file.getSize(), offset, maxBytes)];
        if (data.length > 0) {
            file.read(offset, ByteBuffer.wrap(data));
        }
        return data;
    }
}
