package dev.koru.agent.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.FakeCluster;
import dev.koru.api.Validation;
import dev.koru.protocol.wire.ClusterAddresses;
import dev.koru.security.CertificateAuthority;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.Credentials;
import dev.koru.security.RootChain;
import dev.koru.security.RootRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CertificateRenewerTest {
    private final Credentials original = FakeCluster.AUTHORITY.issueRobotCredentials("robot");
    private final List<Credentials> renewals = new ArrayList<>();

    @TempDir
    Path directory;

    private CertificateAuthority robotAuthority = FakeCluster.AUTHORITY.robots();
    private RootChain clusterChain = RootChain.EMPTY;
    private ClusterAddresses announcement = ClusterAddresses.getDefaultInstance();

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
        createRenewer(credentials -> issued)
                .checkCredentials(Instant.now().plus(Duration.ofDays(elapsedDays)), 0, false);
    }

    @Test
    void refusedCertificateIsRenewedWhateverTheClockSaysAndAFailureIsRetriedSoon() throws IOException {
        original.save(directory);
        AtomicInteger attemptCount = new AtomicInteger();
        CertificateRenewer renewer = createRenewer(credentials -> {
            Validation.require(attemptCount.incrementAndGet() > 1, "no controller is reachable");
            return credentials.identity().certificate();
        });

        renewer.checkCredentials(Instant.now(), 0, true);
        assertThat(renewer.findFailure()).get().asString().contains("no controller is reachable");
        renewer.checkCredentials(Instant.now(), 5000, true);
        renewer.checkCredentials(Instant.now(), 3_600_000, true);

        assertThat(renewer.findFailure()).isEmpty();
        assertThat(attemptCount).hasValue(2);
    }

    @Test
    void adoptsTheCredentialsOfANewEnrollment() throws IOException {
        Credentials enrolled = FakeCluster.AUTHORITY.issueRobotCredentials("robot");
        enrolled.save(directory);

        createRenewer(credentials -> null).checkCredentials(Instant.now(), 0, true);

        assertThat(renewals).containsExactly(enrolled);
    }

    @Test
    void readsTheCredentialsAgainAfterAReadError() throws IOException {
        Credentials enrolled = FakeCluster.AUTHORITY.issueRobotCredentials("robot");
        enrolled.save(directory);
        Path keyFile = directory.resolve("identity.key");
        String key = Files.readString(keyFile);
        CertificateRenewer renewer = createRenewer(credentials -> null);
        Files.writeString(keyFile, "");
        renewer.checkCredentials(Instant.now(), 0, false);
        Files.writeString(keyFile, key);

        renewer.checkCredentials(Instant.now(), 5000, false);

        assertThat(renewals).containsExactly(enrolled);
    }

    @Test
    void keepsARenewedCertificateThatItCouldNotSave() throws IOException {
        original.save(directory);
        X509Certificate issued = FakeCluster.AUTHORITY
                .robots()
                .issueCertificate(
                        "robot", original.identity().certificate().getPublicKey(), List.of(), Duration.ofDays(999));
        Path keyFile = directory.resolve("identity.key");
        String key = Files.readString(keyFile);
        CertificateRenewer renewer = createRenewer(credentials -> issued);
        // A file cannot replace a directory, so the save fails at its first file.
        Files.delete(keyFile);
        Files.createDirectory(keyFile);
        renewer.checkCredentials(Instant.now(), 0, true);
        Files.delete(keyFile);
        Files.writeString(keyFile, key);
        Files.setLastModifiedTime(directory, FileTime.fromMillis(0));

        renewer.checkCredentials(Instant.now(), 5000, false);

        assertThat(renewals)
                .extracting(renewed -> renewed.identity().certificate())
                .containsExactly(issued);
        assertThat(directory).isDirectoryNotContaining("glob:**.tmp");
    }

    @Test
    void followsAnAnnouncedRotationWithinItsWindowAlthoughItHasJustRenewed() throws IOException {
        original.save(directory);
        CertificateRenewer renewer = createRenewer(this::certifyUnderCurrentRoot);
        renewer.checkCredentials(Instant.now(), 0, true);

        rotateRobotRoot(FakeCluster.AUTHORITY);
        announcement = ClusterAddresses.newBuilder()
                .setTrustVersion(2)
                .setRenewalWindowSeconds(60)
                .build();
        renewer.checkCredentials(Instant.now(), 5000, false);
        renewer.checkCredentials(Instant.now(), 65_000, false);

        assertThat(CertificateRenewer.getFollowedVersion(Credentials.load(directory)))
                .isEqualTo(2);
    }

    @Test
    void refusedRobotFindsARotationThatNoGatewayAnnounces() throws IOException {
        original.save(directory);
        CertificateRenewer renewer = createRenewer(this::certifyUnderCurrentRoot);
        renewer.checkCredentials(Instant.now(), 0, true);

        rotateRobotRoot(FakeCluster.AUTHORITY);
        renewer.checkCredentials(Instant.now(), 5000, true);

        assertThat(CertificateRenewer.getFollowedVersion(Credentials.load(directory)))
                .isEqualTo(2);
    }

    @Test
    void refusesTheChainOfAnotherCluster() throws IOException {
        original.save(directory);
        rotateRobotRoot(ClusterAuthority.create());
        CertificateRenewer renewer = createRenewer(this::certifyUnderCurrentRoot);

        renewer.checkCredentials(Instant.now(), 0, true);

        assertThat(renewer.findFailure()).get().asString().contains("does not continue the trusted version 1");
        assertThat(Credentials.load(directory)).isEqualTo(original);
    }

    private void rotateRobotRoot(ClusterAuthority authority) {
        ClusterAuthority rotated = authority.rotateRoots(RootRole.ROBOT);
        robotAuthority = rotated.robots();
        clusterChain = rotated.chain();
    }

    private X509Certificate certifyUnderCurrentRoot(Credentials credentials) {
        return robotAuthority.issueCertificate(
                "robot", credentials.identity().certificate().getPublicKey(), List.of(), Duration.ofDays(999));
    }

    private CertificateRenewer createRenewer(Function<Credentials, X509Certificate> issuer) {
        CertificateSource source = new CertificateSource() {
            @Override
            public Renewal renewCertificate(Credentials credentials) {
                return new Renewal(issuer.apply(credentials), clusterChain);
            }

            @Override
            public int fetchTrustVersion(Credentials credentials) {
                return clusterChain.getVersion();
            }

            @Override
            public ClusterAddresses getAnnouncement() {
                return announcement;
            }
        };
        return new CertificateRenewer(directory, original, source, false, renewals::add);
    }
}
