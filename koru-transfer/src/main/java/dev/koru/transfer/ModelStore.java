package dev.koru.transfer;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.koru.protocol.ModelDigests;
import dev.koru.runtime.Disk;
import dev.koru.runtime.DiskFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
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

    private static final int LOCK_COUNT = 64;
    private static final Logger LOG = LoggerFactory.getLogger(ModelStore.class);
    private static final String DOWNLOAD_SUFFIX = ".download";
    private static final String IMPORT_SUFFIX = ".import";

    private interface FileUpdate {
        void apply(DiskFile file) throws IOException;
    }

    private final Disk disk;
    /** Serialize the operations on one digest. Their number is fixed, because a release has thousands of files. */
    private final Object[] locks =
            Stream.generate(Object::new).limit(LOCK_COUNT).toArray();

    private final FileVerifier verifier;
    private final Map<String, FileVerifier.Scan> scansByName = new ConcurrentHashMap<>();
    /** The stored files that a download replaces. */
    private final Set<String> unreadableDigests = ConcurrentHashMap.newKeySet();

    private final AtomicLong importCount = new AtomicLong();
    private boolean hasUnsyncedNames;

    private ModelStore(Disk disk, FileVerifier verifier) {
        this.disk = disk;
        this.verifier = verifier;
    }

    /** Opens the store and deletes interrupted imports. A directory has one store at a time. */
    public static ModelStore open(Disk disk) throws IOException {
        recoverDirectory(disk);
        return new ModelStore(disk, new FileVerifier(true));
    }

    private static void recoverDirectory(Disk disk) throws IOException {
        for (String name : disk.listNames()) {
            if (name.endsWith(IMPORT_SUFFIX)) {
                disk.delete(name);
            }
        }
        // The previous process may have died between a rename and its sync.
        disk.sync();
    }

    /** Like {@link #open}, for a robot, which needs its models also from a disk that fails, and serves none. */
    public static ModelStore openDespiteErrors(Disk disk) {
        try {
            recoverDirectory(disk);
        } catch (IOException e) {
            LOG.error("Cannot write to the model directory: {}", e.toString());
        }
        return openLazily(disk);
    }

    /** Opens a robot's store without accessing its directory, which need not exist yet. */
    public static ModelStore openLazily(Disk disk) {
        return new ModelStore(disk, new FileVerifier(false));
    }

    public boolean contains(String digest) throws IOException {
        return disk.exists(checkDigest(digest));
    }

    /** Returns whether the file is stored, and its last verification has not failed. */
    public boolean containsReadable(String digest) throws IOException {
        return contains(digest) && !unreadableDigests.contains(digest);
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

    /** Fills {@code target} from a stored file, which may be damaged. The bytes outside the file are zeros. */
    void readUnverified(String digest, long offset, byte[] target) throws IOException {
        try (DiskFile file = openModel(digest)) {
            long fileBytes = file.getSize();
            if (offset < 0 || offset > fileBytes - target.length) {
                Arrays.fill(target, (byte) 0);
            }
            if (offset > -target.length && offset < fileBytes) {
                long start = Math.max(0, offset);
                long end = Math.min(fileBytes, offset + target.length);
                file.read(start, ByteBuffer.wrap(target, (int) (start - offset), (int) (end - start)));
            }
        }
    }

    /** Opens a stored file without verifying it. */
    public InputStream openStream(String digest) throws IOException {
        return new DiskFileStream(openModel(digest));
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
            syncNames();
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
        synchronized (getLock(digest)) {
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
            unreadableDigests.remove(digest);
            return true;
        } catch (DigestMismatchException e) {
            deleteDamagedModel(digest, e);
            return false;
        } catch (IOException e) {
            LOG.warn("Cannot read model {}: {}", digest, e.toString());
            unreadableDigests.add(digest);
            return false;
        }
    }

    /** Deletes the file and its partial download. */
    public void deleteModel(String digest) throws IOException {
        deleteFile(checkDigest(digest));
        deleteFile(digest + DOWNLOAD_SUFFIX);
        verifier.forgetChecksums(digest);
    }

    /** Deletes every file and partial download whose digest {@code isUsed} rejects. Returns the digests of the remaining files. */
    public Set<String> retainFiles(Predicate<String> isUsed) throws IOException {
        Set<String> storedDigests = new HashSet<>();
        for (String name : disk.listNames()) {
            String digest = name.replace(DOWNLOAD_SUFFIX, "");
            if (!ModelDigests.isValid(digest)) {
                continue;
            }
            if (!isUsed.test(digest)) {
                deleteFile(name);
                verifier.forgetChecksums(digest);
            } else if (name.equals(digest)) {
                storedDigests.add(digest);
            }
        }
        return storedDigests;
    }

    /** Returns the digests of the files and partial downloads. */
    public List<String> listDigests() throws IOException {
        return disk.listNames().stream()
                .map(name -> name.replace(DOWNLOAD_SUFFIX, ""))
                .filter(ModelDigests::isValid)
                .distinct()
                .toList();
    }

    /** Returns the bytes that downloads may still write. */
    public long getAvailableBytes() throws IOException {
        return Math.max(0, disk.getFreeBytes() - RESERVED_BYTES);
    }

    /** Throws unless {@code byteCount} more bytes leave the reserve free. */
    public void checkFreeSpace(long byteCount) throws IOException {
        long availableBytes = getAvailableBytes();
        if (byteCount > availableBytes) {
            throw new IOException(
                    "the download needs " + byteCount + " more bytes, and " + availableBytes + " are available");
        }
    }

    /** Returns the size of the partial download of a file, which is 0 if there is none. */
    public long getDownloadSize(String digest) throws IOException {
        Optional<DiskFile> download = openIfPresent(checkDigest(digest) + DOWNLOAD_SUFFIX);
        if (download.isEmpty()) {
            return 0;
        }
        try (DiskFile file = download.get()) {
            return file.getSize();
        }
    }

    /** Returns the bytes that a file of {@code sizeBytes} still lacks. That is at least 1 until it is stored. */
    public long countMissingBytes(String digest, long sizeBytes) throws IOException {
        return containsReadable(digest) ? 0 : Math.max(1, sizeBytes - getDownloadSize(digest));
    }

    public long countMissingBytes(Map<String, Long> sizesByDigest) throws IOException {
        long missingBytes = 0;
        for (Map.Entry<String, Long> file : sizesByDigest.entrySet()) {
            missingBytes += countMissingBytes(file.getKey(), file.getValue());
        }
        return missingBytes;
    }

    /**
     * Adds the bytes from {@code offset} of a file of {@code sizeBytes} to its partial download, and stores the file if they
     * are its last ones. Bytes that the download has are skipped, so several sources can write one file. Its name is durable
     * after {@link #syncNames}.
     *
     * @return false if the download ends before {@code offset}; nothing is written then
     * @throws DigestMismatchException if the complete content does not have {@code digest}; the download is deleted
     */
    public boolean writeChunk(String digest, long sizeBytes, long offset, ByteString data) throws IOException {
        return writeChunk(digest, sizeBytes, offset, data.asReadOnlyByteBuffer());
    }

    /** Like the other overload. A buffer with an accessible array is hashed without a copy. {@code data} is not changed. */
    public boolean writeChunk(String digest, long sizeBytes, long offset, ByteBuffer data) throws IOException {
        String name = checkDigest(digest) + DOWNLOAD_SUFFIX;
        synchronized (getLock(digest)) {
            // The check of an absent file costs an exception.
            if (!scansByName.containsKey(name) && containsReadable(digest)) {
                return true;
            }
            long downloadBytes = getDownloadSize(digest);
            if (downloadBytes < offset) {
                return false;
            }
            checkFreeSpace(sizeBytes - downloadBytes);
            ByteBuffer newData = data.slice().position((int) Math.min(data.remaining(), downloadBytes - offset));
            updateOrDelete(name, file -> {
                appendContent(file, newData.duplicate());
                scansByName
                        .computeIfAbsent(name, key -> verifier.createScan())
                        .hashAppendedBytes(file, downloadBytes, newData);
            });
            if (offset + data.remaining() >= sizeBytes) {
                commitFile(name, digest);
            }
            return true;
        }
    }

    /** Makes the names of the stored files durable. One sync serves any number of files. */
    public synchronized void syncNames() throws IOException {
        if (hasUnsyncedNames) {
            disk.sync();
            hasUnsyncedNames = false;
        }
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

    /** Appends to a large file and syncs it in steps, because one fsync of all of it would stall every log on its disk. */
    private static void appendContent(DiskFile file, ByteBuffer content) throws IOException {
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
                    file, digest, Objects.requireNonNullElseGet(scansByName.remove(name), verifier::createScan));
            file.sync();
        });
        synchronized (this) {
            hasUnsyncedNames = true;
            disk.rename(name, digest);
            unreadableDigests.remove(digest);
        }
    }

    private Object getLock(String digest) {
        return locks[Math.floorMod(checkDigest(digest).hashCode(), LOCK_COUNT)];
    }

    /** A failure deletes the file, because a second fsync can succeed without writing the data. */
    private void updateOrDelete(String name, FileUpdate update) throws IOException {
        try (DiskFile file = disk.openFile(name)) {
            update.apply(file);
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
            unreadableDigests.add(digest);
        }
    }
}
