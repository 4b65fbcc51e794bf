package dev.koru.agent.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.koru.agent.FakeCluster;
import dev.koru.agent.SimulatedRobot;
import dev.koru.protocol.Components;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.ReportBlock;
import dev.koru.protocol.wire.SummaryId;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The gaps and report times of clients that send {@code identify}, across crashes and pauses of the agent. */
class IdentifiedClientTest {
    /** A client in a time namespace. */
    private static final long CLIENT_CLOCK_OFFSET_MILLIS = 1_000_000;

    private final FakeCluster cluster = new FakeCluster(1);
    private final SimulatedRobot robot = new SimulatedRobot(cluster, "robot");
    private final Client client = new Client("00000000000000aa");
    private Path directory;
    private SharedMemoryFile ledgerFile;
    private SocketControlProcess control;
    private RequestDispatcher dispatcher;

    @BeforeEach
    void startRobot(@TempDir Path temporaryDirectory) {
        directory = temporaryDirectory;
        ledgerFile = new SharedMemoryFile(directory.resolve("ledger"));
        restartAgent();
        cluster.runSeconds(5);
        client.connect();
    }

    @AfterEach
    void closeLedger() throws IOException {
        ledgerFile.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void everyReportIsStoredOrInOneGap(int seed) {
        Random random = new Random(seed);
        List<Client> clients = List.of(client, new Client("00000000000000bb"));
        clients.get(1).connect();
        for (int step = 0; step < 300; step++) {
            Client sender = clients.get(random.nextInt(clients.size()));
            sender.sendReport(getClientMillis(), random.nextInt(4) == 0);
            cluster.simulation.runFor(Duration.ofMillis(random.nextInt(1 << random.nextInt(11))));
            while (random.nextInt(8) == 0) {
                // These never reach an agent.
                sender.sentCount += random.nextInt(3);
                restartAgent();
                clients.forEach(Client::connect);
            }
        }
        cluster.runSeconds(30);

        Map<SummaryId, Boolean> gapFlags = listGapFlags();
        assertThat(gapFlags.size()).isEqualTo(client.sentCount + clients.get(1).sentCount);
        assertThat(gapFlags.values()).contains(true, false);
        assertThat(clients).allMatch(each -> each.confirmedCount == each.sentCount);
    }

    @ParameterizedTest
    @CsvSource({"'', false", "', \"running_millis\": 1000', true", "', \"running_millis\": 4900', false"})
    void reportCountsUnderItsDigest(String furtherFields, boolean expectedAmbiguous) {
        String digest = "d".repeat(64);
        String line = "{\"type\": \"report\", \"working\": true, \"interval_millis\": 5000, \"digest\": \"%s\"%s}";

        client.sendRequest(
                ControlRequest.parse(line.formatted(digest, furtherFields).getBytes(StandardCharsets.UTF_8)));
        cluster.runSeconds(3);

        assertThat(cluster.listBlocks())
                .extracting(
                        ReportBlock::getModelId, block -> block.getAttribution().getAmbiguous())
                .containsExactly(tuple(ModelDigests.toModelId(digest), expectedAmbiguous));
    }

    @Test
    void gapDoesNotOvertakeASpooledReportWhoseConfirmationWasLost() throws IOException {
        robot.disconnect();
        client.sendReport(getClientMillis(), true);
        byte[] ledgerBeforeSave = Files.readAllBytes(directory.resolve("ledger"));
        cluster.runSeconds(2);
        Files.write(directory.resolve("ledger"), ledgerBeforeSave);
        client.confirmedCount = 0;

        restartAgent();
        client.connect();
        cluster.simulation.getNetwork().heal();
        cluster.runSeconds(30);

        assertThat(cluster.listBlocks()).isNotEmpty().noneMatch(ReportBlock::getGap);
        assertThat(client.confirmedCount).isOne();
    }

    @Test
    void gapFileOmitsTheReportsThatAnAgentReceived() throws IOException {
        client.sendReport(getClientMillis(), true);
        cluster.runSeconds(2);
        Files.createFile(Files.createDirectories(directory.resolve("gaps")).resolve(client.id + "-0-3"));

        restartAgent();
        cluster.runSeconds(30);

        assertThat(listGapFlags().values()).containsExactlyInAnyOrder(false, true, true);
    }

    @Test
    void singleReportThatWaitedForTheAgentKeepsItsAge() {
        long endMillis = getClientMillis();
        cluster.runSeconds(11);

        client.sendReport(endMillis, true);
        cluster.runSeconds(1);

        assertThat(cluster.listBlocks())
                .singleElement()
                .satisfies(block -> assertThat(block.getAgeMillis()).isBetween(11_000L, 12_000L));
    }

    /** As in a partition, the first copy of a sequence number counts. */
    private Map<SummaryId, Boolean> listGapFlags() {
        Map<SummaryId, Boolean> gapFlags = new HashMap<>();
        for (ReportBlock block : cluster.listBlocks()) {
            for (int index = 0; index < block.getReportCount(); index++) {
                gapFlags.putIfAbsent(
                        SummaryId.newBuilder()
                                .setBootId(block.getBootId())
                                .setSequence(block.getFirstSequence() + index)
                                .build(),
                        block.getGap());
            }
        }
        return gapFlags;
    }

    private long getClientMillis() {
        return cluster.simulation.getTimeMillis() + CLIENT_CLOCK_OFFSET_MILLIS;
    }

    private void restartAgent() {
        robot.start(eventLoop -> {
            control = new SocketControlProcess(
                    eventLoop,
                    new SocketControlProcess.Options(
                            directory, Duration.ofMinutes(10), true, deadline -> {}, false, attached -> {}),
                    new HookRunner(eventLoop, Components.MAIN, Hooks.NONE, directory, directory),
                    (digest, onResult) -> eventLoop.execute(() -> onResult.accept(true)));
            return control;
        });
        ReceiptLedger ledger = new ReceiptLedger(robot.agent, ledgerFile);
        ledger.start();
        GapFiles gapFiles =
                new GapFiles(directory.resolve("gaps"), robot.agent, ledger, robot.eventLoop, Runnable::run);
        gapFiles.start();
        dispatcher = new RequestDispatcher(
                robot.agent,
                robot.eventLoop,
                new ControlProcesses(Map.of(Components.MAIN, control), component -> control),
                ledger,
                gapFiles,
                Optional::empty);
        dispatcher.start();
    }

    private final class Client {
        final String id;
        int sentCount;
        int confirmedCount;
        private SocketClient connection;

        Client(String id) {
            this.id = id;
        }

        void connect() {
            int offset = confirmedCount;
            connection = new SocketClient(null) {
                @Override
                void send(ControlResponse response) {
                    if (response instanceof ControlResponse.Saved saved) {
                        confirmedCount = offset + (int) saved.reportCount();
                    }
                }
            };
            sendRequest(new ControlRequest.Identify(id, (long) offset, getClientMillis()));
            if (sentCount > offset) {
                sendRequest(new ControlRequest.GapId(id, offset));
                sendRequest(new ControlRequest.Gap(sentCount - offset));
            }
        }

        void sendReport(long endMillis, boolean hasEvent) {
            sentCount++;
            sendRequest(ControlRequest.parse(
                    """
                    {"type": "report", "confirm": true, "working": true, "interval_millis": 200, "takeover_count": %d,
                     "clock_millis": %d}""".formatted(hasEvent ? 1 : 0, endMillis).getBytes(StandardCharsets.UTF_8)));
        }

        private void sendRequest(ControlRequest request) {
            dispatcher.handleRequest(connection, request, 1);
        }
    }
}
