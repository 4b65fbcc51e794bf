package dev.koru.cli.model;

import dev.koru.api.ApiException;
import dev.koru.api.CountingInputStream;
import dev.koru.api.Validation;
import dev.koru.api.model.FileRange;
import dev.koru.api.model.ModelRegistration;
import dev.koru.cli.common.OutputOptions;
import dev.koru.cli.common.ProgressBar;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.Releases;
import dev.koru.protocol.wire.ReleaseFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The hashed files of a model to register. It throws {@link ApiException} if any of them changes afterwards. */
final class ModelContent {
    /** No model loader reads these, and they would change the digest of the same files. */
    private static final List<String> DEFAULT_EXCLUDED_GLOBS =
            List.of(".git", ".DS_Store", Releases.RESERVED_PATH_PREFIX + "*");

    private static final int MAX_PRINTED_NAMES = 20;

    /** {@code hardwareRevision} is empty for the common files. */
    record Source(Location location, String hardwareRevision) {}

    private record Origin(Location location, Location.File file) {}

    private final List<Source> sources;
    private final Predicate<String> isExcluded;
    private final List<Location.Content> contents = new ArrayList<>();
    private final List<ReleaseFile> files = new ArrayList<>();
    private final Map<String, Origin> originsByDigest = new HashMap<>();
    private byte[] listing = new byte[0];

    private ModelContent(List<Source> sources, Predicate<String> isExcluded) {
        this.sources = sources;
        this.isExcluded = isExcluded;
    }

    /** Checks the limits, and then hashes the files. It names the entries that it omits, and the hidden ones that it does not. */
    static ModelContent read(List<Source> sources, List<String> excludedGlobs, OutputOptions output)
            throws IOException {
        List<PathMatcher> matchers = Stream.concat(DEFAULT_EXCLUDED_GLOBS.stream(), excludedGlobs.stream())
                .map(glob -> FileSystems.getDefault().getPathMatcher("glob:" + glob))
                .toList();
        ModelContent content = new ModelContent(
                sources,
                path -> matchers.stream()
                        .anyMatch(matcher -> matcher.matches(Path.of(path))
                                || matcher.matches(Path.of(path).getFileName())));
        content.listFiles(output);
        content.hashFiles(output);
        content.checkUnchanged();
        return content;
    }

    String getDigest() {
        return isRelease() ? ModelDigests.computeDigest(listing) : files.get(0).getDigest();
    }

    /** Returns the size of the listing and the files. */
    long getSizeBytes() {
        return listing.length + Releases.sumSizes(files);
    }

    /** Returns no bytes for a model of one file. */
    byte[] getListing() {
        return listing;
    }

    boolean needsListingFile() {
        return isRelease() && Releases.needsListingFile(files);
    }

    /** Returns each file as a whole, in the order of the listing. */
    List<FileRange> listRanges() {
        return files.stream()
                .map(file -> new FileRange(file.getDigest(), 0, file.getSizeBytes()))
                .toList();
    }

    /** Returns exactly the bytes of {@code range}. Its failures are no {@link IOException}, which a client would retry. */
    InputStream openRange(FileRange range) {
        Origin origin = getOrigin(range.digest());
        return new RangeStream(origin.location(), origin.file(), range.offset(), range.sizeBytes());
    }

    /** Throws if a file has been changed, added or removed since it was listed. */
    void checkUnchanged() throws IOException {
        for (int index = 0; index < sources.size(); index++) {
            Location location = sources.get(index).location();
            Set<Location.File> original = new HashSet<>(contents.get(index).files());
            Set<Location.File> current = new HashSet<>(listContent(location).files());
            for (Location.File file :
                    Stream.concat(original.stream(), current.stream()).toList()) {
                if (!original.contains(file) || !current.contains(file)) {
                    throw RangeStream.createChangeError(location, file);
                }
            }
        }
    }

    /** Throws if the file that had {@code digest} has another one now, which its attributes need not show. */
    void checkDigest(String digest) throws IOException {
        Origin origin = getOrigin(digest);
        if (!hashFile(origin, hashedBytes -> {}).equals(digest)) {
            throw RangeStream.createChangeError(origin.location(), origin.file());
        }
    }

