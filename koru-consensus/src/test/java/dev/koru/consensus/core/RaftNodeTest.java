package dev.koru.consensus.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.consensus.wire.AppendRequest;
import dev.koru.consensus.wire.AppendResponse;
import dev.koru.consensus.wire.Configuration;
import dev.koru.consensus.wire.Entry;
import dev.koru.consensus.wire.HeartbeatResponse;
import dev.koru.consensus.wire.LogBatch;
import dev.koru.consensus.wire.MemberId;
import dev.koru.consensus.wire.RaftMessage;
import dev.koru.consensus.wire.StateResponse;
import dev.koru.consensus.wire.TimeoutNow;
import dev.koru.consensus.wire.VoteRequest;
import dev.koru.consensus.wire.VoteResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Drives replica b of the group a, b, c with exact message sequences. */
class RaftNodeTest {
    private static final MemberId A = createMember("a");
    private static final MemberId B = createMember("b");
    private static final MemberId C = createMember("c");
    private static final Configuration VOTERS = Configuration.newBuilder()
            .setGeneration(1)
            .addAllVoters(List.of(A, B, C))
            .build();
    private static final Entry TERM_2_ENTRY = Entry.newBuilder().setTerm(2).build();

    private RaftNode node = createNode(VOTERS, false);
    private long nodeBootId;
    private long pollRound;

    @Test
    void onlyAResponseFromALaterGenerationSupersedesTheLog() {
        runTicks(Ticks.MAX_ELECTION);
        RaftMessage.Builder fromRestoredCopy =
                RaftMessage.newBuilder().setSender(A).setRecipient(B).setGeneration(2);

        assertThat(node.isSupersededBy(fromRestoredCopy.build())).isFalse();
        assertThat(node.onMessage(fromRestoredCopy.setTerm(9).build())).isFalse();
        assertThat(node.isSupersededBy(
                        fromRestoredCopy.setRecipientBootId(nodeBootId).build()))
                .isTrue();
    }

    @Test
    void acknowledgesEntriesOnlyAfterSync() {
        deliverAppend(A, 2, TERM_2_ENTRY);
        assertThat(drainMessages()).isEmpty();

        syncLog();

        assertThat(drainMessages())
                .extracting(message -> message.getAppendResponse().getDurableIndex())
                .containsExactly(2L);
    }

    @Test
    void syncThatCompletesInLaterTermAcknowledgesNothing() {
        deliverAppend(A, 2, TERM_2_ENTRY);
        assertThat(node.startWrite()).isPresent();
        deliverVoteRequest(C, 3, new EntryId(1, 1));

        node.finishWrite();
        syncLog();

        assertThat(drainMessages())
                .singleElement()
                .matches(message ->
                        message.hasVoteResponse() && !message.getVoteResponse().getGranted());
    }

    @Test
    void syncOfOverwrittenEntryDoesNotCoverItsReplacement() {
        deliverAppend(A, 2, TERM_2_ENTRY);
        assertThat(node.startWrite()).isPresent();
        Entry replacement = Entry.newBuilder().setTerm(3).build();
        deliverAppend(C, 3, replacement);

        node.finishWrite();

        assertThat(node.startWrite().orElseThrow().getEntriesList()).containsExactly(replacement);
    }

    @Test
    void votesOncePerTermAndOnlyAfterSync() {
        deliverVoteRequest(A, 2, new EntryId(1, 1));
        assertThat(drainMessages()).isEmpty();

        assertThat(requestVote(A, 2, new EntryId(1, 1))).isTrue();
        assertThat(requestVote(C, 2, new EntryId(1, 1))).isFalse();
    }

    @Test
    void refusedPreVotePassesOnHigherTerm() {
        runTicks(1);

        deliverResponse(
                A,
                9,
                1,
                RaftMessage.newBuilder()
                        .setVoteResponse(VoteResponse.newBuilder().setPreVote(true)));

        assertThat(node.getTerm()).isEqualTo(9);
    }

