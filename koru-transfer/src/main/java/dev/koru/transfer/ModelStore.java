package dev.koru.transfer;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.koru.protocol.ModelDigests;
import dev.koru.runtime.Disk;
import dev.koru.runtime.DiskFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A directory of model files, each named by its digest. A file gets that name only after it is verified and fsynced.
 * Methods block and are thread-safe. They throw {@link IllegalArgumentException} for a malformed digest.
 */
public final class ModelStore {
    /** The largest unit of reads, writes and transfers. */
    public static final int CHUNK_BYTES = 256 * 1024;

    private static final long SYNC_INTERVAL_BYTES = 8L << 20;

    /** Downloads leave this much space for the state that shares the disk. */
    private static final long RESERVED_BYTES = 32L << 20;

    private static final Logger LOG = LoggerFactory.getLogger(ModelStore.class);
    private static final String DOWNLOAD_SUFFIX = ".download";
    private static final String IMPORT_SUFFIX = ".import";

    private interface FileUpdate {
        void apply(DiskFile file) throws IOException;
    }

    private final Disk disk;
    private final Map<String, Object> verificationLocks = new ConcurrentHashMap<>();
    private final FileVerifier verifier = new FileVerifier();
    private final Map<String, FileVerifier.Scan> scansByName = new ConcurrentHashMap<>();
    private final AtomicLong importCount = new AtomicLong();

    private ModelStore(Disk disk) {
        this.disk = disk;
    }

    /** Opens the store and deletes interrupted imports. A directory has one store at a time. */
    public static ModelStore open(Disk disk) throws IOException {
        for (String name : disk.listNames()) {
            if (name.endsWith(IMPORT_SUFFIX)) {
                disk.delete(name);
            }
        }
        // The previous process may have died between a rename and its sync.
        disk.sync();
        return new ModelStore(disk);
    }

    /** Like {@link #open}, for a robot, which needs its models also from a disk that fails. */
    public static ModelStore openDespiteErrors(Disk disk) {
        try {
            return open(disk);
        } catch (IOException e) {
            LOG.error("Cannot write to the model directory: {}", e.toString());
            return new ModelStore(disk);
        }
    }

    public boolean contains(String digest) throws IOException {
        return disk.exists(checkDigest(digest));
    }

    /** Returns the size of a model, or empty if it is absent. */
    public synchronized OptionalLong findSize(String digest) throws IOException {
        if (!contains(digest)) {
            return OptionalLong.empty();
        }
        try (DiskFile file = openModel(digest)) {
            return OptionalLong.of(file.getSize());
        }
    }

    /** Returns up to {@code maxBytes} intact bytes. Deletes a damaged model, and throws {@link DigestMismatchException}. */
    public ByteString readChunk(String digest, long offset, int maxBytes) throws IOException {
        try (DiskFile file = openModel(digest)) {
            return verifier.readVerifiedBytes(file, digest, offset, maxBytes);
        } catch (DigestMismatchException e) {
            deleteDamagedModel(digest, e);
            throw e;
        }
    }

    /** Returns up to {@link #CHUNK_BYTES} bytes, or none if {@code offset} is at or past the end. */
    public ByteString readChunk(String digest, long offset) throws IOException {
        return readChunk(digest, offset, CHUNK_BYTES);
    }

    /**
     * Stores the content of {@code input} durably and returns its size.
     *
     * @throws DigestMismatchException if the content does not have {@code digest}; nothing is stored
     */
    public long importModel(String digest, InputStream input) throws IOException {
        String name = checkDigest(digest) + "." + importCount.incrementAndGet() + IMPORT_SUFFIX;
        try (DiskFile file = disk.openFile(name)) {
            long sizeBytes = 0;
            for (byte[] chunk = input.readNBytes(CHUNK_BYTES);
                    chunk.length > 0;
                    chunk = input.readNBytes(CHUNK_BYTES)) {
                appendContent(file, ByteBuffer.wrap(chunk));
                sizeBytes += chunk.length;
            }
            commitFile(name, digest);
            return sizeBytes;
        } finally {
            disk.delete(name);
        }
    }

    /**
     * Returns true if the model is present, readable and intact. Deletes it if it is corrupt. An unreadable one stays until
     * a download replaces it, because the error may be transient and this the only copy.
     */
    public boolean verifyModel(String digest) throws IOException {
        // A second check of a damaged file could otherwise delete the replacement that the first one caused.
        synchronized (verificationLocks.computeIfAbsent(checkDigest(digest), key -> new Object())) {
            return verifyLockedModel(digest);
        }
    }

    private boolean verifyLockedModel(String digest) {
        try {
            if (!contains(digest)) {
                return false;
            }
            try (DiskFile file = openModel(digest)) {
                verifier.verifyFile(file, digest);
            }
            return true;
        } catch (DigestMismatchException e) {
            deleteDamagedModel(digest, e);
            return false;
        } catch (IOException e) {
            LOG.warn("Cannot read model {}: {}", digest, e.toString());
            return false;
        }
    }

