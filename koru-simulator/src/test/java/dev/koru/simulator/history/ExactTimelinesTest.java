package dev.koru.simulator.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.robot.RobotTimeline.ModelStart;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExactTimelinesTest {
    /** The robot runs the candidate from second 10, and sends a status then and in second 40. */
    @ParameterizedTest
    @CsvSource({"18, 0, 0", "19, 0, 1", "19, 18000, 1", "48, 18001, 0", "49, 18001, 1", "60, 40001, 0"})
    void rejectsALateStartUnlessTheWindowHasNoEarlierStatus(
            long timelineSecond, long windowStartMillis, int expectedCount) {
        HistoryFixture history = new HistoryFixture();
        history.switchModel(10_000, HistoryFixture.CANDIDATE);
        history.robot.addStatusMillis(10_000).addStatusMillis(40_000);
        String digest = HexFormat.of().toHexDigits(HistoryFixture.CANDIDATE).repeat(4);
        ModelStart start =
                new ModelStart(Instant.ofEpochSecond(timelineSecond), "candidate", digest, null, null, null, null);

        assertThat(ExactTimelines.findMismatches(
                        history.robot.build(), List.of(start), Instant.EPOCH, new Interval(windowStartMillis, 100_000)))
                .hasSize(expectedCount);
    }
}
