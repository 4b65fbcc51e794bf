package dev.koru.agent.storage;

import dev.koru.runtime.BlockingCall;
import dev.koru.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Reads a file from start to end in bounded memory. A page that cannot be read, as on a bad sector, reads as zeros. */
final class FileWindow {
    private static final int CHUNK_BYTES = 128 * 1024;
    private static final int PAGE_BYTES = 4096;
    private static final int MAX_ATTEMPT_COUNT = 5;

    /** A failing read can take seconds, so after this many pages an error costs its whole chunk. */
    private static final int MAX_FAILED_PAGE_COUNT = 16;

    private final DiskFile file;
    private final long sizeBytes;
    private final int lookaheadBytes;
    private final ByteBuffer buffer;
    private long startOffset;
    private int failedPageCount;

    FileWindow(DiskFile file, int lookaheadBytes) throws IOException {
        this.file = file;
        this.lookaheadBytes = lookaheadBytes;
        sizeBytes = retryCall(file::getSize);
        buffer = ByteBuffer.allocate((int) Math.min(sizeBytes, lookaheadBytes + CHUNK_BYTES))
                .limit(0);
    }

    /** Repeats {@code call} a few times, so that a transient error does not count as damage. */
    static <T> T retryCall(BlockingCall<T> call) throws IOException {
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                return call.call();
            } catch (IOException e) {
                if (attemptCount == MAX_ATTEMPT_COUNT) {
                    throw e;
                }
            }
        }
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    boolean hasReadError() {
        return failedPageCount > 0;
    }

    /** Returns the same instance in every call. Its limit is the end of the bytes that have been read. */
    ByteBuffer getBuffer() {
        return buffer;
    }

    /** Reads the lookahead from {@code offset}, which is within the previous one, and returns its index in the buffer. */
    int moveTo(long offset) {
        while (startOffset + buffer.limit() < Math.min(sizeBytes, offset + lookaheadBytes)) {
            int index = buffer.position((int) (offset - startOffset)).compact().position();
            startOffset = offset;
            int length = (int) Math.min(CHUNK_BYTES, sizeBytes - startOffset - index);
            buffer.position(0).limit(index + length);
            readChunk(index, length);
        }
        return (int) (offset - startOffset);
    }

    private void readChunk(int index, int length) {
        try {
            readBytes(index, length);
        } catch (IOException e) {
            for (int pageIndex = index; pageIndex < index + length; pageIndex += PAGE_BYTES) {
                int pageLength = Math.min(PAGE_BYTES, index + length - pageIndex);
                if (failedPageCount >= MAX_FAILED_PAGE_COUNT || !tryReadPage(pageIndex, pageLength)) {
                    Arrays.fill(buffer.array(), pageIndex, pageIndex + pageLength, (byte) 0);
                    failedPageCount++;
                }
            }
        }
    }

    private boolean tryReadPage(int index, int length) {
        try {
            return retryCall(() -> {
                readBytes(index, length);
                return true;
            });
        } catch (IOException e) {
            return false;
        }
    }

    private void readBytes(int index, int length) throws IOException {
        file.read(startOffset + index, buffer.slice(index, length));
    }
}
