package dev.koru.consensus.storage;

import dev.koru.runtime.DiskFile;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Unbuffered stream views of a {@link DiskFile}. Closing a stream leaves the file open. */
final class FileStreams {
    private static final Logger LOG = LoggerFactory.getLogger(FileStreams.class);
    private static final int RESERVATION_STEP_BYTES = 1 << 20;

    private FileStreams() {}

    static InputStream openInput(DiskFile file, long startOffset, long sizeBytes) {
        return new InputStream() {
            private long readBytes;

            @Override
            public int read() throws IOException {
                byte[] single = new byte[1];
                return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
            }

            @Override
            public int read(byte[] target, int offset, int length) throws IOException {
                int count = (int) Math.min(length, sizeBytes - readBytes);
                file.read(startOffset + readBytes, ByteBuffer.wrap(target, offset, count));
                readBytes += count;
                return count == 0 && length > 0 ? -1 : count;
            }
        };
    }

    /** Extends {@code file} with zeros, so that later writes below {@code sizeBytes} need no free space. It ignores a full disk. */
    static void reserveSpace(DiskFile file, long sizeBytes) {
        try {
            for (long offset = file.getSize(); offset < sizeBytes; offset += RESERVATION_STEP_BYTES) {
                file.write(offset, ByteBuffer.allocate((int) Math.min(RESERVATION_STEP_BYTES, sizeBytes - offset)));
            }
        } catch (IOException e) {
            LOG.warn("Cannot reserve {} bytes for a file of the log: {}", sizeBytes, e.getMessage());
        }
    }

    static OutputStream openOutput(DiskFile file, AtomicLong position) {
        return new OutputStream() {
            @Override
            public void write(int value) throws IOException {
                write(new byte[] {(byte) value}, 0, 1);
            }

            @Override
            public void write(byte[] source, int offset, int length) throws IOException {
                file.write(position.getAndAdd(length), ByteBuffer.wrap(source, offset, length));
            }
        };
    }
}
