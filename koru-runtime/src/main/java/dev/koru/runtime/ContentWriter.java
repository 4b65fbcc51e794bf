package dev.koru.runtime;

import java.io.IOException;
import java.io.OutputStream;

/** Produces the content of a file or an object. */
@FunctionalInterface
public interface ContentWriter {
    /** Must not close {@code stream}. */
    void writeTo(OutputStream stream) throws IOException;
}
