package dev.koru.tools;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import dev.koru.api.client.KoruClient;
import dev.koru.api.csv.InventoryCsv;
import dev.koru.api.fleet.InventoryRow;
import dev.koru.api.json.Json;
import dev.koru.api.model.ModelRegistration;
import dev.koru.cli.common.ExitCodes;
import dev.koru.protocol.ModelDigests;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.Credentials;
import dev.koru.security.Identity;
import dev.koru.security.Signatures;
import dev.koru.server.config.ClusterSpec;
import dev.koru.server.local.KoruLauncher;
import dev.koru.server.local.LocalCluster;
import dev.koru.server.local.LocalNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the operator commands against three server processes. No agent is connected. */
class OperatorCommandsIT {
    @TempDir
    static Path directory;

    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.create(
                directory.resolve("cluster"),
                new ClusterSpec(ClusterSpec.createLocal(3, 0).nodes(), 3));
        cluster.start();
        List<InventoryRow> robots = Stream.of("bonn", "lyon", "oslo", "riga", "rome")
                .flatMap(site ->
                        Stream.of("pick", "tote").map(task -> new InventoryRow(site + "-" + task, site, "rev-a", task)))
                .toList();
        Files.write(directory.resolve("fleet.csv"), InventoryCsv.format(robots));
        runCommand("fleet import ./fleet.csv", 0);
        Files.writeString(directory.resolve("base.bin"), "base");
        runCommand("model register ./base.bin --name base --known-good", 0);
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.stop();
    }

    @Test
    void rollsBackAndRetries() throws IOException {
        createRelease("bonn");
        assertThat(runCommand("rollout plan ./bonn.yaml", 0).output()).contains("2 robots in 2 cohorts");
        assertThat(runCommand("rollout start ./bonn.yaml --wait --timeout-seconds 0", ExitCodes.WAIT_TIMEOUT)
                        .output())
                .contains("running");
        assertThat(runCommand("rollout pause bonn", 0).output()).contains("paused");
        runCommand("rollout resume bonn", 0);
        assertThat(runCommand("rollout explain bonn", 0).output()).contains("Verdict: hold");
        runCommand("rollout rollback bonn --reason collision --wait --timeout-seconds 60", 0);
        assertThat(runCommand("rollout watch bonn --json", ExitCodes.ROLLED_BACK)
                        .parseJson()
                        .get("state")
                        .asText())
                .isEqualTo("rolled_back");
        assertThat(runCommand("rollout history bonn --json", 0).parseJson().findValuesAsText("kind"))
                .containsExactly("start", "pause", "resume", "rollback");
        runCommand("rollout advance bonn --override --reason mistake", ExitCodes.CONFLICT);
        runCommand("rollout retry bonn --name bonn-2", 0);
        assertThat(runCommand("rollout list", 0).output()).containsPattern("bonn-2 .* running");
        runCommand("rollout status bonn-3", ExitCodes.NOT_FOUND);
    }

    @Test
    void promotesByOverrideAndRecalls() throws IOException {
        createRelease("lyon");
        runCommand("rollout start ./lyon.yaml", 0);
        runCommand("rollout advance lyon", ExitCodes.CONFLICT);
        runCommand("rollout advance lyon --override", ExitCodes.INVALID_INPUT);
        runCommand("rollout advance lyon --override --reason urgent --expected-revision 99", ExitCodes.CONFLICT);
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(runCommand("rollout advance lyon --override --reason urgent --idempotency-key once", 0)
                            .output())
                    .contains("running", "2 of 2");
        }
        runCommand("rollout advance lyon --override --reason urgent", 0);
        assertThat(runCommand("rollout watch lyon", 0).output()).contains("promoted");
        runCommand("model recall lyon", 0);
        assertThat(runCommand("rollout status lyon", 0).output()).containsPattern("State: +rolled back");
        assertThat(runCommand("audit", 0).output()).containsPattern("admin +rollout.override +lyon .*urgent");
    }

    @Test
    void enforcesTheRoleAndRevocationOfAToken() {
        runCommand("token create reader --role viewer --secret-file ./reader.token", 0);
        runCommand("token create reader --role admin --secret-file ./duplicate.token", ExitCodes.CONFLICT);
        assertThat(directory.resolve("duplicate.token")).doesNotExist();
        assertThat(runCommand("fleet robots --site riga --token-file ./reader.token", 0)
                        .output())
                .contains("riga-tote")
                .doesNotContain("bonn");
        runCommand("fleet revoke riga-tote --token-file ./reader.token", ExitCodes.ACCESS_DENIED);
        runCommand("token revoke reader", 0);
        runCommand("fleet cohorts --token-file ./reader.token", ExitCodes.ACCESS_DENIED);
    }

    @Test
    void changesOneSettingAndNeverOverwritesABackup() {
        assertThat(runCommand("cluster settings --report-retention-days 45", 0).output())
                .contains("report_retention_days: 45", "grant_ttl_millis: 1000");
        runCommand("cluster backup ./backup.bin", 0);
        assertThat(directory.resolve("backup.bin")).isNotEmptyFile();
        runCommand("cluster backup ./backup.bin", ExitCodes.INVALID_INPUT);
    }

    @Test
    void refusesATamperedModelAndAForeignSignature() throws IOException {
        KoruClient client = cluster.directory().connect();
        String digest = ModelDigests.computeDigest("signed".getBytes(UTF_8));
        Function<Identity, ModelRegistration> signModel = signer -> new ModelRegistration(
                "tampered",
                digest,
                6,
                Base64.getEncoder()
                        .encodeToString(Signatures.signModel(digest, signer).toByteArray()),
                false);
        Identity operator = Credentials.loadOperator(cluster.directory().root()).identity();
        Path file = directory.resolve("tampered.bin");
        assertThatThrownBy(() ->
                        client.models().registerModel(signModel.apply(operator), Files.writeString(file, "edited")))
                .hasMessageContaining("digest");
        assertThatThrownBy(() -> client.models()
                        .registerModel(
                                signModel.apply(ClusterAuthority.create().operator()),
                                Files.writeString(file, "signed")))
                .hasMessageContaining("signature");
        assertThat(runCommand("model list", 0).output()).contains("base").doesNotContain("tampered");
    }

    @Test
    void namesTheExpectedCaCertificate() {
        assertThat(CommandResult.run(
                                "rollout",
                                "list",
                                "--retry-seconds=0",
                                "--cluster-directory=" + cluster.directory().root(),
                                "--ca-certificate=" + cluster.directory().root().resolve("operator/robot-ca.crt"))
                        .expectExitCode(ExitCodes.UNAVAILABLE)
                        .errors())
                .contains("node-ca.crt");
    }

    @Test
    void deliversPendingWebhookEventsAfterTheLeaderIsKilled() throws Exception {
        AtomicBoolean accepting = new AtomicBoolean();
        BlockingQueue<String> kinds = new LinkedBlockingQueue<>();
        Set<String> eventIds = ConcurrentHashMap.newKeySet();
        HttpServer receiver = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        receiver.createContext("/", exchange -> {
            JsonNode event = Json.MAPPER.readTree(exchange.getRequestBody());
            boolean accepted = accepting.get();
            if (accepted && eventIds.add(event.get("id").asText())) {
                kinds.add(event.at("/decision/kind").asText());
            }
            exchange.sendResponseHeaders(accepted ? 204 : 503, -1);
            exchange.close();
        });
        receiver.start();
        try {
            createRelease("oslo");
            runCommand(
                    "webhook create chat --secret-file ./chat.secret --url http://localhost:"
                            + receiver.getAddress().getPort(),
                    0);
            runCommand("rollout start ./oslo.yaml", 0);
            String leaderName = runCommand("cluster status --json", 0)
                    .parseJson()
                    .get("leader")
                    .asText();
            LocalNode leader = cluster.listNodes().stream()
                    .filter(node -> node.spec().name().equals(leaderName))
                    .findFirst()
                    .orElseThrow();
            leader.kill();
            accepting.set(true);
            runCommand("rollout rollback oslo", 0);
            assertThat(kinds.poll(60, TimeUnit.SECONDS)).isEqualTo("start");
            assertThat(kinds.poll(60, TimeUnit.SECONDS)).isEqualTo("rollback");
            runCommand("webhook delete chat", 0);
        } finally {
            receiver.stop(0);
            cluster.start();
        }
    }

    @Test
    void launcherAnswersQueriesWithItsShortClassPath() throws IOException {
        createRelease("rome");
        runCommand("rollout start ./rome.yaml", 0);
        runCommand("rollout rollback rome", 0);

        for (String verb : List.of("status", "explain")) {
            Process process = KoruLauncher.createProcess(List.of(
                            "rollout",
                            verb,
                            "rome",
                            "--json",
                            "--retry-seconds=60",
                            "--cluster-directory=" + cluster.directory().root()))
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
            assertThat(Json.MAPPER.readTree(process.getInputStream()))
                    .isEqualTo(runCommand("rollout " + verb + " rome --json", 0).parseJson());
        }
    }

    @Test
    void printsThePackagedVersion() throws IOException {
        assertThat(KoruLauncher.createProcess(List.of("--version")).start().getInputStream())
                .asString(UTF_8)
                .containsPattern("^koru \\d+\\.\\d+");
    }

    /** Registers a model and writes a rollout spec, both named after the site that they target. */
    private static void createRelease(String site) throws IOException {
        Files.writeString(directory.resolve("model.bin"), site);
        runCommand("model register ./model.bin --name " + site, 0);
        Files.writeString(directory.resolve(site + ".yaml"), """
                name: %1$s
                model: %1$s
                selector: {sites: [%1$s]}
                allow_unwatched: true
                stages: [{percent: 50}, {percent: 100}]
                """.formatted(site));
    }

    /** Runs {@code command}, in which {@code ./} stands for the test's directory. */
    private static CommandResult runCommand(String command, int expectedExitCode) {
        return CommandResult.run(Stream.of((command + " --cluster-directory ./cluster --retry-seconds 60").split(" "))
                        .map(word ->
                                word.startsWith("./") ? directory.resolve(word).toString() : word)
                        .toArray(String[]::new))
                .expectExitCode(expectedExitCode);
    }
}
