package dev.koru.cli.model;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemLoopException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** A file or directory on the operator's disk. Symbolic links are followed. */
record LocalLocation(Path root) implements Location {
    @Override
    public Content listContent(Predicate<String> isExcluded, int maxFileCount) throws IOException {
        if (!Files.isDirectory(root)) {
            return new Content(false, List.of(readFile(root, root.getFileName())), List.of());
        }
        DirectoryWalk walk = new DirectoryWalk(root, isExcluded, maxFileCount);
        Files.walkFileTree(root, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, walk);
        walk.files.sort(Comparator.comparing(File::path, PATH_ORDER));
        return new Content(true, walk.files, walk.omissions.stream().sorted().toList());
    }

    @Override
    public InputStream openFile(File file, long offset, long byteCount) throws IOException {
        return Channels.newInputStream(FileChannel.open(resolveFile(file)).position(offset));
    }

    @Override
    public String describeFile(File file) {
        return resolveFile(file).toString();
    }

    @Override
    public String toString() {
        return root.toString();
    }

    private Path resolveFile(File file) {
        return Files.isDirectory(root) ? root.resolve(file.path()) : root;
    }

    private static File readFile(Path file, Path relativePath) throws IOException {
        Validation.require(
                !Files.isSymbolicLink(file) || Files.exists(file),
                file + " is a symbolic link whose target is missing or inaccessible");
        BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
        Validation.require(
                attributes.isRegularFile() && Files.isReadable(file), file + " is not a readable regular file");
        Validation.require(
                Path.of(relativePath.toString()).equals(relativePath), "the name of " + file + " is not valid UTF-8");
        return new File(
                relativePath.toString(), attributes.size(), attributes.fileKey() + " " + attributes.lastModifiedTime());
    }

    private static final class DirectoryWalk extends SimpleFileVisitor<Path> {
        private final Path root;
        private final Predicate<String> isExcluded;
        private final int maxFileCount;
        private final List<File> files = new ArrayList<>();
        private final List<String> omissions = new ArrayList<>();

        /** The directory that was entered last, until it shows an entry. */
        private Path emptyDirectory;

        DirectoryWalk(Path root, Predicate<String> isExcluded, int maxFileCount) {
            this.root = root;
            this.isExcluded = isExcluded;
            this.maxFileCount = maxFileCount;
            emptyDirectory = root;
        }

        @Override
        public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
            if (!directory.equals(root) && tryExclude(directory)) {
                return FileVisitResult.SKIP_SUBTREE;
            }
            emptyDirectory = directory;
            return FileVisitResult.CONTINUE;
        }

        @Override
        public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
            if (!tryExclude(file)) {
                files.add(readFile(file, root.relativize(file)));
            }
            return files.size() > maxFileCount ? FileVisitResult.TERMINATE : FileVisitResult.CONTINUE;
        }

        @Override
        public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
            if (!file.equals(root) && tryExclude(file)) {
                return FileVisitResult.CONTINUE;
            }
            if (failure instanceof FileSystemLoopException) {
                throw ApiException.invalid(file + " is a symbolic link to a directory that contains it");
            }
            throw failure;
        }

        @Override
        public FileVisitResult postVisitDirectory(Path directory, IOException failure) throws IOException {
            if (directory.equals(emptyDirectory) && !directory.equals(root)) {
                omissions.add(directory + " (empty directory)");
            }
            return super.postVisitDirectory(directory, failure);
        }

        private boolean tryExclude(Path entry) {
            emptyDirectory = root;
            boolean excluded = isExcluded.test(root.relativize(entry).toString());
            if (excluded) {
                omissions.add(entry + " (excluded)");
            }
            return excluded;
        }
    }
}
