package dev.koru.security;

import com.google.protobuf.ByteString;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.SuspendOrder;
import dev.koru.protocol.wire.SuspendOrderOrBuilder;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.Signature;
import java.security.SignatureException;
import java.util.HexFormat;

/** The operator's signatures. Each signed text starts with its purpose, so a signature is valid for one purpose only. */
public final class Signatures {
    static final String ALGORITHM = "SHA256withECDSA";

    private Signatures() {}

    public static ByteString signModel(String digest, Identity operator) {
        return signText(formatModel(digest), operator);
    }

    public static boolean isAuthentic(ModelManifest model, TrustRoots trustRoots) {
        return verifyText(formatModel(model.getDigest()), model.getSignature(), trustRoots);
    }

    public static boolean isAuthentic(SuspendOrder order, TrustRoots trustRoots) {
        return verifyText(formatOrder(order), order.getSignature(), trustRoots);
    }

    public static SuspendOrder signSuspendOrder(String clusterId, long rolloutId, String reason, Identity operator) {
        SuspendOrder.Builder order = SuspendOrder.newBuilder()
                .setClusterId(clusterId)
                .setRolloutId(rolloutId)
                .setReason(reason);
        return order.setSignature(signText(formatOrder(order), operator)).build();
    }

    private static String formatModel(String digest) {
        return "koru-model-v1\n" + digest;
    }

    private static String formatOrder(SuspendOrderOrBuilder order) {
        return String.join(
                "\n",
                "koru-suspend-v1",
                order.getClusterId(),
                HexFormat.of().toHexDigits(order.getRolloutId()),
                order.getReason());
    }

    private static ByteString signText(String text, Identity operator) {
        try {
            Signature signer = Signature.getInstance(ALGORITHM);
            signer.initSign(operator.privateKey());
            signer.update(text.getBytes(StandardCharsets.UTF_8));
            return ByteString.copyFrom(signer.sign());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot sign with the operator key", e);
        }
    }

    private static boolean verifyText(String text, ByteString signature, TrustRoots trustRoots) {
        try {
            Signature verifier = Signature.getInstance(ALGORITHM);
            verifier.initVerify(trustRoots.operator().getPublicKey());
            verifier.update(text.getBytes(StandardCharsets.UTF_8));
            return verifier.verify(signature.toByteArray());
        } catch (SignatureException malformedSignature) {
            return false;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot verify with the operator certificate", e);
        }
    }
}
