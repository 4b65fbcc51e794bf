package dev.koru.simulator.worker;

import com.google.protobuf.ByteString;
import dev.koru.simulator.wire.HistoryChunk;
import dev.koru.simulator.wire.RobotHistory;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** Decodes the histories on each read, because those of a large fleet would not fit in the heap together. Thread-safe. */
public final class CompressedHistories extends AbstractCollection<RobotHistory> {
    private final List<HistoryChunk> chunks;

    public CompressedHistories(List<HistoryChunk> chunks) {
        this.chunks = List.copyOf(chunks);
    }

    static HistoryChunk encodeChunk(List<RobotHistory> histories) {
        ByteString.Output bytes = ByteString.newOutput();
        try (OutputStream output = new DeflaterOutputStream(bytes)) {
            for (RobotHistory history : histories) {
                history.writeDelimitedTo(output);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return HistoryChunk.newBuilder()
                .setRobotCount(histories.size())
                .setCompressedHistories(bytes.toByteString())
                .build();
    }

    @Override
    public Iterator<RobotHistory> iterator() {
        return stream().iterator();
    }

    @Override
    public Stream<RobotHistory> stream() {
        return chunks.stream().flatMap(CompressedHistories::decodeChunk);
    }

    @Override
    public Stream<RobotHistory> parallelStream() {
        return stream().parallel();
    }

    @Override
    public int size() {
        return chunks.stream().mapToInt(HistoryChunk::getRobotCount).sum();
    }

    private static Stream<RobotHistory> decodeChunk(HistoryChunk chunk) {
        List<RobotHistory> histories = new ArrayList<>();
        try (InputStream input = new BufferedInputStream(
                new InflaterInputStream(chunk.getCompressedHistories().newInput()))) {
            while (histories.size() < chunk.getRobotCount()) {
                histories.add(RobotHistory.parseDelimitedFrom(input));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return histories.stream();
    }
}
