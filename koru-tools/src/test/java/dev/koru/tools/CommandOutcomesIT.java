package dev.koru.tools;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.koru.cli.common.ExitCodes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The exit code of a command with several steps never claims more than is known. */
@EnabledOnOs(OS.LINUX)
@Timeout(300)
class CommandOutcomesIT {
    @RegisterExtension
    static final ClusterExtension cluster = new ClusterExtension();

    @Test
    void everyWaitReportsRobotsThatKeepTheModel() throws Exception {
        cluster.createRelease("bonn");
        try (ReportingRobot robot = new ReportingRobot(cluster, "bonn-pick")) {
            cluster.runCommand("rollout start ./bonn.yaml", 0);
            cluster.runCommand("rollout advance bonn --override --reason test", 0);
            cluster.runCommand("rollout advance bonn --override --reason test", 0);
            while (!robot.readActiveModel().equals("bonn")) {
                Thread.sleep(200);
            }
            Files.writeString(
                    cluster.resolvePath("wider.yaml"),
                    "{name: wider, model: bonn, selector: {sites: [bonn, lyon]}, stages: [{percent: 100}]}");
            cluster.runCommand("rollout start ./wider.yaml", 0);
            cluster.runCommand("rollout rollback wider", 0);
            Polling.pollUntil(
                    () -> cluster.runCommand("rollout status wider --json", 0)
                            .parseJson()
                            .at("/progress/remaining_count")
                            .asInt(),
                    count -> count > 0,
                    Duration.ofMillis(200),
                    Duration.ofMinutes(1));

            cluster.runCommand("rollout rollback wider --wait", ExitCodes.REVERT_INCOMPLETE);
            cluster.runCommand("rollout watch wider", ExitCodes.REVERT_INCOMPLETE);
            cluster.runCommand("rollout start ./wider.yaml --wait", ExitCodes.REVERT_INCOMPLETE);
        }
    }

    @Test
    void waitThatTimesOutDuringAnOutageIsATimeout() throws Exception {
        cluster.createRelease("oslo");
        CompletableFuture<CommandResult> start = CompletableFuture.supplyAsync(() ->
                cluster.runCommand("rollout start ./oslo.yaml --wait --timeout-seconds 20", ExitCodes.WAIT_TIMEOUT));
        while (!cluster.runCommand("rollout list", 0).output().contains("oslo")) {
            Thread.sleep(100);
        }
        Thread.sleep(2000);
        cluster.getServers().stop();
        try {
            assertThat(start.get().output()).contains("running");
        } finally {
            cluster.getServers().start();
        }
    }

    @Test
    void invalidRowOfALaterBatchOfIncidentsRefusesTheWholeFile() throws IOException {
        Path file = cluster.resolvePath("incidents.csv");
        String validRows = IntStream.range(0, 2000)
                .mapToObj(index -> "riga-pick,takeover,%s,key-%d\n".formatted(Instant.now(), index))
                .collect(Collectors.joining("", "robot_id,metric,time,idempotency_key\n", ""));
        for (String invalidRow : List.of(
                "unknown,takeover," + Instant.now(),
                "riga-pick,unknown," + Instant.now(),
                "riga-pick,takeover," + Instant.EPOCH)) {
            Files.writeString(file, validRows + invalidRow + ",last\n");
            JsonNode error = cluster.runCommand("report post-incidents ./incidents.csv --json", ExitCodes.INVALID_INPUT)
                    .parseJson();
            assertThat(error.get("refused").asBoolean()).isTrue();
        }

        Files.writeString(file, validRows);

        assertThat(cluster.runCommand("report post-incidents ./incidents.csv", 0)
                        .output())
                .contains("Counted 2000 incidents; 0 had been counted before");
    }

    @Test
    void specWithABlankApprovalIsRefused() throws IOException {
        Files.writeString(
                cluster.resolvePath("blank.yaml"),
                "{name: blank, model: base, stages: [{percent: 50, require_approval: ''}, {percent: 100}]}");

        assertThat(cluster.runCommand("rollout start ./blank.yaml", ExitCodes.INVALID_INPUT)
                        .errors())
                .contains("require_approval has no value");
    }
}
