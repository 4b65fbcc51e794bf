package dev.koru.api.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.koru.api.Validation;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The adjustable settings of a cluster. A response has every field.
 *
 * @param grantTtlMillis validity of a grant; a new leader waits slightly longer than this before it saves a decision
 * @param siteActivationsPerSecond 0 for no limit; reverts are never limited
 * @param siteDownloadBytesPerSecond 0 for no limit
 * @param reportRetentionDays how long raw reports are kept
 * @param siteCaches a change lists only the caches to add, move or remove
 * @param dashboardUrl the address in webhook links, such as that of a load balancer; empty for the leader's own
 * @param nodeFailureTimeoutSeconds how long an ingest node may be down before its replicas move; 0 to never move them
 * @param siteDownloadRates the sites with a limit of their own; absent if there are none. A change lists only those to set or remove
 */
public record Settings(
        @Nullable Integer grantTtlMillis,
        @Nullable Integer siteActivationsPerSecond,
        @Nullable Long siteDownloadBytesPerSecond,
        @Nullable Integer reportRetentionDays,
        List<SiteCacheAddress> siteCaches,
        @Nullable String dashboardUrl,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer nodeFailureTimeoutSeconds,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<SiteDownloadRate> siteDownloadRates) {
    private static final int MAX_HOST_LENGTH = 253;

    public Settings {
        Validation.requireRange("grant_ttl_millis", grantTtlMillis, 100, 10_000);
        Validation.requireRange("site_activations_per_second", siteActivationsPerSecond, 0, 1_000_000);
        Validation.requireRange("site_download_bytes_per_second", siteDownloadBytesPerSecond, 0, 1L << 40);
        Validation.requireRange("report_retention_days", reportRetentionDays, 1, 3650);
        if (nodeFailureTimeoutSeconds != null && nodeFailureTimeoutSeconds != 0) {
            Validation.requireRange(
                    "node_failure_timeout_seconds, unless it is 0,", nodeFailureTimeoutSeconds, 10, 604_800);
        }
        if (dashboardUrl != null && !dashboardUrl.isEmpty()) {
            Validation.require(
                    isOrigin(dashboardUrl), "dashboard_url must have the form https://HOST or https://HOST:PORT");
        }
    }

    /** Creates a change that leaves the sites' download rates as they are. */
    public Settings(
            @Nullable Integer grantTtlMillis,
            @Nullable Integer siteActivationsPerSecond,
            @Nullable Long siteDownloadBytesPerSecond,
            @Nullable Integer reportRetentionDays,
            List<SiteCacheAddress> siteCaches,
            @Nullable String dashboardUrl,
            @Nullable Integer nodeFailureTimeoutSeconds) {
        this(
                grantTtlMillis,
                siteActivationsPerSecond,
                siteDownloadBytesPerSecond,
                reportRetentionDays,
                siteCaches,
                dashboardUrl,
                nodeFailureTimeoutSeconds,
                List.of());
    }

    /** Creates a change that leaves the other settings as they are. */
    public Settings(
            @Nullable Integer grantTtlMillis,
            @Nullable Integer siteActivationsPerSecond,
            @Nullable Long siteDownloadBytesPerSecond,
            @Nullable Integer reportRetentionDays) {
        this(
                grantTtlMillis,
                siteActivationsPerSecond,
                siteDownloadBytesPerSecond,
                reportRetentionDays,
                List.of(),
                null,
                null);
    }

    private static boolean isOrigin(String text) {
        try {
            URI url = new URI(text);
            return url.getHost() != null
                    && url.getUserInfo() == null
                    && url.getHost().length() <= MAX_HOST_LENGTH
                    && text.replaceFirst("/$", "").equals("https://" + url.getRawAuthority());
        } catch (URISyntaxException e) {
            return false;
        }
    }
}
