package dev.koru.server.storage;

import dev.koru.runtime.ContentWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * The objects under one prefix of an S3 store. The AWS SDK takes the credentials, the region and the endpoint from its
 * environment variables and configuration files. Methods block and are thread-safe. A failed request throws
 * {@link S3AccessException}.
 */
public final class S3Store {
    /** The socket's timeout ends only a stalled response, not a stalled upload. */
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofMinutes(5);

    private final S3Address root;
    private @Nullable S3Client client;

    /** Sends no request and reads no configuration, so errors surface in later calls. */
    public S3Store(S3Address root) {
        this.root = root;
    }

    /** Throws {@link SdkException} if no region is configured. */
    public static S3Client createClient() {
        // Every S3-compatible store serves paths, while bucket names as hosts need DNS entries. Likewise, not every
        // store accepts chunked uploads with trailing checksums, so uploads carry Content-MD5 instead.
        return S3Client.builder()
                .forcePathStyle(true)
                .serviceConfiguration(configuration -> configuration.chunkedEncodingEnabled(false))
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .overrideConfiguration(configuration -> configuration.apiCallAttemptTimeout(ATTEMPT_TIMEOUT))
                .build();
    }

    /** A listing, unlike a HEAD request, states why it is refused. */
    public boolean hasObject(String path) throws IOException {
        S3Address address = root.resolvePath(path);
        return sendRequest(
                "read",
                address,
                s3 -> s3
                        .listObjectsV2(request -> request.bucket(address.bucket())
                                .prefix(address.key())
                                .delimiter("/")
                                .maxKeys(1))
                        .contents()
                        .stream()
                        .anyMatch(object -> object.key().equals(address.key())));
    }

    /** Creates an object of any size, which must not exist, and returns that size. It appears only when it is complete. */
    public long createObject(String path, ContentWriter writer) throws IOException {
        try (S3Upload upload = new S3Upload(this, root.resolvePath(path))) {
            writer.writeTo(upload);
            return upload.completeUpload();
        }
    }

    public void downloadObject(String path, OutputStream target) throws IOException {
        S3Address address = root.resolvePath(path);
        var content = sendRequest(
                "read",
                address,
                s3 -> s3.getObject(request -> request.bucket(address.bucket()).key(address.key())));
        try (content) {
            content.transferTo(target);
        } catch (IOException | SdkException e) {
            throw new S3AccessException("download", address, e);
        }
    }

    <T> T sendRequest(String action, S3Address address, Function<S3Client, T> request) throws S3AccessException {
        try {
            return request.apply(getClient());
        } catch (SdkException | UncheckedIOException | IllegalArgumentException e) {
            throw new S3AccessException(action, address, e);
        }
    }

    private synchronized S3Client getClient() {
        if (client == null) {
            client = createClient();
        }
        return client;
    }
}
