package dev.koru.consensus.core;

import dev.koru.consensus.wire.Configuration;
import dev.koru.consensus.wire.MemberId;
import dev.koru.consensus.wire.RaftMessage;
import dev.koru.consensus.wire.StateResponse;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a restarted replica, whose disk may be an older copy, counts toward majorities again. Either condition
 * suffices:
 *
 * <ol>
 *   <li>It has an entry that was appended after its restart and committed without it.
 *   <li>It has polled every member, learners included, of the most advanced log's configuration. It adopts their
 *       highest term, does not vote in that term, and supports no candidate whose log is behind that of an electable
 *       respondent. A learner's log does not count, because no candidate may be able to match it.
 * </ol>
 *
 * <p>A poll starts over whenever it discovers a new boot id, so there is an instant at which all respondents were
 * running. This is the crash-consistent quorum of "Recovering Shared Objects Without Stable Storage" (DISC 2017). The
 * models in {@code models/} check the rule.
 */
final class RestartRule {
    private final NodeState state;
    private final Map<String, RaftMessage> responses = new TreeMap<>();
    private long round = 1;
    private EntryId minimumLastId = EntryId.ZERO;
    private @Nullable EntryId polledLastId;
    private long spentTerm;

    RestartRule(NodeState state) {
        this.state = state;
        this.spentTerm = state.term;
    }

    /** Returns whether this replica may vote in {@code term} for a candidate, itself included. */
    boolean allowsVote(long term, EntryId candidateLastId) {
        return !state.isRecovering && term > spentTerm && !candidateLastId.isBehind(minimumLastId);
    }

    /** Returns whether the rule still restricts this replica more than Raft does. */
    boolean isRestricting() {
        return state.isRecovering || state.log.getLastId().isBehind(minimumLastId);
    }

    /** Returns the nodes that have not responded, or else those with entries that this replica still lacks. */
    List<String> listAwaitedNodes() {
        if (!isRestricting()) {
            return List.of();
        }
        return listPeerNames().stream().filter(this::isAwaited).toList();
    }

    /** Keeps polling while the log is behind, because a peer can lose the unsynced entries that it reported. */
    void onTick() {
        if (isRestricting() && state.isHeartbeatDue()) {
            sendRequests();
            evaluatePoll();
        }
    }

    void onStateResponse(RaftMessage message) {
        if (!isRestricting() || message.getStateResponse().getRound() == 0) {
            return;
        }
        RaftMessage previous = responses.put(message.getSender().getNodeName(), message);
        if (previous == null || previous.getSenderBootId() != message.getSenderBootId()) {
            round++;
            sendRequests();
        }
        evaluatePoll();
    }

    /** Replaces the result of the poll, because an operator has accepted the risk. Only a new poll can change it. */
    void overridePoll(EntryId witnessedId) {
        round++;
        finishRecovery(witnessedId);
    }

    /** Ends all restrictions, because condition 1 holds. */
    void liftRestrictions() {
        finishRecovery(EntryId.ZERO);
    }

    private void evaluatePoll() {
        if (listPeerNames().stream().allMatch(this::hasAnsweredRound)
                && Configurations.hasMajority(findLatestConfiguration(), this::hasOriginalDisk)) {
            finishRecovery(selectMinimumLastId(getLastId(findMostAdvancedState(StateResponse::getElectable))));
        }
    }

    /** Any one poll suffices. Following the later ones upward would never end while a peer's answers overtake the leader's entries. */
    private EntryId selectMinimumLastId(EntryId latestId) {
        if (polledLastId == null || latestId.isBehind(polledLastId)) {
            polledLastId = latestId;
        }
        return polledLastId;
    }

    private void finishRecovery(EntryId newMinimumLastId) {
        minimumLastId = newMinimumLastId;
        if (state.isRecovering) {
            state.isRecovering = false;
            spentTerm = state.term;
        }
    }

    private void sendRequests() {
        listPeerNames().forEach(nodeName -> state.sendStateRequest(nodeName, round));
    }

    private boolean isAwaited(String nodeName) {
        RaftMessage response = responses.get(nodeName);
        if (response == null || state.isRecovering) {
            return !hasAnsweredRound(nodeName);
        }
        return response.getStateResponse().getElectable()
                && state.log.getLastId().isBehind(getLastId(response.getStateResponse()));
    }

    private boolean hasAnsweredRound(String nodeName) {
        RaftMessage response = responses.get(nodeName);
        return response != null && response.getStateResponse().getRound() == round;
    }

    private boolean hasOriginalDisk(MemberId voter) {
        RaftMessage response = responses.get(voter.getNodeName());
        return voter.equals(response == null ? state.self : response.getSender());
    }

    private StateResponse findMostAdvancedState(Predicate<StateResponse> filter) {
        StateResponse mostAdvanced = state.describeLog(round);
        for (RaftMessage response : responses.values()) {
            if (filter.test(response.getStateResponse())
                    && getLastId(mostAdvanced).isBehind(getLastId(response.getStateResponse()))) {
                mostAdvanced = response.getStateResponse();
            }
        }
        return mostAdvanced;
    }

    private Configuration findLatestConfiguration() {
        return findMostAdvancedState(any -> true).getConfiguration();
    }

    private List<String> listPeerNames() {
        return Configurations.listMembers(findLatestConfiguration()).stream()
                .map(MemberId::getNodeName)
                .filter(nodeName -> !nodeName.equals(state.self.getNodeName()))
                .distinct()
                .toList();
    }

    private static EntryId getLastId(StateResponse response) {
        return new EntryId(response.getLastTerm(), response.getLastIndex());
    }
}
