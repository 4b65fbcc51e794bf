package dev.koru.controller.api;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.replica.Replica;
import dev.koru.controller.replica.Reverter;
import dev.koru.controller.state.AuditLog;
import dev.koru.runtime.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** An operator's rollback or recall. Any replica serves it. Runs on the replica's event loop. */
record RevertRequest(Replica replica, Command command) {
    /** With the default takeover wait, the response still precedes a client's read timeout. */
    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(2);

    /** Returns a state that has saved the command. Once an order is sent, no failure is a refusal. */
    CompletableFuture<ControllerState> execute() {
        if (replica.hasRunningSuccessor()) {
            // The discarded log can have other rollouts, models and tokens under the same names.
            throw new ApiException(
                    ErrorCode.NO_MAJORITY,
                    "this controller's log precedes a restore or recovery; send the request to another controller, or run 'koru node rejoin'");
        }
        try {

            return replica.getReverter()
                    .issueOrder(command)
                    .map(this::awaitSettlement)
                    .orElseGet(this::saveWithoutOrder);
        } catch (ApiException rejection) {
            if (replica.getLogStatus().leaderName().isPresent()) {
                // This replica may lag, so the leader decides.
                return replica.confirmAndPropose(command);
            }
            // A majority may have a rollout, model, cohort, label or fallback that this replica lacks.
            throw rejection.code() != ErrorCode.NOT_FOUND && rejection.code() != ErrorCode.INVALID
                    ? rejection.toProvisional()
                    : new ApiException(
                            ErrorCode.NO_MAJORITY,
                            "the controller cannot reach a majority, and as far as it knows, "
                                    + rejection.getMessage());
        }
    }

    private CompletableFuture<ControllerState> saveWithoutOrder() {
        return AuditLog.containsRequest(replica.getState(), command)
                ? CompletableFuture.completedFuture(replica.getState())
                : replica.confirmAndPropose(command);
    }

    private CompletableFuture<ControllerState> awaitSettlement(Reverter.IssuedOrder issued) {
        Reverter.PendingOrder pending = issued.pending();
        CompletableFuture<ControllerState> result = pending.settlement().thenCompose(settled -> confirmSaving());
        Duration saveTimeout = ELECTION_TIMEOUT.plus(replica.getTakeoverWait());
        Duration leaderSilence = replica.getLeaderSilence();
        Duration electionWait =
                leaderSilence.compareTo(saveTimeout) < 0 ? saveTimeout.minus(leaderSilence) : Duration.ZERO;
        replica.getEventLoop().schedule(electionWait, () -> {
            if (!result.isDone()) {
                selectEvidence(issued).thenRun(() -> reportProgress(issued, result));
            }
        });
        replica.getEventLoop().schedule(saveTimeout, () -> reportProgress(issued, result));
        return result;
    }

    /** A settled order without the request's record was rejected, or was saved from a robot's copy. The leader knows which. */
    private CompletableFuture<ControllerState> confirmSaving() {
        // The lookup throws if another request has used the idempotency key meanwhile.
        return CompletableFuture.allOf()
                .thenCompose(started -> saveWithoutOrder())
                .exceptionally(failure -> {
                    throw new ApiException(
                            ErrorCode.OUTCOME_UNKNOWN,
                            "robots may have reverted, and return unless the request is saved: "
                                    + Futures.unwrapFailure(failure).getMessage());
                });
    }

    /** Returns the future that justifies {@code REVERTING}. No affected robot can connect unless one has enrolled. */
    private static CompletableFuture<Void> selectEvidence(Reverter.IssuedOrder issued) {
        return issued.lacksEnrolledRobots().getAsBoolean()
                ? issued.pending().receipt()
                : issued.pending().storage();
    }

    private static void reportProgress(Reverter.IssuedOrder issued, CompletableFuture<ControllerState> result) {
        if (result.isDone()) {
            return;
        }
        String omissions = issued.omissions().get().stream()
                .map(omission -> ". But " + omission)
                .collect(Collectors.joining());
        String enrollmentNote = issued.pending().storage().isDone()
                ? ""
                : ". As far as this controller knows, no robot of the rollout has enrolled; if one has, send the request to the other controllers";
        result.completeExceptionally(
                selectEvidence(issued).isDone()
                        ? new ApiException(
                                ErrorCode.REVERTING,
                                "reverting, not yet saved: the gateways deliver the order now, and the controllers save it once they have a majority"
                                        + omissions
                                        + enrollmentNote)
                        : new ApiException(
                                ErrorCode.OUTCOME_UNKNOWN,
                                "neither a majority nor a gateway with robots that the order affects has stored it; this controller keeps sending it until it restarts"
                                        + omissions));
    }
}
