package dev.koru.agent.model;

import dev.koru.protocol.wire.ModelManifest;
import dev.koru.runtime.Cancellable;
import dev.koru.transfer.ModelDownloader;
import java.util.List;

/** Puts verified model files on the robot. All calls in both directions are on the agent's event loop, and never nested. */
@FunctionalInterface
public interface ModelSource {
    /**
     * Verifies the stored file, or else downloads the model, until it succeeds or the result is cancelled. The agent has
     * verified the manifest's signature, and has removed the files of other hardware revisions.
     *
     * @param baseDigests the models against which a file may be downloaded as a delta, best first. Some may be absent
     */
    Cancellable fetchModel(ModelManifest manifest, List<String> baseDigests, ModelDownloader.Listener listener);

    /** Deletes all other models, except for the complete and partial files that were downloaded for {@code releases}. */
    default void retainModels(List<String> digests, List<ModelManifest> releases) {}
}
