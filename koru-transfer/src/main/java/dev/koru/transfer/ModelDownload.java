package dev.koru.transfer;

import com.google.protobuf.ByteString;
import dev.koru.protocol.wire.ModelChunk;
import dev.koru.protocol.wire.ModelChunkRequest;
import dev.koru.runtime.BlockingCall;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.NodeAddress;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One download. At any time it waits for exactly one of a disk operation, a response and a retry delay. */
final class ModelDownload {
    private static final Logger LOG = LoggerFactory.getLogger(ModelDownload.class);
    private static final long RESPONSE_TIMEOUT_MILLIS = 30_000;
    private static final long MAX_IDLE_CONNECTION_MILLIS = 5000;
    private static final long MIN_BACKOFF_MILLIS = 50;
    private static final long MAX_BACKOFF_MILLIS = 10_000;
    private static final long MIN_REJECTION_BACKOFF_MILLIS = 1000;
    private static final long MAX_REJECTION_BACKOFF_MILLIS = 600_000;

    private final ModelDownloader.Context context;
    private final String digest;
    private final long maxSizeBytes;
    private final ModelDownloader.Listener listener;
    private final Runnable onFinished;
    private final DeadlineTimer resumeTimer;
    private final DeadlineTimer responseTimer;
    private @Nullable Session session;
    private long backoffMillis = MIN_BACKOFF_MILLIS;
    private long rejectionBackoffMillis = MIN_REJECTION_BACKOFF_MILLIS;
    private int serverIndex;
    private long offset;
    private boolean finished;

    ModelDownload(
            ModelDownloader.Context context,
            String digest,
            long maxSizeBytes,
            ModelDownloader.Listener listener,
            Runnable onFinished) {
        this.context = context;
        this.digest = digest;
        this.maxSizeBytes = maxSizeBytes;
        this.listener = listener;
        this.onFinished = onFinished;
        resumeTimer = new DeadlineTimer(context.eventLoop(), this::resume);
        responseTimer = new DeadlineTimer(context.eventLoop(), this::tryNextServer);
    }

    void resume() {
        runOnWorker(() -> context.store().verifyModel(digest)
                ? OptionalLong.empty()
                : OptionalLong.of(context.store().appendToDownload(digest, ByteString.EMPTY)));
    }

    void finish() {
        finished = true;
        resumeTimer.cancel();
        closeSession();
        onFinished.run();
    }

    /** {@code step} returns the next offset to request, or empty if the model is stored. */
    private void runOnWorker(BlockingCall<OptionalLong> step) {
        BlockingCall.submit(context.worker(), context.eventLoop(), step, this::onProgress, this::onStoreFailure);
    }

    private void onProgress(OptionalLong nextOffset) {
        if (finished) {
            return;
        }
        if (nextOffset.isEmpty()) {
            finish();
            listener.onStored();
            return;
        }
        offset = nextOffset.getAsLong();
        responseTimer.setDelay(RESPONSE_TIMEOUT_MILLIS);
        if (session != null) {
            session.sendRequest();
            return;
        }
        List<NodeAddress> servers = context.servers().get();
        if (servers.isEmpty()) {
            tryNextServer();
        } else {
            session = new Session(servers.get(Math.floorMod(serverIndex, servers.size())));
        }
    }

    private void onStoreFailure(IOException cause) {
        if (finished) {
            return;
        }
        LOG.warn("Cannot store model {}: {}", digest, cause.getMessage());
        if (cause instanceof DigestMismatchException) {
            rejectContent();
        } else {
            backoffMillis = MAX_BACKOFF_MILLIS;
            tryNextServer();
        }
    }

    private void onChunk(ModelChunk chunk) {
        responseTimer.cancel();
        if (chunk.getRetryAfterMillis() > 0) {
            if (chunk.getRetryAfterMillis() > MAX_IDLE_CONNECTION_MILLIS) {
                closeSession();
            }
            scheduleResume(Math.min(chunk.getRetryAfterMillis(), MAX_BACKOFF_MILLIS));
        } else if (!chunk.hasSizeBytes()
                || chunk.getOffset() != offset
                || !chunk.getDigest().equals(digest)) {
            tryNextServer();
        } else if (Long.compareUnsigned(chunk.getSizeBytes(), maxSizeBytes) > 0) {
            LOG.warn("Model {} has size_bytes {}, expected at most {}", digest, chunk.getSizeBytes(), maxSizeBytes);
            rejectContent();
        } else {
            backoffMillis = MIN_BACKOFF_MILLIS;
            runOnWorker(() -> storeChunk(chunk));
            listener.onProgress();
        }
    }

    private OptionalLong storeChunk(ModelChunk chunk) throws IOException {
        context.store().checkFreeSpace(chunk.getSizeBytes() - chunk.getOffset());
        long nextOffset = context.store().appendToDownload(digest, chunk.getData());
        if (nextOffset < chunk.getSizeBytes() && !chunk.getData().isEmpty()) {
            return OptionalLong.of(nextOffset);
        }
        context.store().commitDownload(digest);
        return OptionalLong.empty();
    }

    private void rejectContent() {
        backoffMillis = rejectionBackoffMillis;
        rejectionBackoffMillis = Math.min(2 * rejectionBackoffMillis, MAX_REJECTION_BACKOFF_MILLIS);
        tryNextServer();
        listener.onRejected();
    }

    private void tryNextServer() {
        closeSession();
        serverIndex++;
        scheduleResume(backoffMillis);
        backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
    }

    private void scheduleResume(long minDelayMillis) {
        resumeTimer.setDelay(minDelayMillis + context.random().nextLong(minDelayMillis));
    }

    private void closeSession() {
        responseTimer.cancel();
        if (session != null) {
            session.connection.close();
            session = null;
        }
    }

    private final class Session implements ConnectionListener<ModelChunk> {
        private final Connection<ModelChunkRequest> connection;

        Session(NodeAddress server) {
            connection = context.network().connect(context.service(), server, context.eventLoop(), this);
        }

        void sendRequest() {
            connection.send(ModelChunkRequest.newBuilder()
                    .setDigest(digest)
                    .setOffset(offset)
                    .build());
        }

        @Override
        public void onOpen() {
            sendRequest();
        }

        @Override
        public void onMessage(ModelChunk chunk) {
            if (session == this && responseTimer.isPending()) {
                onChunk(chunk);
            }
        }

        @Override
        public void onClose(String reason) {
            if (session == this) {
                session = null;
                if (responseTimer.isPending()) {
                    tryNextServer();
                }
            }
        }
    }
}
