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

    private TokenSecrets() {}

    public static String generateSecret() {
        byte[] secret = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(secret);
        return "koru_" + Base64.getUrlEncoder().withoutPadding().encodeToString(secret);
    }

    public static boolean isGeneratedSecret(String text) {
        return text.matches("koru_[A-Za-z0-9_-]{43}");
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
