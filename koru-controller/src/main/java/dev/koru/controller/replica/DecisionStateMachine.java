package dev.koru.controller.replica;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.koru.api.ApiException;
import dev.koru.consensus.LogPosition;
import dev.koru.consensus.SnapshotWriter;
import dev.koru.consensus.StateMachine;
import dev.koru.consensus.UnreadableDataException;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.state.Commands;
import dev.koru.controller.state.OrderControl;
import dev.koru.controller.state.RejectedOrders;
import dev.koru.controller.state.StateCodec;
import dev.koru.protocol.wire.Stamp;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;

/** Holds the applied state. The result of a command is the cause of its rejection, if any. */
public final class DecisionStateMachine implements StateMachine<Optional<ApiException>> {
    /** Receives events on the event loop of the group. */
    public interface Listener {
        default void onEntryApplied() {}

        default void onLeadershipChanged(boolean leader) {}
    }

    private final Listener listener;
    private volatile ControllerState state = ControllerState.getDefaultInstance();

    public DecisionStateMachine(Listener listener) {
        this.listener = listener;
    }

    /** Returns the state after the last applied entry. Thread-safe. */
    public ControllerState getState() {
        return state;
    }

    @Override
    public Optional<ApiException> apply(LogPosition position, ByteString entry) {
        Command command = parseCommand(entry);
        ControllerState next = setStamp(state, position);
        Optional<ApiException> rejection = Optional.empty();
        try {
            next = Commands.applyCommand(next, command);
        } catch (ApiException e) {
            rejection = Optional.of(e);
            next = RejectedOrders.applyRejection(next, command, e);
        }
        replaceState(OrderControl.settleOrder(next, command));
        return rejection;
    }

    @Override
    public void applyInternalEntry(LogPosition position) {
        replaceState(setStamp(state, position));
    }

    @Override
    public SnapshotWriter captureSnapshot() {
        ControllerState captured = state;
        return output -> StateCodec.writeState(captured, output);
    }

    @Override
    public Runnable readSnapshot(LogPosition position, InputStream input) throws IOException {
        ControllerState restored = setStamp(StateCodec.readState(input), position);
        return () -> replaceState(restored);
    }

    @Override
    public void onLeadershipGained(long term) {
        listener.onLeadershipChanged(true);
    }

    @Override
    public void onLeadershipLost() {
        listener.onLeadershipChanged(false);
    }

    static Command parseCommand(ByteString entry) {
        try {
            return Command.parseFrom(entry);
        } catch (InvalidProtocolBufferException e) {
            throw new UnreadableDataException("an entry of the decision log is not a command", e);
        }
    }

    private void replaceState(ControllerState next) {
        state = next;
        listener.onEntryApplied();
    }

    private static ControllerState setStamp(ControllerState state, LogPosition position) {
        return state.toBuilder()
                .setStamp(Stamp.newBuilder()
                        .setGeneration(position.generation())
                        .setEpoch(position.term())
                        .setIndex(position.index()))
                .build();
    }
}
