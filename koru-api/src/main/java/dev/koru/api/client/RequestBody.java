package dev.koru.api.client;

import dev.koru.api.Validation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** The body of a request. Each attempt opens {@code source} again. */
public record RequestBody(long sizeBytes, Source source) {
    public static final long UNKNOWN_SIZE = -1;

    /** Opens the content from its start. */
    @FunctionalInterface
    public interface Source {
        InputStream open() throws IOException;
    }

    public static RequestBody ofBytes(byte[] content) {
        return new RequestBody(content.length, () -> new ByteArrayInputStream(content));
    }

    public static RequestBody ofFile(Path file) throws IOException {
        long sizeBytes = Files.size(file);
        Validation.require(
                Files.isRegularFile(file) && Files.isReadable(file), file + " is not a readable regular file");
        return new RequestBody(sizeBytes, () -> Files.newInputStream(file));
    }
}
