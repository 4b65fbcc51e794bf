package dev.koru.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.security.ApiCertificateLoader;
import dev.koru.security.ApiCertificates;
import dev.koru.security.CertificateAuthority;
import dev.koru.security.Certificates;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.Credentials;
import dev.koru.security.Identity;
import dev.koru.security.NodeKeyring;
import dev.koru.security.RootRole;
import dev.koru.security.ServerCertificate;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Set;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ApiCertificatesTest {
    private static final ClusterAuthority AUTHORITY = ClusterAuthority.create();

    @TempDir
    Path directory;

    private Instant now = Instant.now();

    @BeforeEach
    void saveCredentials() throws IOException {
        AUTHORITY.getIssuer().saveNodeCredentials(directory, "node-1", List.of("10.0.0.1", "koru.example.com"), false);
    }

    @Test
    void nodeRenewsItsCertificateForYears() throws Exception {
        ApiCertificateLoader loader = createLoader();
        for (int quarter = 0; quarter < 20; quarter++) {
            now = now.plus(Duration.ofDays(91));
            ServerCertificate certificate = loader.get().node();

            validateChain(certificate.chain());
            assertThat(certificate.getLeaf().getExtendedKeyUsage()).contains(KeyPurposeId.id_kp_serverAuth.getId());
            assertThat(certificate.getLeaf().getNotAfter().toInstant())
                    .isBetween(now.plus(Duration.ofDays(300)), now.plus(Duration.ofDays(398)));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"bank.example.org", "10.0.0.2", "fd00::1"})
    void nodeCannotCertifyOtherHosts(String host) throws IOException {
        Identity authority = Identity.load(directory, "api-ca");
        X509Certificate leaf = new CertificateAuthority(authority)
                .issueIdentity("Koru API", List.of(host), Duration.ofDays(1))
                .certificate();

        assertThatThrownBy(() -> validateChain(List.of(leaf, authority.certificate())))
                .hasMessageContaining("name constraints");
    }

    @Test
    void reissuedCertificatesKeepTheKeysAndChainToThePreviousRoot() throws Exception {
        Identity previous = Credentials.load(directory).identity();

        AUTHORITY.reissueRoots().getIssuer().saveNodeCredentials(directory, "node-1", List.of("balancer"), false);

        assertThat(Credentials.load(directory).identity().privateKey()).isEqualTo(previous.privateKey());
        validateChain(createLoader().get().node().chain());
    }

    @Test
    void mismatchedCompanyKeyIsRefusedAtStartAndIgnoredLater() throws IOException {
        CertificateAuthority company = CertificateAuthority.create("Company");
        Identity identity = company.issueIdentity("api", List.of("api"), Duration.ofDays(1));
        identity.save(directory, "api");
        ApiCertificateLoader loader = createLoader();

        Identity.saveCertificate(directory, "api", company.root().certificate());
        now = now.plus(Duration.ofDays(31));

        assertThat(loader.get().company().getLeaf()).isEqualTo(identity.certificate());
        assertThatThrownBy(() -> createLoader().get())
                .hasMessageContaining("api.crt does not start with the certificate of");
    }

    @Test
    void clientsOfEveryEarlierRootAcceptRotatedKeys() throws Exception {
        NodeKeyring keyring = NodeKeyring.load(directory, false);
        ClusterAuthority authority = AUTHORITY;
        for (int rotation = 0; rotation < 2; rotation++) {
            authority = authority.rotateRoots(RootRole.NODE).retireRoots(Set.of(RootRole.NODE), List.of(), List.of());
            keyring = keyring.acceptChain(authority.chain().getMessage())
                    .installKeys(authority.getIssuer().issueNodeKeys("node-1", List.of("10.0.0.1"), false));
        }

        List<X509Certificate> presented =
                ApiCertificates.load(directory, keyring, now).node().chain();

        assertThat(Certificates.isSignedBy(
                        presented.get(1), authority.getTrustRoots().node()))
                .isTrue();
        validateChain(presented);
    }

    private ApiCertificateLoader createLoader() throws IOException {
        NodeKeyring keyring = NodeKeyring.load(directory, false);
        return new ApiCertificateLoader(directory, () -> keyring, () -> now);
    }

    private void validateChain(List<X509Certificate> chain) throws GeneralSecurityException {
        PKIXParameters parameters = new PKIXParameters(
                Set.of(new TrustAnchor(AUTHORITY.getTrustRoots().node(), null)));
        parameters.setRevocationEnabled(false);
        parameters.setDate(Date.from(now));
        CertPathValidator.getInstance("PKIX")
                .validate(CertificateFactory.getInstance("X.509").generateCertPath(chain), parameters);
    }
}
