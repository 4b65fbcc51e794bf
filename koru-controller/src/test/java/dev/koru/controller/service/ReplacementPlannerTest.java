package dev.koru.controller.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.controller.proto.MoveReplica;
import dev.koru.protocol.wire.NodeHeartbeat;
import dev.koru.protocol.wire.PartitionStatus;
import dev.koru.protocol.wire.ReplicaStatus;
import dev.koru.protocol.wire.ReplicaStatus.State;
import dev.koru.protocol.wire.Topology;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Partition 0 has moved from the failed node to the spare one, and partition 1 is next. */
class ReplacementPlannerTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(10);
    private static final Topology TOPOLOGY = Topology.newBuilder()
            .addAllNodes(List.of("a", "b", "failed", "spare").stream()
                    .map(name -> Topology.Node.newBuilder()
                            .setName(name)
                            .setIngest(true)
                            .build())
                    .toList())
            .addPartitions(Topology.Partition.newBuilder().addAllNodeNames(List.of("a", "b", "spare")))
            .addPartitions(Topology.Partition.newBuilder().addAllNodeNames(List.of("a", "b", "failed")))
            .build();

    private final Map<String, NodeHeartbeat> heartbeats = new HashMap<>();
    private final ReplicaStatus.Builder leader = createReplica("a");
    private final ReplicaStatus.Builder spare = createReplica("spare");
    private final ReplicaStatus.Builder failed = createReplica("failed").setState(State.STATE_UNREACHABLE);

    @BeforeEach
    void addHeartbeats() {
        List.of("a", "b", "spare").forEach(name -> heartbeats.put(name, NodeHeartbeat.getDefaultInstance()));
    }

    @Test
    void nextMoveWaitsUntilThePreviousOneHasCopiedTheLogAndTheSegments() {
        spare.setState(State.STATE_JOINING);
        assertThat(selectMove(true)).isEmpty();

        spare.setState(State.STATE_ACTIVE).setMissingSegmentCount(1);
        assertThat(selectMove(true)).isEmpty();

        spare.clearMissingSegmentCount();
        assertThat(selectMove(true))
                .contains(MoveReplica.newBuilder()
                        .setPartitionId(1)
                        .setSourceName("failed")
                        .setTargetName("spare")
                        .build());
    }

    @Test
    void segmentThatNoReplicaHasDelaysNoMove() {
        leader.setMissingSegmentCount(1);
        spare.setMissingSegmentCount(1);

        assertThat(selectMove(true)).isPresent();
    }

    @Test
    void partitionWithoutALeaderDoesNotMove() {
        assertThat(selectMove(false)).isEmpty();
    }

    @Test
    void nodeThatOnlyTheControllersMissKeepsItsReplica() {
        failed.setState(State.STATE_ACTIVE);

        assertThat(selectMove(true)).isEmpty();
    }

    @Test
    void nodeWithAFailedDiskIsNoSubstitute() {
        heartbeats.put(
                "spare", NodeHeartbeat.newBuilder().setDiskProblem("full").build());

        assertThat(selectMove(true)).isEmpty();
    }

    private Optional<MoveReplica> selectMove(boolean hasLeader) {
        NodeLiveness liveness = new NodeLiveness();
        liveness.addSample(TOPOLOGY, heartbeats, TIMEOUT);
        return new ReplacementPlanner(TOPOLOGY, liveness, TIMEOUT)
                .selectMove(List.of(
                        Optional.of(createStatus(spare)),
                        hasLeader ? Optional.of(createStatus(failed)) : Optional.empty()));
    }

    private PartitionStatus createStatus(ReplicaStatus.Builder third) {
        return PartitionStatus.newBuilder()
                .setLeaderName("a")
                .addReplicas(leader)
                .addReplicas(createReplica("b"))
                .addReplicas(third)
                .build();
    }

    private static ReplicaStatus.Builder createReplica(String nodeName) {
        return ReplicaStatus.newBuilder().setNodeName(nodeName).setState(State.STATE_ACTIVE);
    }
}
