package dev.koru.controller.replica;

import dev.koru.api.ApiException;
import dev.koru.consensus.RefusedException;
import dev.koru.consensus.ReplicatedLog;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.GrantBound;
import dev.koru.controller.state.OrderControl;
import dev.koru.runtime.Cancellable;
import dev.koru.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The only path by which commands enter the log. Call it on the event loop of the group.
 *
 * <p>A new leader holds all commands until every grant that an earlier leader confirmed has expired. Such a grant's
 * nonce was sent before the election, so the wait is the longest grant_ttl from the election. This is the wait of a
 * leader lease protocol (see "LeaseGuard: Raft Leases Done Right", arXiv 2512.15659), applied to grants.
 */
final class Proposer {
    /** Lets the leader's monotonic clock run this much faster than a robot's. */
    private static final int CLOCK_RATE_MARGIN_PERCENT = 10;
    /** Applies to rollbacks and to other commands separately. Further commands are refused. */
    private static final int MAX_HELD_COUNT = 1024;

    private record Proposal(Command command, CompletableFuture<Optional<ApiException>> result) {}

    private final Function<Command, CompletableFuture<Optional<ApiException>>> appender;
    private final EventLoop eventLoop;
    private final Queue<Proposal> heldRollbacks = new ArrayDeque<>();
    private final Queue<Proposal> heldCommands = new ArrayDeque<>();
    private @Nullable Cancellable takeoverTimer;
    private CompletableFuture<Void> restrictionsFinished = CompletableFuture.allOf();

    Proposer(Function<Command, CompletableFuture<Optional<ApiException>>> appender, EventLoop eventLoop) {
        this.appender = appender;
        this.eventLoop = eventLoop;
    }

    /** Returns the local time after which every grant whose nonce has already been sent has expired. */
    static Duration computeExpiryWait(GrantBound bound) {
        return Duration.ofMillis(bound.getTtlMillis() * (100L + CLOCK_RATE_MARGIN_PERCENT) / 100);
    }

    void beginTakeover(GrantBound bound) {
        takeoverTimer = eventLoop.schedule(computeExpiryWait(bound), () -> endTakeover(this::appendToLog));
    }

    void cancelTakeover() {
        endTakeover(proposal -> proposal.result.completeExceptionally(
                new RefusedException(RefusedException.Reason.NOT_LEADER, "leadership ended during the takeover wait")));
    }

    boolean isTakingOver() {
        return takeoverTimer != null;
    }

    /** Has the contract of {@link ReplicatedLog#propose}. */
    CompletableFuture<Optional<ApiException>> propose(Command command) {
        Proposal proposal = new Proposal(command, new CompletableFuture<>());
        boolean rollback = OrderControl.isRevert(command);
        if (rollback || command.getChangeRollout().hasFrozenSites()) {
            restrictionsFinished =
                    CompletableFuture.allOf(restrictionsFinished, proposal.result.handle((result, failure) -> true));
        }
        Queue<Proposal> queue = rollback ? heldRollbacks : heldCommands;
        if (!isTakingOver()) {
            appendToLog(proposal);
        } else if (queue.size() < MAX_HELD_COUNT) {
            queue.add(proposal);
        } else {
            proposal.result.completeExceptionally(new RefusedException(
                    RefusedException.Reason.OVERLOADED, MAX_HELD_COUNT + " commands are waiting for the new leader"));
        }
        return proposal.result;
    }

    /** Returns a future that completes once no rollback or freeze that has been proposed so far is held or uncommitted. */
    CompletableFuture<Void> awaitRestrictions() {
        return restrictionsFinished;
    }

    private void endTakeover(Consumer<Proposal> action) {
        if (takeoverTimer != null) {
            takeoverTimer.cancel();
            takeoverTimer = null;
        }
        for (Queue<Proposal> queue : List.of(heldRollbacks, heldCommands)) {
            while (!queue.isEmpty()) {
                action.accept(queue.remove());
            }
        }
    }

    private void appendToLog(Proposal proposal) {
        appender.apply(proposal.command).whenComplete((result, failure) -> {
            if (failure == null) {
                proposal.result.complete(result);
            } else {
                proposal.result.completeExceptionally(failure);
            }
        });
    }
}
