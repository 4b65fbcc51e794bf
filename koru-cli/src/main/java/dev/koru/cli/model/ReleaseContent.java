package dev.koru.cli.model;

import dev.koru.api.Validation;
import dev.koru.api.client.RequestBody;
import dev.koru.api.model.ModelRegistration;
import dev.koru.cli.common.OutputOptions;
import dev.koru.cli.common.ProgressBar;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.Releases;
import dev.koru.protocol.wire.ReleaseFile;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** The files of a release on the operator's disk. */
final class ReleaseContent {
    /** Every directive lists the files. */
    private static final int MAX_FILE_COUNT = 64;

    private final List<ReleaseFile> files = new ArrayList<>();
    private final List<Path> paths = new ArrayList<>();

    /** Adds a file under its name, or a directory's files under their relative paths. Hidden files are omitted. */
    void addPath(Path source, String hardwareRevision, OutputOptions output) throws IOException {
        if (!Files.isDirectory(source)) {
            addFile(source, source.getFileName(), hardwareRevision, output);
            return;
        }
        try (Stream<Path> entries = Files.walk(source, FileVisitOption.FOLLOW_LINKS)) {
            List<Path> relativePaths = entries.filter(path -> !Files.isDirectory(path))
                    .map(source::relativize)
                    .filter(path -> !("/" + path).contains("/."))
                    .limit(MAX_FILE_COUNT + 1)
                    .sorted()
                    .toList();
            Validation.require(!relativePaths.isEmpty(), "directory " + source + " has no files");
            Validation.require(
                    files.size() + relativePaths.size() <= MAX_FILE_COUNT,
                    "a release can have at most " + MAX_FILE_COUNT + " files");
            for (Path relativePath : relativePaths) {
                addFile(source.resolve(relativePath), relativePath, hardwareRevision, output);
            }
        }
    }

    byte[] formatListing() {
        return Releases.formatListing(files);
    }

    /** Returns the listing followed by the files. */
    RequestBody toBody() {
        byte[] listing = formatListing();
        return new RequestBody(
                listing.length
                        + files.stream().mapToLong(ReleaseFile::getSizeBytes).sum(),
                () -> {
                    List<InputStream> parts = new ArrayList<>(List.of(new ByteArrayInputStream(listing)));
                    for (Path path : paths) {
                        parts.add(Files.newInputStream(path));
                    }
                    return new SequenceInputStream(Collections.enumeration(parts));
                });
    }

    /** Returns the digest of a file whose size is allowed for a model. */
    static String hashFile(Path file, OutputOptions output) throws IOException {
        RequestBody content = ProgressBar.trackFile(file, "Hashing  ", output);
        Validation.requireRange(
                "the size in bytes of " + file, content.sizeBytes(), 1, ModelRegistration.MAX_SIZE_BYTES);
        try (InputStream input = content.source().open()) {
            return ModelDigests.computeDigest(input);
        }
    }

    private void addFile(Path file, Path relativePath, String hardwareRevision, OutputOptions output)
            throws IOException {
        Validation.require(
                !Files.isSymbolicLink(file) || Files.exists(file),
                file + " is a symbolic link whose target is missing or inaccessible");
        Validation.require(
                Releases.isValidPath(relativePath.toString()),
                "the name " + Validation.quote(relativePath.toString()) + " has a backslash or a control character");
        files.add(ReleaseFile.newBuilder()
                .setPath(relativePath.toString())
                .setHardwareRevision(hardwareRevision)
                .setDigest(hashFile(file, output))
                .setSizeBytes(Files.size(file))
                .build());
        paths.add(file);
    }
}
