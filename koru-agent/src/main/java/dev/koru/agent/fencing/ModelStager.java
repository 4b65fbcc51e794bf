package dev.koru.agent.fencing;

import dev.koru.agent.model.ModelSource;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.runtime.Cancellable;
import dev.koru.transfer.ModelDownloader;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies the signature of the next model that the robot needs, and has it downloaded. */
final class ModelStager {
    private static final Logger LOG = LoggerFactory.getLogger(ModelStager.class);

    private final ModelSource source;
    private final SignatureVerifier verifier;
    private final Runnable onChange;
    private ModelManifest manifest = ModelManifest.getDefaultInstance();
    private Cancellable download = () -> {};
    private List<String> retainedDigests = List.of();
    private boolean staged;
    private boolean rejected;

    ModelStager(ModelSource source, SignatureVerifier verifier, Runnable onChange) {
        this.source = source;
        this.verifier = verifier;
        this.onChange = onChange;
    }

    /** Replaces the model to stage. The default instance stages nothing. */
    void stageModel(ModelManifest nextManifest) {
        if (nextManifest.equals(manifest)) {
            return;
        }
        download.cancel();
        manifest = nextManifest;
        staged = false;
        rejected = false;
        if (manifest.getDigest().isEmpty()) {
            return;
        }
        rejected = !ModelDigests.isValid(manifest.getDigest()) || !verifier.isAuthentic(manifest);
        if (rejected) {
            LOG.warn("Model {} does not have a valid signature of the operator", manifest.getDigest());
            return;
        }
        download = source.fetchModel(manifest, new ModelDownloader.Listener() {
            @Override
            public void onStored() {
                staged = true;
                rejected = false;
                onChange.run();
            }

            @Override
            public void onRejected() {
                rejected = true;
                onChange.run();
            }
        });
    }

    void retainModels(List<String> digests) {
        if (!digests.equals(retainedDigests)) {
            retainedDigests = digests;
            source.retainModels(digests);
        }
    }

    /** Returns the empty string until the model is stored and verified. */
    String getStagedDigest() {
        return staged ? manifest.getDigest() : "";
    }

    boolean isRejected() {
        return rejected;
    }
}
