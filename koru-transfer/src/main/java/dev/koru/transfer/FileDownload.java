package dev.koru.transfer;

import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.FileEncoding;
import dev.koru.runtime.BlockingCall;
import dev.koru.runtime.Cancellable;
import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.NodeAddress;
import dev.koru.runtime.PeerKind;
import dev.koru.transfer.codec.BlockCodec;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The download of one file. It has a transfer on the connection to one server, or waits for the disk or a retry delay. */
final class FileDownload {
    private static final Logger LOG = LoggerFactory.getLogger(FileDownload.class);
    private static final long MIN_BACKOFF_MILLIS = 50;
    private static final long MAX_BACKOFF_MILLIS = 10_000;
    private static final long MIN_REJECTION_BACKOFF_MILLIS = 1000;
    private static final long MAX_REJECTION_BACKOFF_MILLIS = 600_000;
    private static final long PAUSE_CHECK_MILLIS = 1000;
    private static final long MIN_RETURN_DELAY_MILLIS = 2000;
    private static final long MAX_RETURN_DELAY_MILLIS = 60_000;
    private static final Duration SPACE_RETRY_DELAY = Duration.ofSeconds(1);

    private final ModelDownloader.Context context;
    private final ServerConnections connections;
    private Set<NodeAddress> stalledServers;
    private final FileRequest request;
    private final long sequence;
    private final List<ModelDownloader.Listener> listeners = new ArrayList<>(1);
    private final Runnable onFinished;
    private final DeadlineTimer resumeTimer;
    private DownloadConnection.@Nullable Transfer transfer;
    private long backoffMillis = MIN_BACKOFF_MILLIS;
    private long rejectionBackoffMillis = MIN_REJECTION_BACKOFF_MILLIS;
    private String baseDigest;
    private long returnDelayMillis = MIN_RETURN_DELAY_MILLIS;

    /** When to try the site cache again. */
    private long returnMillis = Long.MIN_VALUE;

    private int serverIndex;
    private boolean finished;

    FileDownload(
            ModelDownloader.Context context,
            ServerConnections connections,
            FileRequest request,
            long sequence,
            Runnable onFinished) {
        this.context = context;
        this.connections = connections;
        stalledServers = connections.listStalledServers();
        this.request = request;
        baseDigest = request.baseDigest();
        this.sequence = sequence;
        this.onFinished = onFinished;
        resumeTimer = new DeadlineTimer(context.eventLoop(), this::resume);
    }

    FileRequest getRequest() {
        return request;
    }

    /** Returns the position among the downloader's requests. */
    long getSequence() {
        return sequence;
    }

    boolean isBackground() {
        return listeners.stream().allMatch(ModelDownloader.Listener::isBackground);
    }

    long getLinkQueueMillis() {
        return listeners.isEmpty() ? 0 : listeners.get(0).getLinkQueueMillis();
    }

    Cancellable addListener(ModelDownloader.Listener listener) {
        listeners.add(listener);
        return () -> {
            if (listeners.remove(listener) && listeners.isEmpty()) {
                finish();
            }
        };
    }

    /** The worker runs tasks in order, so the offset includes every chunk of an earlier transfer. */
    void resume() {
        closeTransfer();
        String preferredBase = baseDigest;
        BlockingCall.submit(
                context.worker(),
                context.eventLoop(),
                () -> findStart(preferredBase),
                start -> start.ifPresentOrElse(this::startTransfer, this::onStored),
                this::onStoreFailure);
    }

    /** A chunk could not be decoded. With a base, the fault is more likely there than on the server. */
    void onDecodingFailure(String usedBaseDigest, String cause) {
        if (usedBaseDigest.isEmpty()) {
            rejectContent(cause);
        } else {
            LOG.warn(
                    "The base {} of file {} is missing or damaged, so the rest is downloaded without a delta: {}",
                    usedBaseDigest,
                    request.digest(),
                    cause);
            baseDigest = "";
            resume();
        }
    }

    void onStored() {
        closeTransfer();
        if (listeners.stream().anyMatch(ModelDownloader.Listener::needsDurableName)) {
            BlockingCall<Boolean> sync = () -> {
                context.store().syncNames();
                return true;
            };
            BlockingCall.submit(
                    context.worker(), context.eventLoop(), sync, synced -> complete(), this::onStoreFailure);
        } else {
            complete();
        }
    }

    private void complete() {
        if (!finished) {
            finish();
            notifyListeners(ModelDownloader.Listener::onStored);
        }
    }

    void onProgress(long receivedBytes, long sizeBytes) {
        backoffMillis = MIN_BACKOFF_MILLIS;
        notifyListeners(listener -> listener.onProgress(receivedBytes, sizeBytes));
        if (!finished && isPaused()) {
            onPostponed(PAUSE_CHECK_MILLIS, true);
        } else if (transfer != null
                && getTimeMillis() >= returnMillis
                && connections.prefersCache(transfer.getServer())) {
            // Otherwise one restart of a site cache would put every robot's download on the uplink.
            returnDelayMillis = Math.min(2 * returnDelayMillis, MAX_RETURN_DELAY_MILLIS);
            stalledServers = connections.listStalledServers();
            serverIndex = 0;
            returnMillis = getTimeMillis() + returnDelayMillis;
            resume();
        }
    }

