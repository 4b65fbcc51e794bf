package dev.koru.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import dev.koru.consensus.simulation.SimulatedGroup;
import dev.koru.consensus.simulation.SimulatedNode;
import dev.koru.consensus.storage.GroupDirectory;
import dev.koru.consensus.storage.SnapshotStore;
import dev.koru.consensus.wire.SnapshotMetadata;
import dev.koru.testkit.SimulatedDisk;
import java.io.IOException;
import java.io.InputStream;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class UnreadableDataTest {
    private final SimulatedGroup group = new SimulatedGroup(6, 3);
    private final SimulatedNode leader = group.awaitConvergence();
    private final SimulatedNode follower = group.listNodesExcept(leader).get(0);

    @Test
    void unreadableEntryHaltsOnlyThatReplica() {
        long appliedIndex = follower.getStatus().appliedIndex();
        follower.getStateMachine().rejectAllData();

        group.commitCommands(leader, 3);

        awaitHalt(follower);
        assertThat(follower.getStatus().appliedIndex()).isEqualTo(appliedIndex);
        assertConvergenceAfterUpgrade(follower);
    }

    @Test
    void unreadableSnapshotHaltsOnlyThatReplica() {
        follower.getMachine().kill();
        group.commitCommands(leader, 500);
        follower.start();
        follower.getStateMachine().rejectAllData();

        awaitHalt(follower);
        assertConvergenceAfterUpgrade(follower);
    }

    @Test
    void diskErrorThatAParserWrapsStaysRetryable() throws IOException {
        SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));
        SnapshotStore store = new GroupDirectory(disk.getRoot(), "group").openSnapshots();
        store.saveSnapshot(
                SnapshotMetadata.newBuilder().setIndex(1).build(), output -> output.write(new byte[4 << 20]));
        StateMachine<Long> parser = new StateMachine<>() {
            @Override
            public Long apply(LogPosition position, ByteString command) {
                return 0L;
            }

            @Override
            public SnapshotWriter captureSnapshot() {
                return output -> {};
            }

            @Override
            public Runnable readSnapshot(LogPosition position, InputStream input) {
                disk.setErrorProbability(1);
                throw new UnreadableDataException("cannot parse", catchThrowable(input::readAllBytes));
            }
        };

        assertThatIOException().isThrownBy(() -> ParsedSnapshot.readFrom(store, parser));
    }

    @Test
    void haltedLeaderIsReplaced() {
        leader.getStateMachine().rejectAllData();

        assertThatThrownBy(() -> group.commitCommands(leader, 1)).hasCauseInstanceOf(OutcomeUnknownException.class);

        group.commitCommands(group.awaitLeader(group.listNodesExcept(leader)), 1);
        assertConvergenceAfterUpgrade(leader);
    }

    private void awaitHalt(SimulatedNode node) {
        group.runUntil(() -> node.getStatus().participation() == LogStatus.Participation.HALTED);
        assertThat(node.getStatus().haltReason()).isEqualTo("unknown format");
        assertThat(node.getMachine().isRunning()).isTrue();
    }

    private void assertConvergenceAfterUpgrade(SimulatedNode node) {
        node.start();
        long expectedHash = group.awaitConvergence().getStateMachine().getStateHash();
        assertThat(node.getStateMachine().getStateHash())
                .isEqualTo(expectedHash)
                .isNotZero();
    }
}
