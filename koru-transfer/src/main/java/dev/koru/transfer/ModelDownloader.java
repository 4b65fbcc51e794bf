package dev.koru.transfer;

import dev.koru.protocol.wire.ModelChunk;
import dev.koru.protocol.wire.ModelChunkRequest;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.Network;
import dev.koru.runtime.NodeAddress;
import dev.koru.runtime.Service;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Downloads models into a store. A download resumes from its partial file, also after a restart,
 * and rotates through the servers until it succeeds or is cancelled. Call it, and receive its events, on its event
 * loop. A store has at most one downloader.
 */
public final class ModelDownloader {
    /**
     * What downloads run on.
     *
     * @param servers evaluated for each connection attempt, in order of preference
     */
    public record Context(
            ModelStore store,
            Network network,
            Service<ModelChunkRequest, ModelChunk> service,
            Supplier<List<NodeAddress>> servers,
            EventLoop eventLoop,
            Executor worker,
            RandomGenerator random) {}

    /** Receives the outcome of a download. */
    @FunctionalInterface
    public interface Listener {
        /** The model is verified and durable. */
        void onStored();

        /** A chunk other than the last is stored. */
        default void onProgress(long receivedBytes, long sizeBytes) {}

        /** A server or the disk failed. The download continues after a delay. */
        default void onAttemptFailed(String cause) {}

        /** The received content had the wrong digest or size and was discarded. The download continues. */
        default void onRejected() {}
    }

    private final Context context;
    private final ServerRanking ranking;
    private final Map<String, ModelDownload> downloads = new HashMap<>();

    public ModelDownloader(Context context) {
        this.context = context;
        ranking = new ServerRanking(context.eventLoop());
    }

    /**
     * Starts a download, or does nothing if one of {@code digest} is in progress. A model that is already stored is
     * verified again instead.
     */
    public void startDownload(String digest, long maxSizeBytes, Listener listener) {
        if (!downloads.containsKey(ModelStore.checkDigest(digest))) {
            ModelDownload download =
                    new ModelDownload(context, ranking, digest, maxSizeBytes, listener, () -> downloads.remove(digest));
            downloads.put(digest, download);
            download.resume();
        }
    }

    /** Stops the download of {@code digest}, if any, and keeps its partial file. Its listener gets no more events. */
    public void cancelDownload(String digest) {
        ModelDownload download = downloads.get(digest);
        if (download != null) {
            download.finish();
        }
    }
}
