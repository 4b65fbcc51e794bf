package dev.koru.gate.offline;

import dev.koru.count.ActivationTracker;
import dev.koru.count.CountedCohort;
import dev.koru.count.PartitionCounter;
import dev.koru.count.proto.CountUpdate;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.ActivationCounts;
import dev.koru.protocol.wire.IncidentCounter;
import dev.koru.protocol.wire.RobotCounters;
import dev.koru.protocol.wire.RobotGauges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The robots, gateways and partitions of a {@link StormFleet} in three regions, as a controller's input. */
final class StormCluster {
    static final int TICK_MILLIS = 5;

    private static final int PARTITION_COUNT = 16;
    private static final int REGION_COUNT = 3;
    private static final int REGION_THREAD_COUNT = 176;
    private static final int THREAD_COUNT = REGION_COUNT * REGION_THREAD_COUNT;
    private static final int METRIC_COUNT = BuiltInMetrics.PICK_FAILURE + 1;
    private static final int SUMMARY_MILLIS = 2000;
    private static final int GAUGE_MILLIS = 1000;
    private static final double DROPOUTS_PER_SECOND = 0.2 / 3600;
    private static final double DROPOUTS_PER_INCIDENT = 0.02;

    // From the cut: the timeouts of the lost gateways, the elections of the lost leaders, and the last robot's move.
    private static final int TIMEOUT_MILLIS = 3000;
    private static final int ELECTION_MILLIS = 2000;
    private static final int LAST_MOVE_MILLIS = 7000;

    /** The input of one tick. {@code gauges} are keyed by their shard indexes alone. */
    record Input(
            int partitionId,
            Optional<CountUpdate> update,
            List<RobotCounters> counters,
            List<RobotGauges> gauges,
            Set<Integer> delayedPartitionIds) {}

    private final StormFleet fleet;
    private final IntPredicate isOnCandidate;
    private final RandomGenerator random;
    private final PartitionCounter[] partitions = new PartitionCounter[PARTITION_COUNT];
    private final long[] publishedVersions = new long[PARTITION_COUNT];
    private final List<List<Integer>> robotIdsByThread = new ArrayList<>();

    // By robot id.
    private final long[] reconnectMillis;
    private final long[] moveMillis;
    private final long[] modelIds;
    private final int[] heldSummaryCounts;
    private final int[] eventCounts;
    private final int[] countedSummaryCounts;
    private final boolean[] hasHeldEvents;

    private long nowMillis = StormFleet.START_MILLIS;
    private long cutMillis = Long.MAX_VALUE / 2;

    StormCluster(StormFleet fleet, IntPredicate isOnCandidate, long seed) {
        this.fleet = fleet;
        this.isOnCandidate = isOnCandidate;
        random = new SplittableRandom(seed);
        int robotCount = fleet.cohortIdByRobot.length;
        reconnectMillis = new long[robotCount];
        moveMillis = new long[robotCount];
        modelIds = new long[robotCount];
        heldSummaryCounts = new int[robotCount];
        eventCounts = new int[robotCount * METRIC_COUNT];
        countedSummaryCounts = new int[robotCount];
        hasHeldEvents = new boolean[robotCount];
        IntStream.range(0, THREAD_COUNT).forEach(thread -> robotIdsByThread.add(new ArrayList<>()));
        for (int robotId = 0; robotId < robotCount; robotId++) {
            connectRobot(robotId, getSiteId(fleet.cohortIdByRobot[robotId]) % REGION_COUNT);
        }
        Map<Integer, List<Integer>> robotIds = IntStream.range(0, robotCount)
                .boxed()
                .collect(Collectors.groupingBy(robotId -> fleet.cohortIdByRobot[robotId]));
        for (int index = 0; index < PARTITION_COUNT; index++) {
            int partitionId = index;
            partitions[index] = new PartitionCounter();
            partitions[index].advanceWatermark(nowMillis);
            partitions[index].configure(
                    robotIds.entrySet().stream()
                            .filter(entry -> getPartitionId(entry.getKey()) == partitionId)
                            .map(entry -> new CountedCohort(entry.getKey(), CountedCohort.ANY_MODEL, entry.getValue()))
                            .toList(),
                    List.of());
        }
    }

