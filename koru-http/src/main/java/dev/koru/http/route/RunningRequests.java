package dev.koru.http.route;

import dev.koru.api.cluster.ClusterApi;
import dev.koru.api.cluster.RequestState;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The slow requests that this node is serving or forwarding. Behind a load balancer, a client's probe can reach another
 * node than its request did, so the probe asks about the request instead of the node. Thread-safe.
 */
final class RunningRequests {
    private final Map<String, Integer> countsByKey = new ConcurrentHashMap<>();

    void addRequest(String idempotencyKey) {
        countsByKey.merge(idempotencyKey, 1, Integer::sum);
    }

    void removeRequest(String idempotencyKey) {
        countsByKey.computeIfPresent(idempotencyKey, (key, count) -> count == 1 ? null : count - 1);
    }

    /** On a follower, the read of the settings fails with {@code not_leader}, so the query goes to the leader. */
    CompletableFuture<RequestState> fetchState(String idempotencyKey, ClusterApi cluster) {
        return countsByKey.containsKey(idempotencyKey)
                ? CompletableFuture.completedFuture(new RequestState(true))
                : cluster.getSettings()
                        .thenApply(settings -> new RequestState(countsByKey.containsKey(idempotencyKey)));
    }
}
