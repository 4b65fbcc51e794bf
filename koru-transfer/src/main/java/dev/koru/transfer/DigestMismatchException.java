package dev.koru.transfer;

import java.io.IOException;

/** The content of a model file does not have the digest that names it. */
public final class DigestMismatchException extends IOException {
    private static final long serialVersionUID = 1;

    DigestMismatchException(String expectedDigest, String finding) {
        super("the model content has " + finding + ", expected " + expectedDigest);
    }
}
