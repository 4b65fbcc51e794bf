package dev.koru.transfer;

import dev.koru.runtime.DiskFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** Reads a file from its start, and closes it. */
final class DiskFileStream extends InputStream {
    private final DiskFile file;
    private long position;

    DiskFileStream(DiskFile file) {
        this.file = file;
    }

    @Override
    public int read() throws IOException {
        byte[] next = readNBytes(1);
        return next.length == 0 ? -1 : Byte.toUnsignedInt(next[0]);
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        int byteCount = ModelStore.getChunkSize(file.getSize(), position, length);
        if (byteCount == 0) {
            return length == 0 ? 0 : -1;
        }
        file.read(position, ByteBuffer.wrap(target, offset, byteCount));
        position += byteCount;
        return byteCount;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
