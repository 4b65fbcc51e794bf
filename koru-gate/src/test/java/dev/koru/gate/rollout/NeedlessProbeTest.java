package dev.koru.gate.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.wire.GateStep;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Probes that the candidate did not cause: when they must not start, and what they must not hide. */
class NeedlessProbeTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void grossHarmThatBeginsAsAProbeClearsIsWithdrawnWithinTenSeconds(long seed) {
        SimulatedFleet fleet = createFleet(8, seed, 4);
        fleet.startWatch(SimulatedFleet.createSpec());
        fleet.setBehavior(SimulatedFleet.multiplyTakeovers(3));
        fleet.awaitNotice(GateStep.Notice.Kind.KIND_PROBE_STARTED, Duration.ofHours(1));
        fleet.setBehavior(robot -> {});
        fleet.awaitNotice(GateStep.Notice.Kind.KIND_PROBE_CLEARED, Duration.ofHours(6));
        assertThat(fleet.listCandidateCohortIds()).hasSize(8 * SimulatedFleet.COHORTS_PER_SITE);

        fleet.setBehavior(SimulatedFleet.multiplyTakeovers(15));

        // A pooled probe leaves up to four old cohorts on the candidate.
        assertThat(fleet.runUntil(() -> fleet.listCandidateCohortIds().size() <= 4, Duration.ofSeconds(10)))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void riseOfAllMetricsThatTheControlsShareWithdrawsNoSite(long seed) {
        SimulatedFleet fleet = createFleet(2, seed, 30);
        fleet.start(SimulatedFleet.createSpec(0.1, 0.5));
        fleet.gate.forceAdvance();
        fleet.setBehavior(robot -> {
            robot.takeoverFactor = 3;
            robot.pickFailureShare *= 3;
            robot.hourlySafetyStopCount = 3;
        });

        fleet.runFor(Duration.ofMinutes(3));

        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_PROBE_STARTED))
                .noneMatch(notice -> notice.getCohortIdsCount() > 1);
    }

    /** The cohort has two working robots, and its debounce still has the 30 s of a rare metric. */
    @Test
    void twoBurstsOfAFrequentMetricAreNoFlood() {
        SimulatedFleet fleet = createFleet(4, 1, 40);
        fleet.setBehavior(robot -> robot.working = false);
        fleet.start(SimulatedFleet.createSpec(0.5));
        int cohortId = fleet.listCandidateCohortIds().get(0);
        long burstMillis = fleet.nowMillis + 10_000;
        fleet.setBehavior(robot -> {
            long second = (fleet.nowMillis - burstMillis) / 1000;
            boolean selected = robot.cohort.id() == cohortId;
            robot.working = !selected || robot.robotId % SimulatedFleet.ROBOTS_PER_COHORT < 2;
            if (selected) {
                robot.takeoverFactor = robot.working && second >= 0 && second < 24 && second % 3 == 0 ? 3600 : 0;
            }
        });

        fleet.runFor(Duration.ofSeconds(60));

        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_PROBE_STARTED))
                .noneMatch(notice -> notice.getCohortIdsList().contains(cohortId));
    }

    private static SimulatedFleet createFleet(int siteCount, long seed, double hourlyTakeoverCount) {
        SimulatedFleet fleet = new SimulatedFleet(siteCount, seed);
        fleet.hourlyTakeoverCount = hourlyTakeoverCount;
        fleet.importHistory(age -> 1);
        return fleet;
    }
}
