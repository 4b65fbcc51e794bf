package dev.koru.cli.model;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** A file or directory from which a model is read. Methods block. */
interface Location {
    /** The order of the files in a listing, so that the same files have the same digest from any location. */
    Comparator<String> PATH_ORDER =
            Comparator.comparing(path -> path.getBytes(StandardCharsets.UTF_8), Arrays::compareUnsigned);

    /**
     * One file.
     *
     * @param path relative to a directory, or else the file's name
     * @param version differs after any change of the content
     */
    record File(String path, long sizeBytes, String version) {}

    /** {@code omissions} names the excluded entries and empty directories, each with the cause. */
    record Content(boolean isDirectory, List<File> files, List<String> omissions) {}

    /** Lists at most one file more than {@code maxFileCount}, in a fixed order. */
    Content listContent(Predicate<String> isExcluded, int maxFileCount) throws IOException;

    InputStream openFile(File file, long offset, long byteCount) throws IOException;

    /** Returns the name under which the operator knows the file. */
    String describeFile(File file);
}
