package dev.koru.controller.model;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.Validation;
import dev.koru.api.model.UploadContent;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.ReleaseFile;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;

/**
 * Splits the concatenated files of a single-request registration, and writes them. Methods block, and throw {@link
 * ApiException} if a file has the wrong digest.
 */
public final class ModelReceiver {
    private final UploadWriter writer;
    private final Deque<ReleaseFile> pendingFiles;

    /** The store's own check cannot tell whose bytes were wrong, and skips a file that it has. */
    private final MessageDigest hasher = ModelDigests.createHasher();

    private long fileOffset;

    public ModelReceiver(UploadWriter writer, List<ReleaseFile> files) {
        this.writer = writer;
        pendingFiles = new ArrayDeque<>(files);
    }

    /** The caller passes no more bytes than the files have. */
    public void appendChunk(byte[] chunk) throws IOException {
        int offset = 0;
        while (!pendingFiles.isEmpty()
                && (offset < chunk.length || pendingFiles.element().getSizeBytes() == 0)) {
            int byteCount =
                    (int) Math.min(chunk.length - offset, pendingFiles.element().getSizeBytes() - fileOffset);
            writePart(pendingFiles.element(), Arrays.copyOfRange(chunk, offset, offset + byteCount));
            offset += byteCount;
        }
    }

    private void writePart(ReleaseFile file, byte[] part) throws IOException {
        long partOffset = fileOffset;
        hasher.update(part);
        fileOffset += part.length;
        if (fileOffset == file.getSizeBytes()) {
            String actualDigest = HexFormat.of().formatHex(hasher.digest());
            Validation.require(
                    actualDigest.equals(file.getDigest()),
                    "the model content has digest " + actualDigest + ", expected " + file.getDigest());
            pendingFiles.remove();
            fileOffset = 0;
        }
        if (writer.writeChunk(file.getDigest(), file.getSizeBytes(), partOffset, part) != UploadContent.Result.STORED) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE, "a concurrent upload of file " + file.getDigest() + " has failed; retry");
        }
    }
}
