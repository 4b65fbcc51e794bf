package dev.koru.api.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;

/** Generates bearer token secrets and the digests under which they are stored. */
public final class TokenSecrets {
    private static final int SECRET_BYTES = 32;
    private static final int CHECKSUM_LENGTH = 8;

    private TokenSecrets() {}

    public static String generateSecret() {
        byte[] secret = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(secret);
        return "koru_" + Base64.getUrlEncoder().withoutPadding().encodeToString(secret);
    }

    /** Returns a secret of the usual length with 210 random bits, which ends with a checksum of them and {@code idempotencyKey}. */
    public static String generateSecret(String idempotencyKey) {
        return replaceChecksum(generateSecret(), idempotencyKey);
    }

    /** Returns whether {@code text} comes from {@link #generateSecret(String)} with {@code idempotencyKey}. */
    public static boolean isGeneratedSecret(String text, String idempotencyKey) {
        return text.matches("koru_[A-Za-z0-9_-]{43}") && text.equals(replaceChecksum(text, idempotencyKey));
    }

    private static String replaceChecksum(String secret, String idempotencyKey) {
        String prefix = secret.substring(0, secret.length() - CHECKSUM_LENGTH);
        return prefix + computeDigest(prefix + idempotencyKey).substring(0, CHECKSUM_LENGTH);
    }

    /** Returns the SHA-256 of the UTF-8 encoding of {@code secret}, in lowercase hex. */
    public static String computeDigest(String secret) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(secret.getBytes(UTF_8)));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK does not provide SHA-256", e);
        }
    }
}
