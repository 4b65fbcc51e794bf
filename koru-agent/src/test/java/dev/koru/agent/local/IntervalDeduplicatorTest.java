package dev.koru.agent.local;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IntervalDeduplicatorTest {
    private final IntervalDeduplicator intervals = new IntervalDeduplicator();

    @Test
    void oneComponentKeepsItsIntervalsEvenIfTheyOverlap() {
        assertThat(intervals.recordInterval("", 1000, 1000, true)).isEqualTo(1000);
        assertThat(intervals.recordInterval("", 1001, 1000, true)).isEqualTo(1000);
    }

    @Test
    void componentsWithDifferentPeriodsAddUpToTheElapsedTime() {
        long totalMillis = 0;
        for (long nowMillis = 10; nowMillis <= 60_000; nowMillis += 10) {
            totalMillis += nowMillis % 100 == 0 ? intervals.recordInterval("grasping", nowMillis, 100, true) : 0;
            totalMillis += nowMillis % 70 == 0 ? intervals.recordInterval("perception", nowMillis, 70, true) : 0;
            totalMillis += nowMillis % 1000 == 0 ? intervals.recordInterval("navigation", nowMillis, 1000, true) : 0;
        }

        assertThat(totalMillis).isEqualTo(60_000);
    }

    @Test
    void idleComponentDoesNotHideTheWorkOfAnother() {
        assertThat(intervals.recordInterval("navigation", 1000, 1000, false)).isEqualTo(1000);
        assertThat(intervals.recordInterval("grasping", 1010, 1000, true)).isEqualTo(1000);
        assertThat(intervals.recordInterval("navigation", 1020, 1000, false)).isEqualTo(10);
    }

    @Test
    void backlogCountsForTheTimeInWhichTheOtherComponentDidNotWork() {
        intervals.recordInterval("grasping", 1000, 1000, true);
        intervals.recordInterval("grasping", 9000, 1000, true);

        assertThat(intervals.recordInterval("navigation", 5000, 1000, true)).isEqualTo(1000);
        assertThat(intervals.recordInterval("navigation", 8600, 1000, true)).isEqualTo(400);
    }
}
