package dev.koru.tools;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.command.KoruAgent;
import dev.koru.api.access.EnrollmentRequest;
import dev.koru.api.json.Json;
import dev.koru.cli.common.ExitCodes;
import dev.koru.security.Identity;
import dev.koru.security.Pem;
import dev.koru.server.local.KoruLauncher;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the commands for tokens against server processes. */
class AccessCommandsIT {
    @RegisterExtension
    static final ClusterExtension cluster = new ClusterExtension();

    @Test
    void enforcesTheRoleAndRevocationOfAToken() {
        cluster.runCommand("token create reader --role viewer --secret-file ./reader.token", 0);
        cluster.runCommand("token create reader --role admin --secret-file ./duplicate.token", ExitCodes.CONFLICT);
        assertThat(cluster.resolvePath("duplicate.token")).doesNotExist();
        assertThat(cluster.runCommand("fleet robots --site riga --token-file ./reader.token", 0)
                        .output())
                .contains("riga-tote")
                .doesNotContain("bonn");
        cluster.runCommand("fleet revoke riga-tote --token-file ./reader.token", ExitCodes.ACCESS_DENIED);
        cluster.runCommand("token revoke reader", 0);
        cluster.runCommand("fleet cohorts --token-file ./reader.token", ExitCodes.ACCESS_DENIED);
    }

    @ParameterizedTest
    @CsvSource({
        "token, token create repeated --role viewer",
        "expiring, token create expiring --role viewer --valid-days 1",
        "webhook, webhook create repeated --url http://localhost:1 --events recall",
        "key, signing-key create repeated"
    })
    void repetitionSucceedsOnlyWithTheSavedSecret(String name, String creation) throws Exception {
        String command = "%1$s --secret-file ./%2$s.secret --idempotency-key %2$s".formatted(creation, name);
        Path file = cluster.resolvePath(name + ".secret");
        cluster.runCommand(command, 0);
        String secret = Files.readString(file);
        // An expiry has a resolution of one second.
        Thread.sleep(1100);

        cluster.runCommand(command, 0);
        assertThat(file).hasContent(secret);

        Files.delete(file);
        cluster.runCommand(command, ExitCodes.CONFLICT);
        assertThat(file).doesNotExist();

        Files.writeString(file, "an unrelated file of the user");
        cluster.runCommand(command + "-2", ExitCodes.INVALID_INPUT);
        assertThat(file).hasContent("an unrelated file of the user");
    }

    @Test
    void secretFileOfAnotherRequestIsRefused() {
        cluster.runCommand("token create first --role admin --secret-file ./first.secret", 0);
        String webhookCreation = "webhook create second --url http://localhost:1 --events recall --idempotency-key 2";

        cluster.runCommand(webhookCreation + " --secret-file ./first.secret", ExitCodes.INVALID_INPUT);

        cluster.runCommand(webhookCreation + " --secret-file ./second.secret", 0);
        cluster.runCommand(
                "token create third --role admin --idempotency-key 3 --secret-file ./second.secret",
                ExitCodes.INVALID_INPUT);
    }

    @Test
    void keyOnAnUnsupportedCurveIsRefused() throws IOException {
        Files.writeString(cluster.resolvePath("secp256k1.pem"), """
                -----BEGIN PUBLIC KEY-----
                MFYwEAYHKoZIzj0CAQYFK4EEAAoDQgAEB6wFdZrMjr9TBldfB4Vuf4Ro93AvKs+n
                ylyLtpeBnZNiEpV2vw2YzYIeQjmsgpLOUPD4lJfbDQw23TJ3iw6JiA==
                -----END PUBLIC KEY-----
                """);

        assertThat(cluster.runCommand("signing-key create odd --public-key ./secp256k1.pem", ExitCodes.INVALID_INPUT)
                        .errors())
                .contains("on the curve P-256");
    }

    @Test
    void generatedSigningKeySignsModels() throws IOException {
        cluster.runCommand("signing-key create build --secret-file ./build.key", 0);
        Files.writeString(cluster.resolvePath("signed.bin"), "signed");

        cluster.runCommand("model register ./signed.bin --name signed --signing-key ./build.key", 0);
    }

    @Test
    void enrollmentObeysTheConnectionVariables() throws Exception {
        cluster.runCommand("token create provisioner --role enroller --secret-file ./provisioner.token", 0);
        ProcessBuilder enrollment = KoruLauncher.createProcess(List.of(
                        "agent", "enroll", "rome-pick", "--json", "--directory=" + cluster.resolvePath("rome-pick")))
                .redirectError(ProcessBuilder.Redirect.INHERIT);
        enrollment
                .environment()
                .put("KORU_CLUSTER_DIRECTORY", cluster.getDirectory().root().toString());
        enrollment
                .environment()
                .put("KORU_TOKEN_FILE", cluster.resolvePath("provisioner.token").toString());

        assertThat(Json.MAPPER
                        .readTree(enrollment.start().getInputStream())
                        .path("robot_id")
                        .asText())
                .isEqualTo("rome-pick");

        assertThat(cluster.runCommand("audit --target rome-pick", 0).output())
                .containsPattern("provisioner +robot.enroll");
        StringWriter output = new StringWriter();
        assertThat(KoruAgent.createCommandLine()
                        .setOut(new PrintWriter(output))
                        .execute(
                                "enroll",
                                "rome-pick",
                                "--json",
                                "--directory=" + cluster.resolvePath("other-key"),
                                "--cluster-directory=" + cluster.getDirectory().root(),
                                "--token-file=" + cluster.resolvePath("provisioner.token")))
                .isEqualTo(ExitCodes.CONFLICT);
        assertThat(output.toString()).contains("\"error\":\"conflict\"");
    }

    @Test
    void namesTheExpectedCaCertificate() {
        assertThat(CommandResult.run(
                                "rollout",
                                "list",
                                "--retry-seconds=0",
                                "--cluster-directory=" + cluster.getDirectory().root(),
                                "--ca-certificate="
                                        + cluster.getDirectory().root().resolve("operator/robot-ca.crt"))
                        .expectExitCode(ExitCodes.UNAVAILABLE)
                        .errors())
                .contains("node-ca.crt");
    }

    @Test
    void enrollmentHandsOutTheConfiguredGateways() throws IOException {
        cluster.runCommand("enrollment gateways balancer.example.com:7400", 0);

        assertThat(cluster.getDirectory()
                        .connect()
                        .access()
                        .enrollRobot(new EnrollmentRequest(
                                "oslo-pick",
                                Pem.formatPublicKey(Identity.generateKeyPair().getPublic())))
                        .gateways())
                .containsExactly("balancer.example.com:7400");
    }
}
