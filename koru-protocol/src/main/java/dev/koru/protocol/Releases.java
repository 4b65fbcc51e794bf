package dev.koru.protocol;

import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.ReleaseFile;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A release is a model of several files. Its digest is that of its listing, so one signature covers every file, and the
 * release has one verdict and one recall.
 */
public final class Releases {
    public static final int MAX_FILE_COUNT = 20_000;

    /** No path of a release starts with this, so that the agent can keep its own files in the release's directory. */
    public static final String RESERVED_PATH_PREFIX = ".koru-release";

    private static final int MAX_INLINE_LISTING_BYTES = 8192;
    private static final String HEADER = "koru-release 1\n";
    private static final Pattern FILE_LINE = Pattern.compile("([0-9a-f]{64})\t([0-9]{1,12})\t([^\t\n]*)\t([^\n]+)");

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
        List<ReleaseFile> files = new String(listing, StandardCharsets.UTF_8)
                .lines()
                .flatMap(line -> parseLine(line).stream())
                .toList();
        return Arrays.equals(formatListing(files), listing) ? files : List.of();
    }

    /** Returns the file of a listing's {@code line}, which has no line feed, or empty if it describes none. */
    public static Optional<ReleaseFile> parseLine(String line) {
        return Optional.of(FILE_LINE.matcher(line))
                .filter(Matcher::matches)
                .map(fields -> ReleaseFile.newBuilder()
                        .setDigest(fields.group(1))
                        .setSizeBytes(Long.parseLong(fields.group(2)))
                        .setHardwareRevision(fields.group(3))
                        .setPath(fields.group(4))
                        .build())
                .filter(Releases::isWellFormed);
    }

    /** Returns whether a release has to be described by its listing file, which agents of feature level 6 cannot download. */
    public static boolean needsListingFile(List<ReleaseFile> files) {
        return formatListing(files).length > MAX_INLINE_LISTING_BYTES
                || files.stream().anyMatch(file -> file.getSizeBytes() == 0);
    }

    /** Returns whether the entries of {@code model} summarize a listing that is downloaded like a file. */
    public static boolean hasListingFile(ModelManifest model) {
        return model.getListingSizeBytes() > 0;
    }

    /** Returns {@code model} as the release of {@code files}. */
    public static ModelManifest describeRelease(ModelManifest model, List<ReleaseFile> files) {
        ModelManifest.Builder release = model.toBuilder().setSizeBytes(sumSizes(files));
        if (!needsListingFile(files)) {
            return release.addAllFiles(files).build();
        }
        files.stream()
                .sorted(Comparator.comparing(ReleaseFile::getPath))
                .collect(Collectors.groupingBy(ReleaseFile::getHardwareRevision, TreeMap::new, Collectors.toList()))
                .forEach((revision, revisionFiles) -> release.addFilesBuilder()
                        .setHardwareRevision(revision)
                        .setDigest(computeDigest(revisionFiles))
                        .setSizeBytes(sumSizes(revisionFiles)));
        return release.setListingSizeBytes(formatListing(files).length)
                .setListedFileCount(files.size())
                .build();
    }

    public static long sumSizes(List<ReleaseFile> files) {
        return files.stream().mapToLong(ReleaseFile::getSizeBytes).sum();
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

    /** Returns whether {@code model} is a single file, has a listing file, or has well-formed files that match its digest. */
    public static boolean hasValidListing(ModelManifest model) {
        return model.getFilesCount() == 0
                || hasListingFile(model)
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

    /** Returns the sizes in bytes, by digest, of the files that {@code model} names itself. A listing file names the others. */
    public static Map<String, Long> getFileSizes(ModelManifest model) {
        if (hasListingFile(model)) {
            return Map.of(model.getDigest(), (long) model.getListingSizeBytes());
        }
        if (model.getFilesCount() == 0) {
            return Map.of(model.getDigest(), model.getSizeBytes());
        }
        Map<String, Long> sizes = new LinkedHashMap<>();
        model.getFilesList().forEach(file -> sizes.put(file.getDigest(), file.getSizeBytes()));
        return sizes;
    }

    private static boolean isWellFormed(ReleaseFile file) {
        return isValidPath(file.getPath())
                && ModelDigests.isValid(file.getDigest())
                && file.getHardwareRevision().chars().noneMatch(Character::isISOControl);
    }
}
