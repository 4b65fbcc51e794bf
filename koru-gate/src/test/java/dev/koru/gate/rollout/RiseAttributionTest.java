package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.createSpec;
import static dev.koru.gate.rollout.SimulatedFleet.multiplyTakeovers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.wire.GateHold;
import dev.koru.protocol.wire.GateStep;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RiseAttributionTest {
    private SimulatedFleet fleet = new SimulatedFleet(6, 3);
    private int canaryId;

    @ParameterizedTest
    @CsvSource({"12, 12", "8, 30"})
    void probesADisturbanceThatStartsLongAfterTheSwitch(int robotCount, double factor) {
        runDisturbance(robotCount, factor, robot -> {});

        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_PROBE_STARTED))
                .filteredOn(notice -> notice.getCohortIdsList().contains(canaryId))
                .singleElement()
                .satisfies(notice -> assertThat(notice.getCohortIdsList()).containsExactly(canaryId));
    }

    /** The other cohorts have their usual two takeovers an hour at even intervals, so that chance starts no probe of them. */
    @ParameterizedTest
    @CsvSource({"12, 12", "8, 30"})
    void startsNoOtherProbeForADisturbance(int robotCount, double factor) {
        runDisturbance(robotCount, factor, robot -> {
            if (robot.cohort.id() != canaryId) {
                robot.takeoverFactor = (fleet.nowMillis / 1000 + 151L * robot.robotId) % 1800 == 0 ? 1800 : 0;
            }
        });

        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_PROBE_STARTED))
                .singleElement()
                .satisfies(notice -> assertThat(notice.getCohortIdsList()).containsExactly(canaryId));
    }

    @ParameterizedTest
    @CsvSource({"false, 180", "true, 6"})
    void rollsBackLateHarmThroughAProbeUnlessProbesAreOff(boolean probesOff, int timeoutMinutes) {
        startStage(probesOff);
        fleet.runFor(Duration.ofMinutes(15));

        fleet.setBehavior(multiplyTakeovers(12, robot -> robot.cohort.id() == canaryId));

        GateStep.Rollback rollback = fleet.awaitRollback(Duration.ofMinutes(timeoutMinutes));
        assertThat(rollback.getCohortIdsList()).containsExactly(canaryId);
        assertThat(rollback.getEvidence().getNotesList().stream().anyMatch(note -> note.contains("a probe took")))
                .as("the probe's reversal decided")
                .isEqualTo(!probesOff);
        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_PROBE_STARTED)).hasSize(probesOff ? 0 : 1);
    }

    @Test
    void probesARiseInACanaryWhoseTaskHasNoControls() {
        fleet = new SimulatedFleet(6, 3, id -> "task-" + id);
        startStage(false);

        fleet.setBehavior(robot -> robot.takeoverFactor = robot.cohort.id() == canaryId ? 10 : 1);
        fleet.runFor(Duration.ofMinutes(20));

        fleet.assertNoRollback();
        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_PROBE_STARTED)).isNotEmpty();
    }

    /** Disturbs the canary until its probe starts, and runs until 20 minutes after that has cleared. */
    private void runDisturbance(int robotCount, double factor, Consumer<RobotSecond> background) {
        startStage(false);
        fleet.setBehavior(background);
        fleet.runFor(Duration.ofMinutes(15));

        fleet.setBehavior(background.andThen(robot -> robot.takeoverFactor *=
                robot.cohort.id() == canaryId && robot.robotId % SimulatedFleet.ROBOTS_PER_COHORT < robotCount
                        ? factor
                        : 1));
        fleet.awaitNotice(GateStep.Notice.Kind.KIND_PROBE_STARTED, Duration.ofMinutes(6));
        assertThat(fleet.gate.isOnCandidate(canaryId)).isFalse();
        assertThat(fleet.listHoldKinds()).contains(GateHold.Kind.KIND_PROBE);
        fleet.setBehavior(background);
        fleet.awaitNotice(GateStep.Notice.Kind.KIND_PROBE_CLEARED, Duration.ofHours(3));
        fleet.runFor(Duration.ofMinutes(20));

        fleet.assertNoRollback();
    }

    private void startStage(boolean probesOff) {
        fleet.hourlyTakeoverCount = 2;
        fleet.importHistory(age -> 1);
        fleet.start(createSpec(0.2, 0.5).setProbesOff(probesOff));
        fleet.gate.setAdvanceAllowed(false);
        canaryId = fleet.listCandidateCohortIds().get(1);
    }
}
