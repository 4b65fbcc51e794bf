package dev.koru.security;

import com.google.protobuf.ByteString;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.Hold;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;

/**
 * The key of one site node. It is its own trust root: no authority certifies it, so no port and no check of an order accepts it. An
 * operator registers its digest for one site, whose robots then accept holds from it.
 */
public record SiteKey(PrivateKey privateKey, PublicKey publicKey) {
    /** Has a fixed length, so that the size of a hold does not vary between two runs of one simulation seed. */
    private static final String ALGORITHM = "SHA256withECDSAinP1363Format";

    private static final String HOLD_PURPOSE = "koru-site-hold-v1\n";
    private static final String SYNC_PURPOSE = "koru-site-sync-v1\n";

    public static SiteKey generate() {
        KeyPair pair = Identity.generateKeyPair();
        return new SiteKey(pair.getPrivate(), pair.getPublic());
    }

    /** Reads {@code file}, after creating it with a new key if it is absent. */
    public static SiteKey loadOrCreate(Path file) throws IOException {
        if (Files.notExists(file)) {
            SecretFiles.write(file, Pem.formatPrivateKey(generate().privateKey()));
        }
        String text = Files.readString(file);
        try {
            return new SiteKey(Pem.parsePrivateKey(text), Pem.derivePublicKey(text));
        } catch (IllegalArgumentException e) {
            throw new IOException(file + " is damaged; delete it, and register the new key: " + e.getMessage(), e);
        }
    }

    /** Returns whether the key with {@code keyDigest} has signed every field of {@code hold} but its age. It reads no clock. */
    public static boolean isAuthentic(Hold hold, String keyDigest) {
        return verifyContent(
                HOLD_PURPOSE, getContent(hold.toBuilder()), hold.getSignature(), hold.getPublicKey(), keyDigest);
    }

    /** Returns whether {@code signature} is the result of {@link #signSync} for {@code publicKey}, whose digest is {@code keyDigest}. */
    public static boolean isAuthenticSync(
            ByteString request, ByteString signature, ByteString publicKey, String keyDigest) {
        return verifyContent(SYNC_PURPOSE, request, signature, publicKey, keyDigest);
    }

    public String computeDigest() {
        return ModelDigests.computeDigest(publicKey.getEncoded());
    }

    public Hold signHold(Hold.Builder hold) {
        hold.setPublicKey(ByteString.copyFrom(publicKey.getEncoded()));
        return hold.setSignature(signContent(HOLD_PURPOSE, getContent(hold.clone())))
                .build();
    }

    /** Signs a serialized request to the controllers. */
    public ByteString signSync(ByteString request) {
        return signContent(SYNC_PURPOSE, request);
    }

    /** Omits the private key. */
    @Override
    public String toString() {
        return computeDigest();
    }

    private static ByteString getContent(Hold.Builder hold) {
        return hold.clearSignature().clearAgeMillis().build().toByteString();
    }

    private ByteString signContent(String purpose, ByteString content) {
        try {
            Signature signer = Signature.getInstance(ALGORITHM);
            signer.initSign(privateKey);
            signer.update(purpose.getBytes(StandardCharsets.UTF_8));
            signer.update(content.toByteArray());
            return ByteString.copyFrom(signer.sign());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot sign with the site key " + this, e);
        }
    }

    private static boolean verifyContent(
            String purpose, ByteString content, ByteString signature, ByteString publicKey, String keyDigest) {
        if (!ModelDigests.computeDigest(publicKey.toByteArray()).equals(keyDigest)) {
            return false;
        }
        try {
            Signature verifier = Signature.getInstance(ALGORITHM);
            verifier.initVerify(Pem.decodePublicKey(publicKey.toByteArray()));
            verifier.update(purpose.getBytes(StandardCharsets.UTF_8));
            verifier.update(content.toByteArray());
            return verifier.verify(signature.toByteArray());
        } catch (GeneralSecurityException | IllegalArgumentException malformed) {
            return false;
        }
    }
}
