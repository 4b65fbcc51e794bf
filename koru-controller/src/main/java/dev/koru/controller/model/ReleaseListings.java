package dev.koru.controller.model;

import dev.koru.api.Validation;
import dev.koru.protocol.Releases;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.ReleaseFile;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Validates the listing of an uploaded release. */
public final class ReleaseListings {
    private static final int MAX_REVISION_COUNT = 256;
    private static final int MAX_REVISION_BYTES = 255;
    private static final int MAX_PATH_BYTES = 1024;
    private static final int MAX_NAME_BYTES = 255;

    private ReleaseListings() {}

    /**
     * Returns the files of {@code listing}, or throws {@link dev.koru.api.ApiException} unless every robot could store them.
     *
     * @param model has the digest of the listing, and the size of the listing and its files
     */
    public static List<ReleaseFile> readFiles(ModelManifest model, byte[] listing) {
        List<ReleaseFile> files = Releases.parseListing(listing);
        Validation.require(!files.isEmpty(), "the first " + listing.length + " bytes are not the listing of a release");
        Validation.requireRange("the number of files", files.size(), 1, Releases.MAX_FILE_COUNT);
        Validation.require(
                Releases.computeDigest(files).equals(model.getDigest()),
                "the listing does not have the digest " + model.getDigest());
        long totalBytes = listing.length + Releases.sumSizes(files);
        Validation.require(
                totalBytes == model.getSizeBytes(),
                "the listing and its files have " + totalBytes + " bytes, but size_bytes is " + model.getSizeBytes());
        Validation.requireRange(
                "the number of hardware revisions",
                files.stream().map(ReleaseFile::getHardwareRevision).distinct().count(),
                1,
                MAX_REVISION_COUNT);
        Map<String, Long> sizesByDigest = new HashMap<>();
        for (ReleaseFile file : files) {
            checkNames(file);
            Validation.require(
                    sizesByDigest.computeIfAbsent(file.getDigest(), digest -> file.getSizeBytes())
                            == file.getSizeBytes(),
                    "the listing has different sizes for the digest " + file.getDigest());
        }
        checkCollisions(files);
        return files;
    }

    private static void checkNames(ReleaseFile file) {
        String path = file.getPath();
        Validation.require(
                countBytes(path) <= MAX_PATH_BYTES
                        && Arrays.stream(path.split("/", -1)).allMatch(name -> countBytes(name) <= MAX_NAME_BYTES),
                "the path %s has more than %d bytes, or a name of more than %d"
                        .formatted(Validation.quote(path), MAX_PATH_BYTES, MAX_NAME_BYTES));
        Validation.require(
                !path.startsWith(Releases.RESERVED_PATH_PREFIX),
                "the path " + Validation.quote(path) + " is reserved for the agent");
        Validation.requireRange(
                "the length of a hardware revision", countBytes(file.getHardwareRevision()), 0, MAX_REVISION_BYTES);
    }

    /** Refuses two files with one path, and a file whose path is a directory of another. */
    private static void checkCollisions(List<ReleaseFile> files) {
        Map<String, Set<String>> revisionsByPath = new HashMap<>();
        for (ReleaseFile file : files) {
            Set<String> revisions = revisionsByPath.computeIfAbsent(file.getPath(), path -> new HashSet<>());
            checkDisjoint(file, revisions, file.getPath());
            revisions.add(file.getHardwareRevision());
        }
        for (ReleaseFile file : files) {
            String path = file.getPath();
            for (int end = path.indexOf('/'); end >= 0; end = path.indexOf('/', end + 1)) {
                String directory = path.substring(0, end);
                checkDisjoint(file, revisionsByPath.getOrDefault(directory, Set.of()), directory);
            }
        }
    }

    private static void checkDisjoint(ReleaseFile file, Set<String> otherRevisions, String path) {
        String revision = file.getHardwareRevision();
        Validation.require(
                otherRevisions.isEmpty()
                        || !(revision.isEmpty() || otherRevisions.contains("") || otherRevisions.contains(revision)),
                "a robot would receive more than one file at the path " + Validation.quote(path));
    }

    private static int countBytes(String text) {
        return text.getBytes(StandardCharsets.UTF_8).length;
    }
}
