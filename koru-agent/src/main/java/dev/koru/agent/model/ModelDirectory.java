package dev.koru.agent.model;

import dev.koru.protocol.Releases;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.runtime.BlockingCall;
import dev.koru.runtime.Cancellable;
import dev.koru.transfer.ModelDownloader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The models of a real robot, as files and release directories that its control process can read. */
public final class ModelDirectory implements ModelSource {
    private static final Logger LOG = LoggerFactory.getLogger(ModelDirectory.class);
    private static final Duration ASSEMBLY_RETRY_DELAY = Duration.ofSeconds(10);

    private final ModelDownloader.Context context;
    private final ModelFingerprints fingerprints;
    private final ModelSource downloads;
    private final ReleaseDirectories releases;
    private final List<ModelFetch> fetches = new ArrayList<>(2);
    private List<String> retainedDigests = List.of();

    /** The store of {@code context} must be in {@code root}. */
    public ModelDirectory(Path root, ModelFingerprints fingerprints, ModelDownloader.Context context) {
        this.context = context;
        this.fingerprints = fingerprints;
        downloads = new DownloadingModelSource(context);
        releases = new ReleaseDirectories(root, context.store());
    }

    /** Returns true if the model is present and intact. It blocks, and any thread may call it. */
    public boolean verifyModel(String digest) throws IOException {
        return fingerprints.verifyModel(
                digest,
                () -> releases.containsRelease(digest)
                        ? releases.verifyFiles(digest)
                        : context.store().verifyModel(digest));
    }

    @Override
    public Cancellable fetchModel(ModelManifest manifest, ModelDownloader.Listener listener) {
        // The other log lines have only digests.
        LOG.info("Model {} has the digest {}", manifest.getName(), manifest.getDigest());
        ModelFetch fetch = new ModelFetch(manifest, listener);
        fetches.add(fetch);
        fetch.start();
        return fetch;
    }

    @Override
    public void retainModels(List<String> digests, List<ModelManifest> pendingReleases) {
        retainedDigests = digests;
        downloads.retainModels(digests, pendingReleases);
        releases.retainChecksums(digests);
        fingerprints.retainModels(digests);
    }

    private final class ModelFetch implements ModelDownloader.Listener, Cancellable {
        private final ModelManifest manifest;
        private final ModelDownloader.Listener listener;
        private Cancellable step = () -> {};
        private boolean cancelled;

        ModelFetch(ModelManifest manifest, ModelDownloader.Listener listener) {
            this.manifest = manifest;
            this.listener = listener;
        }

        void start() {
            if (manifest.getFilesCount() == 0) {
                step = downloads.fetchModel(manifest, this);
            } else {
                verifyRelease(false);
            }
        }

        private void verifyRelease(boolean downloaded) {
            Set<String> sharedDigests = new HashSet<>(retainedDigests);
            fetches.stream()
                    .filter(other -> !other.manifest.getDigest().equals(manifest.getDigest()))
                    .forEach(other -> sharedDigests.addAll(
                            Releases.getFileSizes(other.manifest).keySet()));
            BlockingCall<Boolean> verification = () -> {
                // Another fetch may have assembled it, and the control process may be reading it.
                if (downloaded && !releases.verifyRelease(manifest)) {
                    releases.assembleRelease(manifest, sharedDigests);
                }
                return releases.verifyRelease(manifest);
            };
            BlockingCall.submit(
                    context.worker(),
                    context.eventLoop(),
                    verification,
                    intact -> {
                        if (intact) {
                            finishFetch();
                        } else {
                            scheduleDownload(downloaded ? ASSEMBLY_RETRY_DELAY : Duration.ZERO);
                        }
                    },
                    failure -> {
                        onAttemptFailed("cannot store the release: " + failure.getMessage());
                        scheduleDownload(ASSEMBLY_RETRY_DELAY);
                    });
        }

        private void scheduleDownload(Duration delay) {
            if (!cancelled) {
                step = context.eventLoop().schedule(delay, () -> step = downloads.fetchModel(manifest, this));
            }
        }

        private void finishFetch() {
            fetches.remove(this);
            fingerprints.recordIntactModel(manifest.getDigest());
            if (!cancelled) {
                listener.onStored();
            }
        }

        @Override
        public void cancel() {
            cancelled = true;
            fetches.remove(this);
            step.cancel();
        }

        @Override
        public void onStored() {
            if (manifest.getFilesCount() == 0) {
                finishFetch();
            } else {
                verifyRelease(true);
            }
        }

        @Override
        public void onProgress(long receivedBytes, long sizeBytes) {
            listener.onProgress(receivedBytes, sizeBytes);
        }

        @Override
        public void onAttemptFailed(String cause) {
            if (!cancelled) {
                listener.onAttemptFailed(cause);
            }
        }

        @Override
        public void onRejected() {
            listener.onRejected();
        }
    }
}
