package dev.koru.ingest.segment;

import dev.koru.runtime.Disk;
import dev.koru.runtime.DiskFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** The segment files of one partition on one disk. Methods block and are thread-safe. A write is durable on return. */
public final class SegmentFiles {
    private final BlockingWorker.Task<Disk> parent;
    private final String partitionName;
    private final String nodeName;

    /**
     * Uses the subdirectory {@code partitionName} of the directory that {@code parent} opens for each call. {@code nodeName}
     * keeps temporary files apart in a shared archive.
     */
    public SegmentFiles(BlockingWorker.Task<Disk> parent, String partitionName, String nodeName) {
        this.parent = parent;
        this.partitionName = partitionName;
        this.nodeName = nodeName;
    }

    synchronized List<String> listDirectories() throws IOException {
        return parent.call().openDirectory(partitionName).listNames().stream()
                .filter(SegmentId::isSegmentDirectory)
                .toList();
    }

    /** Returns the size of each file in {@code directoryName}, which is empty if the file cannot be opened. */
    synchronized Map<SegmentId, OptionalLong> listSegments(String directoryName) throws IOException {
        Map<SegmentId, OptionalLong> sizes = new LinkedHashMap<>();
        Disk directory = parent.call().openDirectory(partitionName).openDirectory(directoryName);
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

    List<SegmentId> listAllSegments() throws IOException {
        List<SegmentId> ids = new ArrayList<>();
        for (String directoryName : listDirectories()) {
            ids.addAll(listSegments(directoryName).keySet());
        }
        return ids;
    }

    synchronized boolean hasSegment(SegmentId id) throws IOException {
        return openDirectory(id).exists(id.getFileName());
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
        Disk directory = openDirectory(id);
        String temporaryName = id.getFileName() + "." + nodeName + ".new";
        directory.replaceFile(temporaryName, content);
        directory.rename(temporaryName, id.getFileName());
        directory.sync();
    }

    synchronized void deleteDirectory(String directoryName) throws IOException {
        parent.call().openDirectory(partitionName).delete(directoryName);
    }

    synchronized void deleteSegments(List<SegmentId> ids) throws IOException {
        for (SegmentId id : ids) {
            openDirectory(id).delete(id.getFileName());
        }
    }

    synchronized void deleteAll() throws IOException {
        parent.call().delete(partitionName);
        parent.call().sync();
    }

    long getFreeBytes() throws IOException {
        return parent.call().getFreeBytes();
    }

    String getPartitionName() {
        return partitionName;
    }

    private Disk openDirectory(SegmentId id) throws IOException {
        return parent.call().openDirectory(partitionName).openDirectory(id.directoryName());
    }
}
