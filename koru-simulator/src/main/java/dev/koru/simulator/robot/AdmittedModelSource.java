package dev.koru.simulator.robot;

import dev.koru.agent.model.ModelSource;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.runtime.Cancellable;
import dev.koru.runtime.EventLoop;
import dev.koru.transfer.ModelDownloader;
import dev.koru.transfer.ModelStore;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Starts each download when the host admits it, so that the wait does not count against the download's timeouts. */
record AdmittedModelSource(ModelSource source, ModelStore store, EventLoop eventLoop, Executor admission)
        implements ModelSource {
    @Override
    public Cancellable fetchModel(ModelManifest manifest, List<String> baseDigests, ModelDownloader.Listener listener) {
        if (isStored(manifest)) {
            return source.fetchModel(manifest, baseDigests, listener);
        }
        CompletableFuture<Cancellable> download = new CompletableFuture<>();
        admission.execute(() -> eventLoop.execute(() -> {
            if (!download.isCancelled()) {
                download.complete(source.fetchModel(manifest, baseDigests, listener));
            }
        }));
        return () -> {
            download.cancel(false);
            download.thenAccept(Cancellable::cancel);
        };
    }

    @Override
    public void retainModels(List<String> digests, List<ModelManifest> releases) {
        source.retainModels(digests, releases);
    }

    private boolean isStored(ModelManifest manifest) {
        try {
            return store.contains(manifest.getDigest());
        } catch (IOException e) {
            // The download repeats the check, and handles the failure.
            return false;
        }
    }
}
