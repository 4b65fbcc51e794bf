package dev.koru.transfer;

import com.google.protobuf.ByteString;
import dev.koru.protocol.Components;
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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the models of a store. It runs on one event loop and reads on a worker. At most 64 chunks are in memory;
 * connections with further requests take turns. Above 2,000 connections, new clients are told to retry.
 * A robot's connection beyond the limit closes its oldest one.
 */
public final class ModelServer {
    private static final Logger LOG = LoggerFactory.getLogger(ModelServer.class);
    private static final int MAX_ACTIVE_REQUESTS = 64;
    private static final int MAX_CONNECTIONS = 2000;
    /** A site cache of feature level 6 downloads this many models at a time. */

    /** Each component can download its next model and a fallback. */
    private static final int MAX_CONNECTIONS_PER_ROBOT = 2 * Components.MAX_COUNT;

    private static final int OVERLOAD_RETRY_MILLIS = 10_000;
    private static final int MAX_REQUESTS_PER_CONNECTION = 64;
    private static final int THROTTLE_MILLIS = 100;
    private static final int RETRY_MILLIS = 500;
    private static final int BACKGROUND_RETRY_MILLIS = 2000;
    private static final int MIN_POLL_MILLIS = 5;

    /** A request for bytes that are about to arrive is answered within this time. */
    private static final int MAX_HOLD_MILLIS = 5000;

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

        /** Returns how long a connection may keep reading after a positive decision. */
        default long getAuthorizationMillis() {
            return 0;
        }

        /** Returns false to make the peer retry later. {@code byteCount} is at most {@link ModelStore#CHUNK_BYTES}. */
        default boolean tryAcquireBandwidth(String peerName, int byteCount) {
            return true;
        }

        /** Returns true to make a background request wait for the other downloads that share the peer's link. */
        default boolean defersBackground(String peerName) {
            return false;
        }

        /** Runs for each chunk that is sent. */
        default void onChunkSent(String peerName, ModelChunkRequest request, int byteCount) {}

        /**
         * Runs repeatedly while an authorized connection requests an absent or unreadable file, also for its later requests,
         * which are not authorized yet. A cache starts its download here.
         */
        default void onMiss(ModelChunkRequest request) {}

        /** Returns true if the absent base of a delta is a miss too, for which the request waits. */
        default boolean fetchesBases() {
            return false;
        }

        /** Returns empty to send the clients of an absent file to another server. */
        default Optional<PendingFile> findPendingFile(String digest) {
            return Optional.empty();
        }

