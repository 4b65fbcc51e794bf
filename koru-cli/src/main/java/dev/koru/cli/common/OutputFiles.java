package dev.koru.cli.common;

import dev.koru.api.Validation;
import dev.koru.runtime.ContentWriter;
import dev.koru.runtime.LocalDisk;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** Writes the result files of commands. */
public final class OutputFiles {
    private OutputFiles() {}

    /** Creates {@code file}, which must not exist, with owner-only permissions. A failure leaves no partial file. */
    public static void createFile(Path file, ContentWriter writer) throws IOException {
        Path directory = file.toAbsolutePath().resolveSibling(".").normalize();
        Validation.require(!Files.exists(file), file + " already exists");
        Validation.require(Files.isDirectory(directory), "the directory " + directory + " does not exist");
        Path temporaryFile = Files.createTempFile(directory, "koru", ".partial");
        temporaryFile.toFile().deleteOnExit();
        try {
            try (FileChannel channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
                writer.writeTo(Channels.newOutputStream(channel));
                channel.force(true);
            }
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
            LocalDisk.open(directory).sync();
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }
}
