package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.createSpec;
import static dev.koru.gate.rollout.SimulatedFleet.multiplyTakeovers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateStep;
import dev.koru.protocol.wire.Scope;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SiteRuleTest {
    private static final int SITE_ID = 7;

    private final SimulatedFleet fleet = new SimulatedFleet(20, 3);

    SiteRuleTest() {
        fleet.importHistory(age -> 1);
        fleet.start(createSpec(0.02, 0.5));
        fleet.steps.add(fleet.gate.forceAdvance());
        fleet.runFor(Duration.ofMinutes(2));
    }

    @Test
    void rollsBackASiteWithoutAProbe() {
        fleet.setBehavior(multiplyTakeovers(12, robot -> robot.cohort.siteId() == SITE_ID));

        GateStep.Rollback rollback = fleet.awaitRollback(Duration.ofMinutes(10));

        assertThat(rollback.getEvidence().getRule()).isEqualTo(Evidence.Rule.RULE_RATE);
        assertThat(rollback.getEvidence().getScope().getKind()).isEqualTo(Scope.Kind.KIND_SITE);
        assertThat(rollback.getCohortIdsList()).allMatch(id -> id / SimulatedFleet.COHORTS_PER_SITE == SITE_ID);
    }

    @Test
    void ignoresAShockThatTheControlsShare() {
        fleet.setBehavior(robot -> robot.takeoverFactor = robot.cohort.siteId() == SITE_ID ? 12 : 1);

        fleet.runFor(Duration.ofMinutes(20));

        fleet.assertNoRollback();
    }

    @Test
    void ignoresUsualCanariesBesideControlsThatAreFarBelowTheirBaselines() {
        List<Integer> canaryIds = fleet.listCandidateCohortIds();
        fleet.gate.setAdvanceAllowed(false);
        fleet.setBehavior(robot -> robot.takeoverFactor =
                robot.cohort.siteId() == SITE_ID && !canaryIds.contains(robot.cohort.id()) ? 0 : 1);
        fleet.runFor(Duration.ofMinutes(60));
        fleet.assertNoRollback();
    }

    @Test
    void ignoresAShockInOneCanary() {
        int cohortId = fleet.listCandidateCohortIds().get(30);
        fleet.setBehavior(robot -> robot.takeoverFactor = robot.cohort.id() == cohortId ? 25 : 1);

        fleet.runFor(Duration.ofMinutes(15));

        assertThat(fleet.listRollbacks())
                .noneMatch(rollback -> rollback.getEvidence().getScope().getKind() == Scope.Kind.KIND_SITE);
    }
}
