package dev.koru.consensus;

import static dev.koru.consensus.simulation.SimulatedNode.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.koru.consensus.simulation.HashStateMachine;
import dev.koru.consensus.simulation.SimulatedGroup;
import dev.koru.consensus.simulation.SimulatedNode;
import dev.koru.runtime.Disk;
import dev.koru.testkit.SimulatedDisk;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupAdminTest {
    private final SimulatedGroup group = new SimulatedGroup(6, 3);
    private final SimulatedNode leader = group.awaitConvergence();
    private final SimulatedNode survivor = group.listNodesExcept(leader).get(0);
    private final Disk disk = survivor.getDisk().getRoot();
    private final List<String> nodeNames = SimulatedGroup.listNames(group.getNodes());

    @ParameterizedTest
    @ValueSource(ints = {2, 50})
    void forcedRecoveryKeepsSurvivorStateAndSupersedesReturningMajority(int commandCount) throws IOException {
        group.commitCommands(leader, commandCount);
        long expectedHash = group.awaitConvergence().getStateMachine().getStateHash();
        survivor.getMachine().kill();
        group.isolateNodes(survivor);
        group.commitCommands(leader, 50);

        GroupAdmin.forceRecovery(disk, GROUP_NAME, survivor.getName(), 7);
        survivor.start();
        assertThat(group.awaitConvergence(List.of(survivor))
                        .getStateMachine()
                        .getPosition()
                        .generation())
                .isEqualTo(7);

        group.getNetwork().heal();
        group.setDesiredNodes(group.getNodes());
        for (SimulatedNode superseded : group.listNodesExcept(survivor)) {
            group.runUntil(() -> superseded.getStatus().participation() == LogStatus.Participation.HALTED);
            group.runForSeconds(10);
            assertThat(superseded.getStatus().generation()).isEqualTo(1);
            assertThat(superseded.getDisk().getRoot().openDirectory(GROUP_NAME).listNames())
                    .noneMatch(name -> name.startsWith("discarded-"));
            superseded.getLog().rejoinGroup(7);
        }

        assertAllNodesConverge(7, expectedHash);
    }

    @Test
    void supersededMajorityStaysHaltedAcrossRestarts() throws IOException {
        group.commitCommands(leader, 5);
        survivor.getMachine().kill();
        GroupAdmin.forceRecovery(disk, GROUP_NAME, survivor.getName(), 7);
        survivor.start();
        List<SimulatedNode> superseded = group.listNodesExcept(survivor);
        superseded.forEach(SimulatedNode::start);
        group.runForSeconds(10);

        survivor.getDisk().wipe();
        group.getNodes().forEach(SimulatedNode::start);
        group.runForSeconds(10);

        for (SimulatedNode node : superseded) {
            assertThat(node.getStatus().participation()).isEqualTo(LogStatus.Participation.HALTED);
            assertThat(node.getStatus().generation()).isOne();
            assertThat(GroupAdmin.readGeneration(node.getDisk().getRoot(), GROUP_NAME))
                    .isEqualTo(7);
        }
        leader.getMachine().kill();
        GroupAdmin.forceRecovery(leader.getDisk().getRoot(), GROUP_NAME, leader.getName(), 8);
        leader.start();
        group.commitCommands(group.awaitLeader(List.of(leader)), 1);
    }

    @Test
    void rejoinOrderSparesReplicaOfThatGeneration() {
        group.commitCommands(leader, 5);
        long expectedHash = leader.getStateMachine().getStateHash();

        group.getNodes().forEach(node -> node.getLog().rejoinGroup(1));

        assertAllNodesConverge(1, expectedHash);
    }

    @Test
    void restoreReplacesLaterStateWithBackup() throws IOException {
        group.commitCommands(leader, 5);
        long expectedHash = leader.getStateMachine().getStateHash();
        SnapshotWriter backup = leader.getStateMachine().captureSnapshot();
        group.commitCommands(leader, 50);

        for (SimulatedNode node : group.getNodes()) {
            node.getMachine().kill();
            GroupAdmin.formatGroup(node.getDisk().getRoot(), GROUP_NAME, node.getName(), nodeNames, 2, backup);
            node.getMachine().losePower();
            node.start();
        }

        assertAllNodesConverge(2, expectedHash);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void restoreThatIsInterruptedAtAnyWriteLeavesTheOldOrTheNewState(boolean losesPower) throws IOException {
        group.commitCommands(leader, 5);
        long backupHash = leader.getStateMachine().getStateHash();
        SnapshotWriter backup = leader.getStateMachine().captureSnapshot();
        group.commitCommands(leader, 50);
        long oldHash = group.awaitConvergence().getStateMachine().getStateHash();
        survivor.getMachine().losePower();
        SimulatedDisk.Image image = survivor.getDisk().captureImage();

        Throwable failure;
        int operationCount = 0;
        do {
            SimulatedDisk trial = new SimulatedDisk(new SplittableRandom(operationCount));
            trial.restoreImage(image);
            trial.losePowerAfter(operationCount++);
            failure = catchThrowable(() -> restoreBackup(trial.getRoot(), 2, backup));
            trial.losePowerAfter(Integer.MAX_VALUE);
            if (losesPower) {
                trial.losePower();
            }

            assertThat(replayHash(trial.getRoot()))
                    .as("after %d operations", operationCount)
                    .isIn(oldHash, backupHash);
            restoreBackup(trial.getRoot(), 3, backup);
            assertThat(replayHash(trial.getRoot())).isEqualTo(backupHash);
            assertThat(replayHash(copyFirstDiscardedReplica(trial.getRoot()))).isEqualTo(oldHash);
        } while (failure != null);
        assertThat(operationCount).isGreaterThan(10);
    }

    @Test
    void restoreReplacesUnreadableFiles() throws IOException {
        group.commitCommands(leader, 5);
        survivor.getMachine().kill();
        survivor.getDisk().breakFiles(path -> path.endsWith("segment-0"));

        restoreBackup(disk, 2, leader.getStateMachine().captureSnapshot());

        assertThat(replayHash(disk)).isEqualTo(leader.getStateMachine().getStateHash());
    }

    @Test
    void nodesNeverSelectTheSameGeneration() {
        for (long minimum = 100; minimum < 110; minimum++) {
            for (String name : nodeNames) {
                long generation = GroupAdmin.selectGeneration(minimum, name, nodeNames);

                assertThat(generation).isBetween(minimum, minimum + 2);
                assertThat(generation % 3).isEqualTo(nodeNames.indexOf(name));
            }
        }
    }

    @Test
    void replayRebuildsStateFromSnapshotAndEntries() throws IOException {
        group.commitCommands(leader, 50);
        group.awaitConvergence();
        survivor.getMachine().kill();
        HashStateMachine replayed = new HashStateMachine(group.getHistory(), "offline");

        GroupAdmin.replayGroup(disk, GROUP_NAME, replayed);

        assertThat(replayed.getPosition()).isEqualTo(leader.getStateMachine().getPosition());
        assertThat(replayed.getStateHash()).isEqualTo(leader.getStateMachine().getStateHash());
    }

    @Test
    void invalidOperationsChangeNothing() throws IOException {
        survivor.getMachine().kill();
        String name = survivor.getName();

        assertThatThrownBy(() -> GroupAdmin.formatGroup(disk, GROUP_NAME, name, nodeNames))
                .hasMessageContaining("already exists");
        assertThatThrownBy(() -> GroupAdmin.formatGroup(disk, "../other", name, nodeNames))
                .hasMessageContaining("groupName");
        assertThatThrownBy(() -> GroupAdmin.formatGroup(disk, "other", "stranger", nodeNames))
                .hasMessageContaining("include stranger");
        assertThatThrownBy(() -> GroupAdmin.forceRecovery(disk, GROUP_NAME, name, 1))
                .hasMessageContaining("generation 1");
        assertThatThrownBy(() -> GroupAdmin.forceRecovery(disk, GROUP_NAME, "stranger", 2))
                .hasMessageContaining("belong to node " + name);
        assertThatThrownBy(() -> GroupAdmin.forceRecovery(disk, "other", name, 2))
                .hasMessageContaining("no replica");

        assertThat(disk.exists("other")).isFalse();
        survivor.start();
        assertAllNodesConverge(1, 0);
    }

    private void restoreBackup(Disk target, long generation, SnapshotWriter backup) throws IOException {
        GroupAdmin.formatGroup(target, GROUP_NAME, survivor.getName(), nodeNames, generation, backup);
    }

    private long replayHash(Disk source) throws IOException {
        HashStateMachine replayed = new HashStateMachine(group.getHistory(), "offline");
        GroupAdmin.replayGroup(source, GROUP_NAME, replayed);
        return replayed.getStateHash();
    }

    private static Disk copyFirstDiscardedReplica(Disk source) throws IOException {
        Disk copy = new SimulatedDisk(new SplittableRandom(1)).getRoot();
        Disk files = source.openDirectory(GROUP_NAME);
        for (String name : files.listNames()) {
            if (name.matches("discarded-\\D.*")) {
                copy.openDirectory(GROUP_NAME)
                        .replaceFile(
                                name.replace("discarded-", ""),
                                files.readFile(name).orElseThrow());
            }
        }
        return copy;
    }

    private void assertAllNodesConverge(long expectedGeneration, long expectedHash) {
        group.runUntil(() ->
                group.getNodes().stream().allMatch(node -> node.getStatus().generation() == expectedGeneration));
        SimulatedNode currentLeader = group.awaitConvergence();
        assertThat(group.getNodes())
                .extracting(node -> node.getStateMachine().getStateHash())
                .containsOnly(expectedHash);
        group.commitCommands(currentLeader, 1);
    }
}