    @Test
    void demotedCandidateDoesNotCountItsOwnVote() {
        deliverAppend(
                A,
                2,
                TERM_2_ENTRY.toBuilder()
                        .setConfiguration(Configurations.withLearner(VOTERS, B))
                        .build());
        startElection();

        deliverVote(A);
        assertThat(node.getLeader()).isNull();

        deliverVote(C);
        assertThat(node.getLeader()).isNotNull();
    }

    @Test
    void leaderCommitsEarlierTermOnlyWithItsOwnEntry() {
        deliverAppend(A, 2, TERM_2_ENTRY);
        startElection();
        deliverVote(C);
        syncLog();

        deliverAcknowledgement(C, 2);
        assertThat(node.getLog().getCommitIndex()).isZero();

        deliverAcknowledgement(C, 3);
        assertThat(node.getLog().getCommitIndex()).isEqualTo(3);
    }

    @Test
    void restartedNodeVotesOnlyInLaterTermForMostAdvancedLog() {
        node = createNode(VOTERS, true);
        completePoll(new EntryId(2, 5), true);

        assertThat(requestVote(A, 2, new EntryId(2, 5))).isFalse();
        assertThat(requestVote(A, 3, new EntryId(2, 4))).isFalse();
        assertThat(requestVote(C, 3, new EntryId(2, 5))).isTrue();
    }

    @Test
    void longerLogOfLearnerDoesNotBlockElection() {
        node = createNode(Configurations.withLearner(VOTERS, C), true);
        completePoll(new EntryId(2, 5), false);

        assertThat(requestVote(A, 3, new EntryId(1, 1))).isTrue();
    }

    @Test
    void pollStartsOverWhenPeerRestarts() {
        node = createNode(VOTERS, true);
        answerPoll(A, 1, new EntryId(1, 1), true);
        answerPoll(C, 1, new EntryId(1, 1), true);
        answerPoll(A, 1, new EntryId(1, 1), true);

        answerPoll(C, 2, new EntryId(1, 1), true);
        answerPoll(C, 2, new EntryId(1, 1), true);
        assertThat(node.listAwaitedNodes()).containsExactly("a");

        answerPoll(A, 1, new EntryId(1, 1), true);
        assertThat(node.isRecovering()).isFalse();
    }

    @Test
    void heartbeatsRepeatUnconfirmedRoundAndOtherwiseRequestFewResponses() {
        node = createNode(VOTERS, false);
        startElection();
        deliverVote(A);
        drainMessages();
        assertThat(listHeartbeatRounds(2 * Ticks.HEARTBEAT)).containsExactly(1L, 1L);

        deliverResponse(
                A,
                node.getTerm(),
                1,
                RaftMessage.newBuilder()
                        .setHeartbeatResponse(HeartbeatResponse.newBuilder().setRound(1)));

        assertThat(listHeartbeatRounds(Ticks.RESPONSE_REQUEST)).containsExactly(0L, 0L, 0L, 1L);
    }

    private List<Long> listHeartbeatRounds(int tickCount) {
        IntStream.range(0, tickCount).forEach(tick -> node.onTick());
        return drainMessages().stream()
                .filter(message ->
                        message.hasHeartbeat() && message.getRecipient().equals(A))
                .map(message -> message.getHeartbeat().getRound())
                .toList();
    }

    private void completePoll(EntryId lastIdOfC, boolean isElectable) {
        for (int pass = 0; pass < 2; pass++) {
            answerPoll(A, 1, new EntryId(1, 1), true);
            answerPoll(C, 1, lastIdOfC, isElectable);
        }
    }

