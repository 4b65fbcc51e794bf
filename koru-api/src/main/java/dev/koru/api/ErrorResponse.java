package dev.koru.api;

import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * The JSON form of a failure.
 *
 * @param error the kind of failure
 * @param message the cause, for people
 * @param refused whether the request is known to have had no effect
 * @param leaderUrl the leader, if the controller knows it and is not the leader itself
 */
public record ErrorResponse(
        ErrorCode error,
        String message,
        boolean refused,
        @Nullable URI leaderUrl) {
    public static ErrorResponse of(ApiException exception) {
        return new ErrorResponse(
                exception.code(), exception.getMessage(), exception.code().isRefusal(), exception.leaderUrl());
    }

    public ApiException toException() {
        return new ApiException(error, message, leaderUrl);
    }
}
