package dev.koru.controller.service;

import com.google.protobuf.ByteString;
import dev.koru.cluster.ClusterView;
import dev.koru.protocol.wire.ControllerResponse;
import dev.koru.protocol.wire.ResponseChunk;
import dev.koru.protocol.wire.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A view, with the messages that lead to it. Each is computed once for all subscribers with the same needs. Thread-safe. */
final class PublishedView {
    static final PublishedView EMPTY = new PublishedView(ClusterView.EMPTY);

    private static final int CHUNK_BYTES = 256 << 10;

    private final ClusterView view;
    private final Map<Stamp, List<ControllerResponse>> updates = new ConcurrentHashMap<>();

    PublishedView(ClusterView view) {
        this.view = view;
    }

    ClusterView getView() {
        return view;
    }

    List<ControllerResponse> getUpdate(ClusterView known) {
        return updates.computeIfAbsent(
                known.stamp(),
                absent -> splitResponse(ControllerResponse.newBuilder()
                        .setViewUpdate(known.computeUpdate(view))
                        .build()));
    }

    /** Returns the messages that give a gateway this view although no leader has confirmed it. */
    List<ControllerResponse> createStoredView() {
        return splitResponse(ControllerResponse.newBuilder()
                .setStoredView(ClusterView.EMPTY.computeUpdate(view))
                .build());
    }

    private static List<ControllerResponse> splitResponse(ControllerResponse response) {
        if (response.getSerializedSize() <= CHUNK_BYTES) {
            return List.of(response);
        }
        ByteString content = response.toByteString();
        ResponseChunk.Builder header = ResponseChunk.newBuilder();
        if (response.hasViewUpdate()) {
            header.setViewStamp(response.getViewUpdate().getStamp());
        }
        List<ControllerResponse> chunks = new ArrayList<>();
        for (int offset = 0; offset < content.size(); offset += CHUNK_BYTES) {
            int endOffset = Math.min(content.size(), offset + CHUNK_BYTES);
            chunks.add(ControllerResponse.newBuilder()
                    .setChunk(header.clone()
                            .setData(content.substring(offset, endOffset))
                            .setLast(endOffset == content.size()))
                    .build());
        }
        return chunks;
    }
}
