package dev.koru.gate.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.count.FleetCounts;
import dev.koru.gate.detector.DetectorSet;
import dev.koru.gate.explanation.EvidenceBuilder;
import dev.koru.gate.scheduler.ExperimentScheduler;
import dev.koru.gate.stage.Stages;
import dev.koru.gate.state.Conditions;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.step.Decision;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class FrozenProbeTest {
    @Test
    void holdsAStageWhoseOnlyUnfrozenControlsAreProbed() {
        SimulatedFleet fleet = new SimulatedFleet(3, 1);
        fleet.importHistory(age -> 1);
        fleet.start(SimulatedFleet.createSpec(0.3, 0.35));
        RolloutContext context = new RolloutContext(fleet.gate.getPlan(), new FleetCounts());
        Set<String> keys = context.records.replaceRecords(fleet.gate.getSaved().records());
        context.stage.restore(keys);
        context.assignments.restore(fleet.gate.getSaved(), keys);
        EvidenceBuilder evidence = new EvidenceBuilder(context);
        ExperimentScheduler probes = new ExperimentScheduler(context, new DetectorSet(context), evidence);
        Conditions otherSitesFrozen = new Conditions(0, true, false, false, Set.of(1, 2));
        assertThat(new Stages(context, probes).isClearOfFreezes(otherSitesFrozen))
                .isTrue();

        probes.startProbes(
                List.of(Finding.ofAnomaly(context.layout.getSite(0), 0, 30, 10)),
                new Decision(context, evidence, otherSitesFrozen, 1));

        assertThat(new Stages(context, probes).isClearOfFreezes(otherSitesFrozen))
                .isFalse();
    }

    @Test
    void takesAFrozenSiteOffTheCandidateWhenThePeriodEnds() {
        SimulatedFleet fleet = new SimulatedFleet(3, 1);
        fleet.startWatch(SimulatedFleet.createSpec(1));
        fleet.setBehavior(SimulatedFleet.multiplyTakeovers(30, robot -> robot.cohort.siteId() == 0));
        BooleanSupplier reverted =
                () -> fleet.listCandidateCohortIds().stream().allMatch(id -> id >= SimulatedFleet.COHORTS_PER_SITE);
        fleet.awaitReturn(SimulatedFleet.listSiteCohortIds(0), Duration.ofMinutes(2), Duration.ofMinutes(2));

        fleet.gate.setConditions(new Conditions(0, true, false, false, Set.of(0)));

        assertThat(fleet.runUntil(reverted, Duration.ofMinutes(3))).isTrue();
    }
}
