package dev.koru.cli.model;

import dev.koru.api.ApiException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/**
 * Reads a fixed number of bytes of a model's file, which it opens at the first read. It throws {@link ApiException},
 * because a client takes an {@link IOException} for a failure of the server.
 */
final class RangeStream extends InputStream {
    private final Location location;
    private final Location.File file;
    private final long startOffset;
    private long remainingBytes;
    private @Nullable InputStream input;

    RangeStream(Location location, Location.File file, long startOffset, long byteCount) {
        this.location = location;
        this.file = file;
        this.startOffset = startOffset;
        remainingBytes = byteCount;
    }

    static ApiException createChangeError(Location location, Location.File file) {
        return ApiException.invalid(location.describeFile(file)
                + " changed while it was read, so nothing was registered; repeat the command once it is complete");
    }

    @Override
    public int read() throws IOException {
        byte[] next = readNBytes(1);
        return next.length == 0 ? -1 : Byte.toUnsignedInt(next[0]);
    }

    @Override
    public int read(byte[] target, int offset, int length) {
        if (remainingBytes == 0) {
            return -1;
        }
        try {
            if (input == null) {
                input = location.openFile(file, startOffset, remainingBytes);
            }
            int byteCount = input.read(target, offset, (int) Math.min(length, remainingBytes));
            if (byteCount < 0) {
                throw createChangeError(location, file);
            }
            remainingBytes -= byteCount;
            return byteCount;
        } catch (NoSuchFileException e) {
            throw createChangeError(location, file);
        } catch (IOException e) {
            throw ApiException.invalid("cannot read " + location.describeFile(file) + ": " + e.getMessage());
        }
    }

    @Override
    public void close() throws IOException {
        if (input != null) {
            input.close();
        }
    }
}
