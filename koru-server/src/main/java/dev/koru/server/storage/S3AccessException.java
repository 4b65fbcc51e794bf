package dev.koru.server.storage;

import java.io.IOException;

/** A request to an S3 store has failed. The message names the action, the address and the cause. */
public final class S3AccessException extends IOException {
    private static final long serialVersionUID = 1;

    S3AccessException(String action, S3Address address, Exception cause) {
        super("cannot " + action + " " + address + ": " + cause.getMessage(), cause);
    }
}
