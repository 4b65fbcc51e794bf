package dev.koru.consensus.core;

import com.google.protobuf.ByteString;
import dev.koru.consensus.wire.Configuration;
import dev.koru.consensus.wire.Entry;
import dev.koru.consensus.wire.MemberId;
import dev.koru.consensus.wire.RaftMessage;
import dev.koru.consensus.wire.TimeoutNow;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One term of leadership: commitment, read-index rounds, check-quorum, membership changes and transfer. */
public final class Leader {
    private final NodeState state;
    private final RaftLog log;
    private final UnaryOperator<Configuration> addressAttacher;
    private final Map<MemberId, Replicator> replicators = new LinkedHashMap<>();
    private final long firstIndex;
    private final long startTick;

    private long round;
    private boolean isRoundRequested = true;
    private long commitTick;
    private @Nullable MemberId transferTarget;
    private long transferDeadlineTick;
    private boolean hasSentTimeoutNow;

    Leader(NodeState state, UnaryOperator<Configuration> addressAttacher) {
        this.state = state;
        this.log = state.log;
        this.addressAttacher = addressAttacher;
        this.startTick = state.tick;
        this.commitTick = state.tick;
        this.firstIndex = log.appendEntry(Entry.newBuilder().setTerm(state.term).build());
        updateReplicators();
    }

    /** Returns the index of the no-op that starts the term. */
    public long getFirstIndex() {
        return firstIndex;
    }

    /** Appends {@code command} and returns its index. */
    public long appendCommand(ByteString command) {
        return log.appendEntry(
                Entry.newBuilder().setTerm(state.term).setCommand(command).build());
    }

    /** Returns the number of a heartbeat round that has not started yet (section 6.4). */
    public long requestRound() {
        isRoundRequested = true;
        return round + 1;
    }

    public void setDelegating(boolean delegating) {
        state.isLeaderDelegating = delegating;
        isRoundRequested = true;
    }

    public long getConfirmedRound() {
        return getMajorityValue(round, Replicator::getAcknowledgedRound);
    }

    public boolean isHealthy(MemberId member) {
        Replicator replicator = replicators.get(member);
        return replicator == null ? member.equals(state.self) : replicator.isHealthy();
    }

    public long getMatchIndex(MemberId member) {
        Replicator replicator = replicators.get(member);
        return replicator == null ? log.getDurableIndex() : replicator.getMatchIndex();
    }

    public boolean isTransferring() {
        return transferTarget != null;
    }

    /** Starts a transfer (section 3.10) to the most advanced healthy voter that satisfies {@code filter}, if any. */
    public boolean startTransfer(Predicate<MemberId> filter) {
        Optional<MemberId> target = log.getConfiguration().getVotersList().stream()
                .filter(voter -> !voter.equals(state.self) && isHealthy(voter) && filter.test(voter))
                .max(Comparator.comparingLong(this::getMatchIndex));
        if (target.isPresent()) {
            transferTarget = target.get();
            hasSentTimeoutNow = false;
            transferDeadlineTick = state.tick + Ticks.MAX_ELECTION;
        }
        return target.isPresent();
    }

    /** Check-quorum (section 6.2), extended to a majority that responds but cannot write. */
    boolean shouldStepDown() {
        int timeoutTicks = Ticks.PEER_RESPONSE + state.timeoutBackoff.getTicks();
        return getMajorityValue(1, replicator -> replicator.isSilentFor(timeoutTicks) ? 0 : 1) == 0
                || state.tick - commitTick > Ticks.COMMIT;
    }

    long getSlowestMatchIndex() {
        return replicators.values().stream()
                .filter(Replicator::isReachable)
                .mapToLong(Replicator::getMatchIndex)
                .min()
                .orElse(log.getLastIndex());
    }

    void onTick(MembershipPlanner planner, boolean isWriteStalled, boolean isCompactionStalled) {
        if (log.getCommitIndex() == log.getLastIndex()) {
            commitTick = state.tick;
        }
        continueTransfer();
        if (!state.isHeartbeatDue()) {
            return;
        }
        replicators.values().forEach(replicator -> replicator.sendPeriodicHeartbeat(round));
        if (canChangeConfiguration()) {
            planner.listMissingNodes().forEach(nodeName -> state.sendStateRequest(nodeName, 0));
            planner.planChange(replicators).ifPresent(this::appendConfiguration);
        }
        // A transfer blocks proposals, so a failed one is not repeated at once.
        if (state.tick > transferDeadlineTick + Ticks.PEER_RESPONSE) {
            if (planner.shouldReplaceLeader() && startTransfer(planner::isDesired)) {
                return;
            }
            if (isWriteStalled) {
                startTransfer(voter -> getMatchIndex(voter) > log.getDurableIndex());
            } else if (isCompactionStalled && state.tick - startTick > Ticks.COMMIT) {
                // The delay limits the rate of transfers if no voter can write a snapshot.
                startTransfer(voter -> getMatchIndex(voter) == log.getLastIndex());
            }
        }
    }

