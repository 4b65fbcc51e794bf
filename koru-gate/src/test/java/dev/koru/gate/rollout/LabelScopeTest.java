package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.COHORTS_PER_SITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.gate.design.GateCohort;
import dev.koru.gate.design.Layout;
import dev.koru.protocol.wire.GateStep;
import dev.koru.protocol.wire.Scope;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LabelScopeTest {
    private static final String COLD = "climate=cold";

    /** One cohort of each site is cold, in changing tasks and revisions. The other labels repeat a site, a task and the fleet. */
    private final SimulatedFleet fleet = new SimulatedFleet(
            12,
            1,
            id -> "task-" + id % 3,
            id -> List.of(
                    isCold(id) ? COLD : "climate=ambient",
                    "building=" + id / COHORTS_PER_SITE,
                    "gripper=" + id % 3,
                    "owner=all"));

    @BeforeEach
    void startWatch() {
        fleet.importHistory(age -> 1);
        fleet.startWatch(SimulatedFleet.createSpec());
    }

    @Test
    void hasScopesOnlyForLabelsThatDifferFromAllOtherScopes() {
        assertThat(listLabelScopes()).containsExactlyInAnyOrder(COLD, "climate=ambient");
    }

    @Test
    void keepsItsScopesWhenCohortsJoinTheWatch() {
        fleet.gate.extendWatch(List.of(new GateCohort(100, 20, "a", "task-0", 5, List.of(COLD, "building=0"))));

        assertThat(listLabelScopes()).containsExactlyInAnyOrder(COLD, "climate=ambient");
    }

    @Test
    void provesHarmInOneLabelAsOneFinding() {
        fleet.setBehavior(SimulatedFleet.multiplyTakeovers(6, robot -> isCold(robot.cohort.id())));

        GateStep.Rollback rollback = fleet.awaitRollback(Duration.ofHours(1));

        assertThat(rollback.getEvidence().getScope().getName()).isEqualTo(COLD);
        assertThat(rollback.getEvidence().getCanary().getEventCount()).isPositive();
        assertThat(rollback.getCohortIdsList()).isEmpty();
    }

    @Test
    void acceptsARiseOnBothModelsForItsLabelAlone() {
        fleet.setBehavior(robot -> robot.takeoverFactor = isCold(robot.cohort.id()) ? 4 : 1);
        fleet.runFor(Duration.ofHours(3));

        fleet.assertNoRollback();
        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_PROBE_CLEARED))
                .anyMatch(notice -> notice.getEvidence().getScope().getName().equals(COLD));
        assertThat(fleet.listCandidateCohortIds())
                .filteredOn(LabelScopeTest::isCold)
                .hasSize(12);
    }

    private List<String> listLabelScopes() {
        Layout layout = new Layout(fleet.gate.getPlan());
        return IntStream.range(0, layout.getScopeCount())
                .mapToObj(layout::describeScope)
                .filter(scope -> scope.getKind() == Scope.Kind.KIND_LABEL)
                .map(Scope::getName)
                .toList();
    }

    private static boolean isCold(int cohortId) {
        return cohortId % COHORTS_PER_SITE == cohortId / COHORTS_PER_SITE % COHORTS_PER_SITE;
    }
}
