package dev.koru.runtime;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/**
 * One directory. Methods block and are thread-safe. A creation, rename or deletion is durable after {@link #sync}; file
 * content is durable after {@link DiskFile#sync}.
 */
public interface Disk {
    /** A node stores no raw reports below this much free space, which is left to summaries and decisions. */
    long REPORT_RESERVE_BYTES = 1L << 30;

    /** Opens a subdirectory, and creates it durably if it is absent. */
    Disk openDirectory(String name) throws IOException;

    /** Opens a file for reading and writing, and creates it if it is absent. */
    DiskFile openFile(String name) throws IOException;

    /** Returns false only if {@code name} is known to be absent. */
    boolean exists(String name) throws IOException;

    /** Returns the sorted names of the files and subdirectories. */
    List<String> listNames() throws IOException;

    /** Atomically renames a file, replacing {@code targetName}. */
    void rename(String sourceName, String targetName) throws IOException;

    /** Deletes a file, or a subdirectory recursively, if it exists. Open files stay readable. */
    void delete(String name) throws IOException;

    void sync() throws IOException;

    long getFreeBytes() throws IOException;

    /** Returns the whole content of a file, or empty if it does not exist. */
    default Optional<byte[]> readFile(String name) throws IOException {
        if (!exists(name)) {
            return Optional.empty();
        }
        try (DiskFile file = openFile(name)) {
            byte[] content = new byte[Math.toIntExact(file.getSize())];
            file.read(0, ByteBuffer.wrap(content));
            return Optional.of(content);
        }
    }

    /** Replaces the content of a file atomically and durably. */
    default void replaceFile(String name, byte[] content) throws IOException {
        String temporaryName = name + ".tmp";
        try (DiskFile file = openFile(temporaryName)) {
            file.truncate(0);
            file.write(0, ByteBuffer.wrap(content));
            file.sync();
        }
        rename(temporaryName, name);
        sync();
    }
}
