package dev.koru.transfer;

/**
 * A file to download.
 *
 * @param maxSizeBytes the size that the manifest states, or {@link #UNKNOWN_SIZE}
 * @param group the files of one group are downloaded in the order of their requests, and groups take turns
 */
public record FileRequest(String digest, long maxSizeBytes, String group) {
    public static final long UNKNOWN_SIZE = Long.MAX_VALUE;

    public FileRequest {
        ModelStore.checkDigest(digest);
    }

    public FileRequest(String digest, long maxSizeBytes) {
        this(digest, maxSizeBytes, "");
    }
}
