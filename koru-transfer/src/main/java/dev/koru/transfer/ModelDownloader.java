package dev.koru.transfer;

import dev.koru.protocol.wire.ModelChunk;
import dev.koru.protocol.wire.ModelChunkRequest;
import dev.koru.runtime.Cancellable;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.Network;
import dev.koru.runtime.NodeAddress;
import dev.koru.runtime.Service;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Downloads files into a store, with one connection to each server in use. A download resumes from its partial file, also
 * after a restart, and rotates through the servers until it succeeds or is cancelled. Call it, and receive its events, on
 * its event loop.
 */
public final class ModelDownloader {
    /**
     * What downloads run on.
     *
     * @param servers evaluated when a download starts while none runs, and after each failure, in order of preference
     */
    public record Context(
            ModelStore store,
            Network network,
            Service<ModelChunkRequest, ModelChunk> service,
            Supplier<List<NodeAddress>> servers,
            EventLoop eventLoop,
            Executor worker,
            RandomGenerator random) {
        Context withStore(ModelStore otherStore) {
            return new Context(otherStore, network, service, servers, eventLoop, worker, random);
        }
    }

    /** Receives the outcome of a download. */
    @FunctionalInterface
    public interface Listener {
        /** The content is verified and durable. */
        void onStored();

        /** More bytes are stored. */
        default void onProgress(long receivedBytes, long sizeBytes) {}

        /** The server serves other files first. The download continues after a delay. */
        default void onQueued() {}

        /** A server or the disk failed. The download continues after a delay. */
        default void onAttemptFailed(String cause) {}

        /** The received content had the wrong digest or size and was discarded. The download continues. */
        default void onRejected() {}

        /** Returns false to save an fsync for each file. Its name is then durable only after {@link ModelStore#syncNames}. */
        default boolean needsDurableName() {
            return true;
        }

        /** Returns the queueing delay that a long-lived connection has last measured on the client's link. */
        default long getLinkQueueMillis() {
            return 0;
        }

        /** Returns true while nothing may be requested. Stored content is still verified. */
        default boolean isPaused() {
            return false;
        }

        /** Returns true while no robot needs the content yet, so that it yields to other downloads. */
        default boolean isBackground() {
            return false;
        }
    }

    /** Makes room for a file before its first bytes are written. It runs on the worker. */
    @FunctionalInterface
    public interface SpaceAllocator {
        /** Returns false if the file has to wait. */
        boolean tryAllocateSpace(String digest, long sizeBytes) throws IOException;
    }

    private final Context context;
    private final ServerConnections connections;
    private final Map<String, FileDownload> downloads = new HashMap<>();
    private long downloadCount;

    public ModelDownloader(Context context) {
        this(context, (digest, sizeBytes) -> true);
    }

    public ModelDownloader(Context context, SpaceAllocator allocator) {
        this.context = context;
        connections = new ServerConnections(context, allocator);
    }

    /** Returns the bytes of all chunks that have arrived. */
    public long getReceivedBytes() {
        return connections.getReceivedBytes();
    }

    /**
     * Starts a download, or joins the one of the same digest. A file that is already stored is verified again instead. After
     * a cancellation {@code listener} gets no more events, and the partial file is kept.
     */
    public Cancellable startDownload(FileRequest request, Listener listener) {
        if (downloads.isEmpty()) {
            connections.refreshServers();
        }
        FileDownload download = downloads.get(request.digest());
        if (download == null) {
            download = new FileDownload(
                    context, connections, request, downloadCount++, () -> downloads.remove(request.digest()));
            downloads.put(request.digest(), download);
            download.resume();
        }
        return download.addListener(listener);
    }
}
