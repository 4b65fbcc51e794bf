package dev.koru.agent.model;

import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.Releases;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.ReleaseFile;
import dev.koru.runtime.DiskFile;
import dev.koru.runtime.LocalDisk;
import dev.koru.transfer.Listings;
import dev.koru.transfer.ModelStore;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each release as a directory of regular files, because model loaders refuse symbolic links. Equal files are hard
 * links to one inode. Methods block, and need constant memory.
 */
final class ReleaseDirectories {
    private static final Logger LOG = LoggerFactory.getLogger(ReleaseDirectories.class);

    /** In the format of {@code sha256sum}, with which the hook watchdog checks the files. */
    private static final String CHECKSUM_FILE_NAME = Releases.RESERVED_PATH_PREFIX + ".sha256";

    private static final String SEPARATOR = "  ./";

    /** {@link ModelStore} deletes a name with this suffix together with its digest. */
    private static final String TEMPORARY_SUFFIX = ".download";

    /** Receives a file of a stored release. */
    @FunctionalInterface
    interface FileVisitor {
        void visitFile(String digest, Path file) throws IOException;
    }

    private final Path root;
    private final ModelStore listings;
    private final LocalDisk disk;

    ReleaseDirectories(Path root, ModelStore listings) {
        this.root = root;
        this.listings = listings;
        disk = LocalDisk.openLazily(root);
    }

    boolean containsRelease(String digest) {
        return Files.isDirectory(root.resolve(digest));
    }

    /** Returns true if the release's directory was assembled from exactly the files of {@code release}. */
    boolean hasFilesOf(ModelManifest release) {
        MessageDigest expected = ModelDigests.createHasher();
        try (InputStream checksums = Files.newInputStream(getChecksumFile(release.getDigest()))) {
            Listings.visitFiles(
                    listings, release, file -> expected.update(formatLine(file).getBytes(StandardCharsets.UTF_8)));
            return ModelDigests.computeDigest(checksums).equals(HexFormat.of().formatHex(expected.digest()));
        } catch (IOException absentOrUnreadable) {
            return false;
        }
    }

    /** Returns true if the release's directory has exactly its files, each as a link to the file that its digest names. */
    boolean isLinkedFromStore(ModelManifest release) {
        try {
            visitFiles(release.getDigest(), (digest, file) -> {
                if (!Files.isSameFile(file, root.resolve(digest))) {
                    throw new IOException(file + " is another copy");
                }
            });
            return hasFilesOf(release);
        } catch (IOException absentOrDifferent) {
            return false;
        }
    }

    /** Returns true if the files of a stored release are readable and intact. */
    boolean verifyFiles(String releaseDigest) {
        try {
            visitFiles(releaseDigest, (digest, file) -> {
                try (InputStream content = Files.newInputStream(file)) {
                    if (!ModelDigests.computeDigest(content).equals(digest)) {
                        throw new IOException(file + " does not have the digest " + digest);
                    }
                }
            });
            return Files.size(getChecksumFile(releaseDigest)) > 0;
        } catch (IOException e) {
            LOG.warn("A file of release {} is damaged or unreadable: {}", releaseDigest, e.toString());
            return false;
        }
    }

    /** Gives each file of {@code digests} that a stored release has its digest as a further name, like a downloaded one. */
    void linkStoredFiles(DigestSet digests) throws IOException {
        for (String releaseDigest : listReleases()) {
            visitReadableFiles(releaseDigest, (digest, file) -> {
                if (digests.containsDigest(digest) && !disk.exists(digest) && Files.isRegularFile(file)) {
                    Files.createLink(root.resolve(digest), file);
                    disk.delete(digest + TEMPORARY_SUFFIX);
                }
            });
        }
    }

    /** Offers the files of a stored release to {@code bases}. */
    void collectBases(String releaseDigest, DeltaBases bases) {
        Path directory = root.resolve(releaseDigest);
        visitReadableFiles(releaseDigest, (digest, file) -> {
            if (Files.isRegularFile(file)) {
                bases.addFile(directory.relativize(file).toString(), digest, Files.size(file));
            }
        });
    }

