package dev.koru.protocol;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.DigestOutputStream;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;

/** A model is identified by the lowercase hexadecimal SHA-256 digest of its file. */
public final class ModelDigests {
    private static final int LENGTH = 64;

    private ModelDigests() {}

    public static MessageDigest createHasher() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    public static String computeDigest(byte[] content) {
        return HexFormat.of().formatHex(createHasher().digest(content));
    }

    /** Reads {@code input} to its end in constant memory. */
    public static String computeDigest(InputStream input) throws IOException {
        MessageDigest hasher = createHasher();
        input.transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), hasher));
        return HexFormat.of().formatHex(hasher.digest());
    }

    public static boolean isValid(String digest) {
        if (digest.length() != LENGTH) {
            return false;
        }
        for (int index = 0; index < LENGTH; index++) {
            char digit = digest.charAt(index);
            if ((digit < '0' || digit > '9') && (digit < 'a' || digit > 'f')) {
                return false;
            }
        }
        return true;
    }

    /** Returns the first 64 bits of {@code digest}, which reports carry, or 0 for the empty string. */
    public static long toModelId(String digest) {
        return digest.isEmpty() ? 0 : HexFormat.fromHexDigitsToLong(digest, 0, 16);
    }

    /** Returns the id under which a partition keeps the events on a model that preceded its repeated rollout {@code rolloutId}. */
    public static long toEarlierEventsId(long modelId, long rolloutId) {
        return modelId ^ rolloutId;
    }
}
