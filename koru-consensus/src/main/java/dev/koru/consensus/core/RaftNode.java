package dev.koru.consensus.core;

import dev.koru.consensus.wire.AppendRequest;
import dev.koru.consensus.wire.BusyNotice;
import dev.koru.consensus.wire.ChunkRequest;
import dev.koru.consensus.wire.Configuration;
import dev.koru.consensus.wire.Entry;
import dev.koru.consensus.wire.LogBatch;
import dev.koru.consensus.wire.MemberId;
import dev.koru.consensus.wire.RaftMessage;
import dev.koru.consensus.wire.SnapshotChunk;
import dev.koru.consensus.wire.SnapshotMetadata;
import dev.koru.consensus.wire.StateResponse;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One Raft replica. The caller feeds it messages and ticks on one thread, sends what {@link #drainMessages} yields, and
 * syncs what {@link #startWrite} returns. Messages never wait for a write: one that depends on durable state is only
 * created by {@link #finishWrite}.
 */
public final class RaftNode {
    private static final int WRITE_BATCH_BYTES = 4 << 20;

    private record PendingWrite(long term, EntryId lastId, long startTick) {}

    private final NodeState state;
    private final RaftLog log;
    private final Compaction compaction;
    private final UnaryOperator<Configuration> addressAttacher;
    private final RestartRule restartRule;
    private final Election election;
    private final MembershipPlanner planner;
    private @Nullable Leader leader;
    private @Nullable Follower follower;
    private @Nullable PendingWrite pendingWrite;
    private long leaderContactTick;
    private boolean isSnapshotFailing;

    public RaftNode(
            StoredState stored,
            Compaction compaction,
            UnaryOperator<Configuration> addressAttacher,
            RandomGenerator random) {
        this.state = new NodeState(stored, random.nextLong(1, Long.MAX_VALUE));
        this.log = stored.log();
        this.compaction = compaction;
        this.addressAttacher = addressAttacher;
        this.restartRule = new RestartRule(state);
        this.election = new Election(state, restartRule, random);
        this.planner = new MembershipPlanner(state.self, log);
    }

    public MemberId getMemberId() {
        return state.self;
    }

    public long getGeneration() {
        return state.generation;
    }

    public long getTerm() {
        return state.term;
    }

    public RaftLog getLog() {
        return log;
    }

    public Compaction getCompaction() {
        return compaction;
    }

    /** Returns the leader role, or null unless this replica has it. */
    public @Nullable Leader getLeader() {
        return leader;
    }

    public Optional<String> getLeaderName() {
        return Optional.ofNullable(state.leaderId).map(MemberId::getNodeName);
    }

    public long countTicksSinceLeaderContact() {
        return state.tick - leaderContactTick;
    }

    public boolean isLeaderDelegating() {
        return leader == null && state.isLeaderDelegating;
    }

    public boolean isRecovering() {
        return restartRule.isRestricting();
    }

    public List<String> listAwaitedNodes() {
        return restartRule.listAwaitedNodes();
    }

    /** Ends the wait for the peers. The replica still supports no candidate whose log ends before the given entry. */
    public void overrideRestartRule(long minimumTerm, long minimumIndex) {
        restartRule.overridePoll(new EntryId(minimumTerm, minimumIndex));
    }

    public void setSnapshotFailing(boolean failing) {
        isSnapshotFailing = failing;
    }

    public void setPauseTolerance(boolean enabled) {
        state.timeoutBackoff.setPauseTolerance(enabled);
    }

    public void setDesiredNodes(List<String> nodeNames) {
        planner.setDesiredNodes(nodeNames);
    }

    /**
     * Returns whether {@code message} proves that a forced recovery or a restore has replaced this replica's history. Only
     * a response does, because it comes from a member's address. A copy of a node can send requests from anywhere.
     */
    public boolean isSupersededBy(RaftMessage message) {
        return message.getRecipientBootId() == state.bootId
                && state.generation != 0
                && message.getGeneration() > state.generation;
    }

    public void onTick() {
        state.tick++;
        if (countTicksSinceLeaderContact() >= Ticks.LEADER_CONTACT) {
            state.timeoutBackoff.recordLeaderLoss();
        }
        state.timeoutBackoff.onTick(state.term, state.leaderId != null);
        restartRule.onTick();
        if (leader == null) {
            election.onTick();
        } else if (leader.shouldStepDown()) {
            stepDown();
        } else {
            leaderContactTick = state.tick;
            leader.onTick(
                    planner,
                    pendingWrite != null && state.tick - pendingWrite.startTick() > Ticks.LEADER_WRITE,
                    isSnapshotFailing && compaction.isLogFull());
        }
    }

    public void setReadyToVote(boolean ready) {
        state.isReadyToVote = ready;
    }

    public void onPeerDisconnected(String nodeName) {
        if (leader == null && getLeaderName().equals(Optional.of(nodeName))) {
            election.onLeaderDisconnected();
        }
    }

    /** Processes {@code message}, and returns false if it is for another disk, boot, generation or an earlier term. */
    public boolean onMessage(RaftMessage message) {
        if (message.hasBusyNotice()) {
            onBusyNotice(message);
            return false;
        }
        boolean isRequest = message.getRecipientBootId() == 0;
        if (!isAcceptable(message, isRequest)) {
            if (isRequest) {
                StateResponse response =
                        state.describeLog(message.getStateRequest().getRound());
                state.sendResponse(message, RaftMessage.newBuilder().setStateResponse(response));
            }
            return false;
        }
        if (message.getTerm() > state.term) {
            state.generation = message.getGeneration();
            state.term = message.getTerm();
            election.onTermChanged();
            stepDown();
        }
        dispatchMessage(message);
        return true;
    }

    /** Returns the message that postpones the followers' election timeouts, or empty unless this replica leads. */
    public Optional<RaftMessage> createBusyNotice() {
        return leader == null
                ? Optional.empty()
                : Optional.of(RaftMessage.newBuilder()
                        .setSender(state.self)
                        .setGeneration(state.generation)
                        .setTerm(state.term)
                        .setBusyNotice(BusyNotice.getDefaultInstance())
                        .build());
    }

    /** Passes all outgoing messages to {@code sender}. They may be lost, duplicated or reordered. */
    public void drainMessages(Consumer<RaftMessage> sender) {
        if (leader != null) {
            leader.sendHeartbeats();
        }
        while (!state.outbox.isEmpty()) {
            sender.accept(state.outbox.remove());
        }
    }

    /** Queues {@code request} for the leader of the current term, if one is known. */
    public void sendChunkRequest(ChunkRequest request) {
        if (follower != null && follower.isCurrent()) {
            follower.sendToLeader(RaftMessage.newBuilder().setChunkRequest(request));
        }
    }

    public void sendChunk(MemberId recipient, SnapshotChunk chunk) {
        state.sendRequest(recipient, RaftMessage.newBuilder().setSnapshotChunk(chunk));
    }

    /** Returns the next batch to sync, or empty if all state is durable or the previous batch is unfinished. */
    public Optional<LogBatch> startWrite() {
        long previousIndex = log.getDurableIndex();
        if (pendingWrite != null || (state.isTermDurable() && previousIndex == log.getLastIndex())) {
            return Optional.empty();
        }
        List<Entry> entries = log.listEntries(previousIndex, WRITE_BATCH_BYTES);
        long lastIndex = previousIndex + entries.size();
        pendingWrite = new PendingWrite(state.term, new EntryId(log.getTerm(lastIndex), lastIndex), state.tick);
        return Optional.of(LogBatch.newBuilder()
                .setGeneration(state.generation)
                .setTerm(state.term)
                .setCommitIndex(Math.min(log.getCommitIndex(), lastIndex))
                .setPreviousIndex(previousIndex)
                .setPreviousTerm(log.getTerm(previousIndex))
                .addAllEntries(entries)
                .build());
    }

    /** Reports that the batch from {@link #startWrite} is durable. */
    public void finishWrite() {
        PendingWrite write = Objects.requireNonNull(pendingWrite);
        pendingWrite = null;
        state.durableTerm = write.term();
        log.markDurable(write.lastId());
        if (state.isTermDurable()) {
            election.onTermDurable();
            claimLeadership();
        }
        onDurableIndexChanged();
    }

    /** Compacts the log after {@code snapshot} has become durable. */
    public void onSnapshotSaved(SnapshotMetadata snapshot, long snapshotBytes) {
        log.acceptSnapshot(snapshot);
        compaction.compactLog(snapshotBytes, leader == null ? log.getLastIndex() : leader.getSlowestMatchIndex());
        onDurableIndexChanged();
    }

    /** A state request names no disk, so it is answered like any other request that is not acceptable. */
    private boolean isAcceptable(RaftMessage message, boolean isRequest) {
        return message.getRecipient().equals(state.self)
                && (isRequest || message.getRecipientBootId() == state.bootId)
                && (message.getGeneration() == state.generation
                        || message.getGeneration() == 0
                        || state.generation == 0)
                && (message.getTerm() >= state.term || message.hasStateResponse());
    }

    /** The leader still counts as silent, because it does no work. */
    private void onBusyNotice(RaftMessage notice) {
        if (follower != null
                && Objects.equals(notice.getSender(), state.leaderId)
                && notice.getGeneration() == state.generation
                && notice.getTerm() == state.term) {
            follower.recordContact();
            election.onLeaderContact();
        }
    }

    private void dispatchMessage(RaftMessage message) {
        switch (message.getBodyCase()) {
            case APPEND_REQUEST -> onAppendRequest(followLeader(message), message.getAppendRequest());
            case HEARTBEAT -> {
                followLeader(message).onHeartbeat(message.getHeartbeat());
                state.isLeaderDelegating = message.getHeartbeat().getDelegating();
            }
            case TIMEOUT_NOW -> election.startElection();
            case VOTE_REQUEST -> election.onVoteRequest(message);
            case VOTE_RESPONSE -> {
                election.onVoteResponse(message);
                claimLeadership();
            }
            case APPEND_RESPONSE, APPEND_REJECTION, HEARTBEAT_RESPONSE -> {
                if (leader != null) {
                    leader.onResponse(message);
                }
            }
            case STATE_RESPONSE -> {
                restartRule.onStateResponse(message);
                if (leader != null) {
                    leader.onDiskObserved(message.getSender(), planner);
                }
            }
            default -> {}
        }
    }

    private void onAppendRequest(Follower currentFollower, AppendRequest request) {
        if (compaction.isSnapshotRequired() || !currentFollower.matchesLog(request)) {
            currentFollower.rejectAppend(request);
            if (request.getSnapshotOffered()) {
                compaction.requestDownload();
            }
        } else if (request.getEntriesCount() == 0 || !compaction.isLogFull()) {
            currentFollower.acceptAppend(request);
        }
    }

    private Follower followLeader(RaftMessage message) {
        if (leader != null) {
            throw new IllegalStateException("Nodes %s and %s both lead term %d"
                    .formatted(state.self.getNodeName(), message.getSender().getNodeName(), state.term));
        }
        if (follower == null || !follower.isCurrent()) {
            follower = new Follower(state, restartRule, message);
        }
        state.leaderId = message.getSender();
        leaderContactTick = state.tick;
        follower.recordContact();
        election.onLeaderContact();
        return follower;
    }

    private void onDurableIndexChanged() {
        if (leader != null) {
            leader.advanceCommitIndex();
        } else if (follower != null && follower.isCurrent()) {
            follower.acknowledgeDurableEntries();
        }
    }

    private void claimLeadership() {
        if (election.isWon()) {
            election.stopCampaign();
            state.leaderId = state.self;
            state.isLeaderDelegating = false;
            leader = new Leader(state, addressAttacher);
        }
    }

    private void stepDown() {
        if (leader != null && !leader.isTransferring()) {
            state.timeoutBackoff.recordLeaderLoss();
        }
        leader = null;
        state.leaderId = null;
        state.isLeaderDelegating = false;
    }
}
