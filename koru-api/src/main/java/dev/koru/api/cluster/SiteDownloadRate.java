package dev.koru.api.cluster;

import dev.koru.api.Validation;
import org.jspecify.annotations.Nullable;

/**
 * The limit on one site's model downloads.
 *
 * @param bytesPerSecond 0 for no limit. In a change, absent to apply {@code site_download_bytes_per_second} again
 */
public record SiteDownloadRate(String site, @Nullable Long bytesPerSecond) {
    public SiteDownloadRate {
        Validation.requireRange("bytes_per_second", bytesPerSecond, 0, 1L << 40);
    }
}
