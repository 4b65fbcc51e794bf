package dev.koru.gate.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.count.PartitionCounter;
import dev.koru.gate.proto.GateSpec;
import dev.koru.protocol.wire.GateStep;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Specs and events that leave a stage of a small fleet without its usual means. */
class CustomSpecsTest {
    private final SimulatedFleet fleet = new SimulatedFleet(1, 1);

    @Test
    void stageDrawsAgainWhenAnotherRolloutTakesAllCanaries() {
        fleet.start(SimulatedFleet.createSpec(0.3, 0.5));
        fleet.gate.setExcludedCohorts(fleet.gate.getSaved().canaryCohortIds());
        fleet.runFor(Duration.ofMinutes(1));
        assertThat(fleet.listCandidateCohortIds()).isNotEmpty();
        assertThat(fleet.runUntil(() -> fleet.gate.getSaved().stageIndex() == 1, Duration.ofHours(12)))
                .isTrue();
    }

    @Test
    void swapAtTheSwitchLimitReturnsToTheCanariesAndPages() {
        fleet.start(SimulatedFleet.createSpec(0.3).setSwitchLimit(4));
        List<Integer> canaries = fleet.listCandidateCohortIds();
        fleet.gate.setAdvanceAllowed(false);
        fleet.runFor(Duration.ofDays(2));
        assertThat(fleet.listCandidateCohortIds()).isEqualTo(canaries);
        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_ALARM))
                .anyMatch(notice -> notice.getPage() && notice.getMessage().contains("max_switches"));
    }

    @Test
    void goodModelIsPromotedWithoutProbesOrSwaps() {
        fleet.importHistory(age -> 1);
        fleet.start(SimulatedFleet.createSpec(0.5).setProbesOff(true));
        fleet.awaitPromotion(Duration.ofDays(4));
        assertThat(fleet.steps).allMatch(step -> step.getOldArmCohortIdsCount() == 0);
    }

    @Test
    void stageDrawsAgainWhenItsCanariesNeverWork() {
        fleet.start(SimulatedFleet.createSpec(0.1, 0.5));
        List<Integer> canaries = fleet.listCandidateCohortIds();
        fleet.setBehavior(robot -> robot.working &= !canaries.contains(robot.cohort.id()));
        assertThat(fleet.runUntil(() -> fleet.gate.getSaved().stageIndex() == 1, Duration.ofDays(3)))
                .isTrue();
        fleet.assertNoRollback();
    }

    @Test
    void stageThatCannotPassWithoutProbesPages() {
        GateSpec.Builder spec = SimulatedFleet.createSpec(0.5).setProbesOff(true);
        spec.getStagesBuilder(0).setFleetLimit(1.1);
        fleet.start(spec);
        fleet.runFor(Duration.ofDays(1));
        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_ALARM))
                .anyMatch(notice -> notice.getPage() && notice.getMessage().contains("unlikely to pass"));
    }

    @Test
    void loneCohortIsPromotedAfterTheHorizon() {
        startOnOneCohort();
        fleet.awaitPromotion(Duration.ofDays(2));
    }

    @Test
    void loneCohortLeavesAHarmfulModel() {
        fleet.importHistory(age -> 1);
        fleet.setBehavior(SimulatedFleet.multiplyTakeovers(10));
        startOnOneCohort();
        fleet.awaitRollback(Duration.ofDays(2));
        assertThat(fleet.gate.getSaved().promoted()).isFalse();
    }

    @Test
    void loneCohortIsNotPromotedAfterTheGateRolledBackTheOther() {
        fleet.start(SimulatedFleet.createSpec(0.5));
        List<Integer> canaries = fleet.listCandidateCohortIds();
        BitSet others = new BitSet();
        others.set(0, SimulatedFleet.COHORTS_PER_SITE);
        canaries.subList(0, 2).forEach(others::clear);
        fleet.gate.setExcludedCohorts(others);
        fleet.setBehavior(robot ->
                robot.flags = robot.onCandidate && robot.cohort.id() == canaries.get(1) ? PartitionCounter.CRASHED : 0);
        for (int hour = 0; hour < 48; hour++) {
            fleet.runFor(Duration.ofHours(1));
            fleet.gate.acknowledgeRollbacks();
        }
        assertThat(fleet.listRollbacks().stream().flatMap(rollback -> rollback.getCohortIdsList().stream()))
                .containsExactly(canaries.get(1));
        assertThat(fleet.gate.getSaved().stageIndex()).isZero();
    }

    private void startOnOneCohort() {
        fleet.start(SimulatedFleet.createSpec(0.5));
        BitSet others = new BitSet();
        others.set(0, SimulatedFleet.COHORTS_PER_SITE);
        others.clear(fleet.listCandidateCohortIds().get(0));
        fleet.gate.setExcludedCohorts(others);
    }
}
