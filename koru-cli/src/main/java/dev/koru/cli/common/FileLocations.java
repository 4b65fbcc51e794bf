package dev.koru.cli.common;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.ingest.segment.DiskObjectStore;
import dev.koru.runtime.ContentWriter;
import dev.koru.runtime.LocalDisk;
import dev.koru.runtime.ObjectStore;
import dev.koru.server.storage.S3AccessException;
import dev.koru.server.storage.S3Address;
import dev.koru.server.storage.S3Store;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads and creates the files that a command names either by a path or by {@code s3://BUCKET/KEY}. */
public final class FileLocations {
    /** Uses a local file. */
    @FunctionalInterface
    public interface FileFunction<T> {
        T apply(Path file) throws IOException;
    }

    /** Reads objects. */
    @FunctionalInterface
    public interface StoreReader {
        void readStore(ObjectStore store) throws IOException;
    }

    private FileLocations() {}

    /** Creates the file, which must not exist, and returns its size. A failure leaves no partial file. */
    public static long createFile(String location, ContentWriter writer) throws IOException {
        if (!S3Address.isS3Url(location)) {
            OutputFiles.createFile(Path.of(location), writer);
            return Files.size(Path.of(location));
        }
        S3Address address = parseObjectAddress(location);
        S3Store store = new S3Store(address.getParent());
        try {
            Validation.require(!store.hasObject(address.getName()), location + " already exists");
            return store.createObject(address.getName(), writer);
        } catch (S3AccessException e) {
            throw ApiException.invalid(String.valueOf(e.getMessage()));
        }
    }

    /** Passes the file to {@code function}. An object is downloaded to a private temporary file for that time. */
    public static <T> T readFile(String location, FileFunction<T> function) throws IOException {
        if (!S3Address.isS3Url(location)) {
            return function.apply(Path.of(location));
        }
        S3Address address = parseObjectAddress(location);
        Path copy = Files.createTempFile("koru", ".download");
        copy.toFile().deleteOnExit();
        try {
            try (OutputStream target = Files.newOutputStream(copy)) {
                new S3Store(address.getParent()).downloadObject(address.getName(), target);
            }
            return function.apply(copy);
        } catch (S3AccessException e) {
            throw ApiException.invalid(String.valueOf(e.getMessage()));
        } catch (ApiException e) {
            throw new ApiException(e.code(), String.valueOf(e.getMessage()).replace(copy.toString(), location));
        } finally {
            Files.deleteIfExists(copy);
        }
    }

    /** Passes the existing directory, or the prefix, to {@code reader}. */
    public static void readStore(String location, StoreReader reader) throws IOException {
        if (!S3Address.isS3Url(location)) {
            Validation.require(Files.isDirectory(Path.of(location)), location + " is not a directory");
            reader.readStore(new DiskObjectStore(() -> LocalDisk.open(Path.of(location)), "cli"));
            return;
        }
        try {
            reader.readStore(new S3Store(S3Address.parse(location)));
        } catch (S3AccessException e) {
            throw ApiException.invalid(String.valueOf(e.getMessage()));
        }
    }

    private static S3Address parseObjectAddress(String url) {
        S3Address address = S3Address.parse(url);
        Validation.require(
                !address.getName().isEmpty(), "expected s3://BUCKET/KEY, but found " + Validation.quote(url));
        return address;
    }
}
