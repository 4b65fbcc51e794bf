package dev.koru.runtime;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A directory of the local file system. */
public final class LocalDisk implements Disk {
    public static final String LOCK_FILE_NAME = "lock";

    private final Path directory;

    private LocalDisk(Path directory) {
        this.directory = directory;
    }

    /** Opens {@code directory}, and creates it durably, accessible to its owner only, if it is absent. */
    public static LocalDisk open(Path directory) throws IOException {
        createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        return new LocalDisk(directory);
    }

    /** Neither creates nor reads {@code directory}, so its errors surface in later calls. */
    public static LocalDisk openLazily(Path directory) {
        return new LocalDisk(directory);
    }

    /** Creates {@code directory} and its missing parents, so that they survive a power loss. */
    public static Path createDirectories(Path directory, FileAttribute<?>... attributes) throws IOException {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent != null && !pathExists(directory)) {
            createDirectories(parent, attributes);
            Files.createDirectories(directory, attributes);
            new LocalDisk(parent).sync();
        } else if (!Files.readAttributes(directory, BasicFileAttributes.class).isDirectory()) {
            throw new FileAlreadyExistsException(directory.toString(), null, "not a directory");
        }
        return directory;
    }

    /** Unlike {@link Files#exists}, throws if an error prevents the answer. */
    public static boolean pathExists(Path path) throws IOException {
        try {
            Files.readAttributes(path, BasicFileAttributes.class);
            return true;
        } catch (NoSuchFileException absent) {
            return false;
        }
    }

    public Path getDirectory() {
        return directory;
    }

    /** Excludes other writers from the directory until the result is closed. The caller must keep it reachable. */
    public Closeable lock() throws IOException {
        return lockFile(LOCK_FILE_NAME);
    }

    /** Like {@link #lock}, with another file. Throws {@link FileSystemException} only if that file cannot be opened. */
    public Closeable lockFile(String name) throws IOException {
        LocalFile file = openLocalFile(name);
        if (file.channel().tryLock(0, Long.MAX_VALUE, file.writeFailure() != null) == null) {
            file.close();
            throw new IOException(directory + " is in use by another process");
        }
        return file;
    }

    @Override
    public Disk openDirectory(String name) throws IOException {
        Disk child = open(directory.resolve(name));
        sync();
        return child;
    }

    /** An existing file on a read-only file system opens too. Its writes then fail. */
    @Override
    public DiskFile openFile(String name) throws IOException {
        return openLocalFile(name);
    }

    private LocalFile openLocalFile(String name) throws IOException {
        Path path = directory.resolve(name);
        try {
            return new LocalFile(
                    FileChannel.open(
                            path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE),
                    null);
        } catch (FileSystemException e) {
            if (Files.isWritable(path) || !pathExists(path) || Files.isDirectory(path)) {
                throw e;
            }
            return new LocalFile(FileChannel.open(path), e);
        }
    }

    @Override
    public boolean exists(String name) throws IOException {
        return pathExists(directory.resolve(name));
    }

    @Override
    public List<String> listNames() throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.map(path -> path.getFileName().toString()).sorted().toList();
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    @Override
    public void rename(String sourceName, String targetName) throws IOException {
        Files.move(directory.resolve(sourceName), directory.resolve(targetName), StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void delete(String name) throws IOException {
        if (!exists(name)) {
            return;
        }
        try (Stream<Path> paths = Files.walk(directory.resolve(name))) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.deleteIfExists(path);
            }
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    @Override
    public void sync() throws IOException {
        try (FileChannel channel = FileChannel.open(directory)) {
            channel.force(true);
        }
    }

    @Override
    public long getFreeBytes() {
        return directory.toFile().getUsableSpace();
    }

    private record LocalFile(FileChannel channel, @Nullable IOException writeFailure) implements DiskFile {
        private FileChannel getWritableChannel() throws IOException {
            if (writeFailure != null) {
                throw new IOException("cannot write to " + writeFailure.getMessage(), writeFailure);
            }
            return channel;
        }

        @Override
        public void read(long position, ByteBuffer target) throws IOException {
            long end = position + target.remaining();
            while (target.hasRemaining()) {
                if (channel.read(target, end - target.remaining()) < 0) {
                    throw new EOFException("the file ends before offset " + end);
                }
            }
        }

        @Override
        public void write(long position, ByteBuffer source) throws IOException {
            long offset = position;
            while (source.hasRemaining()) {
                offset += getWritableChannel().write(source, offset);
            }
        }

        @Override
        public long getSize() throws IOException {
            return channel.size();
        }

        @Override
        public void truncate(long size) throws IOException {
            getWritableChannel().truncate(size);
        }

        @Override
        public void sync() throws IOException {
            channel.force(false);
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }
    }
}
