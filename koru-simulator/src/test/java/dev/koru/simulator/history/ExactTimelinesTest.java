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

    /** The robot runs the candidate from second 10, and its agent crashes in second 70. */
    @ParameterizedTest
    @CsvSource({"40, 40, 0", "40, 70, 1", "30, 40, 1"})
    void acceptsAnEarlyEndOnlyWhereNothingCouldRecordTheModel(
            long timelineEndSecond, long unrecordedSecond, int expectedCount) {
        HistoryFixture history = new HistoryFixture();
        history.switchModel(10_000, HistoryFixture.CANDIDATE);
        history.addEvent(70_000).setAgentRunning(false);
        history.robot
                .addUnrecordedPeriodsBuilder()
                .setStartMillis(1000 * unrecordedSecond)
                .setEndMillis(70_000);
        List<ModelStart> changes = List.of(
                createStart(10, HistoryFixture.CANDIDATE), createStart(timelineEndSecond, HistoryFixture.OLD_MODEL));

        assertThat(ExactTimelines.findMismatches(
                        history.robot.build(), changes, Instant.EPOCH, new Interval(0, 100_000)))
                .hasSize(expectedCount);
    }

    private static ModelStart createStart(long second, long modelId) {
        String digest = HexFormat.of().toHexDigits(modelId).repeat(4);
        return new ModelStart(Instant.ofEpochSecond(second), "model", digest, null, null, null, null);
    }
}
