package dev.koru.transfer;

import com.google.protobuf.ByteString;
import dev.koru.protocol.wire.ModelChunk;
import dev.koru.protocol.wire.ModelChunkRequest;
import dev.koru.runtime.BlockingCall;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.NodeAddress;
import dev.koru.runtime.PeerKind;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One download. It has a connection with pipelined requests, or waits for the disk or a retry delay. */
final class ModelDownload {
    private static final Logger LOG = LoggerFactory.getLogger(ModelDownload.class);
    private static final long RESPONSE_TIMEOUT_MILLIS = 30_000;
    private static final long MAX_IDLE_CONNECTION_MILLIS = 5000;
    private static final long MIN_BACKOFF_MILLIS = 50;
    private static final long MAX_BACKOFF_MILLIS = 10_000;
    private static final long MIN_REJECTION_BACKOFF_MILLIS = 1000;
    private static final long MAX_REJECTION_BACKOFF_MILLIS = 600_000;

    private final ModelDownloader.Context context;
    private final ServerRanking ranking;
    private final Set<NodeAddress> stalledServers;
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
    private boolean finished;

    ModelDownload(
            ModelDownloader.Context context,
            ServerRanking ranking,
            String digest,
            long maxSizeBytes,
            ModelDownloader.Listener listener,
            Runnable onFinished) {
        this.context = context;
        this.ranking = ranking;
        stalledServers = ranking.listStalledServers();
        this.digest = digest;
        this.maxSizeBytes = maxSizeBytes;
        this.listener = listener;
        this.onFinished = onFinished;
        resumeTimer = new DeadlineTimer(context.eventLoop(), this::resume);
        responseTimer = new DeadlineTimer(
                context.eventLoop(), () -> tryNextServer("no response in " + RESPONSE_TIMEOUT_MILLIS + " ms"));
    }

    /** The worker runs tasks in order, so the offset includes every chunk of an earlier connection. */
    void resume() {
        if (session != null) {
            session.restartRequests();
            return;
        }
        BlockingCall.submit(
                context.worker(),
                context.eventLoop(),
                () -> context.store().verifyModel(digest)
                        ? OptionalLong.empty()
                        : OptionalLong.of(context.store().appendToDownload(digest, ByteString.EMPTY)),
                this::continueAtOffset,
                this::onStoreFailure);
    }

    void finish() {
        finished = true;
        resumeTimer.cancel();
        closeSession();
        onFinished.run();
    }

    /** {@code offset} is empty if the model is stored. */
    private void continueAtOffset(OptionalLong offset) {
        if (finished) {
            return;
        }
        if (offset.isEmpty()) {
            finish();
            listener.onStored();
            return;
        }
        responseTimer.setDelay(RESPONSE_TIMEOUT_MILLIS);
        List<NodeAddress> servers = listServers();
        if (servers.isEmpty()) {
            tryNextServer("no server is known");
        } else {
            session = new Session(servers.get(Math.floorMod(serverIndex, servers.size())), offset.getAsLong());
        }
    }

    /**
     * A gateway refuses the first requests for a file that it is still fetching, which is no reason to try a stalled server. A
     * controller's refusal is, because only one controller has a new upload.
     */
    private List<NodeAddress> listServers() {
        List<NodeAddress> servers = context.servers().get();
        List<NodeAddress> responsiveServers = servers.stream()
                .filter(server -> !stalledServers.contains(server))
                .toList();
        if (context.service().port().getClientKind() != PeerKind.ROBOT) {
            return Stream.concat(responsiveServers.stream(), servers.stream().filter(stalledServers::contains))
                    .toList();
        }
        return responsiveServers.isEmpty() || backoffMillis >= MAX_BACKOFF_MILLIS ? servers : responsiveServers;
    }

    private void onStoreFailure(IOException cause) {
        if (finished) {
            return;
        }
        LOG.warn("Cannot store model {}: {}", digest, cause.getMessage());
        if (cause instanceof DigestMismatchException) {
            rejectContent(String.valueOf(cause.getMessage()));
        } else {
            backoffMillis = MAX_BACKOFF_MILLIS;
            tryNextServer("cannot store the file: " + cause.getMessage());
        }
    }

    private void rejectContent(String cause) {
        backoffMillis = rejectionBackoffMillis;
        rejectionBackoffMillis = Math.min(2 * rejectionBackoffMillis, MAX_REJECTION_BACKOFF_MILLIS);
        tryNextServer(cause);
        listener.onRejected();
    }

