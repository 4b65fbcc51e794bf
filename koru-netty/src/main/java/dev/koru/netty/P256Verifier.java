package dev.koru.netty;

import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.PublicKey;
import java.security.SignatureException;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPublicKey;
import java.util.Optional;
import org.bouncycastle.crypto.ec.CustomNamedCurves;
import org.bouncycastle.crypto.params.ECDomainParameters;
import org.bouncycastle.crypto.params.ECPublicKeyParameters;
import org.bouncycastle.crypto.signers.ECDSASigner;
import org.bouncycastle.crypto.signers.StandardDSAEncoding;

/**
 * Verifies the certificates of one P-256 issuer several times faster than the JDK. It does not use Bouncy Castle's JCA provider,
 * which loads 900 classes before a gateway can listen. See journal/power-loss.md. Thread-safe.
 */
final class P256Verifier {
    private static final String SHA256_WITH_ECDSA_OID = "1.2.840.10045.4.3.2";
    private static final ECDomainParameters CURVE = new ECDomainParameters(CustomNamedCurves.getByName("secp256r1"));

    private final PublicKey issuerKey;
    private final ECPublicKeyParameters keyParameters;

    private P256Verifier(ECPublicKey issuerKey) {
        this.issuerKey = issuerKey;
        keyParameters = new ECPublicKeyParameters(
                CURVE.getCurve()
                        .createPoint(
                                issuerKey.getW().getAffineX(), issuerKey.getW().getAffineY()),
                CURVE);
    }

    /** Returns empty if {@code issuerKey} is not on the curve P-256. */
    static Optional<P256Verifier> tryCreate(PublicKey issuerKey) {
        return issuerKey instanceof ECPublicKey key
                        && key.getParams().getOrder().equals(CURVE.getN())
                ? Optional.of(new P256Verifier(key))
                : Optional.empty();
    }

    void verifyCertificate(X509Certificate certificate) throws GeneralSecurityException {
        if (!certificate.getSigAlgOID().equals(SHA256_WITH_ECDSA_OID)) {
            certificate.verify(issuerKey);
            return;
        }
        BigInteger[] signature = decodeSignature(certificate.getSignature());
        byte[] digest = MessageDigest.getInstance("SHA-256").digest(certificate.getTBSCertificate());
        ECDSASigner verifier = new ECDSASigner();
        verifier.init(false, keyParameters);
        if (!verifier.verifySignature(digest, signature[0], signature[1])) {
            throw new SignatureException("the certificate's signature does not match the issuer's key");
        }
    }

    private static BigInteger[] decodeSignature(byte[] encoded) throws SignatureException {
        try {
            return StandardDSAEncoding.INSTANCE.decode(CURVE.getN(), encoded);
        } catch (IOException | RuntimeException e) {
            throw new SignatureException(
                    "the certificate's signature is not a DER sequence of two integers in range", e);
        }
    }
}
