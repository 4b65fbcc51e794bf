package dev.koru.agent.model;

import dev.koru.protocol.Releases;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.ReleaseFile;
import dev.koru.runtime.Disk;
import dev.koru.runtime.DiskFile;
import dev.koru.runtime.LocalDisk;
import dev.koru.transfer.DigestMismatchException;
import dev.koru.transfer.FileVerifier;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Keeps each release as a directory of regular files, because model loaders refuse links. Methods block. */
final class ReleaseDirectories {
    /** In the format of {@code sha256sum}, with which the hook watchdog checks the files. */
    private static final String LISTING_NAME = ".koru-release.sha256";

    private static final String SEPARATOR = "  ./";

    private final Path root;
    private final LocalDisk disk;
    private final Map<String, FileVerifier> verifiersByRelease = new ConcurrentHashMap<>();

    ReleaseDirectories(Path root) throws IOException {
        this.root = root;
        disk = LocalDisk.open(root);
    }

    boolean containsRelease(String digest) {
        return Files.isDirectory(root.resolve(digest));
    }

    /** Returns true if exactly the files of {@code release} are stored and intact. */
    boolean verifyRelease(ModelManifest release) throws IOException {
        return readListing(release.getDigest()).equals(formatListing(release)) && verifyFiles(release.getDigest());
    }

    boolean verifyFiles(String digest) throws IOException {
        List<String> lines = readListing(digest).lines().toList();
        for (String line : lines) {
            String[] fields = line.split(Pattern.quote(SEPARATOR), 2);
            if (fields.length < 2 || !Releases.isValidPath(fields[1]) || !disk.exists(digest + "/" + fields[1])) {
                return false;
            }
            try (DiskFile file = disk.openFile(digest + "/" + fields[1])) {
                verifiersByRelease
                        .computeIfAbsent(digest, key -> new FileVerifier())
                        .verifyFile(file, fields[0]);
            } catch (DigestMismatchException damaged) {
                return false;
            }
        }
        return !lines.isEmpty();
    }

    /** Copies the downloaded files, which are named by their digests, into the release's directory. */
    void assembleRelease(ModelManifest release) throws IOException {
        // ModelStore deletes a name with this suffix once the release is no longer needed.
        String temporaryName = release.getDigest() + ".download";
        try {
            disk.delete(temporaryName);
            for (ReleaseFile file : release.getFilesList()) {
                copyDurably(
                        root.resolve(file.getDigest()),
                        root.resolve(temporaryName).resolve(file.getPath()));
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

    private static void copyDurably(Path source, Path target) throws IOException {
        Disk directory = LocalDisk.open(LocalDisk.createDirectories(Objects.requireNonNull(target.getParent())));
        Files.copy(source, target);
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
