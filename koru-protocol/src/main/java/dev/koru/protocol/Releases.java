package dev.koru.protocol;

import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.ReleaseFile;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A release is a model of several files. Its digest is that of its listing, so one signature covers every file, and the
 * release has one verdict and one recall.
 */
public final class Releases {
    private static final String HEADER = "koru-release 1\n";
    private static final Pattern FILE_LINE = Pattern.compile("([0-9a-f]{64})\t([0-9]{1,12})\t([^\t\n]*)\t([^\n]+)\n");

    private Releases() {}

    /**
     * Returns the listing in UTF-8: the line {@code koru-release 1}, then one line per file with its digest, size, hardware
     * revision and path, separated by tabs. Every line ends with a line feed.
     */
    public static byte[] formatListing(List<ReleaseFile> files) {
        return files.stream()
                .map(file -> file.getDigest() + "\t" + file.getSizeBytes() + "\t" + file.getHardwareRevision() + "\t"
                        + file.getPath() + "\n")
                .collect(Collectors.joining("", HEADER, ""))
                .getBytes(StandardCharsets.UTF_8);
    }

    /** Returns the files of {@code listing}, or empty if it is malformed or has no files. */
    public static List<ReleaseFile> parseListing(byte[] listing) {
        List<ReleaseFile> files = FILE_LINE
                .matcher(new String(listing, StandardCharsets.UTF_8))
                .results()
                .map(line -> ReleaseFile.newBuilder()
                        .setDigest(line.group(1))
                        .setSizeBytes(Long.parseLong(line.group(2)))
                        .setHardwareRevision(line.group(3))
                        .setPath(line.group(4))
                        .build())
                .filter(Releases::isWellFormed)
                .toList();
        return Arrays.equals(formatListing(files), listing) ? files : List.of();
    }

    public static String computeDigest(List<ReleaseFile> files) {
        return ModelDigests.computeDigest(formatListing(files));
    }

    /** Returns false if {@code model} has files for specific hardware revisions, but none for {@code hardwareRevision}. */
    public static boolean supportsRevision(ModelManifest model, String hardwareRevision) {
        List<String> revisions = model.getFilesList().stream()
                .map(ReleaseFile::getHardwareRevision)
                .filter(revision -> !revision.isEmpty())
                .toList();
        return revisions.isEmpty() || revisions.contains(hardwareRevision);
    }

    /** Returns whether {@code model} is a single file, or has well-formed files that match its digest. */
    public static boolean hasValidListing(ModelManifest model) {
        return model.getFilesCount() == 0
                || (model.getFilesList().stream().allMatch(Releases::isWellFormed)
                        && computeDigest(model.getFilesList()).equals(model.getDigest()));
    }

    /** Returns whether {@code path} is relative and stays within its directory. */
    public static boolean isValidPath(String path) {
        return path.chars().noneMatch(character -> Character.isISOControl(character) || character == '\\')
                && Arrays.stream(path.split("/", -1)).noneMatch(Set.of("", ".", "..")::contains);
    }

    /** Returns the files of a release that a robot of {@code hardwareRevision} needs. */
    public static List<ReleaseFile> selectFiles(ModelManifest release, String hardwareRevision) {
        return release.getFilesList().stream()
                .filter(file -> file.getHardwareRevision().isEmpty()
                        || file.getHardwareRevision().equals(hardwareRevision))
                .toList();
    }

    /** Returns the sizes in bytes of the files that servers store for {@code model}, by digest. */
    public static Map<String, Long> getFileSizes(ModelManifest model) {
        if (model.getFilesCount() == 0) {
            return Map.of(model.getDigest(), model.getSizeBytes());
        }
        Map<String, Long> sizes = new TreeMap<>();
        model.getFilesList().forEach(file -> sizes.put(file.getDigest(), file.getSizeBytes()));
        return sizes;
    }

    private static boolean isWellFormed(ReleaseFile file) {
        return isValidPath(file.getPath())
                && ModelDigests.isValid(file.getDigest())
                && file.getHardwareRevision().chars().noneMatch(Character::isISOControl);
    }
}
