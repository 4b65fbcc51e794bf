package dev.koru.transfer;

import java.util.Arrays;
import java.util.HexFormat;

/** The digests and sizes of files, in 40 bytes each, so that a release of thousands fits an agent's heap. Not thread-safe. */
public final class FileList {
    private static final int DIGEST_BYTES = 32;

    private byte[] digests = new byte[DIGEST_BYTES];
    private long[] sizes = new long[1];
    private int fileCount;

    public void addFile(String digest, long sizeBytes) {
        if (fileCount == sizes.length) {
            sizes = Arrays.copyOf(sizes, fileCount + 1 + fileCount / 2);
            digests = Arrays.copyOf(digests, sizes.length * DIGEST_BYTES);
        }
        System.arraycopy(HexFormat.of().parseHex(digest), 0, digests, fileCount * DIGEST_BYTES, DIGEST_BYTES);
        sizes[fileCount++] = sizeBytes;
    }

    public int getFileCount() {
        return fileCount;
    }

    public String getDigest(int index) {
        return HexFormat.of().formatHex(digests, index * DIGEST_BYTES, (index + 1) * DIGEST_BYTES);
    }

    public long getSizeBytes(int index) {
        return sizes[index];
    }
}
