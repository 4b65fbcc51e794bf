package dev.koru.transfer;

import dev.koru.runtime.Cancellable;
import dev.koru.runtime.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Downloads the files that a cache's clients miss, once each and in the order of the first requests, and tells the clients
 * whether waiting is worthwhile. It runs on the downloader's event loop, and any thread may call it.
 */
public final class CacheFiller {
    private static final Logger LOG = LoggerFactory.getLogger(CacheFiller.class);

    /** A fetch that no client has requested for this long is cancelled. Its partial file stays. */
    private static final Duration ABANDON_TIMEOUT = Duration.ofSeconds(60);

    private static final long MIN_LOGGED_BYTES = 1 << 20;
    private static final long ARRIVAL_MILLIS = 1000;
    private static final long FOREGROUND_MILLIS = 5000;

    private final ModelDownloader downloader;
    private final EventLoop eventLoop;
    private final long stallTimeoutMillis;
    private final Map<String, Fetch> fetches = new ConcurrentHashMap<>();

    /** The time at which any fetch last made progress. */
    private volatile long progressMillis = Long.MIN_VALUE;

    /** Clients go to another server once a file has failed, or all files have stalled, for {@code stallTimeout}. */
    public CacheFiller(ModelDownloader downloader, EventLoop eventLoop, Duration stallTimeout) {
        this.downloader = downloader;
        this.eventLoop = eventLoop;
        stallTimeoutMillis = stallTimeout.toMillis();
        eventLoop.scheduleRepeating(ABANDON_TIMEOUT, () -> {
            long minRequestMillis = eventLoop.getTimeMillis() - ABANDON_TIMEOUT.toMillis();
            cancelFetches(fetch -> fetch.requestMillis < minRequestMillis);
        });
    }

    /** Starts or continues the fetch of a file. Call it for each request that misses. */
    public void fetchFile(FileRequest request, boolean background) {
        Fetch created = new Fetch(request);
        Fetch fetch = fetches.computeIfAbsent(request.digest(), digest -> created);
        fetch.requestMillis = eventLoop.getTimeMillis();
        if (!background) {
            fetch.foregroundUntilMillis = fetch.requestMillis + FOREGROUND_MILLIS;
        }
        if (fetch.equals(created)) {
            eventLoop.execute(fetch::start);
        }
    }

    public Optional<ModelServer.PendingFile> findPendingFile(String digest) {
        long nowMillis = eventLoop.getTimeMillis();
        return Optional.ofNullable(fetches.get(digest))
                .filter(fetch -> fetch.firstFailureMillis > nowMillis - stallTimeoutMillis
                        && Math.max(progressMillis, fetch.chunkMillis) > nowMillis - stallTimeoutMillis)
                .map(fetch ->
                        new ModelServer.PendingFile(fetch.sizeBytes, fetch.chunkMillis > nowMillis - ARRIVAL_MILLIS));
    }

    public int countFetches() {
        return fetches.size();
    }

    /** Returns why a fetch has failed since its last progress. */
    public Optional<String> findFailure() {
        return fetches.values().stream()
                .filter(fetch -> fetch.firstFailureMillis < Long.MAX_VALUE)
                .min(Comparator.comparingLong(fetch -> fetch.firstFailureMillis))
                .map(fetch -> "file " + fetch.request.digest() + ": " + fetch.lastFailure);
    }

    /** Cancels the fetches of the files that {@code isNeeded} rejects. Call it on the event loop. */
    public void retainFetches(Predicate<String> isNeeded) {
        cancelFetches(fetch -> !isNeeded.test(fetch.request.digest()));
    }

    private void cancelFetches(Predicate<Fetch> filter) {
        for (Fetch fetch : List.copyOf(fetches.values())) {
            if (filter.test(fetch)) {
                fetches.remove(fetch.request.digest());
                fetch.download.cancel();
            }
        }
    }

    private final class Fetch implements ModelDownloader.Listener {
        private final FileRequest request;
        private Cancellable download = () -> {};
        private volatile OptionalLong sizeBytes = OptionalLong.empty();
        private volatile long requestMillis = eventLoop.getTimeMillis();
        private volatile long foregroundUntilMillis = Long.MIN_VALUE;

        /** The time of the last chunk, or of the start. */
        private volatile long chunkMillis = requestMillis;

        /** The time of the first failure since the last progress. */
        private volatile long firstFailureMillis = Long.MAX_VALUE;

        private volatile String lastFailure = "";

        Fetch(FileRequest request) {
            this.request = request;
        }

        void start() {
            if (equals(fetches.get(request.digest()))) {
                download = downloader.startDownload(request, this);
            }
        }

        @Override
        public void onStored() {
            onQueued();
            fetches.remove(request.digest());
            // A release can have thousands of small files.
            if (fetches.isEmpty() || sizeBytes.orElse(0) >= MIN_LOGGED_BYTES) {
                LOG.info("Cached model file {}", request.digest());
            }
        }

        @Override
        public void onProgress(long receivedBytes, long fileSizeBytes) {
            onQueued();
            sizeBytes = OptionalLong.of(fileSizeBytes);
            chunkMillis = eventLoop.getTimeMillis();
        }

        @Override
        public void onQueued() {
            firstFailureMillis = Long.MAX_VALUE;
            progressMillis = eventLoop.getTimeMillis();
        }

        @Override
        public void onAttemptFailed(String cause) {
            lastFailure = cause;
            firstFailureMillis = Math.min(firstFailureMillis, eventLoop.getTimeMillis());
        }

        @Override
        public boolean needsDurableName() {
            return false;
        }

        @Override
        public boolean isBackground() {
            return eventLoop.getTimeMillis() >= foregroundUntilMillis;
        }
    }
}
