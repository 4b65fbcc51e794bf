package dev.koru.cli.report;

import java.io.IOException;
import java.util.List;

/** Writes the rows of an export to a stream. */
@FunctionalInterface
interface RowWriter<T> {
    void writeRows(List<T> rows) throws IOException;

    /** Writes what follows the last row. The stream stays open. */
    default void finishFile() throws IOException {}
}
