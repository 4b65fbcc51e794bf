package dev.koru.gate.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class FrozenProbeTest {
    @Test
    void takesAFrozenSiteOffTheCandidateWhenThePeriodEnds() {
        SimulatedFleet fleet = new SimulatedFleet(3, 1);
        fleet.startWatch(SimulatedFleet.createSpec(1));
        fleet.setBehavior(SimulatedFleet.multiplyTakeovers(30, robot -> robot.cohort.siteId() == 0));
        BooleanSupplier reverted =
                () -> fleet.listCandidateCohortIds().stream().allMatch(id -> id >= SimulatedFleet.COHORTS_PER_SITE);
        assertThat(fleet.runUntil(reverted, Duration.ofMinutes(2))).isTrue();
        assertThat(fleet.runUntil(() -> !reverted.getAsBoolean(), Duration.ofMinutes(2)))
                .isTrue();

        fleet.gate.setConditions(new Conditions(0, true, false, false, Set.of(0)));

        assertThat(fleet.runUntil(reverted, Duration.ofMinutes(3))).isTrue();
    }
}
