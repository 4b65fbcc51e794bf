package dev.koru.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.protocol.wire.ModelManifest;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.Network;
import dev.koru.runtime.NodeAddress;
import dev.koru.runtime.PeerKind;
import dev.koru.runtime.Port;
import dev.koru.runtime.Service;
import dev.koru.security.CertificateAuthority;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.Credentials;
import dev.koru.security.Identity;
import dev.koru.security.RootRole;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class NettyNetworkTest {
    private static final ClusterAuthority AUTHORITY = ClusterAuthority.create();

    private final int basePort = FreePorts.findBasePorts(1).get(0);
    private final List<String> admittedNames = new CopyOnWriteArrayList<>();
    private volatile CompletableFuture<Boolean> admission = new CompletableFuture<>();
    private SystemEnvironment environment;
    private EventLoop eventLoop;

    @BeforeEach
    void startEchoServer(@TempDir Path directory) throws IOException {
        environment = new SystemEnvironment(
                directory,
                AUTHORITY.issueNodeCredentials("node-1", "localhost"),
                SystemEnvironment.LOOPBACK_HOST,
                basePort);
        eventLoop = environment.createEventLoop("test");
        for (Port port : List.of(Port.ROBOT, Port.CONTROLLER, Port.SUSPEND)) {
            environment.getNetwork().listen(createService(port), List.of(eventLoop), connection -> {
                admittedNames.add(connection.getPeerName());
                admission.complete(true);
                return new Listener(
                        () -> {},
                        message -> {
                            connection.send(message);
                            connection.close();
                        },
                        reason -> {});
            });
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void environmentsOfOneMachineShareTheirClockId(@TempDir Path directory) throws IOException {
        try (SystemEnvironment other =
                new SystemEnvironment(directory, AUTHORITY.issueNodeCredentials("node-2", "localhost"))) {
            assertThat(other.getClockId()).isPresent().isEqualTo(environment.getClockId());
        }
    }

    @AfterEach
    void stopServer() {
        environment.close();
    }

    @Test
    void admitsEachKindOfPeerOnItsOwnPort() {
        assertThat(exchangeMessage(AUTHORITY.issueRobotCredentials("#r,1+é"), Port.ROBOT, "", "a"))
                .isEqualTo("a");
        assertThat(exchangeMessage(
                        AUTHORITY.issueNodeCredentials("node-2", "host"),
                        Port.CONTROLLER,
                        "node-1",
                        "b".repeat(90_000)))
                .hasSize(90_000);
        assertThat(exchangeMessage(AUTHORITY.getOperatorCredentials(), Port.SUSPEND, "", "c"))
                .isEqualTo("c");
        assertThat(admittedNames).containsExactly("#r,1+é", "node-2", "Koru operator");
    }

    @Test
    void refusesARobotOnNodeAndOperatorPorts() {
        Credentials robot = AUTHORITY.issueRobotCredentials("node-2");

        assertThat(exchangeMessage(robot, Port.CONTROLLER, "", "a")).startsWith("closed: ");
        assertThat(exchangeMessage(robot, Port.SUSPEND, "", "a")).startsWith("closed: ");
        assertThat(admittedNames).isEmpty();
    }

    @Test
    void refusesForeignAndExpiredRobotCertificates() {
        for (Identity identity : List.of(
                ClusterAuthority.create().issueRobotCredentials("r1").identity(),
                AUTHORITY.robots().issueIdentity("r1", List.of(), Duration.ofHours(-1)))) {
            assertThat(exchangeMessage(new Credentials(identity, AUTHORITY.getTrustRoots()), Port.ROBOT, "", "a"))
                    .startsWith("closed: ");
        }
        assertThat(admittedNames).isEmpty();
    }

    @Test
    void refusesAServerOfAnotherClusterOrName() {
        assertThat(exchangeMessage(ClusterAuthority.create().issueRobotCredentials("r1"), Port.ROBOT, "", "a"))
                .contains("TLS handshake failed");
        assertThat(exchangeMessage(AUTHORITY.issueRobotCredentials("r1"), Port.ROBOT, "node-2", "a"))
                .isEqualTo("closed: the peer is node-1, expected node-2");
    }

    @Test
    void peersThatHaveMissedARotationConnectUntilTheirRootIsRetired() {
        ClusterAuthority rotated = AUTHORITY.rotateRoots(RootRole.values());
        Identity identity = rotated.issueNodeCredentials("node-1", "localhost").identity();
        Map<Port, Credentials> outdatedPeers = Map.of(
                Port.ROBOT, AUTHORITY.issueRobotCredentials("r1"),
                Port.CONTROLLER, AUTHORITY.issueNodeCredentials("node-2", "host"),
                Port.SUSPEND, AUTHORITY.getOperatorCredentials());

        environment.getNetwork().setCredentials(new Credentials(identity, rotated.getTrustRoots()));
        outdatedPeers.forEach((port, peer) ->
                assertThat(exchangeMessage(peer, port, "node-1", "a")).isEqualTo("a"));
        assertThat(exchangeMessage(
                        AUTHORITY.issueNodeCredentials(Credentials.AUTHORITY_PEER_NAME, "host"),
                        Port.CONTROLLER,
                        "",
                        "a"))
                .startsWith("closed: ");

        environment
                .getNetwork()
                .setCredentials(new Credentials(identity, retireRoots(rotated).getTrustRoots()));
        outdatedPeers.forEach((port, peer) ->
                assertThat(exchangeMessage(peer, port, "node-1", "a")).startsWith("closed: "));
    }

    @Test
    void retirementClosesOnlyTheConnectionsUnderTheRetiredRoot() {
        ClusterAuthority rotated = AUTHORITY.rotateRoots(RootRole.ROBOT);
        Identity identity =
                AUTHORITY.issueNodeCredentials("node-1", "localhost").identity();
        environment.getNetwork().setCredentials(new Credentials(identity, rotated.getTrustRoots()));
        CompletableFuture<String> outdatedOutcome = new CompletableFuture<>();
        CompletableFuture<String> currentOutcome = new CompletableFuture<>();
        Connection<ModelManifest> unused = openRobotConnection(AUTHORITY, outdatedOutcome);
        Connection<ModelManifest> current = openRobotConnection(rotated, currentOutcome);

        environment
                .getNetwork()
                .setCredentials(new Credentials(identity, retireRoots(rotated).getTrustRoots()));
        eventLoop.execute(
                () -> current.send(ModelManifest.newBuilder().setName("open").build()));

        assertThat(outdatedOutcome.orTimeout(60, TimeUnit.SECONDS).join()).isEqualTo("closed");
        assertThat(currentOutcome.orTimeout(60, TimeUnit.SECONDS).join()).isEqualTo("open");
    }

    @Test
    void apiAuthorityOfANodeIsNoSuccessorOfTheRoot() {
        CertificateAuthority api = AUTHORITY.nodes().issueHostAuthority("Koru API CA", List.of("host"));
        X509Certificate forged =
                api.issueIdentity("node-2", List.of("host"), Duration.ofDays(1)).certificate();

        assertThat(new RootTrustManager(AUTHORITY.getTrustRoots(), RootRole.NODE, PeerKind.NODE)
                        .isTrusted(new X509Certificate[] {forged, api.root().certificate()}))
                .isFalse();
    }

    private static ClusterAuthority retireRoots(ClusterAuthority rotated) {
        return rotated.retireRoots(EnumSet.allOf(RootRole.class), List.of(), List.of());
    }

    /** Returns once the server has admitted the connection. */
    private Connection<ModelManifest> openRobotConnection(
            ClusterAuthority authority, CompletableFuture<String> outcome) {
        Network network = environment.createNetwork(authority.issueRobotCredentials("r1"));
        Listener listener = new Listener(
                () -> {}, message -> outcome.complete(message.getName()), reason -> outcome.complete("closed"));
        admission = new CompletableFuture<>();
        Connection<ModelManifest> connection = CompletableFuture.supplyAsync(
                        () -> network.connect(
                                createService(Port.ROBOT),
                                new NodeAddress("", SystemEnvironment.LOOPBACK_HOST, basePort),
                                eventLoop,
                                listener),
                        eventLoop)
                .join();
        admission.orTimeout(60, TimeUnit.SECONDS).join();
        return connection;
    }

    @Test
    void closesOnAnOversizedFrame() {
        assertThat(exchangeMessage(AUTHORITY.issueRobotCredentials("r1"), Port.ROBOT, "", "a".repeat(100_001)))
                .startsWith("closed: ");
        assertThat(admittedNames).containsExactly("r1");
    }

    @Test
    void reportsARefusedConnection() {
        assertThat(exchangeMessage(AUTHORITY.issueRobotCredentials("r1"), Port.ROBOT_MODELS, "", "a"))
                .contains("Connection refused");
    }

    @ParameterizedTest
    @EnumSource(names = {"ROBOT", "INGEST"})
    void senderOfReportsClosesWithAResetThatDiscardsUnsentData(Port port) throws IOException {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            NodeAddress address =
                    new NodeAddress("", SystemEnvironment.LOOPBACK_HOST, server.getLocalPort() - port.getOffset());
            CompletableFuture<Connection<ModelManifest>> connection = CompletableFuture.supplyAsync(
                    () -> environment
                            .getNetwork()
                            .connect(
                                    createService(port),
                                    address,
                                    eventLoop,
                                    new Listener(() -> {}, message -> {}, reason -> {})),
                    eventLoop);
            try (Socket socket = server.accept()) {
                assertThat(socket.getInputStream().read()).isNotNegative();
                connection.thenAcceptAsync(Connection::close, eventLoop);

                assertThatThrownBy(socket.getInputStream()::readAllBytes).hasMessageContaining("reset");
            }
        }
    }

    /** Returns the echoed text, or the reason for the close. */
    private String exchangeMessage(Credentials credentials, Port port, String serverName, String text) {
        CompletableFuture<String> outcome = new CompletableFuture<>();
        AtomicReference<Connection<ModelManifest>> connection = new AtomicReference<>();
        Listener listener = new Listener(
                () -> connection
                        .get()
                        .send(ModelManifest.newBuilder().setName(text).build()),
                message -> outcome.complete(message.getName()),
                reason -> outcome.complete("closed: " + reason));
        Network network = environment.createNetwork(credentials);
        eventLoop.execute(() -> connection.set(network.connect(
                createService(port),
                new NodeAddress(serverName, SystemEnvironment.LOOPBACK_HOST, basePort),
                eventLoop,
                listener)));
        return outcome.orTimeout(60, TimeUnit.SECONDS).join();
    }

    private static Service<ModelManifest, ModelManifest> createService(Port port) {
        return new Service<>(port, ModelManifest.parser(), 100_000, ModelManifest.parser(), 100_000);
    }

    private record Listener(Runnable openHandler, Consumer<ModelManifest> messageHandler, Consumer<String> closeHandler)
            implements ConnectionListener<ModelManifest> {
        @Override
        public void onOpen() {
            openHandler.run();
        }

        @Override
        public void onMessage(ModelManifest message) {
            messageHandler.accept(message);
        }

        @Override
        public void onClose(String reason) {
            closeHandler.accept(reason);
        }
    }
}
