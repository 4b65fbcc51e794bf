package dev.koru.server.storage;

import dev.koru.runtime.ContentWriter;
import dev.koru.runtime.ObjectStore;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * The objects under one prefix of an S3 store. The AWS SDK takes the credentials, the region and the endpoint from its
 * environment variables and configuration files. Methods block and are thread-safe. A failed request throws
 * {@link S3AccessException}.
 */
public final class S3Store implements ObjectStore {
    /** The socket's timeout ends only a stalled response, not a stalled upload. */
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofMinutes(5);

    private static final int RANGE_NOT_SATISFIABLE = 416;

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

    @Override
    public void checkAccess() throws IOException {
        S3Address address = root.resolvePath("");
        sendRequest(
                "read",
                address,
                s3 -> s3.listObjectsV2(request ->
                        request.bucket(address.bucket()).prefix(address.key()).maxKeys(1)));
    }

    @Override
    public List<String> listNames(String directoryPath) throws IOException {
        S3Address address = root.resolvePath(directoryPath).resolvePath("");
        return sendRequest(
                "list",
                address,
                s3 -> s3
                        .listObjectsV2Paginator(request -> request.bucket(address.bucket())
                                .prefix(address.key())
                                .delimiter("/"))
                        .stream()
                        .flatMap(page -> Stream.concat(
                                page.contents().stream().map(S3Object::key),
                                page.commonPrefixes().stream().map(CommonPrefix::prefix)))
                        .map(key -> key.substring(address.key().length()).replace("/", ""))
                        .filter(name -> !name.isEmpty())
                        .sorted()
                        .toList());
    }

    @Override
    public byte[] readRange(String path, long offset, int maxBytes) throws IOException {
        S3Address address = root.resolvePath(path);
        return sendRequest("read", address, s3 -> {
            try {
                return s3.getObjectAsBytes(request -> request.bucket(address.bucket())
                                .key(address.key())
                                .range("bytes=" + offset + "-" + (offset + maxBytes - 1)))
                        .asByteArrayUnsafe();
            } catch (S3Exception e) {
                if (e.statusCode() == RANGE_NOT_SATISFIABLE) {
                    return new byte[0];
                }
                throw e;
            }
        });
    }

    @Override
    public void writeObject(String path, byte[] content) throws IOException {
        S3Address address = root.resolvePath(path);
        sendRequest(
                "write",
                address,
                s3 -> s3.putObject(
                        request -> request.bucket(address.bucket())
                                .key(address.key())
                                .contentMD5(Md5Utils.md5AsBase64(content)),
                        RequestBody.fromBytes(content)));
    }

    /** A listing, unlike a HEAD request, states why it is refused. */
    @Override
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
        } catch (RuntimeException e) {
            // The SDK reports an invalid configuration with several unchecked exceptions, any of which would halt a
            // server.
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
