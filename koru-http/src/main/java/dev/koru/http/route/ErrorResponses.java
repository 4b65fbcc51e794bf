package dev.koru.http.route;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.ErrorResponse;
import dev.koru.api.endpoint.ApiHeaders;
import dev.koru.api.json.Json;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.HttpResponseException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes every failure as an {@link ErrorResponse}. */
public final class ErrorResponses {
    private static final Logger LOGGER = LoggerFactory.getLogger(ErrorResponses.class);
    private static final int MAX_HEADER_LENGTH = 1000;

    private ErrorResponses() {}

    public static void register(RoutesConfig routes) {
        routes.exception(ApiException.class, ErrorResponses::writeError);
        routes.exception(HttpResponseException.class, (exception, context) -> {
            ErrorCode code =
                    exception.getStatus() == ErrorCode.NOT_FOUND.httpStatus() ? ErrorCode.NOT_FOUND : ErrorCode.INVALID;
            writeError(new ApiException(code, String.valueOf(exception.getMessage())), context);
        });
        routes.exception(Exception.class, (exception, context) -> {
            LOGGER.error("{} {} failed", context.method(), context.path(), exception);
            writeError(new ApiException(ErrorCode.INTERNAL, "internal error; the server's log has the cause"), context);
        });
    }

    private static void writeError(ApiException exception, Context context) {
        if (exception.code() == ErrorCode.UNAUTHENTICATED) {
            context.header("WWW-Authenticate", "Bearer");
            String message = exception.getMessage().replaceAll("\\P{Print}", "?");
            context.header(
                    ApiHeaders.AUTHENTICATION_ERROR,
                    message.substring(0, Math.min(message.length(), MAX_HEADER_LENGTH)));
        }
        if (exception.isProvisional()) {
            // Not a field of the body, because earlier clients reject unknown ones.
            context.header(ApiHeaders.PROVISIONAL_REFUSAL, "true");
        }
        context.status(exception.code().httpStatus())
                .contentType("application/json")
                .result(Json.encode(ErrorResponse.of(exception)));
    }
}
