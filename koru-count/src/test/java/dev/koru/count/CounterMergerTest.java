package dev.koru.count;

import static dev.koru.protocol.BuiltInMetrics.TAKEOVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.count.proto.CountUpdate;
import dev.koru.protocol.wire.ActivationCounts;
import dev.koru.protocol.wire.IncidentCounter;
import dev.koru.protocol.wire.RobotCounters;
import dev.koru.protocol.wire.RobotGauges;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition and a controller that get the same counters on their own transports. */
class CounterMergerTest implements CountListener {
    private static final int ROBOT_COUNT = 8;
    private static final long MODEL_ID = 5;
    private static final long BOOT_ID = 77;

    private final FleetCounts controller = new FleetCounts();
    private final CohortCounts cohort = controller.getCohort(0);
    private final Queue<CountUpdate> updates = new ArrayDeque<>();
    private final RobotCounters[] robots = new RobotCounters[ROBOT_COUNT];
    private PartitionCounter partition = new PartitionCounter();
    private long publishedVersion;
    private long nowMillis = 1_000_000;
    private long announcedBurstCount;
    private long announcedRawCount;
    private double announcedBacklogSeconds;

    @BeforeEach
    void publishCohort() {
        partition.configure(
                List.of(new CountedCohort(
                        0, MODEL_ID, IntStream.range(0, ROBOT_COUNT).boxed().toList())),
                List.of());
        for (int robotId = 0; robotId < ROBOT_COUNT; robotId++) {
            beginActivation(robotId, 1);
            partition.addSummary(robotId, MODEL_ID, nowMillis, 1000, 1000, 0, 0, 0, 0, 0, 0);
        }
        deliverUpdates();
        cohort.subscribe(this, 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void eachEventCountsOnceHoweverItsCopiesAreReorderedRepeatedOrLost(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<RobotCounters> directCopies = new ArrayList<>();
        long rawCount = 0;
        long burstCount = 0;
        for (int step = 0; step < 3000; step++) {
            int robotId = random.nextInt(ROBOT_COUNT);
            long previousRawCount = cohort.getRawCount(TAKEOVER);
            long previousBurstCount = cohort.getDebouncedCount(TAKEOVER);
            switch (random.nextInt(12)) {
                case 0, 1, 2, 3 -> {
                    int count = random.nextInt(1, 4);
                    boolean beginsBurst = random.nextBoolean();
                    rawCount += count;
                    burstCount += beginsBurst ? 1 : 0;
                    RobotCounters copy = addEvents(robotId, count, beginsBurst);
                    IntStream.range(0, random.nextInt(3)).forEach(index -> directCopies.add(copy));
                }
                case 4, 5, 6, 7 -> {
                    if (!directCopies.isEmpty()) {
                        controller.addCounters(directCopies.remove(random.nextInt(directCopies.size())), 0);
                    }
                }
                case 8 -> storeCounters(robotId);
                case 9 -> {
                    storeCounters(robotId);
                    ActivationCounts counts = robots[robotId].getCounts();
                    beginActivation(robotId, counts.getFirstReportSequence() + counts.getReportCount());
                }
                case 10 -> publishUpdate(random.nextInt(20) == 0);
                default -> {
                    if (!updates.isEmpty()) {
                        controller.applyUpdate(0, updates.remove(), nowMillis);
                    }
                }
            }
            assertThat(cohort.getRawCount(TAKEOVER))
                    .isBetween(previousRawCount, rawCount)
                    .isEqualTo(announcedRawCount);
            assertThat(cohort.getDebouncedCount(TAKEOVER))
                    .isBetween(previousBurstCount, burstCount)
                    .isEqualTo(announcedBurstCount);
        }
        IntStream.range(0, ROBOT_COUNT).forEach(this::storeCounters);
        deliverUpdates();
        directCopies.forEach(copy -> controller.addCounters(copy, 0));

        assertThat(List.of(
                        cohort.getRawCount(TAKEOVER),
                        cohort.getModel(MODEL_ID).getTotalCount(TAKEOVER),
                        announcedRawCount))
                .containsOnly(rawCount);
        assertThat(List.of(cohort.getDebouncedCount(TAKEOVER), announcedBurstCount))
                .containsOnly(burstCount);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void eventThatThePartitionReadsFromARawReportReplacesItsCounter(boolean failover) {
        RobotCounters copy = addEvents(0, 1, true);
        controller.addCounters(copy, 0);

        partition.addSummary(0, MODEL_ID, nowMillis, 1000, 1000, 1, 0, 0, 0, 0, PartitionCounter.DEFERRED);
        partition.getActivations().addScoredReports(0, BOOT_ID, 1);
        publishUpdate(failover);
        deliverUpdates();
        controller.addCounters(copy, 0);

        assertThat(List.of(cohort.getRawCount(TAKEOVER), announcedRawCount, announcedBurstCount))
                .containsOnly(1L);
    }

    @Test
    void firstEventOnAModelArrivesWithTheGaugeOfItsRobot() {
        long nextModelId = MODEL_ID + 1;
        controller.addCounters(
                addEvents(0, 1, true).toBuilder().setModelId(nextModelId).build(), 0);
        nowMillis += 1000;
        controller.advanceTime(nowMillis);
        controller.setDelayedPartitions(Set.of(), cohortId -> false);

        assertThat(announcedBurstCount).isZero();

        partition.addSummary(0, nextModelId, nowMillis, 1000, 1000, 0, 0, 0, 0, 0, 0);
        storeCounters(0, nextModelId);
        deliverUpdates();

        assertThat(cohort.getModel(nextModelId).getRobotCount(RobotGauge.WORKING))
                .isEqualTo(1);
        assertThat(announcedBurstCount).isEqualTo(1);

        controller.advanceTime(nowMillis + EarlyCounters.DELAY_MILLIS - 1000);
        controller.setDelayedPartitions(Set.of(), cohortId -> false);

        assertThat(announcedBurstCount).isEqualTo(1);
    }

    @Test
    void firstEventOnAModelCountsIfThePartitionFailsBeforeItsGauge() {
        controller.addCounters(
                addEvents(0, 1, true).toBuilder().setModelId(MODEL_ID + 1).build(), 0);
        controller.advanceTime(nowMillis + EarlyCounters.DELAY_MILLIS);
        controller.setDelayedPartitions(Set.of(0), cohortId -> false);

        assertThat(announcedBurstCount).isEqualTo(1);
        assertThat(cohort.getModel(MODEL_ID + 1).getRawCount(TAKEOVER)).isEqualTo(1);
    }

    @Test
    void eventOfARobotThatLeavesBeforeItsCounterIsPublishedCountsOnce() {
        controller.addCounters(addEvents(0, 1, true), 0);
        storeCounters(0);

        partition.configure(List.of(new CountedCohort(0, MODEL_ID, List.of(1))), List.of());
        deliverUpdates();

        assertThat(List.of(cohort.getRawCount(TAKEOVER), announcedRawCount)).containsOnly(1L);
    }

    @Test
    void countersWaitUntilThePartitionHasPublishedTheirCohort() {
        FleetCounts restarted = new FleetCounts();
        restarted.addCounters(addEvents(0, 7, true), 0);
        assertThat(restarted.getCohort(0).getRawCount(TAKEOVER)).isZero();

        storeCounters(0);
        restarted.applyUpdate(0, partition.createUpdate(0), nowMillis);
        restarted.addCounters(addEvents(0, 1, false), 0);

        assertThat(restarted.getCohort(0).getRawCount(TAKEOVER)).isEqualTo(8);
    }

    @Test
    void unstoredEventsShowAFlood() {
        for (int second = 0; second < 5; second++) {
            controller.advanceTime(nowMillis += 1000);
            controller.addCounters(addEvents(0, 1, second == 0), 0);
        }
        assertThat(cohort.countFloodingRobots(TAKEOVER, MODEL_ID)).isEqualTo(1);
    }

    @Test
    void gatewaysGaugesReplaceThoseOfADelayedPartitionAndAreNotAddedToThem() {
        RobotGauges gauges = RobotGauges.newBuilder()
                .addModelIds(MODEL_ID)
                .addCohortIds(0)
                .addModelIndexes(0)
                .addReportingCounts(3)
                .addWorkingCounts(2)
                .build();
        double startSeconds = cohort.getWorkingSeconds();
        for (int second = 0; second < 60; second++) {
            controller.setGatewayGauges("first", gauges);
            controller.setGatewayGauges("second", gauges);
            controller.setDelayedPartitions(Set.of(0), id -> false);
            controller.advanceTime(nowMillis += 1000);
        }
        assertThat(cohort.getWorkingSeconds() - startSeconds).isEqualTo(240);

        controller.advanceTime(nowMillis += 3000);
        controller.setGatewayGauges("first", gauges);
        controller.setDelayedPartitions(Set.of(0), id -> false);
        assertThat(cohort.getRobotCount(RobotGauge.WORKING)).isEqualTo(2);

        controller.setDelayedPartitions(Set.of(), id -> false);
        assertThat(cohort.getRobotCount(RobotGauge.WORKING)).isEqualTo(ROBOT_COUNT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void lateWorkOffsetsOnlyEventsThatArriveInABurst(boolean sentDirectly) {
        RobotCounters copy = addEvents(0, 1, true);
        if (sentDirectly) {
            controller.addCounters(copy, 0);
        }
        nowMillis += 2000;
        storeCounters(0);
        deliverUpdates();

        assertThat(announcedBacklogSeconds).isEqualTo(sentDirectly ? 0 : 2 * ROBOT_COUNT);
    }

    @Override
    public void onIncident(int index, int metricId, long modelId, IncidentKind kind) {
        announcedBurstCount += kind == IncidentKind.DROPPED ? 0 : 1;
    }

    @Override
    public void onRawEvents(int index, int metricId, long modelId, long eventCount) {
        announcedRawCount += eventCount;
    }

    @Override
    public void onBacklog(int index, long modelId, double workingSeconds) {
        announcedBacklogSeconds += workingSeconds;
    }

    @Override
    public void onRobotChange(int index) {}

    private void beginActivation(int robotId, long firstSequence) {
        robots[robotId] = RobotCounters.newBuilder()
                .setRobotId(robotId)
                .setBootId(BOOT_ID)
                .setModelId(MODEL_ID)
                .setCounts(ActivationCounts.newBuilder()
                        .setFirstReportSequence(firstSequence)
                        .addCounters(IncidentCounter.newBuilder().setMetricId(TAKEOVER)))
                .build();
    }

    /** Adds one report. */
    private RobotCounters addEvents(int robotId, int count, boolean beginsBurst) {
        RobotCounters.Builder next = robots[robotId].toBuilder();
        ActivationCounts.Builder counts = next.getCountsBuilder();
        IncidentCounter.Builder counter =
                counts.setReportCount(counts.getReportCount() + 1).getCountersBuilder(0);
        counter.setRawCount(counter.getRawCount() + count)
                .setDebouncedCount(counter.getDebouncedCount() + (beginsBurst ? 1 : 0));
        robots[robotId] = next.build();
        return robots[robotId];
    }

    private void storeCounters(int robotId) {
        storeCounters(robotId, MODEL_ID);
    }

    private void storeCounters(int robotId, long modelId) {
        partition.advanceTime(nowMillis);
        ActivationTracker activations = partition.getActivations();
        activations.addCounts(
                robotId,
                modelId,
                activations.acceptCounts(robotId, BOOT_ID, robots[robotId].getCounts(), nowMillis, 1, 0),
                (metricId, count) -> {});
        activations.finishSummary();
    }

    /** With {@code failover}, the updates in transit are lost, and a replica that has read a snapshot begins a new stream. */
    private void publishUpdate(boolean failover) {
        if (failover) {
            partition = PartitionCounter.fromSnapshot(partition.createSnapshot().toByteArray());
            updates.clear();
            publishedVersion = 0;
        }
        updates.add(partition.createUpdate(publishedVersion));
        publishedVersion = partition.getVersion();
    }

    private void deliverUpdates() {
        publishUpdate(false);
        while (!updates.isEmpty()) {
            controller.applyUpdate(0, updates.remove(), nowMillis);
        }
    }
}