    /** Deletes the model if it is present. */
    public void deleteModel(String digest) throws IOException {
        if (contains(digest)) {
            deleteFile(digest);
        }
    }

    /** Deletes every model and partial download whose digest is not in {@code digests}. */
    public void retainModels(Collection<String> digests) throws IOException {
        verifier.retainChecksums(digests);
        verificationLocks.keySet().retainAll(digests);
        for (String name : disk.listNames()) {
            String digest = name.replace(DOWNLOAD_SUFFIX, "");
            if (ModelDigests.isValid(digest) && !digests.contains(digest)) {
                deleteFile(name);
            }
        }
    }

    /** Throws unless {@code byteCount} more bytes leave the reserve free. */
    public void checkFreeSpace(long byteCount) throws IOException {
        long availableBytes = Math.max(0, disk.getFreeBytes() - RESERVED_BYTES);
        if (byteCount > availableBytes) {
            throw new IOException(
                    "the download needs " + byteCount + " more bytes, and " + availableBytes + " are available");
        }
    }

    /** Appends to the partial download of a model and returns its new size. */
    long appendToDownload(String digest, ByteString data) throws IOException {
        String name = checkDigest(digest) + DOWNLOAD_SUFFIX;
        return updateOrDelete(name, file -> {
            appendContent(file, data.asReadOnlyByteBuffer());
            scansByName.computeIfAbsent(name, key -> new FileVerifier.Scan()).hashCompleteChunks(file);
        });
    }

    /** Returns {@code byteCount} unverified bytes of a partial download, or none if they have not all arrived. */
    ByteString readDownload(String digest, long offset, int byteCount) throws IOException {
        Optional<DiskFile> download = openIfPresent(checkDigest(digest) + DOWNLOAD_SUFFIX);
        if (download.isEmpty()) {
            return ByteString.EMPTY;
        }
        try (DiskFile file = download.get()) {
            if (byteCount == 0 || file.getSize() < offset + byteCount) {
                return ByteString.EMPTY;
            }
            byte[] data = new byte[byteCount];
            file.read(offset, ByteBuffer.wrap(data));
            return UnsafeByteOperations.unsafeWrap(data);
        }
    }

    /** Stores the partial download as the model, or deletes it and throws {@link DigestMismatchException}. */
    void commitDownload(String digest) throws IOException {
        commitFile(checkDigest(digest) + DOWNLOAD_SUFFIX, digest);
    }

    /** Appends to a large file and syncs it in steps, because one fsync of all of it would stall every log on its disk. */
    public static void appendContent(DiskFile file, ByteBuffer content) throws IOException {
        long startOffset = file.getSize();
        long endOffset = startOffset + content.remaining();
        file.write(startOffset, content);
        if (endOffset / SYNC_INTERVAL_BYTES > startOffset / SYNC_INTERVAL_BYTES) {
            file.sync();
        }
    }

    static int getChunkSize(long sizeBytes, long offset, int maxBytes) {
        return (int) Math.max(0, Math.min(maxBytes, sizeBytes - offset));
    }

    static String checkDigest(String digest) {
        if (!ModelDigests.isValid(digest)) {
            throw new IllegalArgumentException("digest is malformed, expected 64 lowercase hexadecimal digits");
        }
        return digest;
    }

    private void commitFile(String name, String digest) throws IOException {
        updateOrDelete(name, file -> {
            verifier.authenticateFile(
                    file, digest, Objects.requireNonNullElseGet(scansByName.remove(name), FileVerifier.Scan::new));
            file.sync();
        });
        synchronized (this) {
            disk.rename(name, digest);
            disk.sync();
        }
    }

    /** Returns the new size. A failure deletes the file, because a second fsync can succeed without writing the data. */
    private long updateOrDelete(String name, FileUpdate update) throws IOException {
        try (DiskFile file = disk.openFile(name)) {
            update.apply(file);
            return file.getSize();
        } catch (IOException e) {
            deleteFile(name);
            throw e;
        }
    }

    private DiskFile openModel(String digest) throws IOException {
        return openIfPresent(checkDigest(digest))
                .orElseThrow(() -> new IOException("model " + digest + " is not stored"));
    }

    /** Excludes deletions and renames, because {@link Disk#openFile} would create an empty file. */
    private synchronized Optional<DiskFile> openIfPresent(String name) throws IOException {
        return disk.exists(name) ? Optional.of(disk.openFile(name)) : Optional.empty();
    }

    private synchronized void deleteFile(String name) throws IOException {
        scansByName.remove(name);
        disk.delete(name);
    }

    private void deleteDamagedModel(String digest, DigestMismatchException damage) {
        LOG.warn("Deleting a stored model: {}", damage.getMessage());
        try {
            deleteFile(digest);
        } catch (IOException e) {
            LOG.warn("Cannot delete model {}: {}", digest, e.toString());
        }
    }
}
