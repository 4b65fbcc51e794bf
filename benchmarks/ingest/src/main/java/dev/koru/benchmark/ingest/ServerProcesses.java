package dev.koru.benchmark.ingest;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** The JVMs whose CPU time is measured. They inherit this JVM's class path, and get the same heap and collector. */
final class ServerProcesses implements AutoCloseable {
    private final Path directory;
    private final List<String> extraOptions;
    private final List<Process> processes = new CopyOnWriteArrayList<>();

    ServerProcesses(Path directory, List<String> extraOptions) {
        this.directory = directory;
        this.extraOptions = extraOptions;
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    Path getDirectory() {
        return directory;
    }

    Path getLogFile(String name) {
        return directory.resolve(name + ".log");
    }

    Process startProcess(String name, String mainClass, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xms1400m",
                "-Xmx1400m",
                "-XX:+AlwaysPreTouch",
                "-XX:+UseG1GC",
                "-XX:MaxGCPauseMillis=50",
                "-XX:ActiveProcessorCount=4",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
                "-cp",
                System.getProperty("java.class.path")));
        command.addAll(extraOptions);
        command.add(mainClass);
        command.addAll(List.of(arguments));
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(getLogFile(name).toFile())
                .start();
        processes.add(process);
        return process;
    }

    /** Returns user and kernel time, including garbage collection and compilation. */
    double getCpuSeconds() {
        return processes.stream()
                        .filter(Process::isAlive)
                        .mapToLong(process ->
                                process.info().totalCpuDuration().orElseThrow().toMillis())
                        .sum()
                / 1000.0;
    }

    @Override
    public void close() {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
    }
}
