package dev.koru.server.storage;

import dev.koru.api.Validation;

/** A key, or a prefix of keys, in a bucket of an S3 store. This class loads no part of the AWS SDK. */
public record S3Address(String bucket, String key) {
    private static final String SCHEME = "s3://";

    public static boolean isS3Url(String location) {
        return location.startsWith(SCHEME);
    }

    /** Throws {@link dev.koru.api.ApiException} if {@code url}, which starts with {@code s3://}, has no bucket. */
    public static S3Address parse(String url) {
        String[] parts = url.substring(SCHEME.length()).split("/", 2);
        Validation.require(!parts[0].isEmpty(), "expected s3://BUCKET/KEY, but found " + Validation.quote(url));
        return new S3Address(parts[0], parts.length == 1 ? "" : parts[1]);
    }

    /** Treats this address as a directory, and returns the address of {@code path} in it. */
    public S3Address resolvePath(String path) {
        return new S3Address(bucket, key.isEmpty() || key.endsWith("/") ? key + path : key + "/" + path);
    }

    public S3Address getParent() {
        return new S3Address(bucket, key.substring(0, key.lastIndexOf('/') + 1));
    }

    /** Returns the part of the key after its last slash. */
    public String getName() {
        return key.substring(key.lastIndexOf('/') + 1);
    }

    @Override
    public String toString() {
        return SCHEME + bucket + "/" + key;
    }
}
