package dev.koru.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.consensus.simulation.SimulatedGroup;
import dev.koru.consensus.simulation.SimulatedNode;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicatedLogTest {
    private final SimulatedGroup group = new SimulatedGroup(1, 3);
    private final SimulatedNode leader = group.awaitConvergence();
    private final List<SimulatedNode> followers = group.listNodesExcept(leader);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5})
    void keepsCommittedStateThroughPowerLossOfAllNodes(int voterCount) {
        SimulatedGroup sizedGroup = new SimulatedGroup(voterCount, voterCount);
        for (int round = 0; round < 10; round++) {
            SimulatedNode currentLeader = sizedGroup.awaitConvergence();
            sizedGroup.commitCommands(currentLeader, 17);
            sizedGroup.awaitResult(currentLeader.confirmLeadership());
            long expectedHash = currentLeader.getStateMachine().getStateHash();

            sizedGroup.getNodes().forEach(node -> node.getMachine().losePower());
            sizedGroup.getNodes().forEach(SimulatedNode::start);

            assertThat(sizedGroup.awaitConvergence().getStateMachine().getStateHash())
                    .isEqualTo(expectedHash);
        }
    }

    @Test
    void refusesRequestsOnFollower() {
        assertRefused(followers.get(0).proposeCommand(8), RefusedException.Reason.NOT_LEADER);
        assertRefused(followers.get(0).confirmLeadership(), RefusedException.Reason.NOT_LEADER);
        assertThat(followers.get(0).getStatus().leaderName()).contains(leader.getName());
    }

    @Test
    void acceptsCommandsUpToSizeLimit() {
        assertRefused(leader.proposeCommand(ReplicatedLog.MAX_COMMAND_BYTES + 1), RefusedException.Reason.TOO_LARGE);
        assertThat(group.awaitResult(leader.proposeCommand(ReplicatedLog.MAX_COMMAND_BYTES)))
                .isPositive();
    }

    @Test
    void refusesProposalsBeyondPendingLimit() {
        CompletableFuture<Long> accepted = leader.proposeCommand((int) SimulatedGroup.SMALL_OPTIONS.maxPendingBytes());

        assertRefused(leader.proposeCommand(8), RefusedException.Reason.OVERLOADED);
        assertThat(group.awaitResult(accepted)).isPositive();
    }

    @Test
    void reportsUnknownOutcomeWithoutMajority() {
        group.isolateNodes(leader);
        CompletableFuture<Long> proposal = leader.proposeCommand(8);
        CompletableFuture<LogPosition> confirmation = leader.confirmLeadership();

        group.runForSeconds(2);

        assertThatThrownBy(() -> proposal.getNow(0L)).hasCauseInstanceOf(OutcomeUnknownException.class);
        assertRefused(confirmation, RefusedException.Reason.NOT_LEADER);
    }

    @Test
    void sendsSnapshotToFollowerBehindCompactedLog() {
        group.isolateNodes(followers.get(0));
        group.runForSeconds(5);
        group.commitCommands(leader, 200);

        group.getNetwork().heal();
        group.awaitConvergence();

        assertThat(followers.get(0).getStateMachine().getInstalledSnapshotCount())
                .isEqualTo(1);
    }

    @Test
    void replicasCaptureSnapshotsAtDifferentIndexes() {
        SimulatedGroup largeGroup = new SimulatedGroup(2, 3, new LogOptions(100_000, 100_000));
        SimulatedNode currentLeader = largeGroup.awaitConvergence();
        for (int index = 0; index < 1_000; index++) {
            largeGroup.awaitResult(currentLeader.proposeCommand(100));
        }

        assertThat(largeGroup.getNodes())
                .extracting(node -> node.getStatus().snapshotIndex())
                .doesNotContain(0L)
                .doesNotHaveDuplicates();
    }

    @Test
    void keepsCommittingOnFullDisksInSteadyState() {
        group.commitCommands(leader, 200);
        group.getNodes().forEach(node -> node.getDisk().setFreeBytes(0));

        for (int restart = 0; restart < 40; restart++) {
            group.getNodes().forEach(SimulatedNode::start);
            group.commitCommands(group.awaitConvergence(), 50);
        }

        assertThat(group.awaitConvergence().getStatus().snapshotIndex()).isGreaterThan(2_000);
        assertThat(leader.getDisk().getUsedBytes()).isLessThan(30_000);
    }

    @Test
    void stepsDownWhenNoMajorityCanWriteAndResumesWithSpace() {
        group.getNodes().forEach(node -> node.getDisk().setFreeBytes(0));
        CompletableFuture<Long> proposal = leader.proposeCommand(10_000);

        group.runForSeconds(15);
        assertThatThrownBy(() -> proposal.getNow(0L)).hasCauseInstanceOf(OutcomeUnknownException.class);
        assertThat(group.findLeader(group.getNodes())).isEmpty();

        group.getNodes().forEach(node -> node.getDisk().setFreeBytes(1 << 20));
        group.commitCommands(group.awaitConvergence(), 1);
    }

    @Test
    void deletesGroupAndEndsItsLeadership() throws IOException {
        assertThat(leader.getHost().listStoredGroups()).containsExactly(SimulatedNode.GROUP_NAME);

        group.awaitResult(leader.getHost().deleteGroup(SimulatedNode.GROUP_NAME));
        group.commitCommands(group.awaitLeader(followers), 1);

        assertThat(leader.getHost().listStoredGroups()).isEmpty();
        assertRefused(leader.proposeCommand(8), RefusedException.Reason.NOT_LEADER);
    }

    private static void assertRefused(CompletableFuture<?> future, RefusedException.Reason expectedReason) {
        assertThatThrownBy(() -> future.getNow(null))
                .cause()
                .isInstanceOfSatisfying(
                        RefusedException.class,
                        refusal -> assertThat(refusal.getReason()).isEqualTo(expectedReason));
    }
}
