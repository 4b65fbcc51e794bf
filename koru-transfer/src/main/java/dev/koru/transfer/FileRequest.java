package dev.koru.transfer;

/**
 * A file to download.
 *
 * @param maxSizeBytes the size that the manifest states, or {@link #UNKNOWN_SIZE}
 * @param group the files of one group are downloaded in the order of their requests, and groups take turns
 * @param baseDigest a similar file, against which the server may send a delta if both have it; or empty
 */
public record FileRequest(String digest, long maxSizeBytes, String group, String baseDigest) {
    public static final long UNKNOWN_SIZE = Long.MAX_VALUE;

    public FileRequest {
        ModelStore.checkDigest(digest);
    }

    public FileRequest(String digest, long maxSizeBytes) {
        this(digest, maxSizeBytes, "", "");
    }
}
