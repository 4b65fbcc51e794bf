package dev.koru.api.model;

import dev.koru.api.Validation;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Consecutive bytes of one file of a model.
 *
 * @param digest SHA-256 of the whole file
 * @param offset position of the first byte within the file
 * @param sizeBytes number of bytes, which is 0 for an empty file
 */
public record FileRange(String digest, long offset, long sizeBytes) {
    public static final int MAX_HEADER_BYTES = 100;
    private static final Pattern HEADER = Pattern.compile("([0-9a-f]{64}) ([0-9]{1,12}) ([0-9]{1,12})\n");

    /** Returns the line that precedes the bytes in an upload's content. */
    public byte[] formatHeader() {
        return (digest + " " + offset + " " + sizeBytes + "\n").getBytes(StandardCharsets.US_ASCII);
    }

    public static FileRange parseHeader(String line) {
        Matcher fields = HEADER.matcher(line);
        Validation.require(
                fields.matches(), "expected a line 'DIGEST OFFSET SIZE_BYTES', but found " + Validation.quote(line));
        return new FileRange(fields.group(1), Long.parseLong(fields.group(2)), Long.parseLong(fields.group(3)));
    }
}
