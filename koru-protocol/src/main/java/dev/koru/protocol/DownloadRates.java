package dev.koru.protocol;

import dev.koru.protocol.wire.ClusterSettings;
import dev.koru.protocol.wire.SiteDownloadRate;

/** The limits on the model downloads of sites. */
public final class DownloadRates {
    private DownloadRates() {}

    /** Returns 0 if the site has no limit. */
    public static long getBytesPerSecond(ClusterSettings settings, String siteName) {
        return settings.getSiteDownloadRatesList().stream()
                .filter(rate -> rate.getSiteName().equals(siteName))
                .map(SiteDownloadRate::getBytesPerSecond)
                .findFirst()
                .orElse(settings.getSiteDownloadBytesPerSecond());
    }
}
