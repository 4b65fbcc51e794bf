package dev.koru.agent.model;

import org.jspecify.annotations.Nullable;

/**
 * The state of a site cache. The byte counts of transfers and evictions are since its start.
 *
 * @param connected whether a gateway answers, without which the cache refuses all robots
 * @param usedBytes includes the whole size of each file that is being downloaded
 * @param pendingFileCount the files that robots wait for
 * @param failure why one of those cannot be downloaded
 */
public record CacheStatus(
        boolean connected,
        int fileCount,
        long usedBytes,
        long capacityBytes,
        int pendingFileCount,
        long downloadedBytes,
        long servedBytes,
        long evictedBytes,
        @Nullable String failure) {}
