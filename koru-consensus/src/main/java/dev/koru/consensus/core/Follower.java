package dev.koru.consensus.core;

import dev.koru.consensus.wire.AppendRejection;
import dev.koru.consensus.wire.AppendRequest;
import dev.koru.consensus.wire.AppendResponse;
import dev.koru.consensus.wire.Entry;
import dev.koru.consensus.wire.Heartbeat;
import dev.koru.consensus.wire.HeartbeatResponse;
import dev.koru.consensus.wire.RaftMessage;

/**
 * Receives the log of one leader (section 3.5). An instance ends with its term, so a sync that completes in a later
 * term acknowledges nothing to the previous leader.
 */
final class Follower {
    private final NodeState state;
    private final RestartRule restartRule;
    private final RaftLog log;
    private final RaftMessage leaderHeader;

    /** The leader's match index can describe a newer disk than this one, so the follower tracks its own. */
    private long verifiedIndex;

    private long acknowledgedIndex;
    private long leaderCommitIndex;
    private long contactTick;

    Follower(NodeState state, RestartRule restartRule, RaftMessage firstMessage) {
        this.state = state;
        this.restartRule = restartRule;
        this.log = state.log;
        this.leaderHeader = firstMessage.toBuilder().clearBody().build();
        this.contactTick = state.tick;
    }

    boolean isCurrent() {
        return leaderHeader.getTerm() == state.term;
    }

    void recordContact() {
        state.timeoutBackoff.recordSilence(state.tick - contactTick);
        contactTick = state.tick;
    }

    void onHeartbeat(Heartbeat heartbeat) {
        advanceCommitIndex(heartbeat.getCommitIndex());
        if (heartbeat.getRecoveryBootId() == state.bootId
                && heartbeat.getRecoveryIndex() <= Math.min(leaderCommitIndex, getDurableIndex())) {
            restartRule.liftRestrictions();
        }
        if (heartbeat.getRound() != 0) {
            sendToLeader(RaftMessage.newBuilder()
                    .setHeartbeatResponse(HeartbeatResponse.newBuilder()
                            .setRound(heartbeat.getRound())
                            .setReadyToVote(state.isReadyToVote)));
        }
    }

    /** Compacted entries are committed, so they match the log of every later leader. */
    boolean matchesLog(AppendRequest request) {
        return request.getPreviousIndex() < log.getBaseIndex()
                || log.containsEntry(request.getPreviousIndex(), request.getPreviousTerm());
    }

    void acceptAppend(AppendRequest request) {
        long index = request.getPreviousIndex();
        for (Entry entry : request.getEntriesList()) {
            index++;
            if (index > log.getBaseIndex() && !log.containsEntry(index, entry.getTerm())) {
                log.truncateAfter(index - 1);
                log.appendEntry(entry);
            }
        }
        verifiedIndex = Math.max(verifiedIndex, index);
        advanceCommitIndex(request.getCommitIndex());
        if (request.getEntriesCount() == 0) {
            sendAcknowledgement();
        } else {
            acknowledgeDurableEntries();
        }
    }

    void rejectAppend(AppendRequest request) {
        long hintIndex = log.findLastIndex(request.getPreviousIndex(), request.getPreviousTerm());
        sendToLeader(RaftMessage.newBuilder()
                .setAppendRejection(AppendRejection.newBuilder()
                        .setPreviousIndex(request.getPreviousIndex())
                        .setHintIndex(hintIndex)
                        .setHintTerm(log.getTerm(hintIndex))));
    }

    void acknowledgeDurableEntries() {
        if (getDurableIndex() > acknowledgedIndex) {
            sendAcknowledgement();
        }
    }

    void sendToLeader(RaftMessage.Builder response) {
        state.sendResponse(leaderHeader, response);
    }

    private void sendAcknowledgement() {
        acknowledgedIndex = getDurableIndex();
        sendToLeader(RaftMessage.newBuilder()
                .setAppendResponse(AppendResponse.newBuilder()
                        .setVerifiedIndex(verifiedIndex)
                        .setDurableIndex(acknowledgedIndex)));
    }

    private long getDurableIndex() {
        return state.isTermDurable() ? Math.min(verifiedIndex, log.getDurableIndex()) : 0;
    }

    private void advanceCommitIndex(long commitIndex) {
        leaderCommitIndex = Math.max(leaderCommitIndex, commitIndex);
        log.commitThrough(Math.min(leaderCommitIndex, verifiedIndex));
    }
}
