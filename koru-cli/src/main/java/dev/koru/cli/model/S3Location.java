package dev.koru.cli.model;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.server.storage.S3Address;
import dev.koru.server.storage.S3Store;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * An object of an S3 store, or the objects under a prefix. The AWS SDK takes the credentials, the region and the endpoint
 * from its environment variables and configuration files.
 */
final class S3Location implements Location {
    private static final int PRECONDITION_FAILED = 412;
    private static final int NOT_FOUND = 404;

    private final S3Client client;
    private final String bucket;
    private final String key;

    /** The keys of the files are this followed by their paths. */
    private String directoryKey = "";

    private S3Location(String url) {
        S3Address address = S3Address.parse(url);
        bucket = address.bucket();
        key = address.key();
        client = callStore(S3Store::createClient);
    }

    static Location open(String url) {
        return new S3Location(url);
    }

    @Override
    public Content listContent(Predicate<String> isExcluded, int maxFileCount) {
        return callStore(() -> findObject().orElseGet(() -> listObjects(isExcluded, maxFileCount)));
    }

    @Override
    public InputStream openFile(File file, long offset, long byteCount) throws IOException {
        try {
            return client.getObject(request -> request.bucket(bucket)
                    .key(directoryKey + file.path())
                    .ifMatch(file.version())
                    .range("bytes=" + offset + "-" + (offset + byteCount - 1)));
        } catch (SdkException e) {
            if (e instanceof S3Exception refusal
                    && Set.of(PRECONDITION_FAILED, NOT_FOUND).contains(refusal.statusCode())) {
                throw RangeStream.createChangeError(this, file);
            }
            throw new IOException(e.getMessage(), e);
        }
    }

    @Override
    public String describeFile(File file) {
        return new S3Address(bucket, directoryKey + file.path()).toString();
    }

    @Override
    public String toString() {
        return new S3Address(bucket, key).toString();
    }

    /** A listing finds the object too, and unlike a HEAD request it states why it is refused. */
    private Optional<Content> findObject() {
        if (key.isEmpty() || key.endsWith("/")) {
            return Optional.empty();
        }
        directoryKey = key.substring(0, key.lastIndexOf('/') + 1);
        return client
                .listObjectsV2(request ->
                        request.bucket(bucket).prefix(key).delimiter("/").maxKeys(1))
                .contents()
                .stream()
                .filter(object -> object.key().equals(key))
                .findFirst()
                .map(object -> new Content(false, List.of(toFile(object)), List.of()));
    }

    private Content listObjects(Predicate<String> isExcluded, int maxFileCount) {
        directoryKey = key.isEmpty() || key.endsWith("/") ? key : key + "/";
        List<File> files = new ArrayList<>();
        Set<String> omissions = new TreeSet<>();
        for (S3Object object : client.listObjectsV2Paginator(
                        request -> request.bucket(bucket).prefix(directoryKey))
                .contents()) {
            File file = toFile(object);
            Optional<String> excludedPath = findExcludedPath(file.path(), isExcluded);
            if (excludedPath.isPresent()) {
                omissions.add(new S3Address(bucket, directoryKey + excludedPath.get()) + " (excluded)");
            } else if (!object.key().endsWith("/") || object.size() > 0) {
                files.add(file);
            }
            if (files.size() > maxFileCount) {
                break;
            }
        }
        files.sort(Comparator.comparing(File::path, Location.PATH_ORDER));
        return new Content(true, files, List.copyOf(omissions));
    }

    /** Returns the excluded directory of {@code path}, or the path itself if that is excluded. */
    private static Optional<String> findExcludedPath(String path, Predicate<String> isExcluded) {
        for (int end = 1; end <= path.length(); end++) {
            if ((end == path.length() || path.charAt(end) == '/') && isExcluded.test(path.substring(0, end))) {
                return Optional.of(path.substring(0, end));
            }
        }
        return Optional.empty();
    }

    private File toFile(S3Object object) {
        return new File(object.key().substring(directoryKey.length()), object.size(), object.eTag());
    }

    private <T> T callStore(Supplier<T> call) {
        try {
            return call.get();
        } catch (SdkException e) {
            throw new ApiException(ErrorCode.INVALID, "cannot read " + this + ": " + e.getMessage());
        }
    }
}
