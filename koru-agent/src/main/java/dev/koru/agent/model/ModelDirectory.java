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
    private final ModelSource downloads;
    private final ReleaseDirectories releases;
    private List<String> retainedDigests = List.of();

    /** The store of {@code context} must be in {@code root}. */
    public ModelDirectory(Path root, ModelDownloader.Context context) throws IOException {
        this.context = context;
        downloads = new DownloadingModelSource(context);
        releases = new ReleaseDirectories(root);
    }

    /** Returns true if the model is present and intact. It blocks, and any thread may call it. */
    public boolean verifyModel(String digest) throws IOException {
        return releases.containsRelease(digest)
                ? releases.verifyFiles(digest)
                : context.store().verifyModel(digest);
    }

    @Override
    public Cancellable fetchModel(ModelManifest manifest, ModelDownloader.Listener listener) {
        // The other log lines have only digests.
        LOG.info("Model {} has the digest {}", manifest.getName(), manifest.getDigest());
        if (manifest.getFilesCount() == 0) {
            return downloads.fetchModel(manifest, listener);
        }
        ReleaseFetch fetch = new ReleaseFetch(manifest, listener);
        fetch.verifyRelease(false);
        return fetch;
    }

    @Override
    public void retainModels(List<String> digests) {
        retainedDigests = digests;
        downloads.retainModels(digests);
        releases.retainChecksums(digests);
    }

    private final class ReleaseFetch implements ModelDownloader.Listener, Cancellable {
        private final ModelManifest release;
        private final ModelDownloader.Listener listener;
        private Cancellable step = () -> {};
        private boolean cancelled;

        ReleaseFetch(ModelManifest release, ModelDownloader.Listener listener) {
            this.release = release;
            this.listener = listener;
        }

        void verifyRelease(boolean downloaded) {
            BlockingCall<Boolean> verification = () -> {
                // Another fetch may have assembled it, and the control process may be reading it.
                if (downloaded && !releases.verifyRelease(release)) {
                    releases.assembleRelease(release);
                }
                return releases.verifyRelease(release);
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
                step = context.eventLoop().schedule(delay, () -> step = downloads.fetchModel(release, this));
            }
        }

        private void finishFetch(boolean downloaded) {
            // A list that lacks this release is outdated, and its successor deletes the downloaded files.
            if (downloaded && retainedDigests.contains(release.getDigest())) {
                downloads.retainModels(retainedDigests);
            }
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
            verifyRelease(true);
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
