package dev.koru.count;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.koru.protocol.wire.RobotGauges;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cohort {@code id} is in partition {@code id % 2}, where one robot works on model 1. */
class GatewayGaugesTest {
    private static final int COHORT_COUNT = 50;
    private static final int MODEL_COUNT = 4;

    private final FleetCounts counts = new FleetCounts();
    private long nowMillis = 1_000_000;

    @BeforeEach
    void publishCohorts() {
        for (int partitionId : new int[] {0, 1}) {
            List<Integer> ids = IntStream.range(0, COHORT_COUNT)
                    .filter(id -> id % 2 == partitionId)
                    .boxed()
                    .toList();
            PartitionCounter partition = new PartitionCounter();
            partition.configure(
                    ids.stream()
                            .map(id -> new CountedCohort(id, 1, List.of(id)))
                            .toList(),
                    List.of());
            ids.forEach(id -> partition.addSummary(id, 1, nowMillis, 1000, 1000, 0, 0, 0, 0, 0, 0));
            counts.applyUpdate(partitionId, partition.createUpdate(0), nowMillis);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void delayedCohortsHaveTheSumsOfTheLiveSourcesAndOthersTheirPartitions(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Map<Integer, RobotGauges> gaugesByShard = new HashMap<>();
        Map<Integer, Long> arrivalMillis = new HashMap<>();
        int[] versions = new int[COHORT_COUNT];
        int[][] workingCounts = new int[COHORT_COUNT][];
        Set<Integer> delayedIds = Set.of(0);
        counts.setGatewayGauges("first", createFullGauges(0));
        for (int step = 0; step < 500; step++) {
            counts.advanceTime(nowMillis += random.nextInt(300));
            // Lists every cohort, so that all of the delayed ones are selected.
            counts.setGatewayGauges("first", createFullGauges(0));
            for (int index = random.nextInt(3); index > 0; index--) {
                RobotGauges gauges = drawGauges(random);
                counts.setGatewayGauges("second", gauges);
                gaugesByShard.put(gauges.getShardIndex(), gauges);
                arrivalMillis.put(gauges.getShardIndex(), nowMillis);
            }
            gaugesByShard.keySet().removeIf(shard -> nowMillis - arrivalMillis.get(shard) > 2500);
            delayedIds = random.nextInt(10) == 0 ? Set.of(random.nextInt(3)) : delayedIds;

            counts.setDelayedPartitions(delayedIds, id -> false);

            for (int id = 0; id < COHORT_COUNT; id++) {
                int[] working = listRobotCounts(id, RobotGauge.WORKING);
                int[] stored = {0, 1, 0, 0};
                boolean delayed = delayedIds.contains(id % 2);
                assertThat(working).isEqualTo(delayed ? sumRows(gaugesByShard, id, true) : stored);
                assertThat(listRobotCounts(id, RobotGauge.REPORTING))
                        .isEqualTo(delayed ? sumRows(gaugesByShard, id, false) : stored);
                if (!Arrays.equals(working, workingCounts[id])) {
                    assertThat(counts.getWorkingCountVersion(id)).isNotEqualTo(versions[id]);
                }
                workingCounts[id] = working;
                versions[id] = counts.getWorkingCountVersion(id);
            }
        }
    }

    @Test
    void unchangedGaugesKeepAddingWorkingTimeToEveryCohort() {
        for (int step = 0; step < 600; step++) {
            counts.setGatewayGauges("first", createFullGauges(2));
            counts.setDelayedPartitions(Set.of(0, 1), id -> false);
            counts.advanceTime(nowMillis += 100);
        }

        for (int id = 0; id < COHORT_COUNT; id++) {
            assertThat(counts.getCohort(id).getWorkingSeconds()).isCloseTo(1 + 2 * 60, within(1e-6));
        }
    }

    private int[] listRobotCounts(int cohortId, RobotGauge gauge) {
        return IntStream.range(0, MODEL_COUNT)
                .map(modelId -> counts.getCohort(cohortId).getModel(modelId).getRobotCount(gauge))
                .toArray();
    }

    private static int[] sumRows(Map<Integer, RobotGauges> gaugesByShard, int cohortId, boolean working) {
        int[] sums = new int[MODEL_COUNT];
        for (RobotGauges gauges : gaugesByShard.values()) {
            for (int row = 0; row < gauges.getCohortIdsCount(); row++) {
                if (gauges.getCohortIds(row) == cohortId) {
                    sums[gauges.getModelIndexes(row)] +=
                            working ? gauges.getWorkingCounts(row) : gauges.getReportingCounts(row);
                }
            }
        }
        return sums;
    }

    private static RobotGauges createFullGauges(int robotCount) {
        RobotGauges.Builder gauges = RobotGauges.newBuilder().addModelIds(1);
        for (int id = 0; id < COHORT_COUNT; id++) {
            gauges.addCohortIds(id)
                    .addModelIndexes(0)
                    .addReportingCounts(robotCount)
                    .addWorkingCounts(robotCount);
        }
        return gauges.build();
    }

    private static RobotGauges drawGauges(SplittableRandom random) {
        RobotGauges.Builder gauges = RobotGauges.newBuilder().setShardIndex(random.nextInt(10));
        IntStream.range(0, MODEL_COUNT).forEach(gauges::addModelIds);
        for (int row = random.nextInt(100); row > 0; row--) {
            int reportingCount = random.nextInt(1, 4);
            gauges.addCohortIds(random.nextInt(COHORT_COUNT))
                    .addModelIndexes(random.nextInt(MODEL_COUNT))
                    .addReportingCounts(reportingCount)
                    .addWorkingCounts(random.nextInt(reportingCount + 1));
        }
        return gauges.build();
    }
}
