package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.COHORTS_PER_SITE;
import static dev.koru.gate.rollout.SimulatedFleet.createSpec;
import static dev.koru.gate.rollout.SimulatedFleet.multiplyTakeovers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.gate.state.Conditions;
import dev.koru.protocol.wire.GateStep;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A promoted model begins to flood at site 0, while a probe of something else has given some of its cohorts the candidate. */
class PreemptedProbeTest {
    private final SimulatedFleet fleet = new SimulatedFleet(6, 1);

    PreemptedProbeTest() {
        fleet.hourlyTakeoverCount = 0.5;
        fleet.importHistory(age -> 1);
        fleet.startWatch(createSpec());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void floodEndsTheProbeOfASmallRiseInItsMetric(boolean frozen) {
        fleet.setBehavior(multiplyTakeovers(4, robot -> robot.cohort.siteId() == 0));
        fleet.awaitReturn(awaitProbe("takeover"));
        fleet.gate.setConditions(new Conditions(0, true, false, false, frozen ? Set.of(0) : Set.of()));

        assertFloodIsCut();
    }

    @Test
    void floodEndsAProbeOfSilence() {
        fleet.setBehavior(robot -> robot.reporting = robot.cohort.id() != 0);
        awaitProbe("silence");
        fleet.setBehavior(robot -> {});
        assertThat(fleet.runUntil(() -> fleet.gate.isOnCandidate(0), Duration.ofHours(1)))
                .isTrue();
        fleet.runFor(Duration.ofSeconds(70));

        assertFloodIsCut();
    }

    @Test
    void floodEndsTheProbeOfALargeRiseInAnotherMetric() {
        Consumer<RobotSecond> safetyStops = robot -> robot.hourlySafetyStopCount = robot.cohort.id() == 0 ? 20 : 0;
        fleet.setBehavior(safetyStops);
        awaitProbe("safety_stop");
        assertThat(fleet.runUntil(() -> fleet.gate.isOnCandidate(0), Duration.ofHours(1)))
                .isTrue();
        fleet.runFor(Duration.ofSeconds(65));

        assertFloodIsCut();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void localFloodTakesAnUntouchedCohortFromAPooledProbeOfItsMetric(long seed) {
        SimulatedFleet small = new SimulatedFleet(3, seed);
        small.hourlyTakeoverCount = 2;
        small.importHistory(age -> 1);
        small.startWatch(createSpec());

        // A probe spares cohorts only if they have run the candidate for 15 minutes.
        small.runFor(Duration.ofMinutes(10));
        small.setBehavior(robot -> robot.takeoverFactor = 14);
        small.awaitNotice(GateStep.Notice.Kind.KIND_PROBE_STARTED, Duration.ofMinutes(10));
        assertThat(small.listNotices(GateStep.Notice.Kind.KIND_PROBE_STARTED)
                        .get(0)
                        .getCohortIdsCount())
                .isEqualTo(3 * COHORTS_PER_SITE);
        small.setBehavior(robot -> {});
        small.runFor(Duration.ofSeconds(10));
        List<Integer> untouchedIds = small.listCandidateCohortIds();

        small.setBehavior(multiplyTakeovers(3600, robot -> robot.cohort.id() == untouchedIds.get(0)));
        small.runFor(Duration.ofSeconds(20));

        assertThat(small.gate.isOnCandidate(untouchedIds.get(0))).isFalse();
        assertThat(small.awaitRollback(Duration.ofMinutes(15)).getCohortIdsList())
                .containsExactly(untouchedIds.get(0));
    }

    /** The debounce passes no event of a flood that began in the warm-up, so no detector sees an overwhelming rise. */
    @Test
    void pooledProbeLeavesNoFloodingCohortUntouched() {
        SimulatedFleet small = new SimulatedFleet(3, 1);
        small.importHistory(age -> 1);
        small.setBehavior(multiplyTakeovers(900));
        small.start(createSpec(1).setWarmUpMillis(30_000));

        small.awaitNotice(GateStep.Notice.Kind.KIND_PROBE_STARTED, Duration.ofSeconds(60));

        assertThat(small.listCandidateCohortIds()).isEmpty();
    }

    /** Returns the ids of the cohorts of the first probe. */
    private List<Integer> awaitProbe(String metricName) {
        fleet.awaitNotice(GateStep.Notice.Kind.KIND_PROBE_STARTED, Duration.ofHours(3));
        GateStep.Notice notice =
                fleet.listNotices(GateStep.Notice.Kind.KIND_PROBE_STARTED).get(0);
        assertThat(notice.getEvidence().getMetricName()).isEqualTo(metricName);
        return notice.getCohortIdsList();
    }

    private void assertFloodIsCut() {
        fleet.setBehavior(multiplyTakeovers(3600, robot -> robot.cohort.siteId() == 0));

        fleet.runFor(Duration.ofSeconds(30));

        assertThat(listExposedCohortIds()).isEmpty();
    }

    private List<Integer> listExposedCohortIds() {
        return fleet.listCandidateCohortIds().stream()
                .filter(id -> id < COHORTS_PER_SITE)
                .toList();
    }
}
