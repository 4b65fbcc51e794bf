package dev.koru.consensus;

import dev.koru.consensus.core.Leader;
import dev.koru.consensus.core.RaftLog;
import dev.koru.consensus.core.RaftNode;
import dev.koru.consensus.wire.Entry;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Applies committed entries, reports leadership to the state machine, and completes requests. Runs on the event loop. */
final class Applier<R> {
    /** Limits one task, so that a long replay does not delay heartbeats. */
    private static final int BATCH_BYTES = 128 << 10;

    private record Proposal<R>(long index, CompletableFuture<R> result) {}

    private record Confirmation(long round, long readIndex, CompletableFuture<LogPosition> result) {}

    private final RaftNode node;
    private final RaftLog log;
    private final StateMachine<R> stateMachine;
    private final Runnable statusPublisher;
    private final Queue<Proposal<R>> proposals = new ArrayDeque<>();
    private final Queue<Confirmation> confirmations = new ArrayDeque<>();
    private LogPosition appliedPosition = new LogPosition(0, 0, 0);
    /** The term of the latest {@link StateMachine#onLeadershipGained}, or 0 once its loss was reported. */
    private long announcedTerm;

    private Optional<String> announcedLeaderName = Optional.empty();

    Applier(RaftNode node, StateMachine<R> stateMachine, Runnable statusPublisher) {
        this.node = node;
        this.log = node.getLog();
        this.stateMachine = stateMachine;
        this.statusPublisher = statusPublisher;
    }

    static LogPosition getPosition(RaftLog log, long index) {
        return new LogPosition(log.getConfigurationAt(index).getGeneration(), log.getTerm(index), index);
    }

    /** Passes the entry at {@code position} to {@code stateMachine}, and returns null unless it is a command. */
    static <R> @Nullable R applyEntry(RaftLog log, LogPosition position, StateMachine<R> stateMachine) {
        Entry entry = log.getEntry(position.index());
        if (entry.hasCommand()) {
            return stateMachine.apply(position, entry.getCommand());
        }
        stateMachine.applyInternalEntry(position);
        return null;
    }

    LogPosition getAppliedPosition() {
        return appliedPosition;
    }

    /** Returns the leader role if this replica has it and the state machine knows. */
    @Nullable
    Leader getAnnouncedLeader() {
        return announcedTerm == node.getTerm() ? node.getLeader() : null;
    }

    CompletableFuture<R> awaitResult(long index) {
        CompletableFuture<R> result = new CompletableFuture<>();
        proposals.add(new Proposal<>(index, result));
        return result;
    }

    CompletableFuture<LogPosition> awaitRound(long round) {
        CompletableFuture<LogPosition> result = new CompletableFuture<>();
        confirmations.add(new Confirmation(round, log.getCommitIndex(), result));
        return result;
    }

    void installSnapshot(ParsedSnapshot snapshot) {
        if (snapshot.position().index() > appliedPosition.index()) {
            checkLeadership();
            appliedPosition = snapshot.position();
            snapshot.installer().run();
        }
    }

    /** Applies one batch, and returns whether committed entries remain. Call {@link #checkLeadership} first. */
    boolean applyBatch() {
        long startIndex = appliedPosition.index();
        while (appliedPosition.index() < log.getCommitIndex()
                && log.countBytes(startIndex, appliedPosition.index()) < BATCH_BYTES) {
            applyNextEntry();
        }
        announceLeader();
        completeConfirmations();
        return appliedPosition.index() < log.getCommitIndex();
    }

    /** Reports the end of an announced leadership and fails its requests. */
    void endLeadership() {
        if (announcedTerm == 0) {
            return;
        }
        String message = "Leadership of term " + announcedTerm + " ended before a majority responded";
        announcedTerm = 0;
        statusPublisher.run();
        stateMachine.onLeadershipLost();
        while (!proposals.isEmpty()) {
            proposals.remove().result().completeExceptionally(new OutcomeUnknownException(message));
        }
        while (!confirmations.isEmpty()) {
            confirmations
                    .remove()
                    .result()
                    .completeExceptionally(new RefusedException(RefusedException.Reason.NOT_LEADER, message));
        }
    }

    void checkLeadership() {
        if (getAnnouncedLeader() == null) {
            endLeadership();
        }
    }

    private void applyNextEntry() {
        LogPosition position = getPosition(log, appliedPosition.index() + 1);
        R result = applyEntry(log, position, stateMachine);
        appliedPosition = position;
        if (!proposals.isEmpty() && proposals.element().index() == appliedPosition.index()) {
            proposals.remove().result().complete(result);
        }
    }

    private void announceLeader() {
        if (!node.getLeaderName().equals(announcedLeaderName)) {
            announcedLeaderName = node.getLeaderName();
            statusPublisher.run();
            stateMachine.onLeaderChanged();
        }
        Leader leader = node.getLeader();
        if (announcedTerm == 0 && leader != null && appliedPosition.index() >= leader.getFirstIndex()) {
            announcedTerm = node.getTerm();
            statusPublisher.run();
            stateMachine.onLeadershipGained(announcedTerm);
        }
    }

    private void completeConfirmations() {
        Leader leader = getAnnouncedLeader();
        while (leader != null
                && !confirmations.isEmpty()
                && confirmations.element().round() <= leader.getConfirmedRound()
                && confirmations.element().readIndex() <= appliedPosition.index()) {
            confirmations.remove().result().complete(appliedPosition);
        }
    }
}
