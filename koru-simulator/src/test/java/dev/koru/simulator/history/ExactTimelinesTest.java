package dev.koru.simulator.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.robot.RobotTimeline.ModelStart;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExactTimelinesTest {
    /** The robot runs the candidate from second 10. */
    @ParameterizedTest
    @CsvSource({"18, 0, 0", "19, 0, 1", "19, 18000, 1", "60, 18001, 0"})
    void rejectsALateStartUnlessThePeriodPrecedesTheWindow(
            long timelineSecond, long windowStartMillis, int expectedCount) {
        HistoryFixture history = new HistoryFixture();
        history.switchModel(10_000, HistoryFixture.CANDIDATE);
        String digest = HexFormat.of().toHexDigits(HistoryFixture.CANDIDATE).repeat(4);
        ModelStart start =
                new ModelStart(Instant.ofEpochSecond(timelineSecond), "candidate", digest, null, null, null, null);

        assertThat(ExactTimelines.findMismatches(
                        history.robot.build(), List.of(start), Instant.EPOCH, new Interval(windowStartMillis, 100_000)))
                .hasSize(expectedCount);
    }
}
