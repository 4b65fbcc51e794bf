package dev.koru.agent.model;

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
 * answer, the robot is refused. Confined to the event loop of its context.
 */
final class ReadAuthorizer implements ConnectionListener<ModelChunk> {
    private static final long RESPONSE_TIMEOUT_MILLIS = 5000;
    private static final int MAX_ATTEMPTS = 3;

    private record Query(ModelChunkRequest request, Consumer<Boolean> onDecision) {}

    private final ModelDownloader.Context context;
    private final DeadlineTimer closeTimer;

    /** At most one for each connection to the cache. The first {@link #sentCount} have been sent. */
    private final List<Query> queries = new ArrayList<>();

    private @Nullable Connection<ModelChunkRequest> connection;
    private int sentCount;
    private int serverIndex;
    private int failedAttemptCount;

    ReadAuthorizer(ModelDownloader.Context context) {
        this.context = context;
        closeTimer = new DeadlineTimer(
                context.eventLoop(), () -> Objects.requireNonNull(connection).close());
    }

    void authorizeRead(String robotName, String digest, Consumer<Boolean> onDecision) {
        ModelChunkRequest request = ModelChunkRequest.newBuilder()
                .setDigest(digest)
                .setReaderName(robotName)
                .build();
        queries.add(new Query(request, onDecision));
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
        failedAttemptCount = 0;
        Query query = queries.remove(0);
        query.onDecision().accept(!response.getUnavailable());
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
        serverIndex++;
        if (++failedAttemptCount < MAX_ATTEMPTS) {
            sendQueries(1);
        } else {
            failedAttemptCount = 0;
            List<Query> refusedQueries = List.copyOf(queries);
            queries.clear();
            refusedQueries.forEach(query -> query.onDecision().accept(false));
        }
    }
}