    void onResponse(RaftMessage message) {
        Replicator replicator = replicators.get(message.getSender());
        if (replicator != null) {
            replicator.onResponse(message);
            advanceCommitIndex();
        }
    }

    /** Handles evidence that the node of {@code observed} currently has that disk. */
    void onDiskObserved(MemberId observed, MembershipPlanner planner) {
        replicators.forEach((member, replicator) -> {
            if (member.getNodeName().equals(observed.getNodeName()) && !member.equals(observed)) {
                replicator.markDiskReplaced();
            }
        });
        if (canChangeConfiguration() && planner.isDesired(observed) && !replicators.containsKey(observed)) {
            appendConfiguration(Configurations.withLearner(log.getConfiguration(), observed));
        }
    }

    /**
     * Counts replicas only for entries of the current term (section 3.6.2) and configuration. So each counted member
     * knows that it is a voter, and the {@link RestartRule} can ignore the logs of learners.
     */
    void advanceCommitIndex() {
        long majorityIndex = getMajorityValue(log.getDurableIndex(), Replicator::getMatchIndex);
        if (majorityIndex >= getLatestChangeIndex() && majorityIndex > log.getCommitIndex()) {
            log.commitThrough(majorityIndex);
            commitTick = state.tick;
        }
    }

    void sendHeartbeats() {
        if (isRoundRequested) {
            isRoundRequested = false;
            round++;
            replicators.values().forEach(replicator -> replicator.sendHeartbeat(round));
        }
    }

    /** Queues the new entries and the probes that are due for all members. */
    public void sendAppends() {
        replicators.values().forEach(Replicator::sendAppends);
    }

    /** Queues a new commit index, which members would otherwise learn from the next append or heartbeat. */
    public void sendCommitIndex() {
        replicators.values().forEach(Replicator::sendCommitIndex);
    }

    private void continueTransfer() {
        if (state.tick >= transferDeadlineTick) {
            transferTarget = null;
        }
        if (transferTarget != null
                && Math.min(getMatchIndex(transferTarget), log.getCommitIndex()) == log.getLastIndex()) {
            state.sendRequest(transferTarget, RaftMessage.newBuilder().setTimeoutNow(TimeoutNow.getDefaultInstance()));
            if (!hasSentTimeoutNow) {
                // The target's vote request takes another round trip, and a further entry would make it fail.
                hasSentTimeoutNow = true;
                transferDeadlineTick = state.tick + Ticks.MAX_ELECTION;
            }
        }
    }

    /**
     * One change at a time (section 4.1). The commit in this term rules out an uncommitted change of an earlier leader,
     * whose majorities need not overlap those of the new configuration.
     */
    private boolean canChangeConfiguration() {
        return !isTransferring() && log.getCommitIndex() >= getLatestChangeIndex();
    }

    private long getLatestChangeIndex() {
        return Math.max(firstIndex, log.getConfigurationIndex());
    }

    private void appendConfiguration(Configuration configuration) {
        log.appendEntry(Entry.newBuilder()
                .setTerm(state.term)
                .setConfiguration(addressAttacher.apply(configuration))
                .build());
        updateReplicators();
    }

    private void updateReplicators() {
        List<MemberId> peers = Configurations.listMembers(log.getConfiguration());
        peers.remove(state.self);
        replicators.keySet().retainAll(peers);
        peers.forEach(peer -> replicators.computeIfAbsent(peer, member -> new Replicator(state, member)));
    }

    private long getMajorityValue(long ownValue, ToLongFunction<Replicator> peerValue) {
        return Configurations.getMajorityValue(log.getConfiguration(), voter -> {
            Replicator replicator = replicators.get(voter);
            if (replicator == null) {
                return ownValue;
            }
            return replicator.isRecovering() ? 0 : peerValue.applyAsLong(replicator);
        });
    }
}
