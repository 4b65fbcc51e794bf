package dev.koru.security;

import com.google.protobuf.ByteString;
import dev.koru.protocol.Requirements;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.SigningKey;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.util.Base64;

/** The signatures of the operator and the node authority. Each signed text starts with its purpose, so a signature is valid for one purpose only. */
public final class Signatures {
    static final String ALGORITHM = "SHA256withECDSA";

    private Signatures() {}

    public static ByteString signModel(String digest, Identity operator) {
        return signModel(digest, operator.privateKey());
    }

    public static ByteString signModel(String digest, PrivateKey key) {
        return signText(formatModel(digest), key);
    }

    /** Returns the signature that lets {@code key} sign models. */
    public static ByteString endorseKey(String name, PublicKey key, Identity operator) {
        return signText(formatSigningKey(name, key.getEncoded()), operator.privateKey());
    }

    /** Returns the Base64 signature with which the node authority allows the API request at {@code path}. */
    public static String signRepair(String path, Identity nodeAuthority) {
        return Base64.getEncoder()
                .encodeToString(
                        signText(formatRepair(path), nodeAuthority.privateKey()).toByteArray());
    }

    public static boolean isAuthenticRepair(String path, String signature, TrustRoots trustRoots) {
        try {
            return verifyText(
                    formatRepair(path),
                    ByteString.copyFrom(Base64.getDecoder().decode(signature)),
                    trustRoots.node().getPublicKey());
        } catch (IllegalArgumentException malformed) {
            return false;
        }
    }

    public static boolean isAuthentic(ModelManifest model, TrustRoots trustRoots) {
        PublicKey signer = trustRoots.operator().getPublicKey();
        if (model.hasSigningKey()) {
            if (!isAuthentic(model.getSigningKey(), trustRoots)) {
                return false;
            }
            signer = Pem.decodePublicKey(model.getSigningKey().getPublicKey().toByteArray());
        }
        return verifyText(formatModel(Requirements.formatSignedText(model)), model.getSignature(), signer);
    }

    public static boolean isAuthentic(SigningKey key, TrustRoots trustRoots) {
        return verifyText(
                formatSigningKey(key.getName(), key.getPublicKey().toByteArray()),
                key.getSignature(),
                trustRoots.operator().getPublicKey());
    }

    private static String formatSigningKey(String name, byte[] publicKey) {
        return String.join(
                "\n", "koru-signing-key-v1", name, Base64.getEncoder().encodeToString(publicKey));
    }

    private static String formatRepair(String path) {
        return "koru-repair-v1\n" + path;
    }

    private static String formatModel(String digest) {
        return "koru-model-v1\n" + digest;
    }

    private static ByteString signText(String text, PrivateKey key) {
        try {
            Signature signer = Signature.getInstance(ALGORITHM);
            signer.initSign(key);
            signer.update(text.getBytes(StandardCharsets.UTF_8));
            return ByteString.copyFrom(signer.sign());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot sign with the key", e);
        }
    }

    private static boolean verifyText(String text, ByteString signature, PublicKey key) {
        try {
            Signature verifier = Signature.getInstance(ALGORITHM);
            verifier.initVerify(key);
            verifier.update(text.getBytes(StandardCharsets.UTF_8));
            return verifier.verify(signature.toByteArray());
        } catch (SignatureException | InvalidKeyException malformed) {
            return false;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot verify the signature", e);
        }
    }
}
