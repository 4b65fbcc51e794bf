package dev.koru.consensus.core;

import dev.koru.consensus.wire.MemberId;
import dev.koru.consensus.wire.RaftMessage;
import dev.koru.consensus.wire.StateRequest;
import dev.koru.consensus.wire.StateResponse;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The state that all roles of a {@link RaftNode} share, and its outgoing messages. */
final class NodeState {
    final MemberId self;
    final long bootId;
    final RaftLog log;
    final TimeoutBackoff timeoutBackoff = new TimeoutBackoff();
    final Queue<RaftMessage> outbox = new ArrayDeque<>();

    long generation;
    long term;
    long durableTerm;
    long tick;
    boolean isRecovering;
    boolean isReadyToVote = true;
    boolean isLeaderDelegating;

    @Nullable
    MemberId leaderId;

    NodeState(StoredState stored, long bootId) {
        this.self = stored.member();
        this.bootId = bootId;
        this.log = stored.log();
        this.generation = stored.generation();
        this.term = Math.max(stored.term(), log.getLastId().term());
        this.durableTerm = stored.term();
        this.isRecovering = !stored.isNewMember();
    }

    boolean isTermDurable() {
        return durableTerm == term;
    }

    boolean isHeartbeatDue() {
        return tick % Ticks.HEARTBEAT == 0;
    }

    /** A voter whose demotion is uncommitted can have the only log that a majority accepts (section 4.2.2). */
    boolean isElectable() {
        long previousIndex = Math.max(log.getCommitIndex(), log.getConfigurationIndex() - 1);
        return Configurations.isVoter(log.getConfiguration(), self)
                || Configurations.isVoter(log.getConfigurationAt(previousIndex), self);
    }

    StateResponse describeLog(long round) {
        return StateResponse.newBuilder()
                .setRound(round)
                .setLastIndex(log.getLastIndex())
                .setLastTerm(log.getLastId().term())
                .setConfiguration(log.getConfiguration())
                .setElectable(isElectable())
                .build();
    }

    void sendRequest(MemberId recipient, RaftMessage.Builder message) {
        outbox.add(message.setSender(self)
                .setRecipient(recipient)
                .setGeneration(generation)
                .setTerm(term)
                .setSenderBootId(bootId)
                .setRecovering(isRecovering)
                .build());
    }

    void sendResponse(RaftMessage request, RaftMessage.Builder response) {
        sendRequest(request.getSender(), response.setRecipientBootId(request.getSenderBootId()));
    }

    /** Asks for the state of whichever disk {@code nodeName} has now. */
    void sendStateRequest(String nodeName, long round) {
        sendRequest(
                MemberId.newBuilder().setNodeName(nodeName).build(),
                RaftMessage.newBuilder()
                        .setStateRequest(StateRequest.newBuilder().setRound(round)));
    }
}
