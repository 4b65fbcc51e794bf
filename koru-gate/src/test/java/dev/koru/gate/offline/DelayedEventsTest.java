package dev.koru.gate.offline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.wire.Evidence;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DelayedEventsTest {
    private static final int MAX_DELAY_MILLIS = 200;

    /** A control's event can overtake the deciding one, so a few alarms wait for further events. */
    @Test
    void alarmInAWideStageFollowsTheDelayOfItsEvents() {
        DelayedStorm storm = new DelayedStorm(2500, 310, 1, 2, 10);
        List<Long> lagsMillis = LongStream.rangeClosed(1, 20)
                .mapToObj(seed -> {
                    long referenceMillis = storm.findAlarm(seed, 0).delayMillis();
                    assertThat(referenceMillis).isBetween(0L, 2000L);
                    return storm.findAlarm(seed, MAX_DELAY_MILLIS).delayMillis() - referenceMillis;
                })
                .toList();

        assertThat(lagsMillis).filteredOn(lag -> lag > MAX_DELAY_MILLIS).hasSizeLessThanOrEqualTo(2);
    }

    /** A promoted model in a large fleet and in one with few sites, and the widest stage at a single busy site. */
    @ParameterizedTest
    @CsvSource({"2500, 310, 1, 3, 10, 4000", "60, 7, 30, 3, 30, 2000", "60, 1, 30, 2, 10, 10000"})
    void rollsBackGrossHarmWithoutAReturn(
            int cohortCount, int siteCount, double hourlyRate, int stageIndex, double ratio, long timeoutMillis) {
        DelayedStorm storm = new DelayedStorm(cohortCount, siteCount, hourlyRate, stageIndex, ratio);
        for (long seed = 1; seed <= 5; seed++) {
            DelayedStorm.Alarm alarm = storm.findAlarm(seed, MAX_DELAY_MILLIS);

            assertThat(alarm.delayMillis()).isBetween(0L, timeoutMillis);
            assertThat(alarm.returnCount()).isZero();
        }
    }

    /** Each surge raises a gross harm alarm in its first seconds, and then continues on the old model. */
    @ParameterizedTest
    @CsvSource({"60, 7, 6, 10, 20000", "60, 7, 30, 20, 10000", "600, 75, 2, 10, 20000"})
    void keepsAPromotedModelAfterAShortSurge(
            int cohortCount, int siteCount, double hourlyRate, double ratio, long surgeMillis) {
        DelayedStorm storm = new DelayedStorm(cohortCount, siteCount, hourlyRate, 3, ratio);
        for (long seed = 1; seed <= 3; seed++) {
            DelayedStorm.Alarm alarm = storm.findAlarm(seed, MAX_DELAY_MILLIS, surgeMillis);

            assertThat(alarm.withdrawalMillis()).isBetween(0L, surgeMillis);
            assertThat(alarm.rule()).isEqualTo(Evidence.Rule.RULE_NONE);
        }
    }
}
