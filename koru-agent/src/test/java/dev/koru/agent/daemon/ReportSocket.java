package dev.koru.agent.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.Agent;
import dev.koru.agent.AgentConfig;
import dev.koru.agent.AgentPorts;
import dev.koru.agent.FakeCluster;
import dev.koru.agent.control.MemoryControlProcess;
import dev.koru.agent.fencing.SignatureVerifier;
import dev.koru.agent.local.ControlProcesses;
import dev.koru.agent.local.ControlSocket;
import dev.koru.agent.local.GapFiles;
import dev.koru.agent.local.LocalControlProcess;
import dev.koru.agent.local.ReceiptLedger;
import dev.koru.agent.local.RequestDispatcher;
import dev.koru.agent.local.SharedMemoryFile;
import dev.koru.agent.storage.MemoryStorage;
import dev.koru.agent.storage.SpoolBlock;
import dev.koru.protocol.Components;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.NodeAddress;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** A real control socket for a control process under test. Its agent never starts, and only collects the reports. */
final class ReportSocket implements Closeable {
    private static final String REPORT =
            "{\"type\":\"report\",\"working\":true,\"interval_millis\":%d,\"confirm\":%b}\n{\"type\":\"get_status\"}\n";

    private final Path path;
    private final EventLoop eventLoop;
    private final MemoryStorage storage;
    private final Agent agent;
    private final ControlSocket socket;

    ReportSocket(Path directory, Environment environment, EventLoop eventLoop, LocalControlProcess control)
            throws IOException {
        path = directory.resolve("control.sock");
        this.eventLoop = eventLoop;
        storage = new MemoryStorage(eventLoop);
        AgentPorts ports = new AgentPorts(
                storage,
                (manifest, baseDigests, listener) -> () -> {},
                component -> new MemoryControlProcess(eventLoop, digest -> Duration.ZERO),
                new SignatureVerifier(FakeCluster.AUTHORITY.getTrustRoots()));
        AgentConfig config = new AgentConfig(List.of(new NodeAddress("", "127.0.0.1", 0)), "");
        agent = CompletableFuture.supplyAsync(
                        () -> new Agent(eventLoop, environment.getNetwork(), environment.createRandom(), config, ports),
                        eventLoop)
                .join();
        ReceiptLedger ledger = new ReceiptLedger(agent, new SharedMemoryFile(directory.resolve("ledger")));
        GapFiles gapFiles = new GapFiles(directory.resolve("gaps"), agent, ledger, eventLoop, Runnable::run);
        socket = ControlSocket.listen(
                path,
                eventLoop,
                new RequestDispatcher(
                        agent,
                        eventLoop,
                        new ControlProcesses(Map.of(Components.MAIN, control), component -> control),
                        ledger,
                        gapFiles,
                        Optional::empty));
    }

    /** Returns the number of reports that have got their model. Call it on the event loop. */
    long getReportCount() {
        return agent.getLastSequence();
    }

    /** Saves the spool, and returns the sequence numbers of its ambiguous reports. */
    List<Long> listAmbiguousReports() {
        CompletableFuture<List<SpoolBlock>> saved = new CompletableFuture<>();
        eventLoop.execute(() -> agent.saveReports(
                () -> storage.loadBlocks(blocks -> saved.complete(List.copyOf(blocks)), recovered -> {})));
        return saved.join().stream()
                .filter(block -> block.attribution().getAmbiguous())
                .flatMapToLong(
                        block -> LongStream.range(block.firstSequence(), block.firstSequence() + block.reportCount()))
                .boxed()
                .toList();
    }

    SocketChannel connectAndReport() throws IOException {
        return connectAndReport(1000, false);
    }

    SocketChannel connectAndReport(int intervalMillis, boolean confirm) throws IOException {
        SocketChannel connection = SocketChannel.open(UnixDomainSocketAddress.of(path));
        sendReport(connection, intervalMillis, confirm);
        return connection;
    }

    /** Returns once the agent has read the report. */
    static void sendReport(SocketChannel connection) throws IOException {
        sendReport(connection, 1000, false);
    }

    static void sendReport(SocketChannel connection, int intervalMillis, boolean confirm) throws IOException {
        connection.write(StandardCharsets.UTF_8.encode(REPORT.formatted(intervalMillis, confirm)));
        assertThat(new BufferedReader(Channels.newReader(connection, StandardCharsets.UTF_8)).readLine())
                .contains("status");
    }

    /** Returns once the agent has handled the close. */
    static void closeConnection(SocketChannel connection) throws IOException {
        try (connection) {
            assertThat(connection.shutdownOutput().read(ByteBuffer.allocate(1))).isNegative();
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
