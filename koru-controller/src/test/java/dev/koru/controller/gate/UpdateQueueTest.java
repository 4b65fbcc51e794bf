package dev.koru.controller.gate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.controller.testing.EdgeNode;
import dev.koru.count.proto.CountUpdate;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.PartitionUpdate;
import dev.koru.protocol.wire.RobotCounters;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class UpdateQueueTest {
    private static final long OTHER_TASK = -1;

    private final Queue<Runnable> gateTasks = new ArrayDeque<>();
    private final List<Long> appliedTimes = new ArrayList<>();
    private final UpdateQueue queue = new UpdateQueue(Runnable::run, gateTasks::add, entry -> {
        if (entry.counts().getRobotCountersCount() == 0) {
            throw new IllegalArgumentException("the update has no counters");
        }
        appliedTimes.add(entry.sentTimeMillis());
    });

    @Test
    void laterTaskWaitsForOneSliceAndUpdatesKeepTheirOrder() {
        for (int index = 0; index < 5; index++) {
            queue.addUpdate(createUpdate(UpdateQueue.SLICE_ROW_COUNT / 2), index, index);
        }
        gateTasks.add(() -> appliedTimes.add(OTHER_TASK));

        runGateTasks();

        assertThat(appliedTimes).containsExactly(0L, 1L, OTHER_TASK, 2L, 3L, 4L);
    }

    @Test
    void malformedAndRejectedUpdatesDoNotStopLaterOnes() {
        queue.addUpdate(
                PartitionUpdate.newBuilder()
                        .setCounts(ByteString.copyFromUtf8("malformed"))
                        .build(),
                0,
                0);
        queue.addUpdate(createUpdate(0), 1, 1);
        queue.addUpdate(createUpdate(1), 2, 2);

        runGateTasks();

        assertThat(appliedTimes).containsExactly(2L);
    }

    @Test
    void partitionsPauseOnlyForTheReplicaWithABacklogAndResumeAfterIt() {
        ControllerCluster cluster = ControllerCluster.createWithFleet();
        EdgeNode edge = cluster.getEdge();
        cluster.getMachine(cluster.awaitLeader()).stallThread("controller-gate", Duration.ofSeconds(10));
        cluster.runSeconds(2);
        assertThat(edge.countUpdateReceivers()).isEqualTo(3);

        edge.broadcast(
                ControllerRequest.newBuilder().setPartitionUpdate(createUpdate(UpdateQueue.CONGESTED_ROW_COUNT)));
        cluster.runSeconds(2);
        assertThat(edge.countUpdateReceivers()).isEqualTo(2);

        cluster.runSeconds(8);
        assertThat(edge.countUpdateReceivers()).isEqualTo(3);
    }

    private void runGateTasks() {
        while (!gateTasks.isEmpty()) {
            gateTasks.remove().run();
        }
    }

    private static PartitionUpdate createUpdate(int counterCount) {
        return PartitionUpdate.newBuilder()
                .setCounts(CountUpdate.newBuilder()
                        .setFormatVersion(1)
                        .addAllRobotCounters(Collections.nCopies(counterCount, RobotCounters.getDefaultInstance()))
                        .build()
                        .toByteString())
                .build();
    }
}
