package dev.koru.cli.common;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The result of a rollback or recall that robots obey, but that no majority has saved yet. */
public record UnsavedRevert(String state, boolean saved, String message) {
    /** Returns the response to a saved {@code request}, or passes the unsaved result to {@code listener}. */
    public static <R> Optional<R> sendRequest(Supplier<R> request, Consumer<UnsavedRevert> listener) {
        try {
            return Optional.of(request.get());
        } catch (ApiException e) {
            if (e.code() != ErrorCode.REVERTING) {
                throw e;
            }
            listener.accept(new UnsavedRevert("reverting", false, String.valueOf(e.getMessage())));
            return Optional.empty();
        }
    }
}
