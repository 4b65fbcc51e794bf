package dev.koru.gate;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.function.ToIntFunction;

/** The version of the gate's stored messages, and their parsing. */
public final class StoredFormat {
    public static final int VERSION = 2;

    private StoredFormat() {}

    /**
     * Parses a stored message.
     *
     * @param subject what the message is, for error messages
     * @throws IllegalArgumentException if {@code bytes} are malformed or have another format version
     */
    public static <T> T parseMessage(String subject, Parser<T> parser, ToIntFunction<T> versionGetter, byte[] bytes) {
        T message = parseMessage(subject, parser, ByteString.copyFrom(bytes));
        checkVersion(subject, versionGetter.applyAsInt(message), VERSION);
        return message;
    }

    /** Parses a message, and throws an {@link IllegalArgumentException} that names {@code subject} if it is malformed. */
    public static <T> T parseMessage(String subject, Parser<T> parser, ByteString bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("Malformed " + subject + ": " + e.getMessage(), e);
        }
    }

    /** Throws an {@link IllegalArgumentException} that names {@code subject} if the versions differ. */
    public static void checkVersion(String subject, int version, int expectedVersion) {
        if (version != expectedVersion) {
            throw new IllegalArgumentException(
                    "Unsupported format version " + version + " of " + subject + "; expected " + expectedVersion);
        }
    }
}
