package dev.koru.ingest.segment;

import dev.koru.runtime.DamagedObjectException;
import dev.koru.runtime.Disk;
import dev.koru.runtime.DiskFile;
import dev.koru.runtime.ObjectStore;
import java.io.IOException;
import java.util.List;

/**
 * An {@link ObjectStore} in a directory tree.
 *
 * @param root opens the directory for each call, and may fail
 * @param writerName keeps the temporary files of different processes apart
 */
public record DiskObjectStore(BlockingWorker.Task<Disk> root, String writerName) implements ObjectStore {
    @Override
    public void checkAccess() throws IOException {
        root.call().getFreeBytes();
    }

    @Override
    public boolean hasObject(String path) throws IOException {
        return openParent(path).exists(getName(path));
    }

    @Override
    public List<String> listNames(String directoryPath) throws IOException {
        return openParent(directoryPath.isEmpty() ? "" : directoryPath + "/").listNames();
    }

    @Override
    public byte[] readRange(String path, long offset, int maxBytes) throws IOException {
        Disk directory = openParent(path);
        if (!directory.exists(getName(path))) {
            throw new DamagedObjectException("the file does not exist");
        }
        try (DiskFile file = directory.openFile(getName(path))) {
            return SegmentFiles.readRange(file, offset, maxBytes);
        } catch (IOException e) {
            throw new DamagedObjectException(e.toString());
        }
    }

    @Override
    public void writeObject(String path, byte[] content) throws IOException {
        Disk directory = openParent(path);
        String temporaryName = getName(path) + "." + writerName + ".new";
        directory.replaceFile(temporaryName, content);
        directory.rename(temporaryName, getName(path));
        directory.sync();
    }

    private Disk openParent(String path) throws IOException {
        Disk directory = root.call();
        String[] names = path.split("/", -1);
        for (int index = 0; index < names.length - 1; index++) {
            directory = directory.openDirectory(names[index]);
        }
        return directory;
    }

    private static String getName(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }
}
