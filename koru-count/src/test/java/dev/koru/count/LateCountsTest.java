package dev.koru.count;

import static dev.koru.protocol.BuiltInMetrics.TAKEOVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.count.history.FleetHistory;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LateCountsTest {
    private static final long MODEL_ID = 2;
    private static final long START_MILLIS = 100 * FleetHistory.DAY_MILLIS;
    private static final long ARRIVAL_MILLIS =
            START_MILLIS + Duration.ofHours(3).toMillis();
    private static final long CONTROLLER_LEAD_MILLIS = 12_345;

    @Test
    void publishesStaleDataByTheTimeAtWhichItOccurred() {
        PartitionCounter counter = createCounter(true);
        for (int second = 1; second <= 600; second++) {
            addSecond(counter, second, second > 420 && second <= 510 ? 1 : 0);
        }
        LateCounts late = publishCounts(counter);

        assertThat(late.listBuckets()).map(LateBucket::getWorkingSeconds).containsExactly(300.0, 300.0);
        assertThat(late.listBuckets()).map(LateBucket::getEntryCount).containsExactly(0, 1);
        LateBucket flood = late.listBuckets().get(1);
        assertThat(late.getStartMillis(flood))
                .isEqualTo(START_MILLIS + LateBucket.DURATION_MILLIS + CONTROLLER_LEAD_MILLIS);
        assertThat(flood.getRobotId(0)).isOne();
        assertThat(flood.getMetricId(0)).isEqualTo(TAKEOVER);
        assertThat(flood.getRawCount(0)).isEqualTo(90);
        assertThat(flood.countIncidents(0, Debounce.MAX_MILLIS)).isEqualTo(4);
        assertThat(flood.countIncidents(0, 1000)).isEqualTo(10);
    }

    @Test
    void hasTheSameCountsInAnyOrderAndAfterARestore() {
        PartitionCounter ordered = createCounter(true);
        PartitionCounter restored = createCounter(true);
        for (int second = 1; second <= 1000; second++) {
            addSecond(ordered, second, second % 70 == 0 ? 1 : 0);
            addSecond(restored, 1001 - second, (1001 - second) % 70 == 0 ? 1 : 0);
            if (second == 400) {
                restored =
                        PartitionCounter.fromSnapshot(restored.createSnapshot().toByteArray());
                restored.setLateCounting(true);
            }
        }
        assertThat(restored.createUpdate(0).getCohorts(0).getLateRowsList())
                .hasSize(4)
                .isEqualTo(ordered.createUpdate(0).getCohorts(0).getLateRowsList());
    }

    @Test
    void publishesOnlyChangedBuckets() {
        PartitionCounter counter = createCounter(true);
        addSecond(counter, 1, 1);
        long version = counter.getVersion();
        addSecond(counter, 1000, 1);

        assertThat(counter.createUpdate(version).getCohorts(0).getLateRowsCount())
                .isOne();
    }

    @Test
    void boundsTheBucketsByNumberAndByTime() {
        PartitionCounter counter = createCounter(true);
        for (int index = 0; index < 2 * LateCounts.MAX_BUCKET_COUNT; index++) {
            addSecond(counter, 1 - index * LateBucket.DURATION_MILLIS / 1000, 1);
        }
        assertThat(publishCounts(counter).listBuckets()).hasSize(LateCounts.MAX_BUCKET_COUNT);

        counter.advanceWatermark(ARRIVAL_MILLIS + 2 * LateCounts.RETENTION_MILLIS);
        assertThat(publishCounts(counter).listBuckets()).isEmpty();
    }

    @Test
    void storesNothingUnlessEnabled() {
        PartitionCounter counter = createCounter(false);
        addSecond(counter, 1, 1);

        assertThat(counter.createSnapshot().getCounts().getCohorts(0).getLateRowsList())
                .isEmpty();
    }

    private static PartitionCounter createCounter(boolean lateCounting) {
        PartitionCounter counter = new PartitionCounter();
        counter.advanceWatermark(ARRIVAL_MILLIS);
        counter.configure(List.of(new CountedCohort(0, MODEL_ID, List.of(0, 1))), List.of());
        counter.setLateCounting(lateCounting);
        return counter;
    }

    private static void addSecond(PartitionCounter counter, int second, int takeoverCount) {
        counter.addSummary(1, MODEL_ID, START_MILLIS + 1000L * second, 1000, 1000, takeoverCount, 0, 0, 0, 0, 0);
    }

    private static LateCounts publishCounts(PartitionCounter counter) {
        FleetCounts controller = new FleetCounts();
        controller.applyUpdate(0, counter.createUpdate(0), ARRIVAL_MILLIS + CONTROLLER_LEAD_MILLIS);
        return controller.getCohort(0).getLateCounts();
    }
}
