package dev.koru.api.model;

import java.util.concurrent.CompletableFuture;

/** Receives file content for an upload that has begun. The caller awaits each future before its next call. */
public interface UploadContent extends AutoCloseable {
    /** What became of a chunk. */
    enum Result {
        STORED,
        /** The leader lacks earlier bytes of the file, or the upload has ended. */
        OUTDATED,
        /** The chunk completed a file that has another digest. */
        WRONG_DIGEST
    }

    /** Writes at most {@link ModelUpload#MAX_CHUNK_BYTES}. The caller does not reuse {@code chunk}. */
    CompletableFuture<Result> writeChunk(String fileDigest, long offset, byte[] chunk);

    @Override
    void close();
}
