package dev.koru.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.consensus.simulation.SimulatedGroup;
import dev.koru.consensus.simulation.SimulatedNode;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StorageFailureTest {
    private final SimulatedGroup group = new SimulatedGroup(5, 3);
    private final SimulatedNode leader = group.awaitConvergence();
    private final SimulatedNode follower = group.listNodesExcept(leader).get(0);

    @Test
    void statusReportsAStalledLogUntilItIsWritten() {
        group.commitCommands(leader, 1);
        follower.getDisk().breakFiles(path -> path.contains("segment-"));

        group.commitCommands(leader, 1);
        group.runForSeconds(2);
        assertThat(follower.getStatus().storageProblem()).contains("the log cannot be written");

        follower.getDisk().breakFiles(path -> false);
        group.awaitConvergence();
        assertThat(follower.getStatus().storageProblem()).isEmpty();
    }

    @Test
    void leaderThatCannotWriteSnapshotsReportsItAndTransfersLeadership() {
        group.commitCommands(leader, 100);
        leader.getDisk().breakFiles(path -> path.contains("snapshot-"));

        for (int index = 0; index < 300; index++) {
            leader.proposeCommand(100);
            group.runForSeconds(1);
        }

        assertThat(leader.getStatus().storageProblem()).contains("a snapshot cannot be written");
        SimulatedNode successor = group.awaitLeader(group.getNodes());
        assertThat(successor).isNotSameAs(leader);
        group.commitCommands(successor, 1);
    }

    @Test
    void leaderReplacesADamagedSnapshotForAnEmptyDisk() {
        damageLeadersSnapshot();

        follower.getDisk().wipe();
        follower.start();

        assertThat(group.awaitConvergence()).isSameAs(leader);
    }

    @Test
    void idleReplicaRepairsADamagedSnapshot() throws IOException {
        damageLeadersSnapshot();

        group.runForSeconds(610);
        leader.start();
        group.awaitConvergence();

        assertThat(leader.getDisk()
                        .getRoot()
                        .openDirectory(SimulatedNode.GROUP_NAME)
                        .listNames())
                .noneMatch(name -> name.startsWith("discarded-"));
    }

    @Test
    void replicaWithABadSectorKeepsItsFilesAndRejoins() throws IOException {
        restartFollowerWithBadSector();

        group.awaitConvergence();

        assertThat(follower.getStateMachine().getStateHash())
                .isEqualTo(leader.getStateMachine().getStateHash());
        assertThat(listFollowerFiles()).contains("discarded-segment-0");
    }

    @Test
    void unreadableFilesStayInUseWhileNoLeaderCanReplaceThem() throws IOException {
        restartFollowerWithBadSector();
        leader.getMachine().kill();

        group.runForSeconds(120);

        assertThat(follower.getStatus().storageProblem()).contains("the log cannot be loaded");
        assertThat(listFollowerFiles()).noneMatch(name -> name.startsWith("discarded-"));
    }

    /** The first duration ends between the tenth failed load and the next attempt. */
    @ParameterizedTest
    @CsvSource({"1.0, 19", "1.0, 120", "0.5, 120"})
    void replicaKeepsItsFilesThroughErrorsOfTheWholeDisk(double errorProbability, int seconds) throws IOException {
        group.commitCommands(leader, 5);
        group.awaitConvergence();
        follower.getMachine().kill();
        follower.getDisk().setErrorProbability(errorProbability);
        follower.start();
        group.runForSeconds(seconds);
        assertThat(follower.getStatus().storageProblem()).contains("the log cannot be loaded");

        follower.getDisk().setErrorProbability(0);
        group.awaitConvergence();

        assertThat(listFollowerFiles()).noneMatch(name -> name.startsWith("discarded-"));
    }

    private void damageLeadersSnapshot() {
        while (leader.getStatus().snapshotIndex() == 0) {
            group.commitCommands(leader, 1);
        }
        group.commitCommands(leader, 1);
        leader.getDisk().corruptFile(path -> path.endsWith("snapshot-0"));
    }

    private void restartFollowerWithBadSector() {
        group.commitCommands(leader, 5);
        group.awaitConvergence();
        follower.getDisk().breakFiles(path -> path.endsWith("segment-0"));
        follower.start();
    }

    private List<String> listFollowerFiles() throws IOException {
        return follower.getDisk()
                .getRoot()
                .openDirectory(SimulatedNode.GROUP_NAME)
                .listNames();
    }
}
