package dev.koru.api;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** A failed request or invalid input. The message is written for operators and names the cause. */
public final class ApiException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final ErrorCode code;
    private final @Nullable URI leaderUrl;
    private final boolean provisional;

    public ApiException(ErrorCode code, String message) {
        this(code, message, null);
    }

    public ApiException(ErrorCode code, String message, @Nullable URI leaderUrl) {
        this(code, message, leaderUrl, false);
    }

    private ApiException(ErrorCode code, String message, @Nullable URI leaderUrl, boolean provisional) {
        super(message);
        this.code = code;
        this.leaderUrl = leaderUrl;
        this.provisional = provisional;
    }

    public static ApiException invalid(String message) {
        return new ApiException(ErrorCode.INVALID, message);
    }

    public static ApiException notFound(String message) {
        return new ApiException(ErrorCode.NOT_FOUND, message);
    }

    public static ApiException conflict(String message) {
        return new ApiException(ErrorCode.CONFLICT, message);
    }

    /** Creates the refusal of an operation whose {@code consequences}, which are verb phrases, need a confirmation. */
    public static ApiException unconfirmed(String operation, List<String> consequences) {
        return conflict(operation + " would " + String.join(", and ", consequences)
                + "; nothing was changed. To proceed, repeat it with --confirm");
    }

    public static ApiException forbidden(String message) {
        return new ApiException(ErrorCode.FORBIDDEN, message);
    }

    public static ApiException unauthenticated() {
        return new ApiException(ErrorCode.UNAUTHENTICATED, "the bearer token is missing, unknown, expired or revoked");
    }

    /** Creates a refusal that directs the client to {@code leaderUrl}, the leader's {@code https://host:port}. */
    public static ApiException notLeader(@Nullable URI leaderUrl) {
        return new ApiException(ErrorCode.NOT_LEADER, "this controller is not the leader", leaderUrl);
    }

    /** Converts the failure of a command to an error code and a message without exception class names. */
    public static ApiException classifyFailure(Throwable exception) {
        boolean isWrapper = exception instanceof UncheckedIOException
                || exception instanceof CompletionException
                || exception instanceof ExecutionException;
        if (isWrapper && exception.getCause() != null) {
            return classifyFailure(exception.getCause());
        }
        if (exception instanceof ApiException error) {
            return error;
        }
        String message = requireNonNullElse(exception.getMessage(), exception.toString());
        if (exception instanceof NoSuchFileException) {
            return invalid(message + ": no such file or directory");
        }
        if (exception instanceof AccessDeniedException) {
            return invalid(message + ": permission denied");
        }
        return new ApiException(
                exception instanceof IllegalArgumentException ? ErrorCode.INVALID : ErrorCode.INTERNAL, message);
    }

    /**
     * Returns this failure as the result of an operation whose earlier steps have taken effect. That is no refusal.
     *
     * @param effect a sentence that names what has changed
     */
    public ApiException withEarlierEffect(String effect) {
        return new ApiException(
                code.isRefusal() ? ErrorCode.OUTCOME_UNKNOWN : code,
                effect + ". The next step failed: " + getMessage());
    }

    /** Returns this refusal as that of a controller whose state may be outdated, so that another one may accept. */
    public ApiException toProvisional() {
        return new ApiException(code, getMessage(), leaderUrl, true);
    }

    public boolean isProvisional() {
        return provisional;
    }

    public ErrorCode code() {
        return code;
    }

    public @Nullable URI leaderUrl() {
        return leaderUrl;
    }

    @Override
    public String getMessage() {
        return requireNonNull(super.getMessage());
    }
}
