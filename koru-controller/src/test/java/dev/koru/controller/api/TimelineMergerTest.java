package dev.koru.controller.api;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.wire.RobotStatusPage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimelineMergerTest {
    /** A run is {@code MODEL:START:LAST_EVIDENCE[:UNOBSERVED_SECONDS]}, and a change {@code MODEL:START}. */
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "lease ended offline,               2:10:20 1:200:200,          1:130:190,     2:10 1:130",
        "candidate outlasted last contact,  2:10:20 1:21:55,            2:20:40,       2:10 1:41",
        "inferred start follows the spool,  2:10:29 1:30:60:25,         2:20:40,       2:10 1:41",
        "observed start ends the spool,     2:10:29 1:30:60,            2:20:40,       2:10 1:30",
        "model ran only offline,            1:10:90,                    2:30:40,       1:10 2:30 1:41",
        "status is dated after the switch,  1:1:5 2:20:20 3:200:200,    1:19:110,      1:1 3:200",
        "short run overlaps a reconnection, 1:10:10 3:50:50,            2:48:51,       1:10 2:48 3:50",
        "run overlaps a later change,       1:10:103 3:101:101,         1:50:102,      1:10 3:101"
    })
    void insertsTheRunsOfAPartitionThatHasOnlySpooledReports(
            String description, String presentRuns, String spooledRuns, String expectedChanges) {
        RobotStatusPage.Robot present = createRecord(3, presentRuns);
        RobotStatusPage.Robot spooled = createRecord(-1, spooledRuns);

        assertThat(List.of(List.of(present, spooled), List.of(spooled, present)))
                .map(TimelineMergerTest::describeMergedChanges)
                .as(description)
                .containsOnly(expectedChanges);
    }

    /** The robot moved while it ran model 2, and left that model within the same second. */
    @Test
    void runWithLaterEvidenceFollowsThoseOfAnotherPartitionThatStartInItsSecond() {
        RobotStatusPage.Robot former = createRecord(3, "1:90:92 2:92:92");
        RobotStatusPage.Robot present = createRecord(4, "2:92:92 1:92:112 3:112:112");

        assertThat(List.of(List.of(former, present), List.of(present, former)))
                .map(TimelineMergerTest::describeMergedChanges)
                .containsOnly("1:90 2:92 1:92 3:112");
    }

    private static String describeMergedChanges(List<RobotStatusPage.Robot> records) {
        return TimelineMerger.mergeChanges(records).stream()
                .map(change -> change.getModelId() + ":" + change.getEpochSeconds())
                .collect(joining(" "));
    }

    private static RobotStatusPage.Robot createRecord(int cohortId, String runs) {
        RobotStatusPage.Robot.Builder record =
                RobotStatusPage.Robot.newBuilder().setCohortId(cohortId);
        for (String run : runs.split(" ", -1)) {
            String[] fields = run.split(":", -1);
            record.addModelChangesBuilder()
                    .setModelId(Long.parseLong(fields[0]))
                    .setEpochSeconds(Long.parseLong(fields[1]))
                    .setUnobservedSeconds(fields.length > 3 ? Long.parseLong(fields[3]) : 0);
            record.addLastEvidenceEpochSeconds(Long.parseLong(fields[2]));
        }
        return record.build();
    }
}