    long getTimeMillis() {
        return nowMillis;
    }

    /** Loses the gateways of region 0, and a third of the partitions' leaders. Its robots' standbys still forward counters. */
    void cutRegion() {
        cutMillis = nowMillis;
        for (List<Integer> robotIds : robotIdsByThread.subList(0, REGION_THREAD_COUNT)) {
            for (int robotId : robotIds) {
                moveMillis[robotId] = nowMillis + random.nextInt(TIMEOUT_MILLIS, LAST_MOVE_MILLIS - SUMMARY_MILLIS);
            }
            robotIds.clear();
        }
    }

    /** Takeovers on the candidate have {@code ratio} times their usual rate. One partition publishes. */
    Input runTick(double ratio) {
        nowMillis += TICK_MILLIS;
        List<RobotCounters> counters = new ArrayList<>();
        int stride = SUMMARY_MILLIS / TICK_MILLIS;
        for (int robotId = (int) (nowMillis / TICK_MILLIS % stride); robotId < modelIds.length; robotId += stride) {
            if (nowMillis >= reconnectMillis[robotId]) {
                sendSummary(robotId, ratio, counters);
            }
        }
        int partitionId = (int) (nowMillis / TICK_MILLIS % PARTITION_COUNT);
        boolean delayed = nowMillis - cutMillis >= 2000 && nowMillis - cutMillis < LAST_MOVE_MILLIS + 1000;
        return new Input(
                partitionId,
                publishCounts(partitionId),
                counters,
                nowMillis - cutMillis >= 1250 && nowMillis - cutMillis < LAST_MOVE_MILLIS + 1000
                        ? collectGauges()
                        : List.of(),
                delayed ? IntStream.range(0, PARTITION_COUNT).boxed().collect(Collectors.toSet()) : Set.of());
    }

    /** The result is empty while the partition has no leader. */
    private Optional<CountUpdate> publishCounts(int partitionId) {
        PartitionCounter partition = partitions[partitionId];
        long sinceCutMillis = nowMillis - cutMillis;
        if (partitionId % REGION_COUNT == 0 && sinceCutMillis >= 0 && sinceCutMillis < ELECTION_MILLIS) {
            publishedVersions[partitionId] = 0;
            return Optional.empty();
        }
        if (sinceCutMillis < 0 || sinceCutMillis >= TIMEOUT_MILLIS) {
            partition.advanceWatermark(nowMillis);
        }
        CountUpdate update = partition.createUpdate(publishedVersions[partitionId]);
        publishedVersions[partitionId] = partition.getVersion();
        return Optional.of(update);
    }

    private List<RobotGauges> collectGauges() {
        List<RobotGauges> gauges = new ArrayList<>();
        int stride = GAUGE_MILLIS / TICK_MILLIS;
        for (int thread = (int) (nowMillis / TICK_MILLIS % stride); thread < THREAD_COUNT; thread += stride) {
            RobotGauges.Builder rows = RobotGauges.newBuilder()
                    .setShardIndex(thread)
                    .addModelIds(StormFleet.OLD_MODEL_ID)
                    .addModelIds(StormFleet.CANDIDATE_MODEL_ID);
            for (int robotId : robotIdsByThread.get(thread)) {
                if (nowMillis >= reconnectMillis[robotId]) {
                    rows.addCohortIds(fleet.cohortIdByRobot[robotId])
                            .addModelIndexes(modelIds[robotId] == StormFleet.OLD_MODEL_ID ? 0 : 1)
                            .addReportingCounts(1)
                            .addWorkingCounts(1);
                }
            }
            gauges.add(rows.build());
        }
        return gauges;
    }

