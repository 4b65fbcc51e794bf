package dev.koru.server.local;

import dev.koru.api.cluster.NodeSpec;
import dev.koru.runtime.LocalDisk;
import dev.koru.runtime.NodeAddress;
import dev.koru.server.config.ClusterSpec;
import dev.koru.server.config.NodeDirectoryLayout;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** The process of one local node. It outlives its parent, and is found again through its pid file. */
public record LocalNode(NodeSpec spec, NodeDirectoryLayout layout) {
    private static final String DIRECTORY_OPTION = "--node-directory";

    /** Starts the process unless it is running. Fails if a process that was started otherwise uses the data directory. */
    public void start() throws IOException {
        start(Map.of());
    }

    /** Like {@link #start()}, with further environment variables. */
    public void start(Map<String, String> environment) throws IOException {
        if (findProcess().isEmpty()) {
            LocalDisk.open(layout.getDataDirectory()).lock().close();
            ProcessBuilder builder = KoruLauncher.createProcess(List.of(
                            "server",
                            DIRECTORY_OPTION,
                            layout.root().toRealPath().toString()))
                    .redirectErrorStream(true)
                    .redirectOutput(
                            ProcessBuilder.Redirect.appendTo(getLogFile().toFile()));
            builder.environment().putAll(environment);
            Process process = builder.start();
            Files.writeString(getPidFile(), Long.toString(process.pid()));
            waitUntil(() -> findProcess().isPresent() || !process.isAlive());
        }
    }

    /** Returns the running process. The arguments are compared because the system reuses process ids. */
    public Optional<ProcessHandle> findProcess() {
        try {
            return ProcessHandle.of(Long.parseLong(Files.readString(getPidFile())))
                    .filter(this::usesNodeDirectory);
        } catch (IOException | NumberFormatException noPidFile) {
            return Optional.empty();
        }
    }

    /** Sends SIGKILL, and waits until the process has released its data directory and ports. */
    public void kill() {
        findProcess().ifPresent(process -> {
            process.destroyForcibly();
            // A process that nothing reaps, as in some containers, counts as alive for ever.
            process.onExit().completeOnTimeout(process, 5, TimeUnit.SECONDS).join();
        });
    }

    public void pause() throws IOException {
        sendSignal("STOP");
    }

    public void resume() throws IOException {
        sendSignal("CONT");
    }

    public NodeAddress getAddress() {
        return ClusterSpec.toAddress(spec);
    }

    /** Returns whether the API port accepts connections. It opens after the node has joined its peers. */
    boolean isListening() {
        try (Socket socket = new Socket(Proxy.NO_PROXY)) {
            socket.connect(
                    new InetSocketAddress(getAddress().host(), getAddress().basePort()), 1000);
            return true;
        } catch (IOException refused) {
            return false;
        }
    }

    public Path getLogFile() {
        return layout.root().resolve("server.log");
    }

    /** Compares files instead of text, because symbolic links give a directory several paths. */
    private boolean usesNodeDirectory(ProcessHandle process) {
        List<String> arguments = readArguments(process);
        int valueIndex = arguments.indexOf(DIRECTORY_OPTION) + 1;
        try {
            return valueIndex > 0
                    && valueIndex < arguments.size()
                    && Files.isSameFile(Path.of(arguments.get(valueIndex)), layout.root());
        } catch (IOException otherDirectory) {
            return false;
        }
    }

    /** A process has an executable but no arguments while it is in {@code exec}, as the launcher script is twice. */
    private static List<String> readArguments(ProcessHandle process) {
        ProcessHandle.Info info = process.info();
        for (int attempt = 0;
                attempt < 100 && info.command().isPresent() && info.arguments().isEmpty();
                attempt++) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
            info = process.info();
        }
        return info.arguments().map(List::of).orElse(List.of());
    }

    private Path getPidFile() {
        return layout.root().resolve("server.pid");
    }

    private void sendSignal(String signal) throws IOException {
        Optional<ProcessHandle> process = findProcess();
        if (process.isPresent()) {
            new ProcessBuilder(
                            "sh", "-c", "kill -" + signal + " " + process.get().pid())
                    .start()
                    .onExit()
                    .join();
        }
    }

    static void waitUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
        }
    }
}
