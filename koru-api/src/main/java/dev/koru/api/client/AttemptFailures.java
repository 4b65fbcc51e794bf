package dev.koru.api.client;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The failed attempts of one request. Once an attempt has an unknown outcome, every later failure is reported as
 * unknown too: the earlier attempt may still be saved.
 */
final class AttemptFailures {
    private final ApiRequest<?> request;
    private final Map<Destination, ApiException> failures = new LinkedHashMap<>();

    AttemptFailures(ApiRequest<?> request) {
        this.request = request;
    }

    void addFailure(Destination destination, ApiException failure) {
        failures.merge(destination, failure, (earlier, later) -> earlier.code().isRefusal() ? later : earlier);
    }

    /** Returns whether a follower has named one of {@code servers} as the leader. */
    boolean namesLeader(Set<URI> servers) {
        return failures.values().stream()
                .map(ApiException::leaderUrl)
                .anyMatch(leader -> leader != null && servers.contains(leader));
    }

    /** Returns the result of a request whose last attempt failed with {@code failure}, which is not retryable. */
    ApiException concludeWith(ApiException failure) {
        return failure.code().isRefusal() && hasUnknownOutcome()
                ? createUnknownOutcome("a retry failed: " + failure.getMessage())
                : failure;
    }

    /** Returns the result of a request whose attempts were all retryable. */
    ApiException summarizeFailures() {
        String causes = joinMessages(failures.values().stream());
        if (hasUnknownOutcome()) {
            return createUnknownOutcome(causes);
        }
        // A follower that names its leader is no evidence of a lost majority.
        List<ApiException> others = failures.values().stream()
                .filter(failure -> failure.leaderUrl() == null)
                .toList();
        if (!others.isEmpty() && others.stream().allMatch(failure -> failure.code() == ErrorCode.UNAVAILABLE)) {
            return new ApiException(ErrorCode.UNAVAILABLE, joinMessages(others.stream()));
        }
        return new ApiException(
                ErrorCode.NO_MAJORITY,
                "refused, nothing changed: no leader with a majority accepted the request (" + causes + ")");
    }

    ApiException createUnknownOutcome(String cause) {
        return new ApiException(
                ErrorCode.OUTCOME_UNKNOWN,
                "the outcome is unknown (" + cause + "); check the state, or repeat the request with idempotency key "
                        + request.idempotencyKey());
    }

    private static String joinMessages(Stream<ApiException> causes) {
        return causes.map(ApiException::getMessage).distinct().collect(Collectors.joining("; "));
    }

    private boolean hasUnknownOutcome() {
        return !request.endpoint().kind().isRead()
                && failures.values().stream()
                        .anyMatch(failure -> !failure.code().isRefusal());
    }
}
