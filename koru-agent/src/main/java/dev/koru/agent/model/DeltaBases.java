package dev.koru.agent.model;

import dev.koru.protocol.wire.ReleaseFile;
import dev.koru.transfer.FileList;
import java.util.HashMap;
import java.util.Map;

/**
 * Chooses, for each file of a new model, the file of a stored model against which it is downloaded: the one with the same
 * path, or else one with the same size, as after a renaming. A poor choice costs only the gain. Not thread-safe.
 */
final class DeltaBases {
    /** A smaller file gains too little for the reads of its base. */
    private static final long MIN_SIZE_BYTES = 16 * 1024;

    private final FileList files = new FileList();
    private final Map<Integer, Integer> indexesByPathHash = new HashMap<>();
    private final Map<Long, Integer> indexesBySize = new HashMap<>();

    /** Earlier files take precedence. A model of one file has an empty path. */
    void addFile(String path, String digest, long sizeBytes) {
        if (sizeBytes >= MIN_SIZE_BYTES) {
            indexesByPathHash.putIfAbsent(path.hashCode(), files.getFileCount());
            indexesBySize.putIfAbsent(sizeBytes, files.getFileCount());
            files.addFile(digest, sizeBytes, "");
        }
    }

    /** Returns the empty string if there is no base. */
    String findBaseDigest(ReleaseFile file) {
        Integer index =
                indexesByPathHash.getOrDefault(file.getPath().hashCode(), indexesBySize.get(file.getSizeBytes()));
        String digest = index == null || file.getSizeBytes() < MIN_SIZE_BYTES ? "" : files.getDigest(index);
        return digest.equals(file.getDigest()) ? "" : digest;
    }
}
