package dev.koru.security;

import dev.koru.runtime.Disk;
import dev.koru.runtime.LocalDisk;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;

/** Writes files that only their owner may read. */
public final class SecretFiles {
    private SecretFiles() {}

    /** Replaces {@code file} atomically and durably, and creates its parent directories. */
    public static void write(Path file, String content) throws IOException {
        write(file, content.getBytes(StandardCharsets.UTF_8));
    }

    /** Like the other overload, for binary content. */
    public static void write(Path file, byte[] content) throws IOException {
        Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
        Disk disk = LocalDisk.open(directory);
        // On POSIX systems a temporary file has mode 0600.
        Path temporaryFile = Files.createTempFile(directory, "secret", ".tmp");
        try {
            Files.write(temporaryFile, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
        disk.sync();
    }
}
