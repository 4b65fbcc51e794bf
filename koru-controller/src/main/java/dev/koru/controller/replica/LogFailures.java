package dev.koru.controller.replica;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.cluster.NodeContext;
import dev.koru.consensus.LogStatus;
import dev.koru.consensus.RefusedException;
import dev.koru.runtime.Futures;
import dev.koru.runtime.Port;

/** Explains failures of the replicated log to operators. */
final class LogFailures {
    private LogFailures() {}

    static ApiException toApiException(Throwable failure, LogStatus status, NodeContext context) {
        Throwable cause = Futures.unwrapFailure(failure);
        if (!(cause instanceof RefusedException refusal)) {
            return new ApiException(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "the leader lost its majority before the request was confirmed; a later leader may still save it");
        }
        return switch (refusal.getReason()) {
            case NOT_LEADER -> describeNonLeader(status, context);
            case OVERLOADED ->
                new ApiException(ErrorCode.UNAVAILABLE, "the decision log is overloaded: " + refusal.getMessage());
            case TOO_LARGE ->
                new ApiException(ErrorCode.TOO_LARGE, "the request is too large: " + refusal.getMessage());
        };
    }

    private static ApiException describeNonLeader(LogStatus status, NodeContext context) {
        String leaderName = status.leaderName().orElse("");
        if (leaderName.equals(context.nodeName())) {
            return new ApiException(ErrorCode.UNAVAILABLE, "the controller leadership is changing; retry shortly");
        }
        if (leaderName.isEmpty()) {
            return new ApiException(
                    ErrorCode.NO_MAJORITY,
                    "the controller cannot reach a majority; see 'koru cluster status'."
                            + " 'koru rollout suspend' stops a rollout without a majority");
        }
        return ApiException.notLeader(context.directory()
                .findAdvertisedAddress(leaderName)
                .map(address -> NodeSpec.createApiUrl(address.host(), address.basePort() + Port.API.getOffset()))
                .orElse(null));
    }
}