    private void answerPoll(MemberId sender, long bootId, EntryId lastId, boolean isElectable) {
        runTicks(Ticks.HEARTBEAT);
        deliverResponse(
                sender,
                2,
                bootId,
                RaftMessage.newBuilder()
                        .setStateResponse(StateResponse.newBuilder()
                                .setRound(pollRound)
                                .setLastTerm(lastId.term())
                                .setLastIndex(lastId.index())
                                .setConfiguration(node.getLog().getConfiguration())
                                .setElectable(isElectable)));
    }

    private void startElection() {
        deliverRequest(A, node.getTerm(), RaftMessage.newBuilder().setTimeoutNow(TimeoutNow.getDefaultInstance()));
        syncLog();
        drainMessages();
    }

    private boolean requestVote(MemberId sender, long term, EntryId lastId) {
        deliverVoteRequest(sender, term, lastId);
        syncLog();
        return drainMessages().stream()
                .anyMatch(message -> message.getVoteResponse().getGranted());
    }

    private void deliverVoteRequest(MemberId sender, long term, EntryId lastId) {
        deliverRequest(
                sender,
                term,
                RaftMessage.newBuilder()
                        .setVoteRequest(VoteRequest.newBuilder()
                                .setLastTerm(lastId.term())
                                .setLastIndex(lastId.index())));
    }

    private void deliverVote(MemberId sender) {
        deliverResponse(
                sender,
                node.getTerm(),
                1,
                RaftMessage.newBuilder()
                        .setVoteResponse(VoteResponse.newBuilder().setGranted(true)));
    }

    private void deliverAppend(MemberId sender, long term, Entry entry) {
        deliverRequest(
                sender,
                term,
                RaftMessage.newBuilder()
                        .setAppendRequest(AppendRequest.newBuilder()
                                .setPreviousIndex(1)
                                .setPreviousTerm(1)
                                .addEntries(entry)));
    }

    private void deliverAcknowledgement(MemberId sender, long index) {
        deliverResponse(
                sender,
                node.getTerm(),
                1,
                RaftMessage.newBuilder()
                        .setAppendResponse(AppendResponse.newBuilder()
                                .setVerifiedIndex(index)
                                .setDurableIndex(index)));
    }

    private void deliverRequest(MemberId sender, long term, RaftMessage.Builder message) {
        deliverMessage(
                sender, term, message.setSenderBootId(sender.getNodeName().hashCode()));
    }

    private void deliverResponse(MemberId sender, long term, long bootId, RaftMessage.Builder message) {
        deliverMessage(sender, term, message.setSenderBootId(bootId).setRecipientBootId(nodeBootId));
    }

    private void deliverMessage(MemberId sender, long term, RaftMessage.Builder message) {
        assertThat(node.onMessage(message.setSender(sender)
                        .setRecipient(B)
                        .setGeneration(1)
                        .setTerm(term)
                        .build()))
                .isTrue();
    }

    private void syncLog() {
        while (node.startWrite().isPresent()) {
            node.finishWrite();
        }
    }

    private void runTicks(int tickCount) {
        IntStream.range(0, tickCount).forEach(tick -> node.onTick());
        drainMessages();
    }

    private List<RaftMessage> drainMessages() {
        List<RaftMessage> messages = new ArrayList<>();
        node.drainMessages(messages::add);
        for (RaftMessage message : messages) {
            nodeBootId = message.getSenderBootId();
            pollRound = Math.max(pollRound, message.getStateRequest().getRound());
        }
        return messages;
    }

    private static RaftNode createNode(Configuration configuration, boolean isRestarted) {
        RaftLog log = new RaftLog();
        log.replayBatch(LogBatch.newBuilder()
                .addEntries(Entry.newBuilder().setTerm(1).setConfiguration(configuration))
                .build());
        return new RaftNode(
                new StoredState(B, !isRestarted, 1, 1, log),
                new Compaction(log, 1 << 20, 0, false),
                UnaryOperator.identity(),
                new SplittableRandom(1));
    }

    private static MemberId createMember(String nodeName) {
        return MemberId.newBuilder().setNodeName(nodeName).setDiskId(1).build();
    }
}
