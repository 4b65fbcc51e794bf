package dev.koru.simulator.cluster;

import static java.util.Objects.requireNonNull;

import dev.koru.runtime.LocalDisk;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Operations on the directory trees of a run. */
public final class DataFiles {
    private DataFiles() {}

    public static void deleteTree(Path directory) throws IOException {
        LocalDisk.open(requireNonNull(directory.toAbsolutePath().getParent()))
                .delete(directory.getFileName().toString());
    }

    public static void copyTree(Path source, Path target) throws IOException {
        for (Path path : listTree(source)) {
            Files.copy(path, target.resolve(source.relativize(path)));
        }
    }

    /** Inverts one random byte of one random file, and returns the file's relative path. A gateway may have none. */
    public static Optional<Path> corruptRandomFile(Path directory, RandomGenerator random) throws IOException {
        List<Path> files = listTree(directory).stream()
                .filter(path -> Files.isRegularFile(path) && path.toFile().length() > 0)
                .toList();
        if (files.isEmpty()) {
            return Optional.empty();
        }
        Path path = files.get(random.nextInt(files.size()));
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            long position = random.nextLong(file.length());
            file.seek(position);
            int value = file.read();
            file.seek(position);
            file.write(~value);
        }
        return Optional.of(directory.relativize(path));
    }

    private static List<Path> listTree(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.sorted().toList();
        }
    }
}
