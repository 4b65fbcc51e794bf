package dev.koru.controller.service;

import com.google.protobuf.ByteString;
import dev.koru.cluster.ClusterView;
import dev.koru.protocol.wire.ControllerResponse;
import dev.koru.protocol.wire.ResponseChunk;
import dev.koru.protocol.wire.Stamp;
import dev.koru.protocol.wire.ViewUpdate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A view, with the messages that lead to it. Each is computed once for all subscribers with the same needs. Thread-safe. */
final class PublishedView {
    static final PublishedView EMPTY = new PublishedView(ClusterView.EMPTY);

    private static final int CHUNK_BYTES = 256 << 10;

    private record Subscription(Stamp knownStamp, boolean omitGatePlans) {}

    private final ClusterView view;
    private final Map<Subscription, List<ControllerResponse>> updates = new ConcurrentHashMap<>();

    PublishedView(ClusterView view) {
        this.view = view;
    }

    ClusterView getView() {
        return view;
    }

    List<ControllerResponse> getUpdate(ClusterView known, boolean omitGatePlans) {
        return updates.computeIfAbsent(
                new Subscription(known.stamp(), omitGatePlans),
                absent -> splitResponse(ControllerResponse.newBuilder()
                        .setViewUpdate(computeUpdate(known, omitGatePlans))
                        .build()));
    }

    /** Returns the messages that give a gateway this view although no leader has confirmed it. */
    List<ControllerResponse> createStoredView() {
        return splitResponse(ControllerResponse.newBuilder()
                .setStoredView(computeUpdate(ClusterView.EMPTY, true))
                .build());
    }

    private ViewUpdate.Builder computeUpdate(ClusterView known, boolean omitGatePlans) {
        ViewUpdate.Builder update = known.computeUpdate(view).toBuilder();
        if (omitGatePlans && update.hasRollouts()) {
            update.getRolloutsBuilder().getRolloutsBuilderList().forEach(rollout -> rollout.clearGatePlan());
        }
        return update;
    }

    private static List<ControllerResponse> splitResponse(ControllerResponse response) {
        if (response.getSerializedSize() <= CHUNK_BYTES) {
            return List.of(response);
        }
        ByteString content = response.toByteString();
        List<ControllerResponse> chunks = new ArrayList<>();
        for (int offset = 0; offset < content.size(); offset += CHUNK_BYTES) {
            int endOffset = Math.min(content.size(), offset + CHUNK_BYTES);
            chunks.add(ControllerResponse.newBuilder()
                    .setChunk(ResponseChunk.newBuilder()
                            .setData(content.substring(offset, endOffset))
                            .setLast(endOffset == content.size()))
                    .build());
        }
        return chunks;
    }
}
