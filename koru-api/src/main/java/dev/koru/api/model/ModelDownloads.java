package dev.koru.api.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far the robots that should store a model are with it.
 *
 * @param total all sites together, with an empty name
 * @param sites the least complete site first
 */
public record ModelDownloads(Site total, List<Site> sites) {
    /**
     * The robots of one site whose cohorts have the model as their candidate, known-good model or prefetch.
     *
     * @param robotCount all of them, including those that are offline or have not begun
     * @param readyCount robots that store or run the model
     * @param downloadingCount connected robots that are downloading it, or wait for their turn
     * @param failingCount connected robots whose download is stalled or rejected
     * @param pausedCount robots whose cohorts wait for the window of a prefetch
     * @param percent the robots' mean share of the model's bytes
     * @param remainingSeconds the longest estimate of a downloading robot, at its recent rate
     */
    public record Site(
            String site,
            int robotCount,
            int readyCount,
            int downloadingCount,
            int failingCount,
            int pausedCount,
            int percent,
            @Nullable Long remainingSeconds) {}
}
