package dev.koru.gate.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.gate.state.Conditions;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A site's probe while some partition is lost. Partition 0 has all cohorts. */
class StaleProbeTest {
    private final SimulatedFleet fleet = new SimulatedFleet(3, 1);

    @BeforeEach
    void drawFirstPeriod() {
        fleet.startWatch(SimulatedFleet.createSpec(1));
        fleet.setBehavior(SimulatedFleet.multiplyTakeovers(30, robot -> robot.cohort.siteId() == 0));
        fleet.awaitReturn(SimulatedFleet.listSiteCohortIds(0), Duration.ofMinutes(2), Duration.ofMinutes(2));
    }

    @Test
    void decidesWhileAnotherPartitionIsLost() {
        fleet.gate.setConditions(new Conditions(Long.MAX_VALUE, true, false, false, Set.of(), Set.of(0), true));
        assertThat(fleet.awaitRollback(Duration.ofMinutes(30)).getCohortIdsList())
                .containsExactly(0, 1, 2, 3, 4, 5);
    }

    @Test
    void waitsOnTheOldModelWhileItsOwnPartitionIsLost() {
        fleet.gate.setConditions(new Conditions(Long.MAX_VALUE, true, false, false, Set.of(), Set.of(1), true));
        fleet.runFor(Duration.ofSeconds(65));
        assertThat(fleet.runUntil(() -> !isSiteReverted(), Duration.ofHours(1))).isFalse();
        fleet.assertNoRollback();
        fleet.gate.setConditions(new Conditions(0, true, false, false, Set.of()));
        fleet.awaitRollback(Duration.ofMinutes(30));
    }

    private boolean isSiteReverted() {
        return fleet.listCandidateCohortIds().stream().allMatch(id -> id >= SimulatedFleet.COHORTS_PER_SITE);
    }
}
