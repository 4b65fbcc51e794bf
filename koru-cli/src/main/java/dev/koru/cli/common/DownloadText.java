package dev.koru.cli.common;

import dev.koru.api.model.ModelDownloads;
import dev.koru.api.rollout.RolloutPlan;
import java.math.BigDecimal;
import java.util.Locale;

/** Describes downloads for a terminal. */
public final class DownloadText {
    private DownloadText() {}

    public static String formatProgress(ModelDownloads.Site site) {
        return site.percent() + "%, " + site.readyCount() + " of " + TextFormats.formatCount(site.robotCount(), "robot")
                + " ready"
                + formatCount(site.downloadingCount(), "downloading")
                + formatCount(site.failingCount(), "failing")
                + formatCount(site.pausedCount(), "waiting for the window")
                + (site.remainingSeconds() == null
                        ? ""
                        : ", about " + TextFormats.formatSeconds((double) site.remainingSeconds()) + " left");
    }

    public static String formatTransfer(RolloutPlan.Transfer transfer) {
        return "at most %s, for %s to %s at %s%s Mbit/s (%s per robot)"
                .formatted(
                        TextFormats.formatSeconds(transfer.seconds()),
                        formatBytes(transfer.uplinkBytes()),
                        transfer.site(),
                        transfer.rateAssumed() ? "an assumed " : "",
                        BigDecimal.valueOf(transfer.bytesPerSecond() * 8, 6)
                                .stripTrailingZeros()
                                .toPlainString(),
                        formatBytes(transfer.robotBytes()));
    }

    private static String formatCount(int count, String state) {
        return count == 0 ? "" : ", " + count + " " + state;
    }

    private static String formatBytes(long byteCount) {
        return byteCount >= 1e9
                ? String.format(Locale.ROOT, "%.1f GB", byteCount / 1e9)
                : String.format(Locale.ROOT, "%.1f MB", byteCount / 1e6);
    }
}
