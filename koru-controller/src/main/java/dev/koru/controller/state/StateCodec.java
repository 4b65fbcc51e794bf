package dev.koru.controller.state;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.koru.consensus.UnreadableDataException;
import dev.koru.controller.proto.ControllerState;
import dev.koru.protocol.FeatureLevels;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;

/** The format of snapshots and backups: a magic number, the feature level, the length-prefixed state and a CRC-32C. */
public final class StateCodec {
    private static final byte[] MAGIC = "KORUCTRL".getBytes(StandardCharsets.US_ASCII);

    private StateCodec() {}

    public static void writeState(ControllerState state, OutputStream target) throws IOException {
        CRC32C checksum = new CRC32C();
        DataOutputStream output = new DataOutputStream(new CheckedOutputStream(target, checksum));
        output.write(MAGIC);
        output.writeInt(FeatureLevels.getCommittedLevel(state.getSettings()));
        state.writeDelimitedTo(output);
        output.writeInt((int) checksum.getValue());
    }

    public static byte[] encodeState(ControllerState state) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try {
            writeState(state, output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.toByteArray();
    }

    /**
     * Reads a state of any supported feature level.
     *
     * @throws IOException if {@code source} is truncated, corrupt or of another format
     * @throws UnreadableDataException if a later version of Koru wrote the state
     */
    public static ControllerState readState(InputStream source) throws IOException {
        CRC32C checksum = new CRC32C();
        DataInputStream input = new DataInputStream(new CheckedInputStream(source, checksum));
        if (!Arrays.equals(input.readNBytes(MAGIC.length), MAGIC)) {
            throw new IOException("the input is not a backup or snapshot of a Koru controller");
        }
        try {
            int featureLevel = input.readInt();
            ControllerState state = ControllerState.parseDelimitedFrom(input);
            if ((int) checksum.getValue() != input.readInt()) {
                throw new IOException("the controller state is corrupt: its checksum does not match");
            }
            ReadableData.checkMessage(state, featureLevel);
            return state;
        } catch (EOFException | InvalidProtocolBufferException e) {
            throw new IOException("the controller state is truncated or corrupt", e);
        }
    }
}
