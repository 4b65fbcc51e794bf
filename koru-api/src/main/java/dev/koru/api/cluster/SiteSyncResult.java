package dev.koru.api.cluster;

import org.jspecify.annotations.Nullable;

/**
 * A controller's answer to a site node.
 *
 * @param plan a serialized {@code SitePlan} in Base64; absent unless the node lacks it and has asked for it
 */
public record SiteSyncResult(@Nullable String plan) {}
