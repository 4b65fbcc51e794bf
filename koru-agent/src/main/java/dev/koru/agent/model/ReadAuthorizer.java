package dev.koru.agent.model;

import dev.koru.protocol.wire.ClusterAddresses;
import dev.koru.protocol.wire.ModelChunk;
import dev.koru.protocol.wire.ModelChunkRequest;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.NodeAddress;
import dev.koru.transfer.ModelDownloader;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks a gateway whether a robot may read a model, because a site cache knows nothing of revocations. Without an
 * answer, the robot is refused. The answers also carry the cluster's addresses. Confined to the event loop of its context.
 */
final class ReadAuthorizer implements ConnectionListener<ModelChunk> {
    private static final long RESPONSE_TIMEOUT_MILLIS = 5000;
    private static final int MAX_ATTEMPTS = 3;

    private static final ModelChunk REFUSAL =
            ModelChunk.newBuilder().setUnavailable(true).build();

    /** A node's address must be known before its predecessor is removed, even if no robot reads meanwhile. */
    private static final long ADDRESS_QUERY_PERIOD_MILLIS = 3000;

    private static final String NO_DIGEST = "0".repeat(64);

    private record Query(ModelChunkRequest request, Consumer<ModelChunk> onResponse) {}

    private final ModelDownloader.Context context;
    private final DeadlineTimer closeTimer;
    private final DeadlineTimer addressTimer;
    private final Consumer<ClusterAddresses> onAddresses;

    /** At most one for each connection to the cache. The first {@link #sentCount} have been sent. */
    private final List<Query> queries = new ArrayList<>();

    private @Nullable Connection<ModelChunkRequest> connection;
    private long addressListId;
    private int sentCount;
    private int serverIndex;
    private int failedAttemptCount;
    private boolean answered;

    ReadAuthorizer(ModelDownloader.Context context, Consumer<ClusterAddresses> onAddresses) {
        this.context = context;
        this.onAddresses = onAddresses;
        addressTimer = new DeadlineTimer(context.eventLoop(), this::queryAddresses);
        closeTimer = new DeadlineTimer(
                context.eventLoop(), () -> Objects.requireNonNull(connection).close());
    }

    /** Returns whether the last query was answered. */
    boolean isConnected() {
        return answered;
    }

    /** Keeps asking for the cluster's addresses. */
    void queryAddresses() {
        authorizeRead("", NO_DIGEST, response -> addressTimer.setDelay(ADDRESS_QUERY_PERIOD_MILLIS));
    }

    /** The response is {@code unavailable} unless the robot may read the file. */
    void authorizeRead(String robotName, String digest, Consumer<ModelChunk> onResponse) {
        ModelChunkRequest request = ModelChunkRequest.newBuilder()
                .setDigest(digest)
                .setReaderName(robotName)
                .setAddressListId(addressListId)
                .build();
        queries.add(new Query(request, onResponse));
        sendQueries(1);
    }

    private void sendQueries(int maxSentCount) {
        if (connection == null) {
            List<NodeAddress> servers = context.servers().get();
            connection = context.network()
                    .connect(
                            context.service(),
                            servers.get(Math.floorMod(serverIndex, servers.size())),
                            context.eventLoop(),
                            this);
            closeTimer.setDelay(RESPONSE_TIMEOUT_MILLIS);
        }
        while (connection.isOpen() && sentCount < Math.min(maxSentCount, queries.size())) {
            connection.send(queries.get(sentCount++).request());
            closeTimer.setDelay(RESPONSE_TIMEOUT_MILLIS);
        }
    }

    @Override
    public void onOpen() {
        sendQueries(1);
    }

    @Override
    public void onMessage(ModelChunk response) {
        if (sentCount == 0 || response.getRetryAfterMillis() > 0) {
            Objects.requireNonNull(connection).close();
            return;
        }
        sentCount--;
        answered = true;
        failedAttemptCount = 0;
        Query query = queries.remove(0);
        if (response.hasAddresses()) {
            addressListId = response.getAddresses().getListId();
            onAddresses.accept(response.getAddresses());
        }
        query.onResponse().accept(response);
        sendQueries(Math.max(1, response.getMaxRequestCount()));
    }

    @Override
    public void onClose(String reason) {
        closeTimer.cancel();
        connection = null;
        sentCount = 0;
        if (queries.isEmpty()) {
            return;
        }
        answered = false;
        serverIndex++;
        if (++failedAttemptCount < MAX_ATTEMPTS) {
            sendQueries(1);
        } else {
            failedAttemptCount = 0;
            List<Query> refusedQueries = List.copyOf(queries);
            queries.clear();
            refusedQueries.forEach(query -> query.onResponse().accept(REFUSAL));
        }
    }
}
