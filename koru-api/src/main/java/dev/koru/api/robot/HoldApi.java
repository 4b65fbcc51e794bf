package dev.koru.api.robot;

import dev.koru.api.MutationContext;
import java.util.concurrent.CompletableFuture;

/** The holds that robots have reported. See {@link dev.koru.api.ControllerApi} for the threading and durability contract. */
public interface HoldApi {
    CompletableFuture<HoldList> listHolds(HoldQuery query);

    /** Returns the holds that the request has released. Those of a repeated request are gone, so its list is empty. */
    CompletableFuture<HoldList> releaseHolds(MutationContext context, ReleaseRequest request);
}
