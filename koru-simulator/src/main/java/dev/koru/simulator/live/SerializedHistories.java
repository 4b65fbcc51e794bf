package dev.koru.simulator.live;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.koru.simulator.wire.RobotHistory;
import java.io.UncheckedIOException;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/** Parses a history on each read, because those of a large fleet would not fit in the heap together. Thread-safe. */
final class SerializedHistories extends AbstractList<RobotHistory> implements RandomAccess {

    private final List<ByteString> histories;

    SerializedHistories(List<ByteString> histories) {
        this.histories = histories;
    }

    @Override
    public RobotHistory get(int index) {
        try {
            return RobotHistory.parseFrom(histories.get(index));
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public int size() {
        return histories.size();
    }
}
