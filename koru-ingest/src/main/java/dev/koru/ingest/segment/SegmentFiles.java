package dev.koru.ingest.segment;

import dev.koru.runtime.Disk;
import dev.koru.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The segment files and stored sums of one partition on a replica's disk. Methods block and are thread-safe. A write is durable on
 * return.
 */
public final class SegmentFiles {
    private final Disk parent;
    private final String partitionName;

    /** Opening a directory syncs its parent, which costs more than reading a chunk. */
    private final Map<String, Disk> existingDirectories = new HashMap<>();

    /** Uses the subdirectory {@code partitionName} of {@code parent}. */
    public SegmentFiles(Disk parent, String partitionName) {
        this.parent = parent;
        this.partitionName = partitionName;
    }

    /** Returns fewer than {@code maxBytes} only at the end of {@code file}. */
    static byte[] readRange(DiskFile file, long offset, int maxBytes) throws IOException {
        byte[] content = new byte[(int) Math.max(0, Math.min(maxBytes, file.getSize() - offset))];
        file.read(offset, ByteBuffer.wrap(content));
        return content;
    }

    synchronized List<String> listDirectories() throws IOException {
        return parent.openDirectory(partitionName).listNames().stream()
                .filter(SegmentId::isSegmentDirectory)
                .toList();
    }

    /** Returns the size of each file in {@code directoryName}, which is empty if the file cannot be opened. */
    synchronized Map<SegmentId, OptionalLong> listSegments(String directoryName) throws IOException {
        Map<SegmentId, OptionalLong> sizes = new LinkedHashMap<>();
        Disk directory = parent.openDirectory(partitionName).openDirectory(directoryName);
        for (String fileName : directory.listNames()) {
            Optional<SegmentId> id = SegmentId.parsePath(directoryName, fileName);
            if (id.isPresent()) {
                try (DiskFile file = directory.openFile(fileName)) {
                    sizes.put(id.get(), OptionalLong.of(file.getSize()));
                } catch (IOException unreadable) {
                    sizes.put(id.get(), OptionalLong.empty());
                }
            }
        }
        return sizes;
    }

    /** Returns the stored sums in the directory of {@code sibling}. */
    synchronized List<SumsId> listSums(SegmentId sibling) throws IOException {
        Optional<Disk> directory = findDirectory(sibling);
        return directory.isEmpty()
                ? List.of()
                : directory.get().listNames().stream()
                        .flatMap(name -> SumsId.parseName(sibling, name).stream())
                        .toList();
    }

    byte[] readSums(SumsId id) throws IOException {
        try (DiskFile file = openExistingFile(id.firstSegment(), id.getFileName())) {
            return readRange(file, 0, Integer.MAX_VALUE);
        }
    }

    /** Fails if the segments' directory has been deleted. */
    synchronized void writeSums(SumsId id, byte[] content) throws IOException {
        findDirectory(id.firstSegment())
                .orElseThrow(() -> new IOException("the segments have been deleted"))
                .replaceFile(id.getFileName(), content);
    }

    /** Reads what can match {@code filter}, without delaying a write. Throws if that part is absent, unreadable or corrupt. */
    SegmentContent readContent(SegmentId id, ReportFilter filter) throws IOException {
        try (DiskFile file = openExistingFile(id, id.getFileName())) {
            return SegmentFormat.readFile((offset, maxBytes) -> readRange(file, offset, maxBytes), filter);
        }
    }

    /** Throws {@link IOException} if the file is absent, unreadable or corrupt. */
    synchronized byte[] readSegment(SegmentId id) throws IOException {
        byte[] content = openDirectory(id)
                .readFile(id.getFileName())
                .orElseThrow(() -> new IOException("the file does not exist"));
        SegmentFormat.verifyFile(content);
        return content;
    }

    synchronized void writeSegment(SegmentId id, byte[] content) throws IOException {
        SegmentFormat.verifyFile(content);
        openDirectory(id).replaceFile(id.getFileName(), content);
    }

    synchronized void deleteDirectory(String directoryName) throws IOException {
        existingDirectories.remove(directoryName);
        parent.openDirectory(partitionName).delete(directoryName);
    }

    synchronized void deleteSegments(List<SegmentId> ids) throws IOException {
        for (SegmentId id : ids) {
            openDirectory(id).delete(id.getFileName());
        }
    }

    synchronized void deleteAll() throws IOException {
        existingDirectories.clear();
        parent.delete(partitionName);
        parent.sync();
    }

    long getFreeBytes() throws IOException {
        return parent.getFreeBytes();
    }

    String getPartitionName() {
        return partitionName;
    }

    private synchronized DiskFile openExistingFile(SegmentId sibling, String fileName) throws IOException {
        Optional<Disk> directory = findDirectory(sibling);
        if (directory.isEmpty() || !directory.get().exists(fileName)) {
            throw new IOException("the file does not exist");
        }
        return directory.get().openFile(fileName);
    }

    /** Creates nothing, so that it cannot undo a deletion. */
    private Optional<Disk> findDirectory(SegmentId id) throws IOException {
        if (!existingDirectories.containsKey(id.directoryName())
                && parent.exists(partitionName)
                && parent.openDirectory(partitionName).exists(id.directoryName())) {
            existingDirectories.put(id.directoryName(), openDirectory(id));
        }
        return Optional.ofNullable(existingDirectories.get(id.directoryName()));
    }

    private Disk openDirectory(SegmentId id) throws IOException {
        return parent.openDirectory(partitionName).openDirectory(id.directoryName());
    }
}
