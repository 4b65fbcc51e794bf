package dev.koru.gate.offline;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DelayedEventsTest {
    private static final int MAX_DELAY_MILLIS = 200;

    /** A control's event can overtake the deciding one, so a few alarms wait for further events. */
    @Test
    void alarmInAWideStageFollowsTheDelayOfItsEvents() {
        List<Long> lagsMillis = LongStream.rangeClosed(1, 20)
                .mapToObj(seed -> {
                    long referenceMillis =
                            DelayedStorm.findAlarm(seed, 2, 10, 0).delayMillis();
                    assertThat(referenceMillis).isBetween(0L, 2000L);
                    return DelayedStorm.findAlarm(seed, 2, 10, MAX_DELAY_MILLIS).delayMillis() - referenceMillis;
                })
                .toList();

        assertThat(lagsMillis).filteredOn(lag -> lag > MAX_DELAY_MILLIS).hasSizeLessThanOrEqualTo(2);
    }
}
