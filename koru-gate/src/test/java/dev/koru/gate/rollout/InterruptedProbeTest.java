package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.COHORTS_PER_SITE;
import static dev.koru.gate.rollout.SimulatedFleet.createSpec;
import static dev.koru.gate.rollout.SimulatedFleet.multiplyTakeovers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.wire.GateStep.Notice.Kind;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A probe of a harmed site whose cohorts do not run the candidate for a while. */
class InterruptedProbeTest {
    private final SimulatedFleet fleet = new SimulatedFleet(6, 1);

    @BeforeEach
    void startProbe() {
        fleet.importHistory(age -> 1);
        fleet.startWatch(createSpec());
        fleet.setBehavior(multiplyTakeovers(10, robot -> robot.cohort.siteId() == 0));
        fleet.awaitNotice(Kind.KIND_PROBE_STARTED, Duration.ofMinutes(10));
    }

    @Test
    void doesNotClearWhileItsRobotsCannotRunTheCandidate() {
        fleet.setBehavior(robot -> robot.onCandidate &= robot.cohort.siteId() != 0);
        fleet.runFor(Duration.ofHours(3));
        assertThat(fleet.listNotices(Kind.KIND_PROBE_CLEARED)).isEmpty();

        fleet.setBehavior(multiplyTakeovers(10, robot -> robot.cohort.siteId() == 0));
        assertThat(fleet.awaitRollback(Duration.ofHours(2)).getCohortIdsList()).allMatch(id -> id < COHORTS_PER_SITE);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 3600})
    void takesBackTheCohortsThatALaterRolloutReturns(int excludedSeconds) {
        List<Integer> probedIds =
                fleet.listNotices(Kind.KIND_PROBE_STARTED).get(0).getCohortIdsList();
        BitSet site = new BitSet();
        site.set(0, COHORTS_PER_SITE);
        fleet.gate.setExcludedCohorts(site);
        fleet.runFor(Duration.ofSeconds(excludedSeconds));
        fleet.gate.setExcludedCohorts(new BitSet());
        fleet.runFor(Duration.ofSeconds(2));

        assertThat(fleet.listCandidateCohortIds()).doesNotContainAnyElementsOf(probedIds);
        fleet.awaitRollback(Duration.ofHours(2));
    }
}
