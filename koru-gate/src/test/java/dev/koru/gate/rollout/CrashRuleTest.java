package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.count.PartitionCounter;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateStep;
import java.time.Duration;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Switches after at most one crash per robot are no failures. */
class CrashRuleTest {
    private final SimulatedFleet fleet = new SimulatedFleet(3, 1);

    @ParameterizedTest
    @ValueSource(ints = {3, 8, 15, 40})
    void ignoresTheSwitchesOfAProbe(int switchSeconds) {
        fleet.startWatch(createSpec(1));
        fleet.switchSeconds = switchSeconds;
        crashOnce(robot -> robot.cohort.siteId() == 0);
        fleet.awaitNotice(GateStep.Notice.Kind.KIND_PROBE_STARTED, Duration.ofMinutes(5));
        fleet.runFor(Duration.ofMinutes(20));
        fleet.assertNoRollback();
    }

    @Test
    void ignoresALeaseExpiry() {
        fleet.start(createSpec(1).setProbesOff(true));
        fleet.runFor(Duration.ofMinutes(1));
        crashOnce(robot -> robot.cohort.id() == 0);
        fleet.runFor(Duration.ofMinutes(2));
        fleet.setBehavior(robot -> robot.onCandidate &= robot.cohort.id() != 0);
        fleet.runFor(Duration.ofMinutes(1));
        fleet.assertNoRollback();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void judgesARetryByItsOwnCrashes(boolean failsAgain) {
        fleet.start(createSpec(1).setProbesOff(true));
        fleet.runFor(Duration.ofSeconds(10));
        crashOnce(robot -> true);
        crashOnce(robot -> true);
        fleet.awaitRollback(Duration.ofSeconds(10));
        fleet.switchSeconds = 8;
        fleet.start(createSpec(1).setProbesOff(true));
        fleet.runFor(Duration.ofSeconds(30));
        fleet.assertNoRollback();
        crashOnce(robot -> failsAgain && robot.cohort.id() == 0);
        fleet.runFor(Duration.ofSeconds(10));
        assertThat(fleet.listRollbacks()).hasSize(failsAgain ? 1 : 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void controlExcusesCrashesOnlyOnAModelThatItStillRuns(boolean keepsModel) {
        fleet.start(createSpec(0.5));
        fleet.runFor(Duration.ofMinutes(1));
        int canaryId = fleet.listCandidateCohortIds().get(0);
        int controlId = IntStream.range(0, SimulatedFleet.COHORTS_PER_SITE)
                .filter(id -> !fleet.gate.isOnCandidate(id))
                .findFirst()
                .orElseThrow();
        long modelId = keepsModel ? SimulatedFleet.OLD_MODEL_ID : 99;
        IntStream.range(0, SimulatedFleet.ROBOTS_PER_COHORT)
                .map(index -> controlId * SimulatedFleet.ROBOTS_PER_COHORT + index)
                .forEach(robotId -> fleet.gate
                        .getSummaries()
                        .addSummary(robotId, modelId, fleet.nowMillis, 0, 0, 0, 0, 0, 0, 0, PartitionCounter.CRASHED));

        crashOnce(robot -> robot.cohort.id() == canaryId);
        crashOnce(robot -> robot.cohort.id() == canaryId);
        fleet.runFor(Duration.ofSeconds(10));

        assertThat(fleet.listRollbacks())
                .filteredOn(rollback -> rollback.getEvidence().getRule() == Evidence.Rule.RULE_CRASH)
                .hasSize(keepsModel ? 0 : 1);
    }

    private void crashOnce(Predicate<RobotSecond> filter) {
        fleet.setBehavior(
                robot -> robot.flags = robot.onCandidate && filter.test(robot) ? PartitionCounter.CRASHED : 0);
        fleet.runFor(Duration.ofSeconds(1));
        fleet.setBehavior(robot -> {});
    }
}
