package dev.koru.consensus.core;

import dev.koru.consensus.wire.MemberId;
import dev.koru.consensus.wire.RaftMessage;
import dev.koru.consensus.wire.VoteRequest;
import dev.koru.consensus.wire.VoteResponse;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The election timer, and both sides of pre-votes (section 9.6) and votes (section 3.4).
 *
 * <p>Elections also finish when a sync takes longer than the election timeout: the timer stops while the term is not
 * durable, and a candidate keeps counting votes during its next pre-vote.
 */
final class Election {
    private final NodeState state;
    private final RestartRule restartRule;
    private final RandomGenerator random;

    /** Each set contains this replica while it requests that kind of vote, and is empty otherwise. */
    private final Set<MemberId> preVotes = new LinkedHashSet<>();

    private final Set<MemberId> votes = new LinkedHashSet<>();
    private long votedBootId;
    private @Nullable RaftMessage requestAwaitingSync;
    private boolean hasYielded;
    private long deadlineTick;
    private long retransmissionTick;
    private long leaderContactExpiryTick;

    Election(NodeState state, RestartRule restartRule, RandomGenerator random) {
        this.state = state;
        this.restartRule = restartRule;
        this.random = random;
    }

    boolean isWon() {
        return state.isTermDurable() && hasMajority(votes);
    }

    void onTermChanged() {
        votedBootId = 0;
        requestAwaitingSync = null;
        leaderContactExpiryTick = 0;
        stopCampaign();
    }

    void onLeaderContact() {
        leaderContactExpiryTick = state.tick + Ticks.LEADER_CONTACT;
        stopCampaign();
    }

    void onLeaderDisconnected() {
        leaderContactExpiryTick = 0;
        expediteTimeout();
    }

    void onTermDurable() {
        if (requestAwaitingSync != null) {
            sendVote(requestAwaitingSync, true);
            requestAwaitingSync = null;
            onLeaderContact();
        }
    }

    void stopCampaign() {
        hasYielded = false;
        preVotes.clear();
        votes.clear();
        resetTimeout();
    }

    void onTick() {
        if (!state.isTermDurable()) {
            deadlineTick++;
        }
        if (state.tick >= deadlineTick) {
            startPreVote();
        } else if (state.tick >= retransmissionTick) {
            // With a fixed period, two rivals can win their pre-votes together and split the vote in every term.
            retransmissionTick = drawExpeditedTick();
            requestVotes(votes, false);
            requestVotes(preVotes, true);
        }
    }

    /** Starts an election without a pre-vote. */
    void startElection() {
        if (canCampaign()) {
            state.term++;
            state.leaderId = null;
            onTermChanged();
            votedBootId = state.bootId;
            votes.add(state.self);
            requestVotes(votes, false);
        }
    }

    void onVoteRequest(RaftMessage message) {
        VoteRequest request = message.getVoteRequest();
        EntryId candidateLastId = new EntryId(request.getLastTerm(), request.getLastIndex());
        if (request.getPreVote()) {
            answerPreVote(message, candidateLastId);
        } else if (canSupport(state.term, candidateLastId)
                && (votedBootId == 0 || votedBootId == message.getSenderBootId())) {
            votedBootId = message.getSenderBootId();
            requestAwaitingSync = message;
            if (state.isTermDurable()) {
                onTermDurable();
            }
        } else {
            sendVote(message, false);
        }
    }

    void onVoteResponse(RaftMessage message) {
        VoteResponse response = message.getVoteResponse();
        Set<MemberId> supporters = response.getPreVote() ? preVotes : votes;
        if (supporters.isEmpty()) {
            return;
        }
        if (response.getGranted()) {
            supporters.add(message.getSender());
            if (hasMajority(preVotes)) {
                startElection();
            }
        } else if (!response.getPreVote() && preVotes.isEmpty()) {
            expediteTimeout();
        }
    }

    private void startPreVote() {
        state.leaderId = null;
        preVotes.clear();
        resetTimeout();
        if (!canCampaign()) {
            expediteTimeout();
            return;
        }
        preVotes.add(state.self);
        requestVotes(preVotes, true);
        if (hasMajority(preVotes)) {
            startElection();
        }
    }

    private void answerPreVote(RaftMessage request, EntryId candidateLastId) {
        boolean hasLeader = Objects.equals(state.self, state.leaderId) || state.tick < leaderContactExpiryTick;
        boolean isGranted = !hasLeader && state.isTermDurable() && canSupport(state.term + 1, candidateLastId);
        sendVote(request, isGranted);
        if (isGranted && !hasYielded && (preVotes.isEmpty() || hasPriority(request.getSender(), candidateLastId))) {
            // With a long round trip, most pre-votes cross, and both rivals would win theirs and split the vote.
            // Yielding only
            // once keeps a rival that hears no responses from blocking the election.
            hasYielded = true;
            preVotes.clear();
            resetTimeout();
        }
        if (!hasLeader && preVotes.isEmpty() && candidateLastId.isBehind(state.log.getLastId())) {
            expediteTimeout();
        }
    }

    private boolean hasPriority(MemberId rival, EntryId rivalLastId) {
        return state.log.getLastId().isBehind(rivalLastId)
                || rival.getNodeName().compareTo(state.self.getNodeName()) < 0;
    }

    private boolean canSupport(long term, EntryId candidateLastId) {
        return !candidateLastId.isBehind(state.log.getLastId()) && restartRule.allowsVote(term, candidateLastId);
    }

    private boolean canCampaign() {
        return state.isElectable() && canSupport(state.term + 1, state.log.getLastId());
    }

    private boolean hasMajority(Set<MemberId> supporters) {
        return !supporters.isEmpty() && Configurations.hasMajority(state.log.getConfiguration(), supporters::contains);
    }

    private void requestVotes(Set<MemberId> supporters, boolean isPreVote) {
        if (supporters.isEmpty()) {
            return;
        }
        EntryId lastId = state.log.getLastId();
        VoteRequest request = VoteRequest.newBuilder()
                .setPreVote(isPreVote)
                .setLastIndex(lastId.index())
                .setLastTerm(lastId.term())
                .build();
        for (MemberId voter : state.log.getConfiguration().getVotersList()) {
            if (!supporters.contains(voter)) {
                state.sendRequest(voter, RaftMessage.newBuilder().setVoteRequest(request));
            }
        }
    }

    private void sendVote(RaftMessage request, boolean isGranted) {
        VoteResponse.Builder response = VoteResponse.newBuilder()
                .setPreVote(request.getVoteRequest().getPreVote())
                .setGranted(isGranted);
        state.sendResponse(request, RaftMessage.newBuilder().setVoteResponse(response));
    }

    private void resetTimeout() {
        deadlineTick = state.tick
                + state.timeoutBackoff.getTicks()
                + random.nextInt(Ticks.MIN_ELECTION, Ticks.MAX_ELECTION + 1);
    }

    private void expediteTimeout() {
        deadlineTick = Math.min(deadlineTick, drawExpeditedTick());
    }

    private long drawExpeditedTick() {
        return state.tick + random.nextInt(1, Ticks.MAX_EXPEDITED_ELECTION + 1);
    }
}
