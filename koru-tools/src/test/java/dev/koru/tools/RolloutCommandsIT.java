package dev.koru.tools;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.json.Json;
import dev.koru.cli.common.ExitCodes;
import dev.koru.server.local.KoruLauncher;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs the {@code rollout} commands against server processes. */
class RolloutCommandsIT {
    @RegisterExtension
    static final ClusterExtension cluster = new ClusterExtension();

    @Test
    void rollsBackAndRetries() throws IOException {
        cluster.createRelease("bonn");
        assertThat(cluster.runCommand("rollout plan ./bonn.yaml", 0).output()).contains("2 robots in 2 cohorts");
        assertThat(cluster.runCommand("rollout start ./bonn.yaml --wait --timeout-seconds 0", ExitCodes.WAIT_TIMEOUT)
                        .output())
                .contains("running");
        assertThat(cluster.runCommand("rollout pause bonn", 0).output()).contains("paused");
        cluster.runCommand("rollout resume bonn", 0);
        assertThat(cluster.runCommand("rollout explain bonn", 0).output()).contains("Verdict: hold");
        cluster.runCommand("rollout rollback bonn --cohort ,", ExitCodes.INVALID_INPUT);
        cluster.runCommand("rollout rollback bonn --reason collision --wait --timeout-seconds 60", 0);
        assertThat(cluster.runCommand("rollout watch bonn", ExitCodes.ROLLED_BACK)
                        .output())
                .contains("by admin. collision");
        assertThat(cluster.runCommand("rollout watch bonn --json", ExitCodes.ROLLED_BACK)
                        .parseJson()
                        .get("state")
                        .asText())
                .isEqualTo("rolled_back");
        assertThat(cluster.runCommand("rollout history bonn --json", 0)
                        .parseJson()
                        .findValuesAsText("kind"))
                .containsExactly("start", "pause", "resume", "rollback");
        cluster.runCommand("rollout advance bonn --override --reason mistake", ExitCodes.CONFLICT);
        cluster.runCommand("rollout retry bonn --name bonn-2", 0);
        assertThat(cluster.runCommand("rollout list", 0).output()).containsPattern("bonn-2 .* running");
        cluster.runCommand("rollout status bonn-3", ExitCodes.NOT_FOUND);
    }

    @Test
    void promotesByOverrideAndRecalls() throws IOException {
        cluster.createRelease("lyon");
        cluster.runCommand("rollout start ./lyon.yaml", 0);
        cluster.runCommand("rollout advance lyon", ExitCodes.CONFLICT);
        cluster.runCommand("rollout advance lyon --override", ExitCodes.INVALID_INPUT);
        cluster.runCommand(
                "rollout advance lyon --override --reason urgent --expected-revision 99", ExitCodes.CONFLICT);
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(cluster.runCommand("rollout advance lyon --override --reason urgent --idempotency-key once", 0)
                            .output())
                    .contains("running", "2 of 2");
        }
        cluster.runCommand("rollout advance lyon --override --reason urgent", 0);
        assertThat(cluster.runCommand("rollout watch lyon", 0).output()).contains("promoted");
        cluster.runCommand("model recall lyon", 0);
        assertThat(cluster.runCommand("rollout status lyon", 0).output()).containsPattern("State: +rolled back");
        assertThat(cluster.runCommand("audit", 0).output()).containsPattern("admin +rollout.override +lyon .*urgent");
    }

    @Test
    void selectedCohortThatKeepsTheModelGivesAnIncompleteRevert() throws IOException {
        cluster.createRelease("oslo");
        Files.writeString(cluster.resolvePath("pilot.yaml"), """
                name: oslo-pilot
                model: oslo
                selector: {sites: [oslo], tasks: [pick]}
                allow_unwatched: true
                stages: [{percent: 100}]
                """);
        cluster.runCommand("rollout start ./pilot.yaml", 0);
        cluster.runCommand("rollout advance oslo-pilot --override --reason urgent", 0);
        cluster.runCommand("rollout start ./oslo.yaml", 0);

        assertThat(cluster.runCommand("rollout rollback oslo --site oslo --json", ExitCodes.REVERT_INCOMPLETE)
                        .parseJson()
                        .get("omitted_cohorts"))
                .hasToString("[\"oslo/rev-a/pick\"]");
        cluster.runCommand("rollout rollback oslo --task tote", 0);
    }

    @Test
    void launcherAnswersQueriesWithItsShortClassPath() throws IOException {
        cluster.createRelease("rome");
        cluster.runCommand("rollout start ./rome.yaml", 0);
        cluster.runCommand("rollout rollback rome", 0);

        for (String verb : List.of("status", "explain")) {
            Process process = KoruLauncher.createProcess(List.of(
                            "rollout",
                            verb,
                            "rome",
                            "--json",
                            "--retry-seconds=60",
                            "--cluster-directory=" + cluster.getDirectory().root()))
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
            assertThat(Json.MAPPER.readTree(process.getInputStream()))
                    .isEqualTo(cluster.runCommand("rollout " + verb + " rome --json", 0)
                            .parseJson());
        }
    }
}
