package dev.koru.transfer;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.koru.protocol.ModelDigests;
import dev.koru.runtime.Disk;
import dev.koru.runtime.DiskFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Collection;
import java.util.HexFormat;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A directory of model files, each named by its digest. A file gets that name only after it is verified and fsynced.
 * Methods block and are thread-safe. They throw {@link IllegalArgumentException} for a malformed digest.
 */
public final class ModelStore {
    /** The unit of reads, writes and transfers. */
    public static final int CHUNK_BYTES = 256 * 1024;

    /** Downloads leave this much space for the state that shares the disk. */
    private static final long RESERVED_BYTES = 32L << 20;

    private static final String DOWNLOAD_SUFFIX = ".download";
    private static final String IMPORT_SUFFIX = ".import";

    private final Disk disk;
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

    public boolean contains(String digest) {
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

    /** Returns up to {@link #CHUNK_BYTES} bytes, or none if {@code offset} is at or past the end. */
    public ByteString readChunk(String digest, long offset) throws IOException {
        try (DiskFile file = openModel(digest)) {
            return readChunk(file, offset);
        }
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
                file.write(sizeBytes, ByteBuffer.wrap(chunk));
                sizeBytes += chunk.length;
            }
            commitFile(name, digest);
            return sizeBytes;
        } finally {
            disk.delete(name);
        }
    }

    /** Returns true if the model is present and intact. Deletes it if it is corrupt. */
    public boolean verifyModel(String digest) throws IOException {
        if (!contains(digest)) {
            return false;
        }
        try (DiskFile file = openModel(digest)) {
            if (computeDigest(file).equals(digest)) {
                return true;
            }
        }
        deleteFile(digest);
        return false;
    }

    /** Deletes every model and partial download whose digest is not in {@code digests}. */
    public void retainModels(Collection<String> digests) throws IOException {
        for (String name : disk.listNames()) {
            String digest = name.replace(DOWNLOAD_SUFFIX, "");
            if (ModelDigests.isValid(digest) && !digests.contains(digest)) {
                deleteFile(name);
            }
        }
    }

    void checkFreeSpace(long byteCount) throws IOException {
        long availableBytes = Math.max(0, disk.getFreeBytes() - RESERVED_BYTES);
        if (byteCount > availableBytes) {
            throw new IOException(
                    "the download needs " + byteCount + " more bytes, and " + availableBytes + " are available");
        }
    }

    /** Appends to the partial download of a model and returns its new size. */
    long appendToDownload(String digest, ByteString data) throws IOException {
        try (DiskFile file = disk.openFile(checkDigest(digest) + DOWNLOAD_SUFFIX)) {
            file.write(file.getSize(), data.asReadOnlyByteBuffer());
            return file.getSize();
        }
    }

    /** Stores the partial download as the model, or deletes it and throws {@link DigestMismatchException}. */
    void commitDownload(String digest) throws IOException {
        commitFile(checkDigest(digest) + DOWNLOAD_SUFFIX, digest);
    }

    static int getChunkSize(long sizeBytes, long offset) {
        return (int) Math.max(0, Math.min(CHUNK_BYTES, sizeBytes - offset));
    }

    static String checkDigest(String digest) {
        if (!ModelDigests.isValid(digest)) {
            throw new IllegalArgumentException("digest is malformed, expected 64 lowercase hexadecimal digits");
        }
        return digest;
    }

    private void commitFile(String name, String digest) throws IOException {
        try (DiskFile file = disk.openFile(name)) {
            String actualDigest = computeDigest(file);
            if (!actualDigest.equals(digest)) {
                disk.delete(name);
                throw new DigestMismatchException(digest, actualDigest);
            }
            file.sync();
        }
        synchronized (this) {
            disk.rename(name, digest);
            disk.sync();
        }
    }

    /** Excludes deletions, because {@link Disk#openFile} would create an empty model. */
    private synchronized DiskFile openModel(String digest) throws IOException {
        if (!contains(digest)) {
            throw new IOException("model " + digest + " is not stored");
        }
        return disk.openFile(digest);
    }

    private synchronized void deleteFile(String name) throws IOException {
        disk.delete(name);
    }

    private static String computeDigest(DiskFile file) throws IOException {
        MessageDigest hasher = ModelDigests.createHasher();
        for (long offset = 0; offset < file.getSize(); offset += CHUNK_BYTES) {
            hasher.update(readChunk(file, offset).asReadOnlyByteBuffer());
        }
        return HexFormat.of().formatHex(hasher.digest());
    }

    private static ByteString readChunk(DiskFile file, long offset) throws IOException {
        byte[] data = new byte[getChunkSize(file.getSize(), offset)];
        if (data.length > 0) {
            file.read(offset, ByteBuffer.wrap(data));
        }
        return UnsafeByteOperations.unsafeWrap(data);
    }
}
