package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.daemon.DaemonConfig;
import dev.koru.api.ControllerApi;
import dev.koru.api.Validation;
import dev.koru.api.access.AuditQuery;
import dev.koru.api.client.ClientProfile;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.api.fleet.RobotQuery;
import dev.koru.api.json.Yaml;
import dev.koru.api.report.ReportPage;
import dev.koru.api.report.ReportQuery;
import dev.koru.api.report.TotalsQuery;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionQuery;
import dev.koru.api.rollout.RolloutState;
import dev.koru.api.webhook.WebhookInfo;
import dev.koru.controller.Controller;
import dev.koru.controller.state.StateCodec;
import dev.koru.runtime.Disk;
import dev.koru.security.TrustRoots;
import dev.koru.server.ClusterDirectory;
import dev.koru.server.backup.ClusterBackup;
import dev.koru.server.config.ClusterSpec;
import dev.koru.server.config.NodeDirectoryLayout;
import dev.koru.testkit.Simulation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Starts the current servers and agent on the files that a release wrote, and expects that release's API responses. One
 * archive has every command as a log entry, and the other has the resulting state in snapshots.
 */
@ParameterizedClass
@ValueSource(
        strings = {
            "1197fe1-logs",
            "1197fe1-snapshots",
            "7ed38c35-logs",
            "7ed38c35-snapshots",
            "2b70d7d2-logs",
            "2b70d7d2-snapshots",
            "d3df412f-logs",
            "d3df412f-snapshots",
            "8cbf5586-logs",
            "8cbf5586-snapshots",
            "9eedafde-logs",
            "9eedafde-snapshots"
        })
class ReleaseDataTest {
    private static final String SERVER = "127.0.0.2";
    private static final String GATEWAY = "127.0.0.3";
    private static final String ROBOT = "berlin-1";
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final int RECORDED_REPORT_COUNT = 200;

    private final Simulation simulation = new Simulation(1);
    private final RecordedRelease release;
    private final VirtualNode server;

    ReleaseDataTest(String archiveName) throws IOException {
        release = new RecordedRelease(archiveName);
        server = createNode(SERVER);
    }

    @AfterEach
    void closeArchive() throws IOException {
        release.close();
    }

    @Test
    void keepsTheFleetAndTheModels() throws IOException {
        release.checkResponse("fleet", callApi(api -> api.fleet().getSummary()));
        release.checkResponse("cohorts", callApi(api -> api.fleet().listCohorts()));

        release.checkResponse("robots", callApi(api -> api.fleet().listRobots(RobotQuery.ALL)));
        release.checkResponse("models", callApi(api -> api.models().listModels()));
    }

    @Test
    void keepsTheRolloutsAndTheirDecisions() throws IOException {
        release.checkResponse("rollouts", callApi(api -> api.rollouts().listRollouts()));
        release.checkResponse("decisions", listDecisions());
        release.checkResponse("plan", callApi(api -> api.rollouts().getPlan("running")));
    }

    @Test
    void keepsSettingsTokensWebhooksAndTheAuditLog() throws IOException {
        release.checkResponse("settings", callApi(api -> api.cluster().getSettings()));
        release.checkResponse("tokens", callApi(api -> api.access().listTokens()));
        release.checkResponse(
                "webhooks",
                callApi(api -> api.webhooks().listWebhooks()).stream()
                        .map(WebhookInfo::of)
                        .toList());
        AuditQuery query = new AuditQuery(0, Validation.MAX_PAGE_SIZE);
        release.checkResponse("audit", callApi(api -> api.access().listAuditEntries(query)));
    }

    @Test
    void keepsTheReportsOfSealedAndOpenSegments() throws IOException {
        release.checkResponse("totals", callApi(api -> api.reports().getTotals(new TotalsQuery(null, true))));
        ReportPage page = queryReports(null);
        release.checkResponse("reports", page);
        long reportCount = page.reports().size();
        while (page.nextCursor() != null) {
            page = queryReports(page.nextCursor());
            reportCount += page.reports().size();
        }
        assertThat(reportCount)
                .isEqualTo(release.readResponse("totals").get("report_count").asLong());
    }

    @Test
    void savesTheSuspendOrderThatAGatewayKept() throws IOException {
        assertThat(callApi(api -> api.rollouts().getStatus("suspended")).state())
                .isEqualTo(RolloutState.RUNNING);

        createNode(GATEWAY);
        simulation.runFor(TIMEOUT);

        assertThat(callApi(api -> api.rollouts().getStatus("suspended")).state())
                .isEqualTo(RolloutState.ROLLED_BACK);
    }