    /** Asks the same server again after {@code delayMillis}. */
    void onPostponed(long delayMillis, boolean queued) {
        closeTransfer();
        scheduleResume(Math.min(delayMillis, MAX_BACKOFF_MILLIS));
        if (queued) {
            notifyListeners(ModelDownloader.Listener::onQueued);
        }
    }

    /** Asks the allocator again before it requests more bytes, which would be discarded. */
    void waitForSpace(long sizeBytes) {
        closeTransfer();
        notifyListeners(ModelDownloader.Listener::onQueued);
        context.eventLoop().schedule(SPACE_RETRY_DELAY, () -> {
            if (!finished) {
                BlockingCall.submit(
                        context.worker(),
                        context.eventLoop(),
                        () -> connections.getAllocator().tryAllocateSpace(request.digest(), sizeBytes),
                        allocated -> {
                            if (allocated) {
                                resume();
                            } else {
                                waitForSpace(sizeBytes);
                            }
                        },
                        this::onStoreFailure);
            }
        });
    }

    void onStoreFailure(IOException cause) {
        if (finished) {
            return;
        }
        LOG.warn("Cannot store model file {}: {}", request.digest(), cause.getMessage());
        if (cause instanceof DigestMismatchException) {
            rejectContent(String.valueOf(cause.getMessage()));
        } else {
            // Another server cannot help, and it could be farther away.
            closeTransfer();
            scheduleResume(MAX_BACKOFF_MILLIS);
            notifyListeners(listener -> listener.onAttemptFailed("cannot store the file: " + cause.getMessage()));
        }
    }

    void rejectContent(String cause) {
        returnDelayMillis = MAX_RETURN_DELAY_MILLIS;
        backoffMillis = rejectionBackoffMillis;
        rejectionBackoffMillis = Math.min(2 * rejectionBackoffMillis, MAX_REJECTION_BACKOFF_MILLIS);
        tryNextServer(cause);
        notifyListeners(ModelDownloader.Listener::onRejected);
    }

    void tryNextServer(String cause) {
        String description = transfer == null ? cause : cause + " (server " + transfer.describeServer() + ")";
        if (transfer == null) {
            connections.refreshServers();
        } else {
            connections.recordFailure(transfer.getServer(), transfer.getStallMillis());
        }
        closeTransfer();
        serverIndex++;
        returnMillis = getTimeMillis() + returnDelayMillis;
        scheduleResume(backoffMillis);
        backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
        notifyListeners(listener -> listener.onAttemptFailed(description));
    }

    /** Returns empty if the file is stored. Only a robot's link is slow enough for compression to pay. It blocks. */
    private Optional<DownloadConnection.Start> findStart(String preferredBase) throws IOException {
        ModelStore store = context.store();
        if (store.verifyModel(request.digest())) {
            return Optional.empty();
        }
        boolean decodes = context.service().port().getClientKind() == PeerKind.ROBOT
                && request.maxSizeBytes() >= BlockCodec.MIN_BLOCK_BYTES
                && BlockCodec.isAvailable();
        boolean hasBase = decodes && ModelDigests.isValid(preferredBase) && store.contains(preferredBase);
        return Optional.of(new DownloadConnection.Start(
                store.getDownloadSize(request.digest()),
                decodes ? FileEncoding.FILE_ENCODING_BLOCKS : FileEncoding.FILE_ENCODING_IDENTITY,
                hasBase ? preferredBase : ""));
    }

    private void startTransfer(DownloadConnection.Start start) {
        if (finished) {
            return;
        }
        List<NodeAddress> servers = connections.listServers(stalledServers, backoffMillis >= MAX_BACKOFF_MILLIS);
        if (isPaused()) {
            onPostponed(PAUSE_CHECK_MILLIS, true);
        } else if (servers.isEmpty()) {
            tryNextServer("no server is known");
        } else {
            transfer = connections
                    .getConnection(servers.get(Math.floorMod(serverIndex, servers.size())))
                    .addTransfer(this, start);
        }
    }

    private long getTimeMillis() {
        return context.eventLoop().getTimeMillis();
    }

    private boolean isPaused() {
        return listeners.stream().allMatch(ModelDownloader.Listener::isPaused);
    }

    private void finish() {
        if (!finished) {
            finished = true;
            resumeTimer.cancel();
            closeTransfer();
            onFinished.run();
        }
    }

    /** Skips a listener that an earlier one has cancelled. */
    private void notifyListeners(Consumer<ModelDownloader.Listener> event) {
        for (ModelDownloader.Listener listener : List.copyOf(listeners)) {
            if (listeners.contains(listener)) {
                event.accept(listener);
            }
        }
    }

    private void scheduleResume(long minDelayMillis) {
        resumeTimer.setDelay(minDelayMillis + context.random().nextLong(minDelayMillis));
    }

    private void closeTransfer() {
        if (transfer != null) {
            transfer.close();
            transfer = null;
        }
    }
}
