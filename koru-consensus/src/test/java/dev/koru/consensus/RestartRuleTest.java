package dev.koru.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.consensus.simulation.SimulatedGroup;
import dev.koru.consensus.simulation.SimulatedNode;
import dev.koru.testkit.SimulatedDisk;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestartRuleTest {
    private final SimulatedGroup group = new SimulatedGroup(2, 3);
    private final SimulatedNode leader = group.awaitConvergence();
    private final SimulatedNode restarted = group.listNodesExcept(leader).get(0);
    private final SimulatedNode other = group.listNodesExcept(leader).get(1);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oldOrEmptyDiskCannotElectLeaderWithoutCommittedEntry(boolean isEmpty) {
        long expectedHash = loseEntryOnRestartedNode(isEmpty);

        group.runForSeconds(10);
        assertThat(group.findLeader(group.getNodes())).isEmpty();

        leader.start();
        assertThat(group.awaitConvergence().getStateMachine().getStateHash()).isEqualTo(expectedHash);
    }

    @Test
    void statusNamesAwaitedNodeAndOverrideRestoresService() {
        group.commitCommands(leader, 3);
        long expectedHash = leader.getStateMachine().getStateHash();
        leader.getMachine().kill();
        restarted.start();
        group.runForSeconds(5);
        assertThat(restarted.getStatus().participation()).isEqualTo(LogStatus.Participation.RECOVERING);
        assertThat(restarted.getStatus().awaitedNodes()).containsExactly(leader.getName());

        restarted.getLog().overrideRestartRule();

        assertThat(group.awaitLeader(group.getNodes()).getStateMachine().getStateHash())
                .isEqualTo(expectedHash);
    }

    @Test
    void overrideElectsNoLeaderWithoutTheWitnessedEntry() {
        long expectedHash = loseEntryOnRestartedNode(false);
        group.runForSeconds(5);

        restarted.getLog().overrideRestartRule(leader.getStateMachine().getPosition());
        group.runForSeconds(10);
        assertThat(group.findLeader(group.getNodes())).isEmpty();

        leader.start();
        assertThat(group.awaitConvergence().getStateMachine().getStateHash()).isEqualTo(expectedHash);
    }

    @Test
    void restartedNodeCountsTowardNeitherCommitNorConfirmation() {
        other.getMachine().kill();
        restarted.start();
        CompletableFuture<Long> proposal = leader.proposeCommand(8);
        CompletableFuture<LogPosition> confirmation = leader.confirmLeadership();

        group.runForSeconds(5);

        assertThat(restarted.getStatus().lastIndex())
                .isEqualTo(leader.getStatus().lastIndex());
        assertThat(proposal).isCompletedExceptionally();
        assertThat(confirmation).isCompletedExceptionally();
    }

    @Test
    void recoversThroughCommitByOthersWhileOneOfFiveIsDown() {
        SimulatedGroup largeGroup = new SimulatedGroup(3, 5);
        SimulatedNode firstLeader = largeGroup.awaitConvergence();
        List<SimulatedNode> followers = largeGroup.listNodesExcept(firstLeader);
        followers.get(0).getMachine().kill();

        followers.get(1).start();
        largeGroup.runForSeconds(1);
        assertThat(followers.get(1).getStatus().participation()).isEqualTo(LogStatus.Participation.ACTIVE);

        firstLeader.getMachine().kill();
        largeGroup.commitCommands(largeGroup.awaitLeader(followers), 1);
    }

    /** Leaves the stopped leader with the only copy of a committed entry, and returns its state hash. */
    private long loseEntryOnRestartedNode(boolean isEmpty) {
        SimulatedDisk.Image oldImage = restarted.getDisk().captureImage();
        group.isolateNodes(other);
        group.runForSeconds(5);
        group.commitCommands(leader, 1);
        leader.getMachine().kill();
        if (isEmpty) {
            restarted.getDisk().wipe();
        } else {
            restarted.getDisk().restoreImage(oldImage);
        }
        restarted.start();
        group.getNetwork().heal();
        return leader.getStateMachine().getStateHash();
    }
}
