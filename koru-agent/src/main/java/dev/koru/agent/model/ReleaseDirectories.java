package dev.koru.agent.model;

import dev.koru.protocol.Releases;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.ReleaseFile;
import dev.koru.runtime.Disk;
import dev.koru.runtime.DiskFile;
import dev.koru.runtime.LocalDisk;
import dev.koru.transfer.FileVerifier;
import dev.koru.transfer.ModelStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps each release as a directory of regular files, because model loaders refuse links. Methods block. */
final class ReleaseDirectories {
    private static final Logger LOG = LoggerFactory.getLogger(ReleaseDirectories.class);

    /** In the format of {@code sha256sum}, with which the hook watchdog checks the files. */
    private static final String LISTING_NAME = ".koru-release.sha256";

    private static final String SEPARATOR = "  ./";

    private final Path root;
    private final ModelStore store;
    private final LocalDisk disk;
    private final Map<String, FileVerifier> verifiersByRelease = new ConcurrentHashMap<>();

    ReleaseDirectories(Path root, ModelStore store) {
        this.store = store;
        this.root = root;
        disk = LocalDisk.openLazily(root);
    }

    boolean containsRelease(String digest) {
        return Files.isDirectory(root.resolve(digest));
    }

    /** Returns true if exactly the files of {@code release} are stored, readable and intact. */
    boolean verifyRelease(ModelManifest release) {
        return verifyFiles(release.getDigest(), formatListing(release)::equals);
    }

    boolean verifyFiles(String digest) {
        return verifyFiles(digest, listing -> !listing.isEmpty());
    }

    private boolean verifyFiles(String digest, Predicate<String> isExpectedListing) {
        try {
            String listing = readListing(digest);
            if (!isExpectedListing.test(listing)) {
                return false;
            }
            for (String line : listing.lines().toList()) {
                String[] fields = line.split(Pattern.quote(SEPARATOR), 2);
                if (fields.length < 2 || !Releases.isValidPath(fields[1]) || !disk.exists(digest + "/" + fields[1])) {
                    return false;
                }
                try (DiskFile file = disk.openFile(digest + "/" + fields[1])) {
                    verifiersByRelease
                            .computeIfAbsent(digest, key -> new FileVerifier())
                            .verifyFile(file, fields[0]);
                }
            }
            return true;
        } catch (IOException e) {
            LOG.warn("A file of release {} is damaged or unreadable: {}", digest, e.toString());
            return false;
        }
    }

    /**
     * Moves the downloaded files, which are named by their digests, into the release's directory. It copies those that
     * have another use, in this release or as one of {@code sharedDigests}.
     */
    void assembleRelease(ModelManifest release, Set<String> sharedDigests) throws IOException {
        // ModelStore deletes a name with this suffix once the release is no longer needed.
        String temporaryName = release.getDigest() + ".download";
        try {
            disk.delete(temporaryName);
            Path directory = root.resolve(temporaryName);
            Map<Path, Path> targetsBySource = new HashMap<>();
            // The steps that can be refused come first, so that a failure keeps the downloaded files.
            for (ReleaseFile file : release.getFilesList()) {
                Path source = root.resolve(file.getDigest());
                Path target = directory.resolve(file.getPath());
                long sizeBytes = Files.size(source);
                LocalDisk.createDirectories(Objects.requireNonNull(target.getParent()));
                if (sharedDigests.contains(file.getDigest()) || targetsBySource.putIfAbsent(source, target) != null) {
                    store.checkFreeSpace(sizeBytes);
                    Files.copy(source, target);
                    syncFile(target);
                }
            }
            for (Map.Entry<Path, Path> move : targetsBySource.entrySet()) {
                Files.move(move.getKey(), move.getValue(), StandardCopyOption.ATOMIC_MOVE);
                syncFile(move.getValue());
            }
            disk.openDirectory(temporaryName)
                    .replaceFile(LISTING_NAME, formatListing(release).getBytes(StandardCharsets.UTF_8));
            disk.delete(release.getDigest());
            disk.rename(temporaryName, release.getDigest());
            disk.sync();
        } catch (InvalidPathException e) {
            throw new IOException("a file name needs a UTF-8 locale: " + e.getMessage(), e);
        } finally {
            disk.delete(temporaryName);
        }
    }

    void retainChecksums(Collection<String> digests) {
        verifiersByRelease.keySet().retainAll(digests);
    }

    private static void syncFile(Path target) throws IOException {
        Disk directory = LocalDisk.open(Objects.requireNonNull(target.getParent()));
        try (DiskFile file = directory.openFile(target.getFileName().toString())) {
            file.sync();
        }
        directory.sync();
    }

    private String readListing(String digest) throws IOException {
        return new String(disk.readFile(digest + "/" + LISTING_NAME).orElse(new byte[0]), StandardCharsets.UTF_8);
    }

    private static String formatListing(ModelManifest release) {
        return release.getFilesList().stream()
                .map(file -> file.getDigest() + SEPARATOR + file.getPath() + "\n")
                .collect(Collectors.joining());
    }
}
