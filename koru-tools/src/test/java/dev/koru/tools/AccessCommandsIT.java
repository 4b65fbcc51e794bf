package dev.koru.tools;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.access.EnrollmentRequest;
import dev.koru.cli.common.ExitCodes;
import dev.koru.security.Identity;
import dev.koru.security.Pem;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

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
