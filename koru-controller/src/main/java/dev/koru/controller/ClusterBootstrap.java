package dev.koru.controller;

import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.wire.ClusterSettings;
import dev.koru.protocol.wire.Topology;
import java.time.Instant;

/**
 * The initial state of a cluster. Every initial controller must be formatted with an equal value.
 *
 * @param adminToken the secret of the token named {@code admin}; only its digest is stored
 * @param time the creation time that the audit log shows
 */
public record ClusterBootstrap(ClusterSettings settings, Topology topology, String adminToken, Instant time) {
    public static ClusterSettings createDefaultSettings(String clusterId) {
        return ClusterSettings.newBuilder()
                .setClusterId(clusterId)
                .setFeatureLevel(FeatureLevels.MIN_WRITTEN)
                .setGrantTtlMillis(1000)
                .setLeaseMillis(120_000)
                .setSiteActivationsPerSecond(100)
                .setSiteDownloadBytesPerSecond(50L << 20)
                .setReportRetentionDays(30)
                .build();
    }

    /** Omits the token. */
    @Override
    public String toString() {
        return "ClusterBootstrap[clusterId=" + settings.getClusterId() + "]";
    }
}