    private boolean isRelease() {
        return sources.size() > 1
                || !sources.get(0).hardwareRevision().isEmpty()
                || contents.get(0).isDirectory();
    }

    private Origin getOrigin(String digest) {
        return Objects.requireNonNull(originsByDigest.get(digest), "the server names an unknown file");
    }

    private Location.Content listContent(Location location) throws IOException {
        return location.listContent(isExcluded, Releases.MAX_FILE_COUNT);
    }

    private void listFiles(OutputOptions output) throws IOException {
        List<String> hiddenNames = new ArrayList<>();
        for (Source source : sources) {
            Location.Content content = listContent(source.location());
            Validation.require(!content.files().isEmpty(), "there are no files in " + source.location());
            contents.add(content);
            for (Location.File file : content.files()) {
                files.add(ReleaseFile.newBuilder()
                        .setPath(file.path())
                        .setHardwareRevision(source.hardwareRevision())
                        .setDigest("0".repeat(64))
                        .setSizeBytes(file.sizeBytes())
                        .build());
                if (content.isDirectory() && ("/" + file.path()).contains("/.")) {
                    hiddenNames.add(source.location().describeFile(file));
                }
            }
        }
        checkLimits();
        printNames(
                "Omitted: ",
                contents.stream()
                        .flatMap(content -> content.omissions().stream())
                        .toList(),
                output);
        printNames("Hidden files in the release (--exclude omits them): ", hiddenNames, output);
    }

    private void checkLimits() {
        Validation.require(
                files.size() <= Releases.MAX_FILE_COUNT,
                "a release can have at most " + Releases.MAX_FILE_COUNT + " files");
        if (isRelease()) {
            files.forEach(file -> Validation.require(
                    Releases.isValidPath(file.getPath()),
                    "the name " + Validation.quote(file.getPath()) + " has a backslash or a control character"));
            listing = Releases.formatListing(files);
            Validation.requireRange(
                    "the size in bytes of the release's listing",
                    listing.length,
                    1,
                    ModelRegistration.MAX_LISTING_BYTES);
        }
        Validation.requireRange(
                "the size in bytes of "
                        + (isRelease() ? "the release" : sources.get(0).location()),
                getSizeBytes(),
                1,
                ModelRegistration.MAX_SIZE_BYTES);
    }

    private void hashFiles(OutputOptions output) throws IOException {
        LongConsumer progress = ProgressBar.create("Hashing  ", Releases.sumSizes(files), output);
        long completedBytes = 0;
        int fileIndex = 0;
        for (int sourceIndex = 0; sourceIndex < sources.size(); sourceIndex++) {
            for (Location.File file : contents.get(sourceIndex).files()) {
                Origin origin = new Origin(sources.get(sourceIndex).location(), file);
                long startBytes = completedBytes;
                String digest = hashFile(origin, hashedBytes -> progress.accept(startBytes + hashedBytes));
                originsByDigest.putIfAbsent(digest, origin);
                files.set(
                        fileIndex,
                        files.get(fileIndex).toBuilder().setDigest(digest).build());
                fileIndex++;
                completedBytes += file.sizeBytes();
            }
        }
        listing = isRelease() ? Releases.formatListing(files) : listing;
    }

    private static String hashFile(Origin origin, LongConsumer progress) throws IOException {
        try (InputStream input = new CountingInputStream(
                new RangeStream(
                        origin.location(), origin.file(), 0, origin.file().sizeBytes()),
                progress)) {
            return ModelDigests.computeDigest(input);
        }
    }

    private static void printNames(String label, List<String> names, OutputOptions output) {
        if (!names.isEmpty()) {
            output.printProgress(label
                    + String.join(", ", names.subList(0, Math.min(MAX_PRINTED_NAMES, names.size())))
                    + (names.size() > MAX_PRINTED_NAMES ? " and " + (names.size() - MAX_PRINTED_NAMES) + " more" : ""));
        }
    }
}
