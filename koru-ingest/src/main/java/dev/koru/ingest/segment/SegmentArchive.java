package dev.koru.ingest.segment;

import dev.koru.runtime.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The archived segments of one partition, under the same paths as on a replica's disk. Methods block and are thread-safe. A read
 * of a corrupt file throws {@link dev.koru.runtime.DamagedObjectException}.
 */
public record SegmentArchive(ObjectStore store, String partitionName) {
    List<SegmentId> listAllSegments() throws IOException {
        List<SegmentId> ids = new ArrayList<>();
        for (String name : store.listNames(partitionName)) {
            if (SegmentId.isSegmentDirectory(name)) {
                ids.addAll(listSegments(name));
            }
        }
        return ids;
    }

    List<SegmentId> listSegments(String directoryName) throws IOException {
        return store.listNames(partitionName + "/" + directoryName).stream()
                .flatMap(name -> SegmentId.parsePath(directoryName, name).stream())
                .toList();
    }

    boolean hasSegment(SegmentId id) throws IOException {
        return store.hasObject(getPath(id));
    }

    byte[] readSegment(SegmentId id) throws IOException {
        byte[] content = store.readRange(getPath(id), 0, Integer.MAX_VALUE);
        SegmentFormat.verifyFile(content);
        return content;
    }

    SegmentContent readContent(SegmentId id, ReportFilter filter) throws IOException {
        return SegmentFormat.readFile((offset, maxBytes) -> store.readRange(getPath(id), offset, maxBytes), filter);
    }

    void writeSegment(SegmentId id, byte[] content) throws IOException {
        SegmentFormat.verifyFile(content);
        store.writeObject(getPath(id), content);
    }

    String getPath(SegmentId id) {
        return partitionName + "/" + id;
    }
}
