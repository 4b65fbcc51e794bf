package dev.koru.runtime;

import java.io.IOException;

/** One stored object or file is unreadable or corrupt, although its store works. Replacing it loses nothing. */
public final class DamagedObjectException extends IOException {
    private static final long serialVersionUID = 1;

    public DamagedObjectException(String message) {
        super(message);
    }
}
