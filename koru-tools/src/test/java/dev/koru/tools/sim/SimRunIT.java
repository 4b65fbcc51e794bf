package dev.koru.tools.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.koru.api.json.Json;
import dev.koru.server.ClusterDirectory;
import dev.koru.server.local.KoruLauncher;
import dev.koru.server.local.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class SimRunIT {
    @TempDir
    Path directory;

    @Test
    @Timeout(600)
    void rollsBackThroughAFailoverAndEndsItsProcesses() throws Exception {
        JsonNode result = runScenario("small-failover.yaml");

        assertThat(result.get("outcome").asText()).isEqualTo("rolled_back");
        assertThat(result.get("fault_count").asInt()).isEqualTo(1);
        for (String field : List.of(
                "violation_count", "stale_activation_count", "lost_report_count", "double_counted_report_count")) {
            assertThat(result.get(field).asText()).as(field).isEqualTo("0");
        }
        for (String field : List.of(
                "onset_to_revert_ms",
                "late_report_count",
                "storm_reports_per_second",
                "storm_server_cores",
                "freshness_p99_ms",
                "replay_drain_ms")) {
            assertThat(result.get(field).asDouble()).as(field).isPositive();
        }
        assertThat(result.get("evidence_to_revert_ms").isNumber()).isTrue();
        assertThat(result.get("controller_election_count").asInt()).isPositive();
        JsonNode phases = result.at("/rollouts/0/phases");
        assertThat(phases.at("/order_to_revert_ms/count").asInt())
                .isEqualTo(result.at("/rollouts/0/reverted_robot_count").asInt())
                .isPositive();
        assertThat(phases.get("workers")).hasSize(2);
        assertThat(phases.at("/last_robots/0/gateway").asText()).isNotEmpty();
        assertThat(result.at("/disruptions/0/lost_connection_count").asInt()).isPositive();
        assertThat(Files.readString(directory.resolve("progress.log")))
                .containsSubsequence("robots reverted; onset_to_revert", "Checking the history");
        assertThat(new LocalCluster(new ClusterDirectory(directory.resolve("work/cluster"))).listNodes())
                .allMatch(node -> node.findProcess().isEmpty());
    }

    @Test
    @Timeout(600)
    void rollsBackWithARegionCutOffASlowDiskAndALimitedUplink() throws Exception {
        JsonNode result = runScenario("small-regions.yaml");

        assertThat(result.get("outcome").asText()).isEqualTo("rolled_back");
        assertThat(result.get("fault_count").asInt()).isEqualTo(2);
        assertThat(result.at("/rollouts/0/phases/gateways").fieldNames())
                .toIterable()
                .isNotEmpty()
                .doesNotContain("node-1");
        assertThat(result.at("/rollouts/0/phases/order_to_revert_ms/first").asInt())
                .as("at least the one-way delay from the nearest remaining region")
                .isGreaterThanOrEqualTo(25);
        assertThat(result.at("/uplinks/0/stored_once_share").asDouble()).isPositive();
    }

    /** Returns the result of a run that has passed. */
    private JsonNode runScenario(String resourceName) throws Exception {
        Path scenario = Path.of(SimRunIT.class.getResource(resourceName).toURI());
        Path workDirectory = directory.resolve("work");
        ProcessBuilder builder = KoruLauncher.createProcess(List.of(
                        "sim",
                        "run",
                        scenario.toString(),
                        "--seed",
                        "1",
                        "--workers",
                        "2",
                        "--work-directory",
                        workDirectory.toString(),
                        "--json"))
                .redirectOutput(directory.resolve("result.json").toFile())
                .redirectError(directory.resolve("progress.log").toFile());
        Process process = builder.start();
        try {
            int exitCode = process.waitFor();
            assertThat(exitCode)
                    .as(Files.readString(directory.resolve("progress.log"))
                            + Files.readString(directory.resolve("result.json")))
                    .isZero();
        } finally {
            process.destroy();
        }

        return Json.MAPPER.readTree(directory.resolve("result.json").toFile());
    }
}
