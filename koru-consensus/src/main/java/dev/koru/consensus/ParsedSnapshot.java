package dev.koru.consensus;

import dev.koru.consensus.storage.SnapshotStore;
import dev.koru.consensus.wire.SnapshotMetadata;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A snapshot that a state machine has parsed on a worker thread and can install on the event loop. */
record ParsedSnapshot(SnapshotMetadata metadata, LogPosition position, Runnable installer) {
    static Optional<ParsedSnapshot> readFrom(SnapshotStore store, StateMachine<?> stateMachine) throws IOException {
        return store.readSnapshot((metadata, input) -> {
            LogPosition position = new LogPosition(
                    metadata.getConfiguration().getGeneration(), metadata.getTerm(), metadata.getIndex());
            return new ParsedSnapshot(metadata, position, parseContent(stateMachine, position, input));
        });
    }

    /** Parsers wrap the errors of their input. The checksum is valid, so only an error of the disk is worth a retry. */
    private static Runnable parseContent(StateMachine<?> stateMachine, LogPosition position, InputStream input)
            throws IOException {
        ObservedInput observed = new ObservedInput(input);
        try {
            return stateMachine.readSnapshot(position, observed);
        } catch (IOException | UncheckedIOException | UnreadableDataException e) {
            if (observed.failure != null) {
                throw observed.failure;
            }
            throw e instanceof UnreadableDataException unreadable
                    ? unreadable
                    : new UnreadableDataException("cannot parse the snapshot: " + e.getMessage(), e);
        }
    }

    /** Remembers a failure of its source. */
    private static final class ObservedInput extends InputStream {
        private final InputStream source;
        private final byte[] singleByte = new byte[1];
        private @Nullable IOException failure;

        ObservedInput(InputStream source) {
            this.source = source;
        }

        @Override
        public int read() throws IOException {
            return read(singleByte, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(singleByte[0]);
        }

        @Override
        public int read(byte[] target, int offset, int length) throws IOException {
            try {
                return source.read(target, offset, length);
            } catch (IOException e) {
                failure = e;
                throw e;
            }
        }
    }
}
