package dev.koru.security;

import com.google.protobuf.ByteString;
import dev.koru.protocol.wire.RevertOrder;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.CertificateEncodingException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;

/** The signatures of revert orders. Only nodes and the operator can sign one, so a robot can carry an order but not create it. */
public final class OrderSignatures {
    /** Has a fixed length, so that the size of an order does not vary between two runs of one simulation seed. */
    private static final String ALGORITHM = "SHA256withECDSAinP1363Format";

    private static final byte[] PURPOSE = "koru-revert-v1\n".getBytes(StandardCharsets.UTF_8);

    private static final int SIGNATURE_BYTES = 64;
    private static final int WARM_UP_ROUNDS = 20;

    private OrderSignatures() {}

    public static RevertOrder signAsNode(RevertOrder.Builder order, Identity node) {
        return signOrder(order.setCertificate(encodeCertificate(node.certificate())), node);
    }

    public static RevertOrder signAsOperator(RevertOrder.Builder order, Identity operator) {
        return signOrder(order.clearCertificate(), operator);
    }

    /** Checks every field of {@code order} except its command. It reads no clock. */
    public static boolean isAuthentic(RevertOrder order, TrustRoots trustRoots) {
        try {
            PublicKey key = trustRoots.operator().getPublicKey();
            if (!order.getCertificate().isEmpty()) {
                var certificate = CertificateFactory.getInstance("X.509")
                        .generateCertificate(order.getCertificate().newInput());
                certificate.verify(trustRoots.node().getPublicKey());
                key = certificate.getPublicKey();
            }
            Signature verifier = Signature.getInstance(ALGORITHM);
            verifier.initVerify(key);
            addContent(verifier, order.toBuilder());
            return verifier.verify(order.getSignature().toByteArray());
        } catch (GeneralSecurityException malformedOrForeign) {
            return false;
        }
    }

    /** Loads and compiles the code of {@link #isAuthentic}, which is several times slower at first. It blocks for up to a second. */
    public static void warmUpVerification(TrustRoots trustRoots) {
        // The root certificate verifies, and a well-formed signature fails only after the whole computation.
        RevertOrder order = RevertOrder.newBuilder()
                .setCertificate(encodeCertificate(trustRoots.node()))
                .setSignature(ByteString.copyFromUtf8("1".repeat(SIGNATURE_BYTES)))
                .build();
        for (int round = 0; round < WARM_UP_ROUNDS; round++) {
            isAuthentic(order, trustRoots);
        }
    }

    private static ByteString encodeCertificate(X509Certificate certificate) {
        try {
            return ByteString.copyFrom(certificate.getEncoded());
        } catch (CertificateEncodingException e) {
            throw new IllegalStateException(
                    "cannot encode the certificate of " + Identity.getSubjectName(certificate), e);
        }
    }

    private static RevertOrder signOrder(RevertOrder.Builder order, Identity issuer) {
        try {
            Signature signer = Signature.getInstance(ALGORITHM);
            signer.initSign(issuer.privateKey());
            addContent(signer, order.clone());
            return order.setSignature(ByteString.copyFrom(signer.sign())).build();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot sign with the key of " + issuer, e);
        }
    }

    private static void addContent(Signature signature, RevertOrder.Builder order) throws SignatureException {
        signature.update(PURPOSE);
        signature.update(order.clearSignature().clearCommand().build().toByteArray());
    }
}
