package dev.koru.agent.report;

import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.report.HealthReport;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The last model whose run ended without a switch, as in a crash. The events that ended it are reported afterwards. */
public final class LostModel {
    /** Another process reports within this time. */
    private static final long REPORT_DELAY_MILLIS = 2000;

    private @Nullable String runningDigest;
    private OptionalLong modelId = OptionalLong.empty();
    private long lossMillis;

    /** {@code digest} is null if no model runs. */
    public void recordRunningModel(@Nullable String digest, long nowMillis) {
        if (digest == null && runningDigest != null) {
            modelId = OptionalLong.of(ModelDigests.toModelId(runningDigest));
            lossMillis = nowMillis;
        }
        runningDigest = digest;
    }

    /** Returns the lost model if {@code report} has events, and began before the loss or follows it closely without a model. */
    public OptionalLong findModelId(HealthReport report, long endMillis) {
        boolean nearLoss = endMillis - report.intervalMillis() < lossMillis
                || (runningDigest == null && endMillis <= lossMillis + REPORT_DELAY_MILLIS);
        return nearLoss && hasEvents(report) ? modelId : OptionalLong.empty();
    }

    private static boolean hasEvents(HealthReport report) {
        return report.stuckCount() + report.safetyStopCount() + report.takeoverCount() + report.pickFailureCount() > 0
                || report.readings().stream().anyMatch(reading -> reading.isCounter() && reading.value() > 0);
    }
}
