package dev.koru.api.model;

import dev.koru.api.MutationContext;
import java.util.concurrent.CompletableFuture;

/** The robots' downloads. See {@link dev.koru.api.ControllerApi} for the threading and durability contract. */
public interface DownloadApi {
    /** Has cohorts store a model, given by name or digest, instead of any that they were told to prefetch before. */
    CompletableFuture<ModelInfo> prefetchModel(MutationContext context, String model, PrefetchRequest request);

    CompletableFuture<ModelDownloads> getDownloads(String model);
}
