package dev.koru.tools;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.koru.cli.common.ExitCodes;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the commands of restricted tokens against server processes. */
class PolicyCommandsIT {
    @RegisterExtension
    static final ClusterExtension cluster = new ClusterExtension();

    @BeforeAll
    static void createTokens() throws IOException {
        cluster.runCommand("token create author --role operator --secret-file ./author.token", 0);
        cluster.runCommand("token create reviewer --role operator --secret-file ./reviewer.token", 0);
        cluster.runCommand("token create lyon --role operator --site lyon --secret-file ./lyon.token", 0);
        for (String site : List.of("bonn", "lyon", "oslo", "riga")) {
            cluster.createRelease(site);
        }
    }

    @BeforeEach
    void resetPolicy() throws IOException {
        setPolicy("{}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            author   | stages: [{percent: 100}]                                          | stage 1 needs a percent of at most 50
            author   | stages: [{percent: 1, pilot_sites: [riga, rome]}, {percent: 100}] | including its pilot sites
            author   | stages: [{percent: 1, max_fleet_rate_ratio: 9}, {percent: 100}]   | rate ratio above 5
            author   | shadow: true                                                      | shadow_tokens
            author   | metrics: [stuck]                                                  | metrics must include [takeover]
            author   | watch_seconds: 0                                                  | watch_seconds must be at least
            author   | warm_up_seconds: 86400                                            | warm_up_seconds must be at most
            lyon     | seed: 1                                                           | such as riga/rev-a/pick
            """)
    void refusesASpecificationThatSkipsTheGate(String token, String field, String expectedMessage) throws IOException {
        writeSpec("{name: skip, model: riga, selector: {sites: [riga, rome]}, allow_unwatched: true, " + field + "}");

        assertForbidden(token, "rollout start ./spec.yaml", expectedMessage);
    }

    @Test
    void requiresApprovalBySomeoneElseAndPermissionToOverride() throws IOException {
        setPolicy("{override_tokens: [author], required_stages: [{max_percent: 50, require_approval: true}]}");
        assertForbidden("author", "rollout start ./bonn.yaml", "stage 1 needs require_approval");
        writeSpec(Files.readString(cluster.resolvePath("bonn.yaml"))
                .replace("percent: 50", "percent: 50, require_approval: true"));
        runAs("author", "rollout start ./spec.yaml");

        assertForbidden("author", "rollout approve bonn", "another token must approve");
        runAs("reviewer", "rollout approve bonn");
        assertForbidden("reviewer", "rollout advance bonn --override --reason deadline", "override_tokens");
        setPolicy("{override_tokens: [author], applies_to_admins: true}");
        assertForbidden("cluster/admin", "rollout advance bonn --override --reason deadline", "override_tokens");
        runAs("author", "rollout advance bonn --override --reason deadline");
        runAs("reviewer", "rollout rollback bonn");

        assertThat(cluster.runCommand(
                                "audit --json --actor reviewer --target bonn --action rollout --from 2020-01-01T00:00:00Z",
                                0)
                        .parseJson()
                        .findValuesAsText("action"))
                .containsExactly("rollout.approve", "rollout.rollback");
        assertThat(cluster.runCommand("audit --json --to 2020-01-01T00:00:00Z", 0)
                        .parseJson()
                        .get("items"))
                .isEmpty();
    }

    @Test
    void tokenWithASelectorChangesOnlyItsCohorts() throws IOException {
        for (String site : List.of("lyon", "oslo")) {
            Files.writeString(
                    cluster.resolvePath(site + ".csv"),
                    "robot_id,metric,time,idempotency_key\n%s-pick,takeover,%s,key\n".formatted(site, Instant.now()));
        }
        runAs("lyon", "report post-incidents ./lyon.csv");
        cluster.runCommand("rollout start ./oslo.yaml", 0);
        runAs("lyon", "rollout start ./lyon.yaml");

        for (String command : List.of(
                "rollout pause oslo",
                "rollout rollback oslo",
                "model recall oslo",
                "fleet import ./fleet.csv",
                "report post-incidents ./oslo.csv")) {
            assertForbidden("lyon", command, "limited by a selector");
        }
        runAs("lyon", "rollout rollback lyon");
    }

    @Test
    void tokenWithASelectorRollsBackItsSiteInAWiderRollout() throws IOException {
        cluster.runCommand("token create riga --role operator --site riga --secret-file ./riga.token", 0);
        setPolicy("required_stages: [{max_percent: 50}]");
        writeSpec(
                "{name: wide, model: riga, selector: {sites: [riga, rome]}, stages: [{percent: 50, pilot_sites: [rome]}, {percent: 100}]}");
        runAs("author", "rollout start ./spec.yaml");

        assertForbidden("riga", "rollout rollback wide", "for example with --site");
        assertForbidden("riga", "rollout rollback wide --site rome", "such as rome/rev-a/pick");
        cluster.runCommand("rollout rollback wide --site bonn", ExitCodes.INVALID_INPUT);
        runAs("riga", "rollout rollback wide --site riga");

        JsonNode status = cluster.runCommand("rollout status wide --json", 0).parseJson();
        assertThat(status.get("state").asText()).isEqualTo("running");
        runAs("author", "rollout rollback " + status.get("id").asText());
        assertThat(cluster.runCommand("audit --json --target wide --newest-first --limit 2", 0)
                        .parseJson()
                        .findValuesAsText("target_name"))
                .containsExactly("wide", "wide cohorts riga/rev-a/pick, riga/rev-a/tote");
    }

    @Test
    void planNamesTheRulesThatASpecificationViolates() throws IOException {
        writeSpec("{name: skip, model: riga, selector: {sites: [rome]}, take_over: true, stages: [{percent: 100}]}");

        assertThat(cluster.runCommand("rollout plan ./spec.yaml", 0).output())
                .contains("stage 1 needs a percent of at most 50");
    }

    @Test
    void baselineReplacesARecalledModelOnlyWithPermissionToOverride() throws IOException {
        Files.writeString(
                cluster.resolvePath("graz.csv"), "robot_id,site,hardware_revision,task\ngraz-1,graz,rev-z,weld\n");
        Files.writeString(cluster.resolvePath("first.bin"), "first");
        Files.writeString(cluster.resolvePath("ungated.bin"), "ungated");
        runAs("author", "fleet import ./graz.csv");
        runAs("author", "model register ./first.bin --name first --known-good");
        runAs("author", "model recall first --confirm");

        assertForbidden(
                "author", "model register ./ungated.bin --name ungated --known-good --confirm", "override_tokens");
        runAs("author", "model register ./ungated.bin --name ungated");
        assertForbidden("author", "model baseline ungated --site graz --confirm", "override_tokens");
        setPolicy("override_tokens: [author]");
        runAs("author", "model baseline ungated --site graz --confirm");
    }

    @Test
    void refusesAPolicyWithAnUndefinedMetric() throws IOException {
        Files.writeString(cluster.resolvePath("policy.yaml"), "required_metrics: [takeovers]");

        assertThat(cluster.runCommand("policy set ./policy.yaml", ExitCodes.INVALID_INPUT)
                        .errors())
                .contains("'takeovers' is not defined");
    }

    @Test
    void pipelineSignsWithItsOwnKeyUntilThatIsRevoked() throws IOException {
        cluster.runCommand("signing-key create build --secret-file ./build.key", 0);
        Files.writeString(cluster.resolvePath("built.bin"), "built");
        runAs("author", "model register ./built.bin --name built --signing-key ./build.key");

        assertThat(cluster.runCommand("signing-key revoke build", 0).output()).contains("- built");

        assertForbidden(
                "author", "model register ./fleet.csv --name later --signing-key ./build.key", "revoked key 'build'");
        writeSpec("{name: built, model: built, selector: {sites: [rome]}, allow_unwatched: true}");
        assertForbidden("author", "rollout start ./spec.yaml", "revoked key 'build'");
    }

    @Test
    void auditorAndBackupTokensDoNothingElse() {
        cluster.runCommand("token create auditor --role auditor --secret-file ./auditor.token", 0);
        cluster.runCommand("token create backup --role backup --secret-file ./backup.token", 0);

        runAs("auditor", "audit");
        runAs("backup", "cluster backup ./state.backup");
        assertForbidden("auditor", "cluster backup ./other.backup", "requires backup");
        assertForbidden("backup", "audit", "requires auditor");
    }

    private static void setPolicy(String yaml) throws IOException {
        Files.writeString(cluster.resolvePath("policy.yaml"), yaml);
        cluster.runCommand("policy set ./policy.yaml", 0);
    }

    private static void writeSpec(String yaml) throws IOException {
        Files.writeString(cluster.resolvePath("spec.yaml"), yaml);
    }

    private static void runAs(String token, String command) {
        cluster.runCommand(command + " --token-file ./" + token + ".token", 0);
    }

    private static void assertForbidden(String token, String command, String expectedMessage) {
        assertThat(cluster.runCommand(command + " --token-file ./" + token + ".token", ExitCodes.ACCESS_DENIED)
                        .errors())
                .contains(expectedMessage);
    }
}
