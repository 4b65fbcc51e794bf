package dev.koru.gate.detector;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CusumTest {
    @Test
    void raisesNoAlarmForTheLastEventsOfRobotsThatHaveLeft() {
        Cusum cusum = new Cusum();
        cusum.setDrainRate(40, 1);
        cusum.setDrainRate(0, 100);

        IntStream.range(0, 20).forEach(event -> cusum.addEvent(100));
        assertThat(cusum.getScore()).isNegative();
        IntStream.range(0, 20).forEach(event -> cusum.addEvent(110));
        assertThat(cusum.getScore()).isBetween(Cusum.THRESHOLD, 14.0);
    }

    @Test
    void raisesAnAlarmOnlyIfAShareOfTheEventsGrows() {
        ShareCusum usual = new ShareCusum();
        ShareCusum grown = new ShareCusum();

        assertThat(IntStream.rangeClosed(1, 1_000).mapToDouble(event -> usual.addEvent(10 * event, 0.1, event)))
                .allMatch(score -> score < 2);
        assertThat(IntStream.rangeClosed(1, 30).mapToDouble(event -> grown.addEvent(2 * event, 0.1, event)))
                .anyMatch(score -> score > Cusum.THRESHOLD);
    }
}
