package dev.koru.agent.model;

import dev.koru.protocol.wire.ModelManifest;
import dev.koru.runtime.BlockingCall;
import dev.koru.runtime.Cancellable;
import dev.koru.transfer.ModelDownloader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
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
    private List<String> retainedDigests = List.of();

    /** The store of {@code context} must be in {@code root}. */
    public ModelDirectory(Path root, ModelFingerprints fingerprints, ModelDownloader.Context context)
            throws IOException {
        this.context = context;
        this.fingerprints = fingerprints;
        downloads = new DownloadingModelSource(context);
        releases = new ReleaseDirectories(root);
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
        fetch.start();
        return fetch;
    }

    @Override
    public void retainModels(List<String> digests) {
        retainedDigests = digests;
        downloads.retainModels(digests);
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
            BlockingCall<Boolean> verification = () -> {
                // Another fetch may have assembled it, and the control process may be reading it.
                if (downloaded && !releases.verifyRelease(manifest)) {
                    releases.assembleRelease(manifest);
                }
                return releases.verifyRelease(manifest);
            };
            BlockingCall.submit(
                    context.worker(),
                    context.eventLoop(),
                    verification,
                    intact -> {
                        if (intact) {
                            finishFetch(downloaded);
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

        private void finishFetch(boolean downloaded) {
            // A list that lacks this release is outdated, and its successor deletes the downloaded files.
            if (downloaded && retainedDigests.contains(manifest.getDigest())) {
                downloads.retainModels(retainedDigests);
            }
            fingerprints.recordIntactModel(manifest.getDigest());
            if (!cancelled) {
                listener.onStored();
            }
        }

        @Override
        public void cancel() {
            cancelled = true;
            step.cancel();
        }

        @Override
        public void onStored() {
            if (manifest.getFilesCount() == 0) {
                finishFetch(false);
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
