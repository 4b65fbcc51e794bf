package dev.koru.transfer;

import dev.koru.protocol.wire.ModelChunk;
import dev.koru.protocol.wire.ModelChunkRequest;
import dev.koru.runtime.Port;
import dev.koru.runtime.Service;

/** The two ports that serve model chunks. */
public final class ModelServices {
    public static final Service<ModelChunkRequest, ModelChunk> ROBOT_MODELS = createService(Port.ROBOT_MODELS);
    public static final Service<ModelChunkRequest, ModelChunk> NODE_MODELS = createService(Port.NODE_MODELS);

    private static final int MAX_HEADER_BYTES = 1024;

    private ModelServices() {}

    private static Service<ModelChunkRequest, ModelChunk> createService(Port port) {
        return new Service<>(
                port,
                ModelChunkRequest.parser(),
                MAX_HEADER_BYTES,
                ModelChunk.parser(),
                ModelStore.CHUNK_BYTES + MAX_HEADER_BYTES);
    }
}
