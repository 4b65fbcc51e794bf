package dev.koru.protocol.report;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.koru.protocol.wire.Attribution;
import dev.koru.protocol.wire.ComponentModel;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Builds the body of one batch, row by row. Not thread-safe. */
public abstract class BatchWriter {
    private record AttributedModel(
            long modelId,
            long rolloutId,
            boolean ambiguous,
            long candidateModelId,
            List<ComponentModel> componentModels) {}

    private final Map<AttributedModel, Integer> modelIndexes = new LinkedHashMap<>();
    private final Map<Integer, Attribution> attributions = new LinkedHashMap<>();

    private final Map<ByteString, Integer> nameIndexes = new LinkedHashMap<>();
    private byte[] payload = new byte[0];
    private int payloadBytes;

    BatchWriter() {}

    /** Returns the size of the body for typical values. */
    public abstract int estimateSizeBytes();

    /** Returns the serialized batch. Call it once. */
    public abstract ByteString finishBatch();

    final int getModelIndex(long modelId, Attribution attribution) {
        return modelIndexes.computeIfAbsent(
                new AttributedModel(
                        modelId,
                        attribution.getCandidateRolloutId(),
                        attribution.getAmbiguous(),
                        attribution.getCandidateModelId(),
                        attribution.getComponentModelsList()),
                this::addModel);
    }

    final List<Long> getModelIds() {
        return modelIndexes.keySet().stream().map(AttributedModel::modelId).toList();
    }

    final Map<Integer, Attribution> getAttributions() {
        return attributions;
    }

    final int getMetricNamesIndex(ByteString names) {
        return names.isEmpty() ? 0 : nameIndexes.computeIfAbsent(names, absent -> nameIndexes.size() + 1);
    }

    final Collection<ByteString> getMetricNames() {
        return nameIndexes.keySet();
    }

    /** Appends the variable-length part of a row. */
    final void appendPayload(ByteString bytes) {
        if (payloadBytes + bytes.size() > payload.length) {
            payload = Arrays.copyOf(payload, 2 * (payloadBytes + bytes.size()));
        }
        bytes.copyTo(payload, payloadBytes);
        payloadBytes += bytes.size();
    }

    final int getPayloadBytes() {
        return payloadBytes;
    }

    final ByteString getPayload() {
        return UnsafeByteOperations.unsafeWrap(payload, 0, payloadBytes);
    }

    private int addModel(AttributedModel model) {
        if (model.rolloutId() != 0
                || model.ambiguous()
                || !model.componentModels().isEmpty()) {
            attributions.put(
                    modelIndexes.size(),
                    Attribution.newBuilder()
                            .setCandidateRolloutId(model.rolloutId())
                            .setAmbiguous(model.ambiguous())
                            .setCandidateModelId(model.candidateModelId())
                            .addAllComponentModels(model.componentModels())
                            .build());
        }
        return modelIndexes.size();
    }
}
