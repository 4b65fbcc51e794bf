package dev.koru.security;

import com.google.protobuf.ByteString;
import dev.koru.protocol.wire.RevertOrder;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.X509Certificate;
import java.util.List;

/** The signatures of revert orders. Only nodes and the operator can sign one, so a robot can carry an order but not create it. */
public final class OrderSignatures {
    private static final String ALGORITHM = Signatures.FIXED_LENGTH_ALGORITHM;

    private static final byte[] PURPOSE = "koru-revert-v1\n".getBytes(StandardCharsets.UTF_8);

    private static final int SIGNATURE_BYTES = 64;
    private static final int WARM_UP_ROUNDS = 20;

    private OrderSignatures() {}

    public static RevertOrder signAsNode(RevertOrder.Builder order, Identity node) {
        return signOrder(order.setCertificate(Certificates.encodeCertificate(node.certificate())), node);
    }

    public static RevertOrder signAsOperator(RevertOrder.Builder order, Identity operator) {
        return signOrder(order.clearCertificate(), operator);
    }

    /** Checks every field of {@code order} except its command. It reads no clock. */
    public static boolean isAuthentic(RevertOrder order, TrustRoots trustRoots) {
        return isSignedUnder(order, trustRoots.listTrusted(getSignerRole(order)));
    }

    /** Returns whether {@code order} would be authentic if its signer's root were not retired. */
    public static boolean hasRetiredSigner(RevertOrder order, TrustRoots trustRoots) {
        return !trustRoots.chain().isEmpty() && isSignedUnder(order, trustRoots.listRetired(getSignerRole(order)));
    }

    public static RootRole getSignerRole(RevertOrder order) {
        return order.getCertificate().isEmpty() ? RootRole.OPERATOR : RootRole.NODE;
    }

    private static boolean isSignedUnder(RevertOrder order, List<X509Certificate> roots) {
        if (getSignerRole(order) == RootRole.OPERATOR) {
            return roots.stream().anyMatch(root -> isSignedBy(order, root));
        }
        try {
            X509Certificate node = Certificates.decodeCertificate(order.getCertificate());
            return roots.stream().anyMatch(root -> Certificates.isSignedBy(node, root)) && isSignedBy(order, node);
        } catch (IllegalArgumentException malformed) {
            return false;
        }
    }

    private static boolean isSignedBy(RevertOrder order, X509Certificate signer) {
        try {
            Signature verifier = Signature.getInstance(ALGORITHM);
            verifier.initVerify(signer.getPublicKey());
            addContent(verifier, order.toBuilder());
            return verifier.verify(order.getSignature().toByteArray());
        } catch (GeneralSecurityException malformed) {
            return false;
        }
    }

    /** Loads and compiles the code of {@link #isAuthentic}, which is several times slower at first. It blocks for up to a second. */
    public static void warmUpVerification(TrustRoots trustRoots) {
        // The root certificate verifies, and a well-formed signature fails only after the whole computation.
        RevertOrder order = RevertOrder.newBuilder()
                .setCertificate(Certificates.encodeCertificate(trustRoots.node()))
                .setSignature(ByteString.copyFromUtf8("1".repeat(SIGNATURE_BYTES)))
                .build();
        for (int round = 0; round < WARM_UP_ROUNDS; round++) {
            isAuthentic(order, trustRoots);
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
