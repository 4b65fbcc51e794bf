package dev.koru.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file with positional, blocking, thread-safe I/O. A power loss can drop or tear any write since the last sync. */
public interface DiskFile extends Closeable {
    /** Fills {@code target}, or throws {@link java.io.EOFException}. */
    void read(long position, ByteBuffer target) throws IOException;

    /** Writes all remaining bytes of {@code source}. */
    void write(long position, ByteBuffer source) throws IOException;

    long getSize() throws IOException;

    void truncate(long size) throws IOException;

    void sync() throws IOException;
}
