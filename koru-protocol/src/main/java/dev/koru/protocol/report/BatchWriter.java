package dev.koru.protocol.report;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

/** Builds the body of one batch, row by row. Not thread-safe. */
public abstract class BatchWriter {
    private final Map<Long, Integer> modelIndexes = new LinkedHashMap<>();

    BatchWriter() {}

    /** Returns the size of the body for typical values. */
    public abstract int estimateSizeBytes();

    /** Returns the serialized batch. Call it once. */
    public abstract ByteString finishBatch();

    final int getModelIndex(long modelId) {
        return modelIndexes.computeIfAbsent(modelId, absent -> modelIndexes.size());
    }

    final Collection<Long> getModelIds() {
        return modelIndexes.keySet();
    }
}
