package dev.koru.count;

import dev.koru.count.proto.CountUpdate;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.ActivationCounts;
import dev.koru.protocol.wire.IncidentCounter;
import dev.koru.protocol.wire.RobotCounters;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Prints a controller's CPU time and heap for a flood in which every robot has an event in each round. The argument is the number of robots. */
public final class CounterFloodBenchmark {
    private static final int COHORT_ROBOT_COUNT = 16;
    private static final long MODEL_ID = 5;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private CounterFloodBenchmark() {}

    public static void main(String[] arguments) {
        int robotCount = Integer.parseInt(arguments[0]);
        List<Integer> robotIds =
                new ArrayList<>(IntStream.range(0, robotCount).boxed().toList());
        long startBytes = measureHeapBytes();
        FleetCounts controller = new FleetCounts();
        controller.applyUpdate(0, createRows(robotCount, 0).build(), 0);
        for (int round = 1; round <= 5; round++) {
            Collections.shuffle(robotIds, new Random(round));
            int count = round;
            List<RobotCounters> counters =
                    robotIds.stream().map(id -> createCounters(id, count)).toList();
            CountUpdate update =
                    createRows(robotCount, round).addAllRobotCounters(counters).build();
            long startNanos = THREADS.getCurrentThreadCpuTime();
            counters.forEach(copy -> controller.addCounters(copy, 0));
            long directNanos = THREADS.getCurrentThreadCpuTime();
            controller.applyUpdate(0, update, 0);
            System.out.printf(
                    "round %d: %.2f us per counter from a gateway, %.2f us from the partition%n",
                    round,
                    (double) (directNanos - startNanos) / 1000 / robotCount,
                    (double) (THREADS.getCurrentThreadCpuTime() - directNanos) / 1000 / robotCount);
        }
        System.out.printf(
                "%d bytes of heap per robot, with %d events in cohort 0 of %d robots%n",
                (measureHeapBytes() - startBytes) / robotCount,
                controller.getCohort(0).getRawCount(BuiltInMetrics.TAKEOVER),
                robotIds.size());
    }

    private static RobotCounters createCounters(int robotId, int count) {
        return RobotCounters.newBuilder()
                .setRobotId(robotId)
                .setBootId(robotId + 1L)
                .setCohortId(robotId / COHORT_ROBOT_COUNT)
                .setModelId(MODEL_ID)
                .setCounts(ActivationCounts.newBuilder()
                        .setFirstReportSequence(1)
                        .setReportCount(count)
                        .addCounters(
                                IncidentCounter.newBuilder().setRawCount(count).setDebouncedCount(1)))
                .build();
    }

    private static CountUpdate.Builder createRows(int robotCount, int count) {
        CountUpdate.Model model = CountUpdate.Model.newBuilder()
                .setModelId(MODEL_ID)
                .addAllRobotCounts(List.of(COHORT_ROBOT_COUNT, COHORT_ROBOT_COUNT, 0, 0, 0))
                .addIncidents(CountUpdate.Incidents.newBuilder()
                        .setRawCount((long) count * COHORT_ROBOT_COUNT)
                        .addAllKindCounts(List.of((long) Math.min(1, count) * COHORT_ROBOT_COUNT, 0L, 0L, 0L)))
                .build();
        CountUpdate.Builder update = CountUpdate.newBuilder().setFormatVersion(FleetCounts.FORMAT_VERSION);
        for (int id = 0; id * COHORT_ROBOT_COUNT < robotCount; id++) {
            update.addCohorts(CountUpdate.Cohort.newBuilder().setCohortId(id).addModels(model));
        }
        return update;
    }

    private static long measureHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
