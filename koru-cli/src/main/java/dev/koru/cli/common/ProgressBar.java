package dev.koru.cli.common;

import dev.koru.api.CountingInputStream;
import dev.koru.api.client.RequestBody;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.function.LongConsumer;

/** Shows the progress of a transfer on one line of a terminal. It prints nothing if the output is redirected. */
public final class ProgressBar implements LongConsumer {
    private static final int WIDTH = 24;

    private final PrintWriter writer;
    private final String label;
    private final long total;
    private long shownPercent = -1;

    private ProgressBar(PrintWriter writer, String label, long total) {
        this.writer = writer;
        this.label = label;
        this.total = total;
    }

    /** Returns a consumer of the number of completed bytes. */
    @SuppressWarnings("SystemConsoleNull") // Console.isTerminal does not exist in Java 17.
    public static LongConsumer create(String label, long totalBytes, OutputOptions output) {
        return System.console() == null ? completedBytes -> {} : new ProgressBar(output.getErr(), label, totalBytes);
    }

    /** Returns the content of {@code file} as a body that shows its progress whenever it is read. */
    public static RequestBody trackFile(Path file, String label, OutputOptions output) throws IOException {
        RequestBody body = RequestBody.ofFile(file);
        return new RequestBody(
                body.sizeBytes(),
                () -> new CountingInputStream(body.source().open(), create(label, body.sizeBytes(), output)));
    }

    public static String formatBar(long completed, long total) {
        int filled = total <= 0 ? 0 : (int) (WIDTH * Math.min(completed, total) / total);
        return "[" + "#".repeat(filled) + ".".repeat(WIDTH - filled) + "]";
    }

    @Override
    public void accept(long completed) {
        long percent = 100 * completed / Math.max(1, total);
        if (percent != shownPercent) {
            shownPercent = percent;
            writer.print("\r" + label + " " + formatBar(completed, total) + " " + percent
                    + (completed >= total ? "%\n" : "%"));
            writer.flush();
        }
    }
}
