package dev.koru.api.cluster;

import dev.koru.api.MutationContext;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Cluster operations. See {@link dev.koru.api.ControllerApi} for the threading and durability contract. */
public interface ClusterApi {
    /** Returns this replica's view. Every replica answers, with or without a majority. */
    CompletableFuture<ClusterStatus> getStatus();

    CompletableFuture<ClusterStatus> addNode(MutationContext context, NodeSpec node);

    CompletableFuture<ClusterStatus> removeNode(MutationContext context, String nodeName);

    /** Adds {@code replacement} and removes {@code nodeName} in one decision. */
    CompletableFuture<ClusterStatus> replaceNode(MutationContext context, String nodeName, NodeSpec replacement);

    /** Sets the regions in one decision. The partitions then move their replicas apart. */
    CompletableFuture<ClusterStatus> setRegions(MutationContext context, RegionAssignment assignment);

    /**
     * Lets the recovering replicas of a node count toward majorities without hearing from their peers. Every replica
     * accepts the request, with or without a majority. Saved data can be lost if the node's disk is an old copy, so
     * the request is refused if a reachable node has seen a later decision.
     *
     * @param nodeName null for every node
     */
    CompletableFuture<ClusterStatus> overrideRestartRule(
            MutationContext context, @Nullable String nodeName, RepairRequest request);

    /** Makes a node discard each log that a restore or a forced recovery has superseded. Every replica accepts the request. */
    CompletableFuture<ClusterStatus> rejoinNode(MutationContext context, String nodeName, RepairRequest request);

    CompletableFuture<Settings> getSettings();

    /** Changes the settings that are present in {@code changes}. */
    CompletableFuture<Settings> changeSettings(MutationContext context, Settings changes);

    /** Records a site node's state, and returns its baselines. Every replica answers from its own state. */
    CompletableFuture<SiteSyncResult> syncSiteNode(SiteSync request);

    /** Returns a versioned, checksummed snapshot of the controller state with every saved decision. */
    CompletableFuture<byte[]> createBackup();

    /** Returns the next page of a model file from this replica, or no bytes at its end. */
    CompletableFuture<byte[]> readBackupFile(BackupFileQuery query);
}
