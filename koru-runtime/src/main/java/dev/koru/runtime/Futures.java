package dev.koru.runtime;

import java.util.concurrent.CompletionException;

/** Failure handling for {@link java.util.concurrent.CompletableFuture} callbacks. */
public final class Futures {
    private Futures() {}

    /** Removes the {@link CompletionException} in which a dependent stage receives {@code failure}. */
    public static Throwable unwrapFailure(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }
}
