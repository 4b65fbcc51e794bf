package dev.koru.agent.model;

import dev.koru.protocol.Releases;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.runtime.Cancellable;
import dev.koru.transfer.ModelDownloader;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Downloads model files into the robot's store. Fetches of one file share its download. */
public final class DownloadingModelSource implements ModelSource {
    private static final Logger LOG = LoggerFactory.getLogger(DownloadingModelSource.class);

    private record Fetch(
            Queue<Map.Entry<String, Long>> remainingSizes, ModelManifest manifest, ModelDownloader.Listener listener) {
        String getCurrentDigest() {
            return remainingSizes.element().getKey();
        }
    }

    private final ModelDownloader.Context context;
    private final ModelDownloader downloader;
    private final List<Fetch> fetches = new ArrayList<>(2);

    public DownloadingModelSource(ModelDownloader.Context context) {
        this.context = context;
        downloader = new ModelDownloader(context);
    }

    @Override
    public Cancellable fetchModel(ModelManifest manifest, ModelDownloader.Listener listener) {
        Fetch fetch = new Fetch(new ArrayDeque<>(Releases.getFileSizes(manifest).entrySet()), manifest, listener);
        fetches.add(fetch);
        startNextFile(fetch);
        return () -> {
            if (fetches.remove(fetch) && listFetches(fetch.getCurrentDigest()).isEmpty()) {
                downloader.cancelDownload(fetch.getCurrentDigest());
            }
        };
    }

    @Override
    public void retainModels(List<String> digests, List<ModelManifest> releases) {
        List<String> retainedDigests = new ArrayList<>(digests);
        Stream.concat(releases.stream(), fetches.stream().map(Fetch::manifest))
                .forEach(model ->
                        retainedDigests.addAll(Releases.getFileSizes(model).keySet()));
        context.worker().execute(() -> {
            try {
                context.store().retainModels(retainedDigests);
            } catch (IOException e) {
                LOG.warn("Cannot delete unused models: {}", e.toString());
            }
        });
    }

    private List<Fetch> listFetches(String digest) {
        return fetches.stream()
                .filter(fetch -> fetch.getCurrentDigest().equals(digest))
                .toList();
    }

    private void startNextFile(Fetch fetch) {
        String digest = fetch.getCurrentDigest();
        downloader.startDownload(digest, fetch.remainingSizes().element().getValue(), new FileListener(digest));
    }

    private final class FileListener implements ModelDownloader.Listener {
        private final String digest;

        FileListener(String digest) {
            this.digest = digest;
        }

        /** Skips a fetch that the listener of an earlier one has cancelled. */
        private void notifyFetches(Consumer<Fetch> action) {
            for (Fetch fetch : listFetches(digest)) {
                if (fetches.contains(fetch)) {
                    action.accept(fetch);
                }
            }
        }

        @Override
        public void onStored() {
            notifyFetches(fetch -> {
                fetch.remainingSizes().remove();
                if (fetch.remainingSizes().isEmpty()) {
                    fetches.remove(fetch);
                    fetch.listener().onStored();
                } else {
                    startNextFile(fetch);
                }
            });
        }

        @Override
        public void onProgress(long receivedBytes, long sizeBytes) {
            notifyFetches(fetch -> fetch.listener().onProgress(receivedBytes, sizeBytes));
        }

        @Override
        public void onAttemptFailed(String cause) {
            notifyFetches(fetch -> fetch.listener().onAttemptFailed(cause));
        }

        @Override
        public void onRejected() {
            notifyFetches(fetch -> fetch.listener().onRejected());
        }
    }
}
