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

/** The signatures of revert orders. Only nodes and the operator can sign one, so a robot can carry an order but not create it. */
public final class OrderSignatures {
    /** Has a fixed length, so that the size of an order does not vary between two runs of one simulation seed. */
    private static final String ALGORITHM = "SHA256withECDSAinP1363Format";

    private static final byte[] PURPOSE = "koru-revert-v1\n".getBytes(StandardCharsets.UTF_8);

    private OrderSignatures() {}

    public static RevertOrder signAsNode(RevertOrder.Builder order, Identity node) {
        try {
            return signOrder(
                    order.setCertificate(ByteString.copyFrom(node.certificate().getEncoded())), node);
        } catch (CertificateEncodingException e) {
            throw new IllegalStateException("cannot encode the certificate of node " + node, e);
        }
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