    private void tryNextServer(String cause) {
        String source = session == null
                ? ""
                : " (server " + session.server.host() + ":"
                        + session.server.getPort(context.service().port()) + ")";
        if (session != null) {
            ranking.recordFailure(session.server, session.progressMillis);
        }
        closeSession();
        serverIndex++;
        scheduleResume(backoffMillis);
        backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
        listener.onAttemptFailed(cause + source);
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
        private final NodeAddress server;
        private final Connection<ModelChunkRequest> connection;
        private DownloadWindow window = new DownloadWindow();
        private long sizeBytes = Long.MAX_VALUE;
        private long progressMillis = context.eventLoop().getTimeMillis();
        private long requestedOffset;
        private long receivedOffset;
        private int maxRequestCount = 1;
        private int unansweredCount;

        /** Confined to the worker. The chunks after a failed write would leave a hole. */
        private boolean writeFailed;

        Session(NodeAddress server, long offset) {
            this.server = server;
            receivedOffset = offset;
            connection = context.network().connect(context.service(), server, context.eventLoop(), this);
        }

        void restartRequests() {
            window = new DownloadWindow();
            requestedOffset = receivedOffset;
            maxRequestCount = 1;
            sendRequests();
        }

        private void sendRequests() {
            while (requestedOffset < sizeBytes) {
                int chunkBytes = window.tryAddRequest(
                        maxRequestCount, context.eventLoop().getTimeMillis());
                if (chunkBytes == 0) {
                    return;
                }
                connection.send(ModelChunkRequest.newBuilder()
                        .setDigest(digest)
                        .setOffset(requestedOffset)
                        .setMaxBytes(chunkBytes)
                        .build());
                requestedOffset += chunkBytes;
                unansweredCount++;
                responseTimer.setDelay(RESPONSE_TIMEOUT_MILLIS);
            }
        }

        @Override
        public void onOpen() {
            restartRequests();
        }

        @Override
        public void onMessage(ModelChunk chunk) {
            if (session != this || unansweredCount == 0) {
                return;
            }
            unansweredCount--;
            responseTimer.setDelay(RESPONSE_TIMEOUT_MILLIS);
            if (unansweredCount == 0) {
                responseTimer.cancel();
            }
            if (chunk.getRetryAfterMillis() > 0) {
                if (chunk.getRetryAfterMillis() > MAX_IDLE_CONNECTION_MILLIS || maxRequestCount > 1) {
                    closeSession();
                }
                scheduleResume(Math.min(chunk.getRetryAfterMillis(), MAX_BACKOFF_MILLIS));
            } else if (!chunk.hasSizeBytes()
                    || chunk.getOffset() != receivedOffset
                    || !chunk.getDigest().equals(digest)) {
                tryNextServer("the server does not have the model, or refuses this client");
            } else if (Long.compareUnsigned(chunk.getSizeBytes(), maxSizeBytes) > 0) {
                LOG.warn("Model {} has size_bytes {}, expected at most {}", digest, chunk.getSizeBytes(), maxSizeBytes);
                rejectContent("the file is larger than its manifest states");
            } else {
                acceptChunk(chunk);
            }
        }

        private void acceptChunk(ModelChunk chunk) {
            backoffMillis = MIN_BACKOFF_MILLIS;
            progressMillis = context.eventLoop().getTimeMillis();
            maxRequestCount = Math.max(1, chunk.getMaxRequestCount());
            sizeBytes = chunk.getData().isEmpty() ? receivedOffset : chunk.getSizeBytes();
            receivedOffset += chunk.getData().size();
            if (unansweredCount == 0) {
                requestedOffset = receivedOffset;
            }
            boolean last = receivedOffset >= sizeBytes;
            BlockingCall.submit(
                    context.worker(),
                    context.eventLoop(),
                    () -> storeChunk(chunk, last),
                    complete -> onChunkStored(complete, chunk),
                    cause -> {
                        if (session == this) {
                            onStoreFailure(cause);
                        }
                    });
        }

        /** Returns true if the model is complete. */
        private boolean storeChunk(ModelChunk chunk, boolean last) throws IOException {
            if (writeFailed) {
                return false;
            }
            writeFailed = true;
            context.store().checkFreeSpace(chunk.getSizeBytes() - chunk.getOffset());
            context.store().appendToDownload(digest, chunk.getData());
            writeFailed = false;
            if (last) {
                context.store().commitDownload(digest);
            }
            return last;
        }

        private void onChunkStored(boolean complete, ModelChunk chunk) {
            if (complete) {
                continueAtOffset(OptionalLong.empty());
            } else if (session == this) {
                window.completeRequest(context.eventLoop().getTimeMillis(), chunk.getDelayMillis());
                sendRequests();
                // A chunk that the disk refuses is no progress.
                listener.onProgress(chunk.getOffset() + chunk.getData().size(), sizeBytes);
            }
        }

        @Override
        public void onClose(String reason) {
            if (session == this && receivedOffset < sizeBytes) {
                tryNextServer(reason);
            }
        }
    }
}
