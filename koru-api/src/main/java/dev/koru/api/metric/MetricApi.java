package dev.koru.api.metric;

import dev.koru.api.MutationContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Metric operations. See {@link dev.koru.api.ControllerApi} for the threading and durability contract. */
public interface MetricApi {
    /** Adds or replaces a definition. Rollouts that have started keep the one in their plan. */
    CompletableFuture<MetricSpec> defineMetric(MutationContext context, MetricSpec spec);

    CompletableFuture<DeletedMetric> deleteMetric(MutationContext context, String name);

    /** Returns the definitions other than the built-in ones. Unlike {@link #listMetrics}, it needs no partition. */
    CompletableFuture<List<MetricSpec>> listCustomDefinitions();

    CompletableFuture<MetricList> listMetrics();
}
