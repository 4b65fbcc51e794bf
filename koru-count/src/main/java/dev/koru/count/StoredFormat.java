package dev.koru.count;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;

/** Parses the gate's stored messages, each of which has its own format version. */
public final class StoredFormat {

    private StoredFormat() {}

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
