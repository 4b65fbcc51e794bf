package dev.koru.runtime;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** A directory of the local file system. */
public final class LocalDisk implements Disk {
    private final Path directory;

    private LocalDisk(Path directory) {
        this.directory = directory;
    }

    /** Opens {@code directory}, and creates it, accessible to its owner only, if it is absent. */
    public static LocalDisk open(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            Files.createDirectories(
                    directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        }
        return new LocalDisk(directory);
    }

    /** Excludes other processes from the directory until the result is closed. The caller must keep it reachable. */
    public Closeable lock() throws IOException {
        FileChannel channel =
                FileChannel.open(directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (channel.tryLock() == null) {
            channel.close();
            throw new IOException(directory + " is in use by another process");
        }
        return channel;
    }

    @Override
    public Disk openDirectory(String name) throws IOException {
        Disk child = open(directory.resolve(name));
        sync();
        return child;
    }

    @Override
    public DiskFile openFile(String name) throws IOException {
        return new LocalFile(FileChannel.open(
                directory.resolve(name), StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE));
    }

    @Override
    public boolean exists(String name) {
        return Files.exists(directory.resolve(name));
    }

    @Override
    public List<String> listNames() throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.map(path -> path.getFileName().toString()).sorted().toList();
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

    private record LocalFile(FileChannel channel) implements DiskFile {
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
                offset += channel.write(source, offset);
            }
        }

        @Override
        public long getSize() throws IOException {
            return channel.size();
        }

        @Override
        public void truncate(long size) throws IOException {
            channel.truncate(size);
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
