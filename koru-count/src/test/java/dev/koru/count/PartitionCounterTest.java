package dev.koru.count;

import static dev.koru.protocol.BuiltInMetrics.TAKEOVER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.koru.count.history.FleetHistory;
import dev.koru.count.proto.CohortDay;
import dev.koru.count.proto.CountUpdate;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.MetricDefinition;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionCounterTest {
    private static final long OLD_MODEL_ID = 1;
    private static final long NEW_MODEL_ID = 2;
    private static final int ROBOT_COUNT = 8;
    private static final MetricDefinition LATENCY = MetricDefinition.newBuilder()
            .setId(39)
            .setName("latency")
            .setKind(MetricDefinition.Kind.KIND_VALUES)
            .setValueLimit(50)
            .build();

    private final FleetCounts controller = new FleetCounts();
    private PartitionCounter counter = new PartitionCounter();
    private long nowMillis = 100 * FleetHistory.DAY_MILLIS;
    private long publishedVersion;

    PartitionCounterTest() {
        counter.advanceWatermark(nowMillis);
        setKnownGoodModel(OLD_MODEL_ID);
        runSeconds(20, OLD_MODEL_ID);
    }

    @Test
    void countsABurstOnceAndRecountsItEachMinute() {
        for (int second = 0; second < 150; second++) {
            runSeconds(1, OLD_MODEL_ID);
            addTakeovers(0, OLD_MODEL_ID, nowMillis, 3);
        }
        CohortCounts cohort = publishCounts();
        assertThat(cohort.getRawCount(TAKEOVER)).isEqualTo(450);
        assertThat(cohort.getEventCount(TAKEOVER)).isOne();
        assertThat(cohort.getCount(TAKEOVER, IncidentKind.RECOUNT)).isEqualTo(2);
    }

    @Test
    void summariesOfTwoSecondsAreABacklogOnlyIfTheyArriveTogether() {
        for (int index = 0; index < 3; index++) {
            nowMillis += 2000;
            counter.addSummary(0, OLD_MODEL_ID, nowMillis, 2000, 2000, 0, 0, 0, 0, 0, 0);
        }
        double backlogSeconds = publishCounts().getModel(OLD_MODEL_ID).backlogSeconds;
        counter.addSummary(0, OLD_MODEL_ID, nowMillis, 2000, 2000, 0, 0, 0, 0, 1, 0);
        addTakeovers(0, OLD_MODEL_ID, nowMillis, 1);

        assertThat(backlogSeconds).isZero();
        assertThat(publishCounts().getModel(OLD_MODEL_ID).backlogSeconds).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"false, 4", "true, 0"})
    void punctualSummaryOfADoublePeriodIsNoBacklog(boolean supported, double expectedSeconds) {
        counter.setDoublePeriodSupport(supported);
        nowMillis += 4000;
        counter.addSummary(0, OLD_MODEL_ID, nowMillis, 4000, 4000, 0, 0, 0, 0, 0, 0);
        addTakeovers(0, OLD_MODEL_ID, nowMillis, 1);

        assertThat(publishCounts().getModel(OLD_MODEL_ID).backlogSeconds).isEqualTo(expectedSeconds);
    }

    /** All robots switch, report that at once, and then send summaries of a double period with evenly spread phases. */
    @ParameterizedTest
    @CsvSource({"0, 1.75", "2000, 0"})
    void workingTimeOfANewModelDoesNotTrailItsDoublePeriods(long unreportedMillis, double expectedLagSeconds) {
        counter.setDoublePeriodSupport(true);
        controller.setUnreportedMillis(unreportedMillis);
        long switchMillis = nowMillis;
        for (int robotId = 0; robotId < ROBOT_COUNT; robotId++) {
            counter.addSummary(robotId, NEW_MODEL_ID, nowMillis, 1, 1, 0, 0, 0, 0, 0, 0);
        }
        publishCounts();

        for (int step = 0; step < 5 * ROBOT_COUNT; step++) {
            nowMillis += 4000 / ROBOT_COUNT;
            int intervalMillis = (int) Math.min(4000, nowMillis - switchMillis);
            counter.addSummary(
                    step % ROBOT_COUNT, NEW_MODEL_ID, nowMillis, intervalMillis, intervalMillis, 1, 0, 0, 0, 0, 0);
            counter.advanceWatermark(nowMillis);
            double lagSeconds = (double) (nowMillis - switchMillis) / 1000
                    - publishCounts().getModel(NEW_MODEL_ID).getWorkingSeconds() / ROBOT_COUNT;
            if (step >= ROBOT_COUNT) {
                assertThat(lagSeconds).isCloseTo(expectedLagSeconds, within(0.01));
            }
        }

        nowMillis += 1000;
        for (int robotId = 0; robotId < ROBOT_COUNT; robotId++) {
            counter.addSummary(robotId, OLD_MODEL_ID, nowMillis, 1, 1, 0, 0, 0, 0, 0, 0);
        }
        assertThat(publishCounts().getModel(NEW_MODEL_ID).getWorkingSeconds() / ROBOT_COUNT)
                .isCloseTo(20 - 1.75, within(0.01));
    }

    @Test
    void countsAFaultyRobotAgainOnlyAfterThreeOthers() {
        for (int robotId : new int[] {0, 0, 1, 2, 0, 3, 0}) {
            runSeconds(40, OLD_MODEL_ID);
            addTakeovers(robotId, OLD_MODEL_ID, nowMillis, 1);
        }
        assertThat(publishCounts().getDebouncedCount(TAKEOVER)).isEqualTo(7);
        assertThat(publishCounts().getEventCount(TAKEOVER)).isEqualTo(5);
        assertThat(publishCounts().countAffectedRobots(TAKEOVER)).isEqualTo(4);
    }

    @Test
    void countsOfAnOutageOnlyTheSecondsThatLedToIt() {
        long cutMillis = nowMillis + 1000;
        for (int second = 0; second < 300; second++) {
            nowMillis += 1000;
            counter.advanceWatermark(nowMillis);
        }
        for (long endMillis : new long[] {cutMillis + 100_000, cutMillis, cutMillis - 3_600_000}) {
            counter.addSummary(0, NEW_MODEL_ID, endMillis, 1000, 1000, 1, 0, 0, 0, 0, 0);
        }
        CohortCounts cohort = publishCounts();
        assertThat(cohort.getModel(NEW_MODEL_ID).getStaleCount(TAKEOVER)).isEqualTo(2);
        assertThat(cohort.getModel(NEW_MODEL_ID).getCount(TAKEOVER, IncidentKind.UNTIMED))
                .isOne();
        assertThat(cohort.getModel(NEW_MODEL_ID).getWorkingSeconds()).isOne();
        assertThat(cohort.getRobotCount(RobotGauge.SILENT)).isEqualTo(ROBOT_COUNT);
        assertThat(cohort.getEventCount(BuiltInMetrics.SILENCE)).isOne();
    }

    @Test
    void tellsACatchUpFromASteadyLag() {
        nowMillis += 8000;
        counter.advanceTime(nowMillis);
        addTakeovers(0, OLD_MODEL_ID, nowMillis - 7000, 1);
        addTakeovers(1, OLD_MODEL_ID, nowMillis - 7000, 0);
        nowMillis += 1000;
        counter.advanceTime(nowMillis);
        addTakeovers(1, OLD_MODEL_ID, nowMillis - 7000, 1);
        assertThat(publishCounts().getCount(TAKEOVER, IncidentKind.UNTIMED)).isOne();
        assertThat(publishCounts().getCount(TAKEOVER, IncidentKind.TIMELY)).isOne();
    }

    @Test
    void restoresTheSpacingOfPostedIncidents() {

        IntStream.range(0, 5)
                .forEach(robotId ->
                        counter.addIncident(robotId, TAKEOVER, nowMillis - 60_000L * robotId, OLD_MODEL_ID, 1));
        assertThat(publishCounts().getRawCount(TAKEOVER)).isEqualTo(5);
        runSeconds(90, OLD_MODEL_ID);
        assertThat(publishCounts().getEventCount(TAKEOVER)).isEqualTo(2);
        runSeconds(160, OLD_MODEL_ID);
        assertThat(publishCounts().getEventCount(TAKEOVER)).isEqualTo(5);
    }

    @Test
    void restoresTheSpacingOfABatchAcrossASnapshot() {
        counter.setSharedPostingDelay(false);
        IntStream.rangeClosed(1, 5)
                .forEach(robotId ->
                        counter.addIncident(robotId, TAKEOVER, nowMillis - 60_000L * robotId, OLD_MODEL_ID, 1));
        PartitionCounter restored =
                PartitionCounter.fromSnapshot(counter.createSnapshot().toByteArray());
        for (int expectedCount = 1; expectedCount <= 5; expectedCount++) {
            nowMillis += expectedCount == 1 ? 30_000 : 60_000;
            counter.advanceTime(nowMillis);
            restored.advanceTime(nowMillis);
            assertThat(publishCounts().getEventCount(TAKEOVER)).isEqualTo(expectedCount);
            assertThat(restored.createSnapshot()).isEqualTo(counter.createSnapshot());
            restored = PartitionCounter.fromSnapshot(counter.createSnapshot().toByteArray());
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 0", "1, 0, 20000", "0, 20, 20000"})
    void lateIncidentDelaysNoTimelyIncidentOtherMetricOrLaterBatch(int lateMetricId, int gapSeconds, long ageMillis) {
        counter.setSharedPostingDelay(false);
        counter.addIncident(0, lateMetricId, nowMillis - 1_000_000, OLD_MODEL_ID, 1);
        runSeconds(gapSeconds + 1, OLD_MODEL_ID);
        long previousCount = publishCounts().getEventCount(TAKEOVER);
        counter.addIncident(1, TAKEOVER, nowMillis - ageMillis, OLD_MODEL_ID, 1);
        runSeconds(1, OLD_MODEL_ID);
        assertThat(publishCounts().getEventCount(TAKEOVER)).isEqualTo(previousCount + 1);
    }

    @Test
    void estimatesAShareFromTheMaximumAndOneSample() {
        assertThat(counter.findHandle("unknown")).isEqualTo(PartitionCounter.UNDEFINED);
        counter.addValues(counter.findHandle("latency"), 10, 80, 20);
        counter.addValues(counter.findHandle("latency"), 1, Double.NaN, 0);
        runSeconds(2, OLD_MODEL_ID);
        assertThat(publishCounts().getSums().getNumerator(LATENCY.getId())).isEqualTo(0.1);
        assertThat(publishCounts().getSums().getDenominator(LATENCY.getId())).isOne();
    }

    @Test
    void keepsTheTotalsWhenItEvictsModels() {
        for (int modelId = 2; modelId < 22; modelId++) {
            runSeconds(40, modelId);
            addTakeovers(modelId % ROBOT_COUNT, modelId, nowMillis, 1);
            assertThat(publishCounts().getEventCount(TAKEOVER)).isEqualTo(modelId - 1);
        }
        assertThat(publishCounts().getWorkingSeconds()).isCloseTo(820 * ROBOT_COUNT, within(1e-6));
        assertThat(counter.createUpdate(0).getCohorts(0).getModelsCount()).isLessThan(8);
    }

    @Test
    void ignoresAnUpdateFromAStaleReplica() {
        CountUpdate stale = counter.createUpdate(0);
        runSeconds(1, OLD_MODEL_ID);
        addTakeovers(0, OLD_MODEL_ID, nowMillis, 1);
        CohortCounts cohort = publishCounts();
        controller.applyUpdate(0, stale, nowMillis);
        assertThat(cohort.getEventCount(TAKEOVER)).isOne();
    }

    @Test
    void keepsTheHistoryThroughWeeksOnACandidate() {
        addTakeovers(0, OLD_MODEL_ID, nowMillis, 1);
        runDaysWithOneTakeover(20, NEW_MODEL_ID);
        assertThat(FleetHistory.fromBytes(counter.captureHistory().get().toBytes())
                        .getDays(0))
                .singleElement()
                .matches(day -> day.getEventCounts(TAKEOVER) == 1 && day.getWorkingSeconds() == 20 * ROBOT_COUNT);
    }

    @Test
    void omitsAPromotedModelFromTheHistoryWhileItsPredecessorIsKnownGoodAgain() {
        addTakeovers(0, OLD_MODEL_ID, nowMillis, 1);
        setKnownGoodModel(NEW_MODEL_ID);
        runDaysWithOneTakeover(3, NEW_MODEL_ID);
        counter = PartitionCounter.fromSnapshot(counter.createSnapshot().toByteArray());
        assertThat(sumHistoryTakeovers()).isEqualTo(4);

        setKnownGoodModel(OLD_MODEL_ID);
        assertThat(sumHistoryTakeovers()).isEqualTo(1);

        setKnownGoodModel(NEW_MODEL_ID);
        assertThat(sumHistoryTakeovers()).isEqualTo(4);
    }

    @Test
    void keepsTheRecentHistoryWhenAModelReturnsAfterWeeks() {
        setKnownGoodModel(NEW_MODEL_ID);
        runDaysWithOneTakeover(20, NEW_MODEL_ID);

        setKnownGoodModel(OLD_MODEL_ID);

        assertThat(sumHistoryTakeovers()).isEqualTo(FleetHistory.MAX_AGE_DAYS + 1);
    }

    @Test
    void hasTheSameStateWithAndWithoutRestores() {
        PartitionCounter uninterrupted =
                PartitionCounter.fromSnapshot(counter.createSnapshot().toByteArray());
        RandomGenerator random = new SplittableRandom(1);
        for (int call = 0; call < 3000; call++) {
            nowMillis += random.nextInt(call % 500 == 0 ? 100_000_000 : 3000);
            long seed = random.nextLong();
            applyRandomCalls(counter, new SplittableRandom(seed));
            applyRandomCalls(uninterrupted, new SplittableRandom(seed));
            counter = PartitionCounter.fromSnapshot(counter.createSnapshot().toByteArray());
            assertThat(counter.createSnapshot()).isEqualTo(uninterrupted.createSnapshot());
        }
    }

    /** The monitor of 1197fe1 wrote both files, for the same two and a half days of two cohorts. */
    @Test
    void opensTheHistoryInAReleasedSnapshot() throws IOException {
        FleetHistory expected = FleetHistory.fromBytes(readResource("history-1197fe1.bin"));
        FleetHistory migrated = PartitionCounter.fromSnapshot(readResource("monitor-1197fe1.bin"))
                .captureHistory()
                .get();
        for (int cohortId : new int[] {0, 1}) {
            List<CohortDay> days = expected.getDays(cohortId);
            assertThat(migrated.getDays(cohortId)).hasSize(3).endsWith(days.get(1), days.get(2));
            CohortDay openDay = migrated.getDays(cohortId).get(0);
            assertThat(openDay.getEventCounts(TAKEOVER)).isPositive();
            assertThat(openDay.getEventCountsList()).isEqualTo(days.get(0).getEventCountsList());
            assertThat(openDay.getWorkingSeconds()).isEqualTo(days.get(0).getWorkingSeconds());
            assertThat(openDay.getPickAttemptCount()).isEqualTo(days.get(0).getPickAttemptCount());
        }
    }

    private static byte[] readResource(String name) throws IOException {
        try (InputStream input = Objects.requireNonNull(PartitionCounterTest.class.getResourceAsStream(name))) {
            return input.readAllBytes();
        }
    }

    private void applyRandomCalls(PartitionCounter target, RandomGenerator random) {
        target.advanceWatermark(nowMillis);
        long modelId = 1 + (nowMillis / 600_000 + random.nextInt(2)) % 12;
        target.addSummary(
                random.nextInt(ROBOT_COUNT + 1),
                modelId,
                nowMillis - random.nextInt(80_000),
                1000,
                random.nextInt(1000),
                random.nextInt(2),
                random.nextInt(2),
                0,
                1,
                3,
                random.nextInt(50) == 0 ? random.nextInt(8) : 0);
        target.addValues(target.findHandle("latency"), 3, random.nextDouble(100), random.nextDouble(50));
        target.addIncident(
                random.nextInt(ROBOT_COUNT),
                BuiltInMetrics.SAFETY_STOP,
                nowMillis - random.nextInt(50_000),
                modelId,
                random.nextInt(2));
    }

    private void setKnownGoodModel(long modelId) {
        counter.configure(
                List.of(new CountedCohort(
                        0, modelId, IntStream.range(0, ROBOT_COUNT).boxed().toList())),
                List.of(LATENCY));
    }

    private void runDaysWithOneTakeover(int dayCount, long modelId) {
        for (int day = 0; day < dayCount; day++) {
            nowMillis += FleetHistory.DAY_MILLIS;
            runSeconds(5, modelId);
            addTakeovers(day % ROBOT_COUNT, modelId, nowMillis, 1);
        }
    }

    private long sumHistoryTakeovers() {
        return counter.captureHistory().get().getDays(0).stream()
                .mapToLong(day -> day.getEventCounts(TAKEOVER))
                .sum();
    }

    private void runSeconds(int seconds, long modelId) {
        for (int second = 0; second < seconds; second++) {
            nowMillis += 1000;
            IntStream.range(0, ROBOT_COUNT)
                    .forEach(robotId -> counter.addSummary(robotId, modelId, nowMillis, 1000, 1000, 0, 0, 0, 0, 0, 0));
            counter.advanceWatermark(nowMillis);
        }
    }

    private void addTakeovers(int robotId, long modelId, long endMillis, int count) {
        counter.addSummary(robotId, modelId, endMillis, 0, 0, count, 0, 0, 0, 0, 0);
    }

    private CohortCounts publishCounts() {
        controller.applyUpdate(0, counter.createUpdate(publishedVersion), nowMillis);
        publishedVersion = counter.getVersion();
        return controller.getCohort(0);
    }
}
