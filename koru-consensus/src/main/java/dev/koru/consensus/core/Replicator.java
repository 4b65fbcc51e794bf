package dev.koru.consensus.core;

import dev.koru.consensus.wire.AppendRejection;
import dev.koru.consensus.wire.AppendRequest;
import dev.koru.consensus.wire.AppendResponse;
import dev.koru.consensus.wire.Entry;
import dev.koru.consensus.wire.Heartbeat;
import dev.koru.consensus.wire.MemberId;
import dev.koru.consensus.wire.RaftMessage;
import java.util.List;

/**
 * A leader's replication to one member. It pipelines entries within a window. After a rejection, it probes with empty requests
 * until the logs match. A member that needs compacted entries downloads the snapshot while it is being probed.
 */
final class Replicator {
    static final int WINDOW_BYTES = 16 << 20;
    private static final int REQUEST_BYTES = 256 << 10;

    private final NodeState state;
    private final RaftLog log;
    private final MemberId member;

    private long bootId;
    /** While positive, the member counts toward no majority. */
    private long recoveryIndex;

    private boolean isDiskReplaced;
    private boolean isReadyToVote;
    private boolean isProbing;
    private long sentIndex;
    private long matchIndex;
    private long sentCommitIndex;
    private long acknowledgedRound;
    private long responseTick;
    private long responseRequestTick;
    private long nextProbeTick;

    Replicator(NodeState state, MemberId member) {
        this.state = state;
        this.log = state.log;
        this.member = member;
        this.sentIndex = log.getLastIndex() - 1;
        this.responseTick = state.tick;
    }

    long getMatchIndex() {
        return matchIndex;
    }

    long getAcknowledgedRound() {
        return acknowledgedRound;
    }

    boolean isRecovering() {
        return recoveryIndex > 0;
    }

    boolean isDiskReplaced() {
        return isDiskReplaced;
    }

    boolean isSilentFor(int tickCount) {
        return state.tick - responseTick >= tickCount;
    }

    boolean isReachable() {
        return bootId != 0 && !isDiskReplaced && !isSilentFor(Ticks.PEER_RESPONSE);
    }

    boolean isHealthy() {
        return isReachable() && !isRecovering();
    }

    boolean isReadyToVote() {
        return isReadyToVote;
    }

    void markDiskReplaced() {
        isDiskReplaced = true;
    }

    void onResponse(RaftMessage message) {
        if (message.getSenderBootId() == bootId) {
            state.timeoutBackoff.recordSilence(state.tick - responseTick - Ticks.RESPONSE_REQUEST);
        }
        responseTick = state.tick;
        isDiskReplaced = false;
        if (message.getSenderBootId() != bootId) {
            onNewBoot(message);
        } else if (!message.getRecovering()) {
            recoveryIndex = 0;
        }
        if (message.hasAppendResponse()) {
            onAppendResponse(message.getAppendResponse());
        } else if (message.hasAppendRejection()) {
            onAppendRejection(message.getAppendRejection());
        } else {
            isReadyToVote = message.getHeartbeatResponse().getReadyToVote();
            acknowledgedRound =
                    Math.max(acknowledgedRound, message.getHeartbeatResponse().getRound());
        }
    }

    /** Sends the entries that fit into the window, or a probe if one is due. */
    void sendAppends() {
        if (sentIndex < log.getBaseIndex()) {
            startProbing(log.getBaseIndex());
        }
        while (!isProbing && sentIndex < log.getLastIndex() && log.countBytes(matchIndex, sentIndex) < WINDOW_BYTES) {
            sendAppend(log.listEntries(sentIndex, REQUEST_BYTES));
        }
        if ((isProbing || matchIndex < sentIndex) && state.tick >= nextProbeTick) {
            sendAppend(List.of());
        }
    }

    void sendCommitIndex() {
        if (sentCommitIndex < log.getCommitIndex() && !isProbing && isReachable()) {
            sendHeartbeat(0);
        }
    }

    /** Most heartbeats request no response, unless the member has yet to confirm {@code round} or its recovery. */
    void sendPeriodicHeartbeat(long round) {
        boolean needsResponse = acknowledgedRound < round || isRecovering() || state.tick >= responseRequestTick;
        sendHeartbeat(needsResponse ? round : 0);
    }

    void sendHeartbeat(long round) {
        sentCommitIndex = log.getCommitIndex();
        if (round != 0) {
            responseRequestTick = state.tick + Ticks.RESPONSE_REQUEST;
        }
        Heartbeat.Builder heartbeat = Heartbeat.newBuilder()
                .setRound(round)
                .setCommitIndex(sentCommitIndex)
                .setDelegating(state.isLeaderDelegating);
        if (isRecovering()) {
            heartbeat.setRecoveryIndex(recoveryIndex).setRecoveryBootId(bootId);
        }
        state.sendRequest(member, RaftMessage.newBuilder().setHeartbeat(heartbeat));
    }

    /** The member may have restarted with an older disk, so its earlier acknowledgements are void. */
    private void onNewBoot(RaftMessage message) {
        if (bootId != 0) {
            startProbing(log.getLastIndex());
        }
        bootId = message.getSenderBootId();
        matchIndex = 0;
        isReadyToVote = false;
        recoveryIndex = message.getRecovering()
                ? log.appendEntry(Entry.newBuilder().setTerm(state.term).build())
                : 0;
    }

    private void onAppendResponse(AppendResponse response) {
        matchIndex = Math.max(matchIndex, response.getDurableIndex());
        if (isProbing && response.getVerifiedIndex() >= sentIndex) {
            isProbing = false;
        }
        sentIndex = Math.max(sentIndex, response.getVerifiedIndex());
    }

    private void onAppendRejection(AppendRejection rejection) {
        boolean isStale =
                isProbing ? rejection.getPreviousIndex() != sentIndex : rejection.getPreviousIndex() <= matchIndex;
        long probeIndex = log.findLastIndex(rejection.getHintIndex(), rejection.getHintTerm());
        if (!isStale && probeIndex < sentIndex) {
            startProbing(probeIndex);
        } else if (!isStale) {
            isProbing = true;
        }
    }

    private void startProbing(long previousIndex) {
        isProbing = true;
        sentIndex = previousIndex;
        nextProbeTick = state.tick;
    }

    private void sendAppend(List<Entry> entries) {
        sentCommitIndex = log.getCommitIndex();
        AppendRequest.Builder request = AppendRequest.newBuilder()
                .setPreviousIndex(sentIndex)
                .setPreviousTerm(log.getTerm(sentIndex))
                .addAllEntries(entries)
                .setCommitIndex(sentCommitIndex)
                .setSnapshotOffered(sentIndex == log.getBaseIndex() && log.getSnapshotIndex() > 0);
        state.sendRequest(member, RaftMessage.newBuilder().setAppendRequest(request));
        sentIndex += entries.size();
        nextProbeTick = state.tick + (isProbing ? Ticks.HEARTBEAT : Ticks.APPEND_RESPONSE);
    }
}
