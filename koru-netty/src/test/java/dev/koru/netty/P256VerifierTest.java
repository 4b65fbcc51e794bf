package dev.koru.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.security.CertificateAuthority;
import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.security.SignatureException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class P256VerifierTest {
    private final CertificateAuthority authority = CertificateAuthority.create("root");
    private final X509Certificate certificate = issueCertificate(authority);
    private final P256Verifier verifier = P256Verifier.tryCreate(
                    authority.root().certificate().getPublicKey())
            .orElseThrow();

    @Test
    void acceptsOnlyTheIssuersCertificates() {
        assertThatCode(() -> verifier.verifyCertificate(certificate)).doesNotThrowAnyException();
        assertThatThrownBy(() -> verifier.verifyCertificate(issueCertificate(CertificateAuthority.create("root"))))
                .isInstanceOf(SignatureException.class);
    }

    @Test
    void rejectsAChangedName() throws GeneralSecurityException {
        X509Certificate changed =
                flipBit(new String(certificate.getEncoded(), StandardCharsets.ISO_8859_1).indexOf("robot-1"));

        assertThatThrownBy(() -> verifier.verifyCertificate(changed)).isInstanceOf(SignatureException.class);
    }

    @Test
    void rejectsEveryChangedSignatureByte() throws GeneralSecurityException {
        int sizeBytes = certificate.getEncoded().length;
        for (int index = sizeBytes - certificate.getSignature().length; index < sizeBytes; index++) {
            X509Certificate changed = flipBit(index);

            assertThatThrownBy(() -> verifier.verifyCertificate(changed)).isInstanceOf(SignatureException.class);
        }
    }

    @Test
    void doesNotSupportAnotherCurve() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(384);

        assertThat(P256Verifier.tryCreate(generator.generateKeyPair().getPublic()))
                .isEmpty();
    }

    private X509Certificate flipBit(int byteIndex) throws GeneralSecurityException {
        byte[] encoded = certificate.getEncoded();
        encoded[byteIndex] ^= 1;
        return (X509Certificate)
                CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(encoded));
    }

    private static X509Certificate issueCertificate(CertificateAuthority issuer) {
        return issuer.issueIdentity("robot-1", List.of(), Duration.ofDays(1)).certificate();
    }
}
