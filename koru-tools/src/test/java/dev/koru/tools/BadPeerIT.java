package dev.koru.tools;

import static dev.koru.tools.RawRobotConnection.encodeFrame;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.google.protobuf.ByteString;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.wire.GatewayMessage;
import dev.koru.protocol.wire.GrantRequest;
import dev.koru.protocol.wire.Hello;
import dev.koru.protocol.wire.ModelChunkRequest;
import dev.koru.protocol.wire.ReportBlock;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.RobotMessage;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.Summary;
import dev.koru.runtime.Port;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.Credentials;
import dev.koru.server.config.ClusterSpec;
import dev.koru.server.local.LocalCluster;
import dev.koru.server.local.LocalNode;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A server process refuses a misbehaving robot. After each test it must still serve another one, with exact totals. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BadPeerIT {
    private static final int POLL_INTERVAL_MILLIS = 100;
    private static final ModelChunkRequest CHUNK_REQUEST =
            ModelChunkRequest.newBuilder().setDigest("0".repeat(64)).build();

    @TempDir
    static Path directory;

    private static LocalCluster cluster;
    private static LocalNode node;
    private static ClusterAuthority authority;
    private static int goodReportCount;

    private final List<RawRobotConnection> connections = new ArrayList<>();

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = LocalCluster.create(directory.resolve("cluster"), ClusterSpec.createLocal(1, 0));
        node = cluster.listNodes().get(0);
        authority = ClusterAuthority.load(cluster.directory().root());
        cluster.start();
        Path inventory = Files.writeString(
                directory.resolve("fleet.csv"),
                "robot_id,site,hardware_revision,task\ngood,bonn,a,pick\nbad,bonn,a,pick\n");
        runCommand("fleet", "import", inventory.toString());
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.stop();
    }

    @AfterEach
    void checkOtherRobotIsServed() throws Exception {
        RawRobotConnection connection = openSession("good");
        connection.sendMessage(wrapBlock(createBlock().setFirstSequence(++goodReportCount)));
        while (connection.readMessage().getAcknowledgement().getRangesCount() == 0) {
            connection.sendMessage(wrapFrame(ReportFrame.newBuilder()));
        }
        for (RawRobotConnection opened : connections) {
            opened.close();
        }

        Path export = Files.createTempDirectory(directory, "export").resolve("reports.csv");
        runCommand("report", "export", export.toString());
        assertThat(Files.readAllLines(export))
                .filteredOn(line -> line.startsWith("good,"))
                .hasSize(goodReportCount);
        assertThat(node.getLogFile()).content().doesNotContain("ERROR");
    }

    static Stream<Arguments> listInvalidMessages() {
        return Stream.of(
                arguments("takeover_count", wrapSummary(createSummary().setTakeoverCount(-1))),
                arguments("working_millis", wrapSummary(createSummary().setWorkingMillis(1001))),
                arguments("sequence", wrapBlock(createBlock().setFirstSequence(Long.MAX_VALUE))),
                arguments("report_count", wrapBlock(createBlock().setReportCount(Integer.MAX_VALUE))),
                arguments("report_count", wrapBlock(createBlock().setReportCount(2))),
                arguments("age_millis", wrapBlock(createBlock().setAgeMillis(-1))),
                arguments("truncated", wrapBlock(createBlock().setReports(ByteString.fromHex("7f")))),
                arguments("expected a ReportFrame", createHello()),
                arguments(
                        "digest",
                        RobotMessage.newBuilder()
                                .setGrantRequest(GrantRequest.newBuilder().setDigest("../x"))));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("listInvalidMessages")
    void rejectsInvalidMessage(String expectedCause, RobotMessage.Builder message) throws Exception {
        RawRobotConnection connection = openSession("bad");

        connection.sendMessage(message);

        assertThat(connection.readUntilClosed())
                .anyMatch(response -> response.getRejection().contains(expectedCause));
    }

    @Test
    void rejectsUnknownRobot() throws Exception {
        RawRobotConnection connection = connect("unknown", Port.ROBOT);

        connection.sendMessage(createHello());

        assertThat(connection.readUntilClosed())
                .extracting(GatewayMessage::getRejection)
                .containsExactly("robot unknown is not in the inventory");
    }

    @Test
    void refusesCertificateOfAnotherCluster() throws Exception {
        Credentials foreign = new Credentials(
                ClusterAuthority.create().issueRobotCredentials("good").identity(), authority.getTrustRoots());
        try (var connection = new RawRobotConnection(foreign, node.getAddress().getPort(Port.ROBOT))) {
            assertThatIOException().isThrownBy(() -> {
                connection.sendMessage(createHello());
                connection.readMessage();
            });
        }
    }

    /** A gateway that waited for the body would send the rejection of its Hello timeout. */
    @ParameterizedTest
    @ValueSource(ints = {RobotLimits.MAX_FRAME_BYTES + 1, Integer.MAX_VALUE, -1})
    void closesOnOversizedLength(int length) throws Exception {
        RawRobotConnection connection = connect("bad", Port.ROBOT);

        connection.sendBytes(ByteBuffer.allocate(Integer.BYTES).putInt(length).array());

        assertThat(connection.readUntilClosed()).isEmpty();
    }

    @Test
    void closesOnMalformedProtobuf() throws Exception {
        RawRobotConnection connection = connect("bad", Port.ROBOT);
        byte[] nestedGroups = new byte[10_000];
        Arrays.fill(nestedGroups, (byte) 0x7b);

        connection.sendBytes(encodeFrame(nestedGroups));

        assertThat(connection.readUntilClosed()).isEmpty();
    }

    @Test
    void closesOnTruncatedFrame() throws Exception {
        RawRobotConnection connection = openSession("bad");
        byte[] frame = encodeFrame(wrapBlock(createBlock()).build().toByteArray());

        connection.sendBytes(Arrays.copyOf(frame, frame.length - 1));

        assertThat(connection.readUntilClosed())
                .allMatch(message -> message.getAcknowledgement().getRangesCount() == 0);
    }

    @Test
    void closesOnSlowFrame() throws Exception {
        RawRobotConnection connection = openSession("bad");

        assertThatIOException().isThrownBy(() -> {
            for (byte value : encodeFrame(new byte[400])) {
                connection.sendBytes(value);
                Thread.sleep(100);
            }
        });
    }

    @Test
    void closesOnMessageFlood() throws Exception {
        RawRobotConnection connection = openSession("bad");

        assertFloodIsClosed(
                connection, wrapFrame(ReportFrame.newBuilder()).build().toByteArray());
    }

    @ParameterizedTest
    @ValueSource(strings = {"bad", "unknown"})
    void closesOnModelRequestsWhoseResponsesAreNotRead(String robotName) throws Exception {
        assertFloodIsClosed(connect(robotName, Port.ROBOT_MODELS), CHUNK_REQUEST.toByteArray());
    }

    @Test
    void limitsTheModelConnectionsOfOneRobot() {
        assertThatIOException().isThrownBy(() -> {
            for (int count = 0; count < 20; count++) {
                connect("bad", Port.ROBOT_MODELS);
                for (RawRobotConnection connection : connections) {
                    connection.sendMessage(CHUNK_REQUEST.toBuilder());
                    connection.readFrame();
                }
            }
        });
    }

    @Test
    void survivesMutatedFrames() throws Exception {
        SplittableRandom random = new SplittableRandom(1);
        RobotMessage.Builder valid = wrapFrame(ReportFrame.newBuilder()
                .addSummaries(createSummary().setAgeMillis(Integer.MAX_VALUE).setSiteId(1))
                .addBlocks(createBlock()
                        .setAgeMillis(1L << 47)
                        .setFirstSequence(1L << 47)
                        .setSiteId(1))
                .addBlocks(createBlock().clearReports().setGap(true).setReportCount(1 << 29))
                .setStatus(RobotStatus.newBuilder()
                        .setSequence(1)
                        .setCondition(RobotStatus.Condition.CONDITION_DOWNLOADING)));
        int acceptedCount = 0;
        for (int trial = 0; trial < 150; trial++) {
            byte[] body = valid.build().toByteArray();
            body[random.nextInt(body.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            acceptedCount += isAcknowledged(body) ? 1 : 0;
        }
        assertThat(acceptedCount).isBetween(1, 149);
    }

    private boolean isAcknowledged(byte[] body) throws Exception {
        RawRobotConnection connection = openSession("bad");
        connection.sendBytes(encodeFrame(body));
        try {
            // The gateway sends an acknowledgement in response to a later frame.
            while (!connection.awaitInput(POLL_INTERVAL_MILLIS)) {
                connection.sendMessage(wrapFrame(ReportFrame.newBuilder()));
            }
            return connection.readMessage().hasAcknowledgement();
        } catch (EOFException | SocketException closed) {
            return false;
        }
    }

    private static void assertFloodIsClosed(RawRobotConnection connection, byte[] body) {
        byte[] frame = encodeFrame(body);
        ByteBuffer batch = ByteBuffer.allocate((1 << 20) / frame.length * frame.length);
        while (batch.hasRemaining()) {
            batch.put(frame);
        }
        assertThatIOException().as("the connection closes within 100 MiB").isThrownBy(() -> {
            for (int count = 0; count < 100; count++) {
                connection.sendBytes(batch.array());
            }
        });
    }

    private RawRobotConnection connect(String robotName, Port port) throws Exception {
        var connection = new RawRobotConnection(
                authority.issueRobotCredentials(robotName), node.getAddress().getPort(port));
        connections.add(connection);
        return connection;
    }

    private RawRobotConnection openSession(String robotName) throws Exception {
        RawRobotConnection connection = connect(robotName, Port.ROBOT);
        connection.sendMessage(createHello());
        assertThat(connection.readMessage().getBodyCase()).isEqualTo(GatewayMessage.BodyCase.DIRECTIVE_UPDATE);
        return connection;
    }

    private static RobotMessage.Builder createHello() {
        return RobotMessage.newBuilder().setHello(Hello.newBuilder().setBootId(1));
    }

    private static Summary.Builder createSummary() {
        return Summary.newBuilder().setSequence(1).setIntervalMillis(1000).setWorkingMillis(1000);
    }

    private static ReportBlock.Builder createBlock() {
        return ReportBlock.newBuilder()
                .setBootId(1)
                .setFirstSequence(1)
                .setReportCount(1)
                .setReports(ByteString.fromHex("01"));
    }

    private static RobotMessage.Builder wrapSummary(Summary.Builder summary) {
        return wrapFrame(ReportFrame.newBuilder().addSummaries(summary));
    }

    private static RobotMessage.Builder wrapBlock(ReportBlock.Builder block) {
        return wrapFrame(ReportFrame.newBuilder().addBlocks(block));
    }

    private static RobotMessage.Builder wrapFrame(ReportFrame.Builder frame) {
        return RobotMessage.newBuilder().setFrame(frame);
    }

    private static void runCommand(String group, String command, String file) {
        CommandResult.run(
                        group,
                        command,
                        file,
                        "--cluster-directory=" + cluster.directory().root(),
                        "--retry-seconds=60")
                .expectExitCode(0);
    }
}