    private void sendSummary(int robotId, double ratio, List<RobotCounters> counters) {
        int cohortId = fleet.cohortIdByRobot[robotId];
        boolean onCandidate = isOnCandidate.test(cohortId);
        long modelId = onCandidate ? StormFleet.CANDIDATE_MODEL_ID : StormFleet.OLD_MODEL_ID;
        if (modelId != modelIds[robotId]) {
            modelIds[robotId] = modelId;
            Arrays.fill(eventCounts, robotId * METRIC_COUNT, (robotId + 1) * METRIC_COUNT, 0);
            countedSummaryCounts[robotId] = 0;
        }
        boolean hasEvent = false;
        for (int metricId = 0; metricId < METRIC_COUNT; metricId++) {
            if (drawEvent(fleet.rates[cohortId] * (onCandidate && metricId == BuiltInMetrics.TAKEOVER ? ratio : 1))) {
                eventCounts[robotId * METRIC_COUNT + metricId]++;
                hasEvent = true;
            }
        }
        if (hasEvent) {
            countedSummaryCounts[robotId] += hasHeldEvents[robotId] ? 0 : 1;
            hasHeldEvents[robotId] = true;
            counters.add(RobotCounters.newBuilder()
                    .setRobotId(robotId)
                    .setBootId(1)
                    .setCohortId(cohortId)
                    .setModelId(modelId)
                    .setCounts(createCounts(robotId))
                    .build());
        }
        heldSummaryCounts[robotId]++;
        if (nowMillis >= moveMillis[robotId]) {
            storeSummaries(robotId, partitions[getPartitionId(cohortId)]);
        }
        if (drawEvent(DROPOUTS_PER_SECOND) || (hasEvent && random.nextDouble() < DROPOUTS_PER_INCIDENT)) {
            reconnectMillis[robotId] = nowMillis + 40_000;
        }
    }

    private void storeSummaries(int robotId, PartitionCounter partition) {
        if (moveMillis[robotId] != 0) {
            moveMillis[robotId] = 0;
            connectRobot(robotId, random.nextInt(1, REGION_COUNT));
        }
        partition.advanceTime(nowMillis);
        if (hasHeldEvents[robotId]) {
            hasHeldEvents[robotId] = false;
            ActivationTracker activations = partition.getActivations();
            activations.addCounts(
                    robotId,
                    modelIds[robotId],
                    activations.acceptCounts(robotId, 1, createCounts(robotId), nowMillis, 1, SUMMARY_MILLIS),
                    (metricId, count) -> {});
            activations.finishSummary();
        }
        while (heldSummaryCounts[robotId] > 0) {
            long endMillis = nowMillis - (long) --heldSummaryCounts[robotId] * SUMMARY_MILLIS;
            int pickCount = drawEvent(300.0 / 3600) ? 1 : 0;
            partition.addSummary(
                    robotId, modelIds[robotId], endMillis, SUMMARY_MILLIS, SUMMARY_MILLIS, 0, 0, 0, 0, pickCount, 0);
        }
    }

    /** Each model has one activation, and each summary with events is one report of it. */
    private ActivationCounts createCounts(int robotId) {
        ActivationCounts.Builder counts = ActivationCounts.newBuilder()
                .setFirstReportSequence(modelIds[robotId] * 1000)
                .setReportCount(countedSummaryCounts[robotId]);
        for (int metricId = 0; metricId < METRIC_COUNT; metricId++) {
            int count = eventCounts[robotId * METRIC_COUNT + metricId];
            if (count > 0) {
                counts.addCounters(IncidentCounter.newBuilder()
                        .setMetricId(metricId)
                        .setRawCount(count)
                        .setDebouncedCount(count));
            }
        }
        return counts.build();
    }

    private void connectRobot(int robotId, int region) {
        List<Integer> robotIds =
                robotIdsByThread.get(region * REGION_THREAD_COUNT + random.nextInt(REGION_THREAD_COUNT));
        robotIds.add(random.nextInt(robotIds.size() + 1), robotId);
    }

    private boolean drawEvent(double rate) {
        return random.nextDouble() < rate * SUMMARY_MILLIS / 1000;
    }

    private int getSiteId(int cohortId) {
        return fleet.cohorts.get(cohortId).siteId();
    }

    private int getPartitionId(int cohortId) {
        return getSiteId(cohortId) % PARTITION_COUNT;
    }
}
