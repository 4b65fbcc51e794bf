package dev.koru.transfer;

import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.ModelChunk;
import dev.koru.protocol.wire.ModelChunkRequest;
import dev.koru.runtime.BlockingCall;
import dev.koru.runtime.Cancellable;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.Network;
import dev.koru.runtime.PeerKind;
import dev.koru.runtime.Service;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the models of a store. It runs on one event loop and reads on a worker. At most 64 chunks are in memory;
 * connections with further requests take turns. Above 2,000 connections, new clients are told to retry.
 * A robot's ninth connection closes its oldest one.
 */
public final class ModelServer {
    private static final Logger LOG = LoggerFactory.getLogger(ModelServer.class);
    private static final int MAX_ACTIVE_REQUESTS = 64;
    private static final int MAX_CONNECTIONS = 2000;
    /** A site cache downloads this many models at a time. */
    private static final int MAX_CONNECTIONS_PER_ROBOT = 8;

    private static final int OVERLOAD_RETRY_MILLIS = 10_000;
    private static final int MAX_REQUESTS_PER_CONNECTION = 32;
    private static final int THROTTLE_MILLIS = 100;
    private static final int RETRY_MILLIS = 500;
    private static final Duration SEND_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);

    /** Decides who may read what. Called on the server's event loop. */
    public interface Policy {
        default boolean isAuthorized(String peerName, String digest) {
            return true;
        }

        /** Passes the decision to {@code onDecision}, now or in a later task. */
        default void authorizeRead(String peerName, String digest, Consumer<Boolean> onDecision) {
            onDecision.accept(isAuthorized(peerName, digest));
        }

        /** Adds what a site cache needs to the answer to its question about a reader. */
        default void describeCluster(String peerName, ModelChunkRequest request, ModelChunk.Builder response) {}

        /** Returns how long a connection may keep reading a model after a positive decision. */
        default long getAuthorizationMillis() {
            return 0;
        }

        /** Returns false to make the peer retry later. {@code byteCount} is at most {@link ModelStore#CHUNK_BYTES}. */
        default boolean tryAcquireBandwidth(String peerName, int byteCount) {
            return true;
        }

        /** Runs for each authorized request for an absent or unreadable model. A cache starts its download here. */
        default void onMiss(String digest) {}

        /** Returns true to make clients wait for an absent model instead of trying another server. */
        default boolean isFetching(String digest) {
            return false;
        }

        /** Returns the size of a model that is being fetched, to pass its chunks on as they arrive. */
        default OptionalLong findFetchSize(String digest) {
            return OptionalLong.empty();
        }
    }

    private record QueuedRequest(ModelChunkRequest request, long arrivalMillis) {}

    private final ModelStore store;
    private final EventLoop eventLoop;
    private final Executor worker;
    private final Policy policy;
    private final Queue<Session> waitingSessions = new ArrayDeque<>();
    private final Map<String, Queue<Session>> sessionsByPeer = new HashMap<>();
    private int activeRequestCount;
    private int connectionCount;

    public ModelServer(ModelStore store, EventLoop eventLoop, Executor worker, Policy policy) {
        this.store = store;
        this.eventLoop = eventLoop;
        this.worker = worker;
        this.policy = policy;
    }

    /** Starts serving one of {@link ModelServices}. Any thread may call it. */
    public Cancellable listen(Network network, Service<ModelChunkRequest, ModelChunk> service) {
        return listen(network, service, List.of(this));
    }

    /** Distributes the connections over {@code servers}, which have different event loops and apply their limits separately. */
    public static Cancellable listen(
            Network network, Service<ModelChunkRequest, ModelChunk> service, List<ModelServer> servers) {
        int maxPeerConnections =
                service.port().getClientKind() == PeerKind.ROBOT ? MAX_CONNECTIONS_PER_ROBOT : MAX_CONNECTIONS;
        List<EventLoop> eventLoops =
                servers.stream().map(server -> server.eventLoop).toList();
        return network.listen(
                service,
                eventLoops,
                connection -> servers.get(eventLoops.indexOf(connection.getEventLoop()))
                        .openSession(connection, maxPeerConnections));
    }

    private Session openSession(Connection<ModelChunk> connection, int maxPeerConnections) {
        Queue<Session> peerSessions =
                sessionsByPeer.computeIfAbsent(connection.getPeerName(), name -> new ArrayDeque<>());
        if (peerSessions.size() == maxPeerConnections) {
            peerSessions.remove().connection.close();
        }
        Session session = new Session(connection);
        peerSessions.add(session);
        return session;
    }

    private void finishActiveRequest() {
        activeRequestCount--;
        serveWaitingSessions();
    }

    private void serveWaitingSessions() {
        while (activeRequestCount < MAX_ACTIVE_REQUESTS && !waitingSessions.isEmpty()) {
            activeRequestCount++;
            waitingSessions.remove().serveRequest();
        }
    }

    private final class Session implements ConnectionListener<ModelChunkRequest> {
        private final Connection<ModelChunk> connection;
        private final DeadlineTimer closeTimer;
        private final boolean admitted = connectionCount < MAX_CONNECTIONS;
        private ModelChunkRequest request = ModelChunkRequest.getDefaultInstance();
        private final Queue<QueuedRequest> queuedRequests = new ArrayDeque<>();
        private long arrivalMillis;
        private String authorizedDigest = "";
        private long authorizationExpiryMillis;
        private boolean answering;
        private boolean sending;

        Session(Connection<ModelChunk> connection) {
            this.connection = connection;
            closeTimer = new DeadlineTimer(eventLoop, connection::close);
            closeTimer.setDelay(IDLE_TIMEOUT.toMillis());
            connectionCount += admitted ? 1 : 0;
        }

        @Override
        public void onMessage(ModelChunkRequest message) {
            if (queuedRequests.size() == MAX_REQUESTS_PER_CONNECTION
                    || message.getOffset() < 0
                    || Integer.compareUnsigned(message.getMaxBytes(), ModelStore.CHUNK_BYTES) > 0
                    || !ModelDigests.isValid(message.getDigest())) {
                connection.close();
                return;
            }
            queuedRequests.add(new QueuedRequest(message, eventLoop.getTimeMillis()));
            startNextRequest();
        }

        private void startNextRequest() {
            if (answering || queuedRequests.isEmpty() || !connection.isWritable()) {
                return;
            }
            answering = true;
            arrivalMillis = queuedRequests.element().arrivalMillis();
            request = queuedRequests.remove().request();
            closeTimer.setDelay(IDLE_TIMEOUT.toMillis());
            if (!admitted) {
                answerRequest(createResponse().setRetryAfterMillis(OVERLOAD_RETRY_MILLIS));
            } else if (request.getDigest().equals(authorizedDigest)
                    && eventLoop.getTimeMillis() < authorizationExpiryMillis) {
                onAuthorization(true);
            } else {
                policy.authorizeRead(connection.getPeerName(), request.getDigest(), authorized -> {
                    authorizedDigest = authorized ? request.getDigest() : "";
                    authorizationExpiryMillis = eventLoop.getTimeMillis() + policy.getAuthorizationMillis();
                    onAuthorization(authorized);
                });
            }
        }

        private void onAuthorization(boolean authorized) {
            if (!authorized) {
                refuseOrPermitRead(false);
            } else if (request.getReaderName().isEmpty() && !request.hasAddressListId()) {
                enqueueSession();
            } else {
                policy.authorizeRead(request.getReaderName(), request.getDigest(), this::refuseOrPermitRead);
            }
        }

        private void refuseOrPermitRead(boolean readable) {
            ModelChunk.Builder response = createResponse().setUnavailable(!readable);
            policy.describeCluster(connection.getPeerName(), request, response);
            answerRequest(response);
        }

        private void enqueueSession() {
            if (connection.isOpen()) {
                waitingSessions.add(this);
                serveWaitingSessions();
            }
        }

        /** Answers a request that never became active. */
        private void answerRequest(ModelChunk.Builder response) {
            connection.send(response.build());
            answering = false;
            startNextRequest();
        }

        void serveRequest() {
            String digest = request.getDigest();
            BlockingCall.submit(worker, eventLoop, () -> store.findSize(digest), this::serveChunk, this::onReadFailure);
        }

        private void serveChunk(OptionalLong sizeBytes) {
            String digest = request.getDigest();
            long offset = request.getOffset();
            int maxBytes = request.getMaxBytes() == 0 ? ModelStore.CHUNK_BYTES : request.getMaxBytes();
            OptionalLong fetchSize = policy.findFetchSize(digest);
            if (sizeBytes.isEmpty() && fetchSize.isPresent() && request.getMaxBytes() > 0) {
                servePartialChunk(digest, offset, fetchSize.getAsLong());
            } else if (sizeBytes.isEmpty()) {
                policy.onMiss(digest);
                sendResponse(
                        policy.isFetching(digest)
                                ? createResponse().setRetryAfterMillis(RETRY_MILLIS)
                                : createResponse().setUnavailable(true));
            } else if (policy.tryAcquireBandwidth(
                    connection.getPeerName(), ModelStore.getChunkSize(sizeBytes.getAsLong(), offset, maxBytes))) {
                BlockingCall.submit(
                        worker,
                        eventLoop,
                        () -> store.readChunk(digest, offset, maxBytes),
                        data -> sendResponse(createResponse()
                                .setSizeBytes(sizeBytes.getAsLong())
                                .setData(data)),
                        this::onReadFailure);
            } else if (request.getMaxBytes() == 0) {
                sendResponse(createResponse().setRetryAfterMillis(RETRY_MILLIS));
            } else {
                postponeRequest();
            }
        }

        private void servePartialChunk(String digest, long offset, long sizeBytes) {
            int byteCount = ModelStore.getChunkSize(sizeBytes, offset, request.getMaxBytes());
            BlockingCall.submit(
                    worker,
                    eventLoop,
                    () -> store.readDownload(digest, offset, byteCount),
                    data -> {
                        if (data.isEmpty()) {
                            postponeRequest();
                        } else {
                            sendResponse(
                                    createResponse().setSizeBytes(sizeBytes).setData(data));
                        }
                    },
                    this::onReadFailure);
        }

        private void postponeRequest() {
            eventLoop.schedule(Duration.ofMillis(THROTTLE_MILLIS), this::enqueueSession);
            finishActiveRequest();
        }

        private void onReadFailure(IOException cause) {
            LOG.warn("Cannot read model {}: {}", request.getDigest(), cause.toString());
            policy.onMiss(request.getDigest());
            sendResponse(createResponse().setUnavailable(true));
        }

        private ModelChunk.Builder createResponse() {
            return ModelChunk.newBuilder()
                    .setDigest(request.getDigest())
                    .setOffset(request.getOffset())
                    .setMaxRequestCount(MAX_REQUESTS_PER_CONNECTION)
                    .setDelayMillis((int) (eventLoop.getTimeMillis() - arrivalMillis));
        }

        private void sendResponse(ModelChunk.Builder response) {
            sending = true;
            connection.send(response.build());
            if (connection.isOpen() && !connection.isWritable()) {
                closeTimer.setDelay(SEND_TIMEOUT.toMillis());
            } else {
                finishSending();
            }
        }

        private void finishSending() {
            if (sending) {
                sending = false;
                answering = false;
                finishActiveRequest();
                startNextRequest();
            }
        }

        @Override
        public void onWritable() {
            closeTimer.setDelay(IDLE_TIMEOUT.toMillis());
            finishSending();
            startNextRequest();
        }

        @Override
        public void onClose(String reason) {
            connectionCount -= admitted ? 1 : 0;
            closeTimer.cancel();
            waitingSessions.remove(this);
            sessionsByPeer.computeIfPresent(connection.getPeerName(), (name, peerSessions) -> {
                peerSessions.remove(this);
                return peerSessions.isEmpty() ? null : peerSessions;
            });
            finishSending();
        }
    }
}
