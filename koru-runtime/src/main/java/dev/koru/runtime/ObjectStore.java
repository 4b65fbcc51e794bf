package dev.koru.runtime;

import java.io.IOException;
import java.util.List;

/**
 * Whole files under paths with slashes, such as a directory tree or an S3 bucket has. Several processes can share a store.
 * Methods block and are thread-safe.
 */
public interface ObjectStore {
    /** Throws an exception that names the cause if the store is unusable. */
    void checkAccess() throws IOException;

    /** Returns false only if the object is known to be absent. */
    boolean hasObject(String path) throws IOException;

    /** Returns the sorted names of the objects and directories in {@code directoryPath}, which is empty for the root. */
    List<String> listNames(String directoryPath) throws IOException;

    /**
     * Returns fewer than {@code maxBytes} only at the end of the object.
     *
     * @throws DamagedObjectException if the failure concerns only this object
     */
    byte[] readRange(String path, long offset, int maxBytes) throws IOException;

    /** Creates or replaces an object, atomically and durably. */
    void writeObject(String path, byte[] content) throws IOException;
}
