package dev.koru.transfer;

import java.util.Arrays;
import java.util.HexFormat;

/** Files to download, in at most 72 bytes each, so that a release of thousands fits an agent's heap. Not thread-safe. */
public final class FileList {
    private static final int DIGEST_BYTES = 32;
    private static final int ENTRY_BYTES = 2 * DIGEST_BYTES;
    private static final String NO_BASE = "0".repeat(2 * DIGEST_BYTES);

    private byte[] digests = new byte[ENTRY_BYTES];
    private long[] sizes = new long[1];
    private int fileCount;

    /** {@code baseDigest} is as in {@link FileRequest}. */
    public void addFile(String digest, long sizeBytes, String baseDigest) {
        if (fileCount == sizes.length) {
            sizes = Arrays.copyOf(sizes, fileCount + 1 + fileCount / 4);
            digests = Arrays.copyOf(digests, sizes.length * ENTRY_BYTES);
        }
        byte[] entry = HexFormat.of().parseHex(digest + (baseDigest.isEmpty() ? NO_BASE : baseDigest));
        System.arraycopy(entry, 0, digests, fileCount * ENTRY_BYTES, ENTRY_BYTES);
        sizes[fileCount++] = sizeBytes;
    }

    public int getFileCount() {
        return fileCount;
    }

    public String getDigest(int index) {
        return formatDigest(index * ENTRY_BYTES);
    }

    public String getBaseDigest(int index) {
        String digest = formatDigest(index * ENTRY_BYTES + DIGEST_BYTES);
        return digest.equals(NO_BASE) ? "" : digest;
    }

    public long getSizeBytes(int index) {
        return sizes[index];
    }

    private String formatDigest(int offset) {
        return HexFormat.of().formatHex(digests, offset, offset + DIGEST_BYTES);
    }
}