        /** Answers {@code probe_log_index}, now or in a later task. Empty means {@code unavailable}. */
        default void countMissingBytes(String modelDigest, long logIndex, Consumer<OptionalLong> onResult) {
            onResult.accept(OptionalLong.empty());
        }
    }

    /**
     * A file that the server is obtaining.
     *
     * @param sizeBytes present if its chunks can be passed on as they arrive
     * @param arriving true if more of it is expected within a second or so, and false if it waits behind other files
     */
    public record PendingFile(OptionalLong sizeBytes, boolean arriving) {}

    private record Lookup(OptionalLong sizeBytes, boolean lacksBase) {}

    private record QueuedRequest(ModelChunkRequest request, long arrivalMillis) {}

    private final ModelStore store;
    private final EventLoop eventLoop;
    private final Executor worker;
    private final Policy policy;
    private final boolean fetchesBases;
    private final Queue<Session> waitingSessions = new ArrayDeque<>();
    private final Map<String, Queue<Session>> sessionsByPeer = new HashMap<>();
    private int activeRequestCount;
    private int connectionCount;

    public ModelServer(ModelStore store, EventLoop eventLoop, Executor worker, Policy policy) {
        this.store = store;
        this.eventLoop = eventLoop;
        this.worker = worker;
        this.policy = policy;
        fetchesBases = policy.fetchesBases();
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

    /** Returns a request for the base of {@code request}, if the policy would fetch that. */
    private Optional<ModelChunkRequest> findBaseRequest(ModelChunkRequest request) {
        return Optional.of(request.getBaseDigest())
                .filter(digest -> fetchesBases && ModelDigests.isValid(digest))
                .map(digest ->
                        request.toBuilder().setDigest(digest).clearBaseDigest().build());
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
        private long authorizationExpiryMillis = Long.MIN_VALUE;
        private double encodedShare = 1;
        private long unchargedBytes;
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
            } else if (request.hasProbeLogIndex()) {
                policy.countMissingBytes(request.getDigest(), request.getProbeLogIndex(), missingBytes -> {
                    ModelChunk.Builder response = createResponse().setUnavailable(missingBytes.isEmpty());
                    missingBytes.ifPresent(response::setMissingBytes);
                    answerRequest(response);
                });
            } else if (eventLoop.getTimeMillis() < authorizationExpiryMillis) {
                onAuthorization(true);
            } else {
                policy.authorizeRead(connection.getPeerName(), request.getDigest(), authorized -> {
                    if (authorized) {
                        authorizationExpiryMillis = eventLoop.getTimeMillis() + policy.getAuthorizationMillis();
                    }
                    onAuthorization(authorized);
                });
            }
        }

        private void onAuthorization(boolean authorized) {
            if (!authorized) {
                refuseOrPermitRead(false);
            } else if (!request.getReaderName().isEmpty() || request.hasAddressListId()) {
                policy.authorizeRead(request.getReaderName(), request.getDigest(), this::refuseOrPermitRead);
            } else if (request.getBackground() && policy.defersBackground(connection.getPeerName())) {
                answerRequest(createQueuedResponse(BACKGROUND_RETRY_MILLIS));
            } else {
                enqueueSession();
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
            ModelChunkRequest current = request;
            BlockingCall<Lookup> lookup = () -> {
                OptionalLong sizeBytes = store.findSize(current.getDigest());
                if (sizeBytes.isPresent() && current.getOffset() >= sizeBytes.getAsLong()) {
                    // The client counts this answer as a durable copy.
                    store.syncNames();
                }
                return new Lookup(
                        sizeBytes, findBaseRequest(current).isPresent() && !store.contains(current.getBaseDigest()));
            };
            BlockingCall.submit(worker, eventLoop, lookup, this::serveLookup, this::onReadFailure);
        }

        private void serveLookup(Lookup lookup) {
            Optional<PendingFile> pendingBase = findBaseRequest(request)
                    .filter(baseRequest -> lookup.lacksBase())
                    .flatMap(this::reportMiss);
            Optional<PendingFile> pendingFile = lookup.sizeBytes().isPresent() ? Optional.empty() : reportMiss(request);
            if (lookup.sizeBytes().isEmpty() && pendingFile.isEmpty()) {
                sendResponse(createResponse().setUnavailable(true));
            } else if (pendingBase.isPresent()) {
                reportLaterMisses();
                waitForFile(pendingBase.get());
            } else if (pendingFile.isPresent()) {
                reportLaterMisses();
                servePartialChunk(pendingFile.get());
            } else {
                ModelChunkRequest current = request;
                int maxBytes = current.getMaxBytes() == 0 ? ModelStore.CHUNK_BYTES : current.getMaxBytes();
                long sizeBytes = lookup.sizeBytes().getAsLong();
                sendChunk(
                        sizeBytes,
                        ModelStore.getChunkSize(sizeBytes, current.getOffset(), maxBytes),
                        () -> store.readChunk(current.getDigest(), current.getOffset(), maxBytes));
            }
        }

        private Optional<PendingFile> reportMiss(ModelChunkRequest missed) {
            policy.onMiss(missed);
            return policy.findPendingFile(missed.getDigest());
        }

        /** Lets a cache fetch the absent files of the later requests within the same round trip. */
        private void reportLaterMisses() {
            Map<String, ModelChunkRequest> laterRequests = new LinkedHashMap<>();
            queuedRequests.stream()
                    .map(QueuedRequest::request)
                    .flatMap(later -> Stream.concat(findBaseRequest(later).stream(), Stream.of(later)))
                    .filter(later -> policy.findPendingFile(later.getDigest()).isEmpty())
                    .forEach(later -> laterRequests.putIfAbsent(later.getDigest(), later));
            BlockingCall<List<ModelChunkRequest>> lookup = () -> {
                List<ModelChunkRequest> misses = new ArrayList<>();
                for (ModelChunkRequest later : laterRequests.values()) {
                    if (!store.contains(later.getDigest())) {
                        misses.add(later);
                    }
                }
                return misses;
            };
            if (!laterRequests.isEmpty()) {
                // Each of those requests meets a failure again in its turn.
                BlockingCall.submit(worker, eventLoop, lookup, misses -> misses.forEach(policy::onMiss), failure -> {});
            }
        }

        private void servePartialChunk(PendingFile file) {
            ModelChunkRequest current = request;
            long sizeBytes = file.sizeBytes().orElse(0);
            int byteCount = ModelStore.getChunkSize(sizeBytes, current.getOffset(), current.getMaxBytes());
            BlockingCall.submit(
                    worker,
                    eventLoop,
                    () -> store.readDownload(current.getDigest(), current.getOffset(), byteCount),
                    data -> {
                        if (data.isEmpty()) {
                            waitForFile(file);
                        } else {
                            sendChunk(sizeBytes, byteCount, () -> data);
                        }
                    },
                    this::onReadFailure);
        }

        private void waitForFile(PendingFile file) {
            long waitMillis = eventLoop.getTimeMillis() - arrivalMillis;
            if (file.arriving() && request.getMaxBytes() > 0 && waitMillis < MAX_HOLD_MILLIS) {
                postponeRequest(Math.min(THROTTLE_MILLIS, Math.max(MIN_POLL_MILLIS, waitMillis / 8)));
            } else {
                sendResponse(createQueuedResponse(RETRY_MILLIS));
            }
        }

        /** The encoded size is not known yet, so the rate limit is charged an estimate, and the error with the next chunk. */
        private void sendChunk(long sizeBytes, int byteCount, BlockingCall<ByteString> reader) {
            ModelChunkRequest current = request;
            int chargedBytes =
                    (int) Math.max(0, Math.min(ModelStore.CHUNK_BYTES, byteCount * encodedShare + unchargedBytes));
            if (policy.tryAcquireBandwidth(connection.getPeerName(), chargedBytes)) {
                BlockingCall.submit(
                        worker,
                        eventLoop,
                        () -> ChunkEncoder.encodeChunk(store, current, sizeBytes, reader.call()),
                        chunk -> {
                            int sentBytes = chunk.getData().size();
                            unchargedBytes += sentBytes - chargedBytes;
                            encodedShare = byteCount == 0 ? encodedShare : (double) sentBytes / byteCount;
                            policy.onChunkSent(connection.getPeerName(), current, sentBytes);
                            sendResponse(createResponse().mergeFrom(chunk));
                        },
                        this::onReadFailure);
            } else if (current.getMaxBytes() == 0) {
                sendResponse(createResponse().setRetryAfterMillis(RETRY_MILLIS));
            } else {
                postponeRequest(THROTTLE_MILLIS);
            }
        }

        private void postponeRequest(long delayMillis) {
            eventLoop.schedule(Duration.ofMillis(delayMillis), this::enqueueSession);
            finishActiveRequest();
        }

        private void onReadFailure(IOException cause) {
            LOG.warn("Cannot read model file {}: {}", request.getDigest(), cause.toString());
            policy.onMiss(request);
            sendResponse(createResponse().setUnavailable(true));
        }

        private ModelChunk.Builder createQueuedResponse(int retryMillis) {
            return createResponse().setRetryAfterMillis(retryMillis).setQueued(true);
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
