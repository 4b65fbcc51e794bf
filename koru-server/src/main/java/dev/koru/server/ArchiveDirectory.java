package dev.koru.server;

import dev.koru.ingest.segment.BlockingWorker;
import dev.koru.runtime.Disk;
import dev.koru.runtime.LocalDisk;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Opens a node's archive. The first use creates it with a marker file. From then on the marker is required, because a
 * directory that is created again under the mount point of an absent volume would hide its segments later.
 *
 * @param dataDisk records the path of the archive that the node has used
 */
record ArchiveDirectory(Path path, Disk dataDisk) implements BlockingWorker.Task<Disk> {
    static final String MARKER_NAME = "koru-archive";
    private static final String RECORD_NAME = "archive-path";

    @Override
    public Disk call() throws IOException {
        byte[] encodedPath = path.toString().getBytes(StandardCharsets.UTF_8);
        if (dataDisk.readFile(RECORD_NAME)
                .filter(recorded -> Arrays.equals(recorded, encodedPath))
                .isEmpty()) {
            Disk archive = LocalDisk.open(path);
            archive.openFile(MARKER_NAME).close();
            archive.sync();
            dataDisk.replaceFile(RECORD_NAME, encodedPath);
        }
        if (!LocalDisk.pathExists(path.resolve(MARKER_NAME))) {
            throw new IOException(path.resolve(MARKER_NAME)
                    + " does not exist. Mount the archive's volume, or create that file to start a new archive");
        }
        return LocalDisk.open(path);
    }
}