    /** Links the verified files, which are named by their digests, into a new directory that replaces the release's. */
    void assembleRelease(ModelManifest release) throws IOException {
        String temporaryName = release.getDigest() + TEMPORARY_SUFFIX;
        Path directory = root.resolve(temporaryName);
        try {
            disk.delete(temporaryName);
            Files.createDirectory(directory);
            try (Writer checksums = Files.newBufferedWriter(directory.resolve(CHECKSUM_FILE_NAME))) {
                Listings.visitFiles(listings, release, file -> {
                    Path target = directory.resolve(file.getPath());
                    Files.createDirectories(Objects.requireNonNull(target.getParent()));
                    Files.createLink(target, root.resolve(file.getDigest()));
                    checksums.write(formatLine(file));
                });
            }
            syncTree(directory);
            disk.delete(release.getDigest());
            disk.rename(temporaryName, release.getDigest());
            disk.sync();
        } catch (InvalidPathException e) {
            throw new IOException("a file name needs a UTF-8 locale: " + e.getMessage(), e);
        } finally {
            disk.delete(temporaryName);
        }
    }

    /**
     * Replaces every other copy of the verified files of {@code digests} with a link. That repairs a shared file that was
     * damaged in all releases. {@code onReplacement} receives the digest of each changed release.
     */
    void replaceCopies(DigestSet digests, Consumer<String> onReplacement) throws IOException {
        for (String releaseDigest : listReleases()) {
            visitReadableFiles(releaseDigest, (digest, file) -> {
                Path verified = root.resolve(digest);
                if (digests.containsDigest(digest) && Files.exists(file) && !Files.isSameFile(file, verified)) {
                    disk.delete(digest + TEMPORARY_SUFFIX);
                    Path link = Files.createLink(root.resolve(digest + TEMPORARY_SUFFIX), verified);
                    onReplacement.accept(releaseDigest);
                    Files.move(link, file, StandardCopyOption.ATOMIC_MOVE);
                }
            });
        }
    }

    private List<String> listReleases() throws IOException {
        return disk.listNames().stream()
                .filter(name -> ModelDigests.isValid(name) && containsRelease(name))
                .toList();
    }

    /** A damaged release must not keep another one from being stored. */
    private void visitReadableFiles(String releaseDigest, FileVisitor visitor) {
        try {
            visitFiles(releaseDigest, visitor);
        } catch (IOException e) {
            LOG.warn("Cannot share the files of release {}: {}", releaseDigest, e.toString());
        }
    }

    private void visitFiles(String releaseDigest, FileVisitor visitor) throws IOException {
        try (BufferedReader reader = Files.newBufferedReader(getChecksumFile(releaseDigest))) {
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                int separatorIndex = Math.max(0, line.indexOf(SEPARATOR));
                String digest = line.substring(0, separatorIndex);
                if (!ModelDigests.isValid(digest)
                        || !Releases.isValidPath(line.substring(separatorIndex + SEPARATOR.length()))) {
                    throw new IOException(CHECKSUM_FILE_NAME + " has a malformed line");
                }
                visitor.visitFile(
                        digest,
                        root.resolve(releaseDigest).resolve(line.substring(separatorIndex + SEPARATOR.length())));
            }
        } catch (InvalidPathException e) {
            throw new IOException("a file name needs a UTF-8 locale: " + e.getMessage(), e);
        }
    }

    private Path getChecksumFile(String releaseDigest) {
        return root.resolve(releaseDigest).resolve(CHECKSUM_FILE_NAME);
    }

    /** The content of the linked files is durable already. */
    private static void syncTree(Path directory) throws IOException {
        try (DiskFile checksums = LocalDisk.openLazily(directory).openFile(CHECKSUM_FILE_NAME)) {
            checksums.sync();
        }
        try (Stream<Path> directories =
                Files.find(directory, Integer.MAX_VALUE, (path, attributes) -> attributes.isDirectory())) {
            for (Iterator<Path> iterator = directories.iterator(); iterator.hasNext(); ) {
                LocalDisk.openLazily(iterator.next()).sync();
            }
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    private static String formatLine(ReleaseFile file) {
        return file.getDigest() + SEPARATOR + file.getPath() + "\n";
    }
}
