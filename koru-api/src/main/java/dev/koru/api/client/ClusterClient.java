package dev.koru.api.client;

import dev.koru.api.cluster.ClusterStatus;
import dev.koru.api.endpoint.ClusterEndpoints;

/** Shorthands for frequent calls of {@link ClusterEndpoints}. */
public record ClusterClient(KoruClient client) {
    public ClusterStatus getClusterStatus() {
        return client.call(ClusterEndpoints.GET_CLUSTER);
    }
}
