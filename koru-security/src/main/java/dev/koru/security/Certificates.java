package dev.koru.security;

import com.google.protobuf.ByteString;
import dev.koru.protocol.ModelDigests;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;

/** Operations on single X.509 certificates. None reads a clock. */
public final class Certificates {
    private static final int FINGERPRINT_DIGITS = 16;

    private Certificates() {}

    public static boolean isSignedBy(X509Certificate certificate, X509Certificate issuer) {
        try {
            certificate.verify(issuer.getPublicKey());
            return true;
        } catch (GeneralSecurityException otherIssuer) {
            return false;
        }
    }

    /** A reissued root has another certificate, but the same key. */
    public static boolean hasSameKey(X509Certificate first, X509Certificate second) {
        return first.getPublicKey().equals(second.getPublicKey());
    }

    /** Returns the start of the SHA-256 digest of the public key, by which people tell keys apart. */
    public static String computeFingerprint(X509Certificate certificate) {
        return ModelDigests.computeDigest(certificate.getPublicKey().getEncoded())
                .substring(0, FINGERPRINT_DIGITS);
    }

    static ByteString encodeCertificate(X509Certificate certificate) {
        try {
            return ByteString.copyFrom(certificate.getEncoded());
        } catch (CertificateException e) {
            throw new IllegalStateException(
                    "cannot encode the certificate of " + Identity.getSubjectName(certificate), e);
        }
    }

    /** Throws {@link IllegalArgumentException} if {@code encoded} is malformed. */
    static X509Certificate decodeCertificate(ByteString encoded) {
        try {
            return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(encoded.newInput());
        } catch (CertificateException e) {
            throw new IllegalArgumentException("expected an X.509 certificate", e);
        }
    }
}
