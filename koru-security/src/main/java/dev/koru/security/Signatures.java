package dev.koru.security;

import com.google.protobuf.ByteString;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.Requirements;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.SignedTrustDocument;
import dev.koru.protocol.wire.SigningKey;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.List;

/** The signatures of the operator and the node authority. Each signed text starts with its purpose, so a signature is valid for one purpose only. */
public final class Signatures {
    static final String ALGORITHM = "SHA256withECDSA";

    /** Keeps the size of orders and trust documents from varying between two runs of one simulation seed. */
    static final String FIXED_LENGTH_ALGORITHM = "SHA256withECDSAinP1363Format";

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
                    trustRoots.listTrusted(RootRole.NODE));
        } catch (IllegalArgumentException malformed) {
            return false;
        }
    }

    /** Returns the hexadecimal digest of all that the signature of {@code model} covers. A retirement endorses that. */
    public static String computeEndorsedDigest(ModelManifest model) {
        return ModelDigests.computeDigest(
                formatModel(Requirements.formatSignedText(model)).getBytes(StandardCharsets.UTF_8));
    }

    /** Returns whether a robot may run {@code model}. */
    public static boolean isAuthentic(ModelManifest model, TrustRoots trustRoots) {
        return trustRoots.chain().endorsesModel(computeEndorsedDigest(model)) || hasTrustedSignature(model, trustRoots);
    }

    /** Unlike {@link #isAuthentic(ModelManifest, TrustRoots)}, it refuses a model that only a retired key has signed. */
    public static boolean hasTrustedSignature(ModelManifest model, TrustRoots trustRoots) {
        String text = formatModel(Requirements.formatSignedText(model));
        if (!model.hasSigningKey()) {
            return verifyText(text, model.getSignature(), trustRoots.listTrusted(RootRole.OPERATOR));
        }
        return isAuthentic(model.getSigningKey(), trustRoots)
                && verifyText(
                        ALGORITHM,
                        text,
                        model.getSignature(),
                        Pem.decodePublicKey(model.getSigningKey().getPublicKey().toByteArray()));
    }

    public static boolean isAuthentic(SigningKey key, TrustRoots trustRoots) {
        return trustRoots.chain().endorsesSigningKey(key.getPublicKey())
                || verifyText(
                        formatSigningKey(key.getName(), key.getPublicKey().toByteArray()),
                        key.getSignature(),
                        trustRoots.listTrusted(RootRole.OPERATOR));
    }

    static ByteString signTrustDocument(ByteString document, Identity root) {
        return signText(FIXED_LENGTH_ALGORITHM, formatTrustDocument(document), root.privateKey());
    }

    static boolean isTrustDocumentSignedBy(SignedTrustDocument signed, X509Certificate root) {
        String text = formatTrustDocument(signed.getDocument());
        return signed.getSignaturesList().stream()
                .anyMatch(signature -> verifyText(FIXED_LENGTH_ALGORITHM, text, signature, root.getPublicKey()));
    }

    private static String formatTrustDocument(ByteString document) {
        return "koru-trust-v1\n" + ModelDigests.computeDigest(document.toByteArray());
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

    static ByteString signText(String text, PrivateKey key) {
        return signText(ALGORITHM, text, key);
    }

    private static ByteString signText(String algorithm, String text, PrivateKey key) {
        try {
            Signature signer = Signature.getInstance(algorithm);
            signer.initSign(key);
            signer.update(text.getBytes(StandardCharsets.UTF_8));
            return ByteString.copyFrom(signer.sign());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot sign with the key", e);
        }
    }

    private static boolean verifyText(String text, ByteString signature, List<X509Certificate> roots) {
        return roots.stream().anyMatch(root -> verifyText(ALGORITHM, text, signature, root.getPublicKey()));
    }

    private static boolean verifyText(String algorithm, String text, ByteString signature, PublicKey key) {
        return verifyBytes(algorithm, text.getBytes(StandardCharsets.UTF_8), signature, key);
    }

    static boolean verifyBytes(String algorithm, byte[] content, ByteString signature, PublicKey key) {
        try {
            Signature verifier = Signature.getInstance(algorithm);
            verifier.initVerify(key);
            verifier.update(content);
            return verifier.verify(signature.toByteArray());
        } catch (SignatureException | InvalidKeyException malformed) {
            return false;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot verify the signature", e);
        }
    }
}
