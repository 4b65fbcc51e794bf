import dev.koru.tools.KoruTools;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Runs many {@code koru} commands in one JVM, because compiling the gate costs each JVM about 25 CPU seconds. Each line of
 * standard input has a result file and the command's arguments, separated by tabs. The only argument is the number of
 * concurrent commands.
 */
public final class RunGateJobs {
    private RunGateJobs() {}

    public static void main(String[] arguments) throws Exception {
        ExecutorService executor = Executors.newFixedThreadPool(Integer.parseInt(arguments[0]));
        List<Callable<Integer>> jobs = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))
                .lines()
                .<Callable<Integer>>map(line -> () -> runJob(line.split("\t")))
                .toList();
        int exitCode = 0;
        for (Future<Integer> result : executor.invokeAll(jobs)) {
            exitCode = Math.max(exitCode, result.get());
        }
        System.exit(exitCode);
    }

    private static int runJob(String[] fields) throws Exception {
        Path resultFile = Path.of(fields[0]);
        String[] arguments = Arrays.copyOfRange(fields, 1, fields.length);
        Writer output = new StringWriter();
        Writer errors = new StringWriter();
        long startNanos = System.nanoTime();
        int exitCode = KoruTools.createCommandLine(arguments)
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errors))
                .execute(arguments);
        if (exitCode == 0) {
            Files.writeString(resultFile, output.toString());
        }
        System.err.printf(
                "%s: %s%n",
                resultFile.getFileName(),
                exitCode == 0 ? (System.nanoTime() - startNanos) / 1_000_000_000 + " s" : output + "\n" + errors);
        return exitCode;
    }
}
