package dev.koru.api.metric;

import dev.koru.api.report.MetricTotal;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The defined metrics, and the names that robots report without effect on the gate.
 *
 * @param metrics the definitions, including the built-in ones
 * @param undefined the reported names that have no definition, or one of another kind
 */
public record MetricList(List<Item> metrics, List<MetricTotal> undefined) {
    /**
     * A defined metric.
     *
     * @param definition what the gate judges
     * @param builtIn whether the metric exists in every cluster
     * @param lastReceivedAt absent for a built-in metric, and for one that no robot has reported
     */
    public record Item(
            MetricSpec definition,
            boolean builtIn,
            @Nullable Instant lastReceivedAt) {}
}
