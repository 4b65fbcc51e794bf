package dev.koru.agent.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.FakeCluster;
import dev.koru.security.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CertificateRenewerTest {
    private final Credentials original = FakeCluster.AUTHORITY.issueRobotCredentials("robot");
    private final List<Credentials> renewals = new ArrayList<>();

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"0, 0", "170, 0", "190, 1", "-9000, 1"})
    void renewsAfterHalfOfTheValidityOrWithAWrongClock(int elapsedDays, int expectedRenewalCount) throws IOException {
        X509Certificate issued = FakeCluster.AUTHORITY
                .robots()
                .issueCertificate(
                        "robot", original.identity().certificate().getPublicKey(), List.of(), Duration.ofDays(999));
        renewCertificate(issued, elapsedDays);
        assertThat(renewals)
                .hasSize(expectedRenewalCount)
                .allMatch(renewed -> renewed.identity().certificate().equals(issued));
    }

    @Test
    void keepsItsCertificateIfTheNewOneHasAnotherKey() throws IOException {
        renewCertificate(
                FakeCluster.AUTHORITY.issueRobotCredentials("robot").identity().certificate(), 300);
        assertThat(Credentials.load(directory)).isEqualTo(original);
    }

    private void renewCertificate(X509Certificate issued, int elapsedDays) throws IOException {
        original.save(directory);
        new CertificateRenewer(directory, credentials -> issued, renewals::add)
                .renewIfDue(Instant.now().plus(Duration.ofDays(elapsedDays)));
    }
}
