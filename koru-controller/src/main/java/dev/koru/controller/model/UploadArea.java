package dev.koru.controller.model;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.runtime.Disk;
import dev.koru.runtime.DiskFile;
import dev.koru.transfer.DigestMismatchException;
import dev.koru.transfer.ModelStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Temporary files that receive uploads before they are verified. Methods block; call them on one worker thread. */
public final class UploadArea {
    private static final Logger LOG = LoggerFactory.getLogger(UploadArea.class);
    private static final String DIRECTORY_NAME = "uploads";
    /** Disk space that an upload must leave for the decision log. */
    private static final long RESERVED_BYTES = 64L << 20;

    private final Disk nodeDisk;
    private final ModelStore store;
    private long uploadCount;

    /** Deletes the uploads of earlier processes. It creates no file, and a failure affects only uploads. */
    public UploadArea(Disk nodeDisk, ModelStore store) {
        this.nodeDisk = nodeDisk;
        this.store = store;
        try {
            nodeDisk.delete(DIRECTORY_NAME);
        } catch (IOException e) {
            LOG.warn("Cannot delete directory {}: {}", DIRECTORY_NAME, e.toString());
        }
    }

    public Upload beginUpload(ModelManifest model) throws IOException {
        // The content exists twice while it is verified.
        long requiredBytes = 2 * model.getSizeBytes() + RESERVED_BYTES;
        if (nodeDisk.getFreeBytes() < requiredBytes) {
            throw new ApiException(
                    ErrorCode.TOO_LARGE,
                    "the upload needs %d free bytes on the leader's disk, which has %d"
                            .formatted(requiredBytes, nodeDisk.getFreeBytes()));
        }
        Upload upload = new Upload(model, nodeDisk.openDirectory(DIRECTORY_NAME), Long.toString(++uploadCount));
        upload.deleteFile();
        return upload;
    }

    /** One upload. Its methods throw {@link ApiException} if the content does not match the manifest. */
    public final class Upload {
        private final ModelManifest model;
        private final Disk directory;
        private final String fileName;
        private long sizeBytes;

        private Upload(ModelManifest model, Disk directory, String fileName) {
            this.directory = directory;
            this.model = model;
            this.fileName = fileName;
        }

        public void appendChunk(byte[] chunk) throws IOException {

            try (DiskFile file = directory.openFile(fileName)) {
                ModelStore.appendContent(file, ByteBuffer.wrap(chunk));
            }
            sizeBytes += chunk.length;
        }

        /** Verifies the content, stores it durably and deletes the temporary file. */
        public void moveToStore() throws IOException {
            try (DiskFile file = directory.openFile(fileName)) {

                store.importModel(model.getDigest(), new FileContent(file, sizeBytes));
            } catch (DigestMismatchException e) {
                throw ApiException.invalid(String.valueOf(e.getMessage()));
            } finally {
                deleteFile();
            }
        }

        public void deleteFile() throws IOException {
            directory.delete(fileName);
        }
    }

    private static final class FileContent extends InputStream {
        private final DiskFile file;
        private final long sizeBytes;
        private long position;

        FileContent(DiskFile file, long sizeBytes) {
            this.file = file;
            this.sizeBytes = sizeBytes;
        }

        @Override
        public int read() throws IOException {
            byte[] next = readNBytes(1);
            return next.length == 0 ? -1 : Byte.toUnsignedInt(next[0]);
        }

        @Override
        public int read(byte[] target, int offset, int length) throws IOException {
            if (position == sizeBytes) {
                return -1;
            }
            int byteCount = (int) Math.min(length, sizeBytes - position);
            file.read(position, ByteBuffer.wrap(target, offset, byteCount));
            position += byteCount;
            return byteCount;
        }
    }
}