    @Test
    void restoresTheBackup(@TempDir Path directory) throws IOException {
        Disk disk = server.getMachine().getDisk().getRoot();
        disk.delete("controller");
        Path file = Files.copy(release.getPath("backup.bin"), directory.resolve("backup"));
        ClusterBackup backup =
                ClusterBackup.open(file, getNodeLayout(SERVER).readConfig().clusterId());
        backup.copyModels(disk);
        Controller.restore(
                disk, SERVER, new ByteArrayInputStream(StateCodec.encodeState(backup.state())), Simulation.START_TIME);

        release.checkResponse("decisions", listDecisions());
        release.checkResponse("models", callApi(api -> api.models().listModels()));
        release.checkResponse("tokens", callApi(api -> api.access().listTokens()));
    }

    @Test
    void agentKeepsItsKnownGoodModelAndItsSpool() throws IOException {
        VirtualRobot robot =
                new VirtualRobot(simulation, ROBOT, List.of(ClusterSpec.toAddress(server.getSpec())), Map.of());
        robot.crash(false);
        Disk disk = robot.getMachine().getDisk().getRoot();
        RecordedRelease.copyTree(release.getPath("robots/" + ROBOT + "/data"), disk);
        RecordedRelease.copyTree(release.getPath("robots/" + ROBOT + "/models"), disk);
        robot.getRobot().setLinkUp(false);
        robot.stopReporting();
        robot.start();
        simulation.runFor(TIMEOUT);

        String knownGoodDigest =
                release.readResponse("cohorts").at("/items/0/known_good_model").asText();
        assertThat(robot.isRunning(knownGoodDigest)).isTrue();

        robot.getRobot().setLinkUp(true);
        simulation.runFor(TIMEOUT);

        assertThat(release.readResponse("totals-with-spool")).isNotEqualTo(release.readResponse("totals"));
        // The spool arrives at the time of this test.
        release.checkResponse(
                "totals-with-spool",
                callApi(api -> api.reports().getTotals(new TotalsQuery(null, true))),
                "last_received_at");
    }

    @Test
    void readsTheConfigurationFiles() throws IOException {
        assertThat(new ClusterDirectory(release.getPath("cluster"))
                        .readDescription()
                        .cluster()
                        .nodes())
                .extracting(NodeSpec::name)
                .containsExactly(SERVER, GATEWAY);
        assertThat(ClientProfile.read(release.getPath("cluster")).endpoints())
                .containsExactly(server.getSpec().toUrl());
        assertThat(Yaml.read(release.getPath("robots/" + ROBOT + "/agent.yaml"), DaemonConfig.class)
                        .gateways())
                .hasSize(2);
    }

    /** The node starts once the simulation runs. */
    private VirtualNode createNode(String name) throws IOException {
        NodeDirectoryLayout layout = getNodeLayout(name);
        TrustRoots simulated = SharedCredentials.AUTHORITY.getTrustRoots();
        TrustRoots recorded = TrustRoots.load(layout.getCredentialsDirectory());
        VirtualNode node = new VirtualNode(
                simulation,
                layout.readConfig(),
                new TrustRoots(simulated.node(), simulated.robot(), recorded.operator()));
        RecordedRelease.copyTree(
                layout.getDataDirectory(), node.getMachine().getDisk().getRoot());
        return node;
    }

    private NodeDirectoryLayout getNodeLayout(String name) {
        return new ClusterDirectory(release.getPath("cluster")).getNodeLayout(name);
    }

    private List<Decision> listDecisions() {
        DecisionQuery query = new DecisionQuery(null, null, 0, Validation.MAX_PAGE_SIZE);
        return callApi(api -> api.rollouts().listDecisions(query));
    }

    private ReportPage queryReports(String cursor) {
        return callApi(api -> api.reports()
                .queryReports(new ReportQuery(null, null, null, null, false, cursor, RECORDED_REPORT_COUNT)));
    }

    private <T> T callApi(Function<ControllerApi, CompletableFuture<T>> request) {
        simulation.runUntil(server::isReady, TIMEOUT);
        simulation.runFor(Duration.ofSeconds(2));
        return simulation.awaitResult(server.callApi(request), TIMEOUT);
    }
}
