package dev.koru.tools;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.koru.agent.daemon.AgentDaemon;
import dev.koru.agent.daemon.AgentDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A real agent in this process, which switches models through a hook, and a connection to its control socket. */
final class ReportingRobot implements Closeable {
    private static final String HOOKS = """
            hooks:
              activate: [sh, -c, 'cp "$KORU_MODEL_PATH" loaded && mv loaded active']
              safe_stop: [sh, -c, 'rm -f active']
            """;

    private final Path directory;
    private AgentDaemon agent;
    private SocketChannel socket;

    ReportingRobot(ClusterExtension cluster, String robotId) throws IOException {
        this(cluster.resolvePath(""), robotId);
    }

    /** {@code root} has the cluster directory {@code cluster} and the installed model {@code base.bin}. */
    ReportingRobot(Path root, String robotId) throws IOException {
        directory = root.resolve(robotId);
        CommandResult.run(
                        "agent",
                        "enroll",
                        robotId,
                        "--installed-model=" + root.resolve("base.bin"),
                        "--directory=" + directory,
                        "--cluster-directory=" + root.resolve("cluster"))
                .expectExitCode(0);
        Files.writeString(directory.resolve("agent.yaml"), HOOKS, StandardOpenOption.APPEND);
        startAgent();
    }

    /** Call it again after {@link #close} to restart the agent. */
    void startAgent() throws IOException {
        AgentDirectory agentDirectory = new AgentDirectory(directory);
        agent = new AgentDaemon(agentDirectory);
        socket = SocketChannel.open(UnixDomainSocketAddress.of(agentDirectory.getSocketFile()));
    }

    /** Returns the content of the model file that the hook last activated, or the empty string. */
    String readActiveModel() throws IOException {
        Path file = directory.resolve("active");
        return Files.exists(file) ? Files.readString(file) : "";
    }

    /** Reports one second of work with the JSON members {@code fields}. */
    void sendReport(String fields) throws IOException {
        socket.write(UTF_8.encode("{\"type\":\"report\",\"interval_millis\":1000,\"working\":true," + fields + "}\n"));
    }

    @Override
    public void close() throws IOException {
        try (AgentDaemon stopped = agent) {
            socket.close();
        }
    }
}
