package dev.koru.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.consensus.simulation.SimulatedGroup;
import dev.koru.consensus.simulation.SimulatedNode;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipTest {
    private final SimulatedGroup group = new SimulatedGroup(5, 3);
    private final SimulatedNode leader = group.awaitConvergence();
    private final SimulatedNode follower = group.listNodesExcept(leader).get(0);

    @Test
    void replacesAllNodesIncludingLeader() {
        group.commitCommands(leader, 50);
        long expectedHash = leader.getStateMachine().getStateHash();
        List<SimulatedNode> replacements = List.of(group.addNode(), group.addNode(), group.addNode());

        group.setDesiredNodes(replacements);

        assertThat(group.awaitConvergence(replacements).getStateMachine().getStateHash())
                .isEqualTo(expectedHash);
    }

    @Test
    void restartedGroupReachesMemberThatResolversNoLongerKnow() {
        SimulatedNode leaving = group.addNode();
        group.setDesiredNodes(group.getNodes());
        group.awaitConvergence();

        group.setDesiredNodes(group.listNodesExcept(leaving));
        group.getNodes().forEach(SimulatedNode::start);

        assertThat(group.awaitConvergence(group.listNodesExcept(leaving))
                        .getStatus()
                        .members())
                .hasSize(3);
    }

    @Test
    void keepsVoterUntilItsReplacementRuns() {
        List<String> expectedVoters = leader.getStatus().getVoterNames();
        group.addNode().getMachine().kill();

        group.setDesiredNodes(group.listNodesExcept(follower));
        group.runForSeconds(20);

        assertThat(leader.getStatus().getVoterNames()).isEqualTo(expectedVoters);
    }

    @Test
    void replacedLeaderTransfersLeadershipBeforeItsReplacementRuns() {
        group.addNode().getMachine().kill();

        group.setDesiredNodes(group.listNodesExcept(leader));
        group.runForSeconds(5);

        SimulatedNode successor = group.findLeader(group.getNodes()).orElseThrow();
        assertThat(successor).isNotSameAs(leader);
        assertThat(successor.getStatus().getVoterNames()).contains(leader.getName());
    }

    @Test
    void doesNotShrinkToVotersWithoutHealthyMajority() {
        follower.getMachine().kill();
        group.runForSeconds(2);

        group.setDesiredNodes(List.of(leader, follower));
        group.runForSeconds(5);

        assertThat(leader.getStatus().getVoterNames()).hasSize(3);
        group.commitCommands(leader, 1);
    }

    @Test
    void halfOfFourVotersCommitsNothing() {
        group.addNode();
        group.setDesiredNodes(group.getNodes());
        group.awaitConvergence();

        group.isolateNodes(leader, follower);
        CompletableFuture<Long> proposal = leader.proposeCommand(8);
        group.runForSeconds(5);

        assertThat(proposal).isCompletedExceptionally();
        assertThat(group.findLeader(group.getNodes())).isEmpty();
    }

    @Test
    void wipedNodeReplacesItsPreviousIdentity() {
        group.commitCommands(leader, 50);

        follower.getDisk().wipe();
        follower.start();

        assertFollowerRejoinsWithNewIdentity();
    }

    @ParameterizedTest
    @ValueSource(strings = {"metadata", "segment-0", "snapshot-0"})
    void corruptNodeKeepsItsFilesAndRejoins(String fileName) throws IOException {
        group.commitCommands(leader, fileName.startsWith("snapshot") ? 25 : 10);
        group.runForSeconds(1);

        follower.getDisk().corruptFile(path -> path.endsWith(fileName));
        follower.start();

        assertFollowerRejoinsWithNewIdentity();
        assertThat(follower.getDisk()
                        .getRoot()
                        .openDirectory(SimulatedNode.GROUP_NAME)
                        .listNames())
                .contains("discarded-" + fileName);
    }

    @Test
    void recoversFromPowerLossOfAllNodesWithOneEmptyDisk() {
        group.getNodes().forEach(node -> node.getMachine().losePower());
        follower.getDisk().wipe();

        group.getNodes().forEach(SimulatedNode::start);

        assertFollowerRejoinsWithNewIdentity();
    }

    @Test
    void joiningNodeSurvivesPowerLossAtEveryDiskOperation() {
        for (int operationCount = 0; operationCount < 50; operationCount++) {
            SimulatedGroup trial = new SimulatedGroup(operationCount, 3);
            trial.commitCommands(trial.awaitConvergence(), 50);
            SimulatedNode joining = trial.addNode();
            joining.getDisk().losePowerAfter(operationCount);
            trial.setDesiredNodes(trial.getNodes());
            trial.runForSeconds(2);

            joining.getMachine().losePower();
            joining.start();

            assertThat(trial.awaitConvergence().getStatus().getVoterNames()).contains(joining.getName());
        }
    }

    private void assertFollowerRejoinsWithNewIdentity() {
        assertThat(group.awaitConvergence().getStatus().members())
                .filteredOn(member -> member.diskId() != GroupAdmin.INITIAL_DISK_ID)
                .extracting(LogStatus.Member::nodeName)
                .containsExactly(follower.getName());
    }
}
