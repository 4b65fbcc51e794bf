package dev.koru.agent.daemon;

import dev.koru.runtime.LocalDisk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Excludes other agents from a directory. It locks two files, so that one of them may be unreadable. */
final class DirectoryLock implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(DirectoryLock.class);
    private static final List<String> FILE_NAMES = List.of(LocalDisk.LOCK_FILE_NAME, "lock-copy");

    private final List<Closeable> locks = new ArrayList<>();

    /** Throws if another process has locked a file. A file that cannot be opened must not keep the agent from reverting. */
    DirectoryLock(LocalDisk disk) throws IOException {
        for (String fileName : FILE_NAMES) {
            try {
                locks.add(disk.lockFile(fileName));
            } catch (FileSystemException e) {
                LOG.error("Cannot open a lock file: {}", e.toString());
            }
        }
    }

    @Override
    public void close() throws IOException {
        for (Closeable lock : locks) {
            lock.close();
        }
    }
}
