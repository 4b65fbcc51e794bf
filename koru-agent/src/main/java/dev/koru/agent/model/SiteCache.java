package dev.koru.agent.model;

import dev.koru.protocol.wire.ClusterAddresses;
import dev.koru.protocol.wire.ModelChunkRequest;
import dev.koru.runtime.Disk;
import dev.koru.runtime.EventLoop;
import dev.koru.transfer.CacheFiller;
import dev.koru.transfer.FileRequest;
import dev.koru.transfer.ForegroundActivity;
import dev.koru.transfer.ModelDownloader;
import dev.koru.transfer.ModelServer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Downloads each file once for all robots of a site. Robots verify what they receive, so the cache needs no trust. They
 * wait while it makes progress, and otherwise go to a gateway. It runs on the event loop of its context, and its servers
 * on theirs.
 */
public final class SiteCache {
    private static final Logger LOG = LoggerFactory.getLogger(SiteCache.class);
    private static final long AUTHORIZATION_MILLIS = 5000;
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration SAVE_PERIOD = Duration.ofSeconds(30);

    /** The digests of the stored files, the least recently requested first. */
    private static final String INDEX_FILE_NAME = "index";

    private final EventLoop eventLoop;
    private final Disk disk;
    private final CacheSpace space;
    private final CacheFiller filler;
    private final ModelDownloader downloader;
    private final ReadAuthorizer authorizer;
    private final ForegroundActivity activity = new ForegroundActivity();
    private final LongAdder servedBytes = new LongAdder();

    /** Confined to the worker. */
    private List<String> savedOrder;

    /**
     * Reads its index from {@code disk}, and therefore blocks.
     *
     * @param capacityBytes by default half of the disk space that is available to the cache
     * @param onAddresses receives each new list of the cluster's addresses
     */
    public SiteCache(
            ModelDownloader.Context context,
            Disk disk,
            OptionalLong capacityBytes,
            Consumer<ClusterAddresses> onAddresses)
            throws IOException {
        this.disk = disk;
        eventLoop = context.eventLoop();
        savedOrder = List.of(new String(disk.readFile(INDEX_FILE_NAME).orElse(new byte[0]), StandardCharsets.US_ASCII)
                .split("\\s+", -1));
        space = new CacheSpace(context.store(), eventLoop, capacityBytes, savedOrder);
        downloader = new ModelDownloader(context, space);
        filler = new CacheFiller(downloader, eventLoop, STALL_TIMEOUT);
        authorizer = new ReadAuthorizer(context, onAddresses);
        eventLoop.execute(authorizer::queryAddresses);
        eventLoop.scheduleRepeating(SAVE_PERIOD, () -> context.worker().execute(this::saveIndex));
    }

    /** Returns the policy of a {@link ModelServer} that runs on {@code serverLoop}. */
    public ModelServer.Policy createPolicy(EventLoop serverLoop) {
        return new ServerPolicy(serverLoop);
    }

    /** Call it on the event loop. */
    public CacheStatus getStatus() {
        CacheSpace.Usage usage = space.getUsage();
        return new CacheStatus(
                authorizer.isConnected(),
                usage.fileCount(),
                usage.sizeBytes(),
                usage.capacityBytes(),
                filler.countFetches(),
                downloader.getReceivedBytes(),
                servedBytes.sum(),
                usage.evictedBytes(),
                filler.findFailure().orElse(null));
    }

    private void saveIndex() {
        List<String> order = space.listDigests();
        try {
            if (!order.equals(savedOrder)) {
                disk.replaceFile(INDEX_FILE_NAME, String.join("\n", order).getBytes(StandardCharsets.US_ASCII));
                savedOrder = order;
            }
        } catch (IOException e) {
            LOG.warn("Cannot save the index of the cache: {}", e.toString());
        }
    }

    private final class ServerPolicy implements ModelServer.Policy {
        private final EventLoop serverLoop;

        ServerPolicy(EventLoop serverLoop) {
            this.serverLoop = serverLoop;
        }

        @Override
        public void authorizeRead(String peerName, String digest, Consumer<Boolean> onDecision) {
            eventLoop.execute(() -> authorizer.authorizeRead(
                    peerName,
                    digest,
                    response -> serverLoop.execute(() -> onDecision.accept(!response.getUnavailable()))));
        }

        @Override
        public long getAuthorizationMillis() {
            return AUTHORIZATION_MILLIS;
        }

        @Override
        public boolean defersBackground(String peerName) {
            return activity.isActive(serverLoop.getTimeMillis());
        }

        @Override
        public void onChunkSent(String peerName, ModelChunkRequest request, int byteCount) {
            activity.recordChunk(request, serverLoop.getTimeMillis());
            space.recordRequest(request.getDigest());
            space.recordRequest(request.getBaseDigest());
            servedBytes.add(byteCount);
        }

        @Override
        public void onMiss(ModelChunkRequest request) {
            space.recordRequest(request.getDigest());
            space.recordRequest(request.getBaseDigest());
            filler.fetchFile(
                    new FileRequest(request.getDigest(), FileRequest.UNKNOWN_SIZE, "", request.getBaseDigest()),
                    request.getBackground());
        }

        @Override
        public Optional<ModelServer.PendingFile> findPendingFile(String digest) {
            return filler.findPendingFile(digest);
        }
    }
}
