package dev.koru.tools;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.security.CertificateAuthority;
import dev.koru.security.Pem;
import dev.koru.server.local.LocalNode;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Changes the certificates of running server processes. */
class CertificatesIT {
    @RegisterExtension
    static final ClusterExtension cluster = new ClusterExtension();

    @Test
    void clientsOfThePreviousRootAcceptReissuedCertificatesWithANewName() throws Exception {
        Files.copy(cluster.resolvePath("cluster/operator/node-ca.crt"), cluster.resolvePath("previous.crt"));
        int port = cluster.getServers().listNodes().get(0).spec().basePort();

        CommandResult.run(
                        "cluster",
                        "reissue-certificates",
                        "--certificate-name=localhost",
                        "--cluster-directory=" + cluster.getDirectory().root())
                .expectExitCode(0);

        assertThat(Files.mismatch(
                        cluster.resolvePath("cluster/operator/node-ca.crt"), cluster.resolvePath("previous.crt")))
                .isNotNegative();
        assertThat(cluster.runCommand(
                                "model list --ca-certificate ./previous.crt --endpoint https://localhost:" + port, 0)
                        .output())
                .contains("base");
    }

    @Test
    void presentsTheCompanyCertificateForAHostNameWithoutADot() throws Exception {
        CertificateAuthority company = CertificateAuthority.create("Short names");
        Files.writeString(
                cluster.resolvePath("short.crt"),
                Pem.formatCertificate(company.root().certificate()));
        LocalNode node = cluster.getServers().listNodes().get(0);
        company.issueIdentity("api", List.of("localhost"), Duration.ofDays(90))
                .save(node.layout().getCredentialsDirectory(), "api");
        try {
            cluster.runCommand(
                    "cluster status --ca-certificate ./short.crt --endpoint https://localhost:"
                            + node.spec().basePort(),
                    0);
        } finally {
            Files.delete(node.layout().getCredentialsDirectory().resolve("api.crt"));
            Files.delete(node.layout().getCredentialsDirectory().resolve("api.key"));
        }
    }

    @Test
    void servesClientsOfTheCompanyAndOfTheClusterAuthorityOnOnePort() throws Exception {
        CertificateAuthority company = CertificateAuthority.create("Company");
        Files.writeString(
                cluster.resolvePath("company.crt"),
                Pem.formatCertificate(company.root().certificate()));
        for (LocalNode node : cluster.getServers().listNodes()) {
            company.issueIdentity("api", List.of("127.0.0.1"), Duration.ofDays(90))
                    .save(node.layout().getCredentialsDirectory(), "api");
        }

        assertThat(cluster.runCommand("model list --ca-certificate ./company.crt", 0)
                        .output())
                .contains("base");
        assertThat(cluster.runCommand("model list", 0).output()).contains("base");
    }
}
