package dev.koru.consensus.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.consensus.wire.Configuration;
import dev.koru.consensus.wire.Entry;
import dev.koru.consensus.wire.MemberId;
import dev.koru.consensus.wire.RaftMessage;
import dev.koru.consensus.wire.StateResponse;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replica a has restarted with one entry, and its poll finds five on the peers. */
class RestartPollTest {
    private static final List<MemberId> VOTERS = Stream.of("a", "b", "c")
            .map(name -> MemberId.newBuilder().setNodeName(name).setDiskId(1).build())
            .toList();

    /** Each of the two peers' first responses starts another round. */
    private static final long LAST_ROUND = 3;

    private final RaftLog log = new RaftLog();
    private RestartRule rule;

    @BeforeEach
    void finishPoll() {
        log.appendEntry(Entry.newBuilder()
                .setTerm(1)
                .setConfiguration(Configuration.newBuilder().addAllVoters(VOTERS))
                .build());
        rule = new RestartRule(new NodeState(new StoredState(VOTERS.get(0), false, 1, 1, log), 1));
        answerPoll(1, 5);
        answerPoll(LAST_ROUND, 5);
    }

    /** Between regions, a peer's answers can always overtake the leader's entries. */
    @Test
    void entriesAfterThePollDoNotProlongTheRestriction() {
        for (int index = 2; index <= 5; index++) {
            assertThat(rule.isRestricting()).isTrue();
            answerPoll(LAST_ROUND, index + 5);
            log.appendEntry(Entry.newBuilder().setTerm(1).build());
        }

        assertThat(rule.isRestricting()).isFalse();
    }

    @Test
    void entriesThatThePeersHaveLostAreNotAwaited() {
        answerPoll(LAST_ROUND, 1);

        assertThat(rule.isRestricting()).isFalse();
    }

    private void answerPoll(long round, long lastIndex) {
        for (MemberId peer : VOTERS.subList(1, 3)) {
            rule.onStateResponse(RaftMessage.newBuilder()
                    .setSender(peer)
                    .setSenderBootId(2)
                    .setStateResponse(StateResponse.newBuilder()
                            .setRound(round)
                            .setLastTerm(1)
                            .setLastIndex(lastIndex)
                            .setConfiguration(log.getConfiguration())
                            .setElectable(true))
                    .build());
        }
    }
}
