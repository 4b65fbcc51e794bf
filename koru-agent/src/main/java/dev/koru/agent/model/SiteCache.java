package dev.koru.agent.model;

import dev.koru.protocol.wire.ClusterAddresses;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.runtime.Cancellable;
import dev.koru.runtime.Disk;
import dev.koru.runtime.EventLoop;
import dev.koru.transfer.ModelDownloader;
import dev.koru.transfer.ModelServer;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Downloads each model once for all robots of a site, and keeps the 8 most recently requested ones, counting
 * a release as one. Robots verify what
 * they receive, so the cache needs no trust. They follow a download that makes progress, and otherwise go to a
 * gateway. It runs on the event loop of its context, and its servers on theirs.
 */
public final class SiteCache {
    private static final Logger LOG = LoggerFactory.getLogger(SiteCache.class);
    private static final long AUTHORIZATION_MILLIS = 5000;
    private static final long PROGRESS_TIMEOUT_MILLIS = 30_000;

    private final EventLoop eventLoop;
    private final ModelSource source;
    private final ReadAuthorizer authorizer;
    private final CacheIndex index;
    private final Map<String, Fetch> fetches = new ConcurrentHashMap<>();

    /** Keeps its index on {@code disk}. {@code onAddresses} receives each new list of the cluster's addresses. */
    public SiteCache(ModelDownloader.Context context, Disk disk, Consumer<ClusterAddresses> onAddresses) {
        index = new CacheIndex(disk, context.worker());
        eventLoop = context.eventLoop();
        source = new DownloadingModelSource(context);
        authorizer = new ReadAuthorizer(context, onAddresses);
        eventLoop.execute(authorizer::queryAddresses);
    }

    /** Returns the policy of a {@link ModelServer} that runs on {@code serverLoop}. */
    public ModelServer.Policy createPolicy(EventLoop serverLoop) {
        return new ServerPolicy(serverLoop);
    }

    private void recordUse(String modelDigest, String fileDigest) {
        if (index.recordUse(modelDigest, fileDigest)) {
            retainFiles(index.listFiles());
        }
    }

    private void retainFiles(List<String> digests) {
        for (Fetch fetch : List.copyOf(fetches.values())) {
            if (!digests.contains(fetch.digest)) {
                fetches.remove(fetch.digest);
                // The start of its download may still be queued.
                eventLoop.execute(() -> fetch.download.cancel());
            }
        }
        source.retainModels(digests, List.of());
    }

    private final class ServerPolicy implements ModelServer.Policy {
        private final EventLoop serverLoop;

        ServerPolicy(EventLoop serverLoop) {
            this.serverLoop = serverLoop;
        }

        @Override
        public void authorizeRead(String peerName, String digest, Consumer<Boolean> onDecision) {
            eventLoop.execute(() -> authorizer.authorizeRead(peerName, digest, response -> {
                boolean authorized = !response.getUnavailable();
                if (authorized) {
                    recordUse(response.getModelDigest().isEmpty() ? digest : response.getModelDigest(), digest);
                }
                serverLoop.execute(() -> onDecision.accept(authorized));
            }));
        }

        @Override
        public long getAuthorizationMillis() {
            return AUTHORIZATION_MILLIS;
        }

        @Override
        public void onMiss(String digest) {
            fetches.computeIfAbsent(digest, Fetch::new);
        }

        @Override
        public boolean isFetching(String digest) {
            Fetch fetch = fetches.get(digest);
            return fetch != null && eventLoop.getTimeMillis() - fetch.progressMillis < PROGRESS_TIMEOUT_MILLIS;
        }

        @Override
        public OptionalLong findFetchSize(String digest) {
            Fetch fetch = fetches.get(digest);
            return fetch != null && isFetching(digest) ? fetch.sizeBytes : OptionalLong.empty();
        }
    }

    private final class Fetch implements ModelDownloader.Listener {
        private final String digest;
        private Cancellable download = () -> {};
        private volatile OptionalLong sizeBytes = OptionalLong.empty();
        private volatile long progressMillis = eventLoop.getTimeMillis();

        Fetch(String digest) {
            this.digest = digest;
            eventLoop.execute(this::startDownload);
        }

        private void startDownload() {
            download = source.fetchModel(
                    ModelManifest.newBuilder()
                            .setDigest(digest)
                            .setSizeBytes(Long.MAX_VALUE)
                            .build(),
                    this);
        }

        @Override
        public void onProgress(long receivedBytes, long sizeBytes) {
            this.sizeBytes = OptionalLong.of(sizeBytes);
            progressMillis = eventLoop.getTimeMillis();
        }

        @Override
        public void onStored() {
            fetches.remove(digest);
            LOG.info("Cached model {}", digest);
        }
    }
}
