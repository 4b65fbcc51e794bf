package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.count.history.FleetHistory;
import dev.koru.count.history.HistoryRow;
import dev.koru.gate.design.Forecast;
import dev.koru.gate.design.GateCohort;
import dev.koru.gate.offline.OfflineGate;
import dev.koru.gate.proto.GatePlan;
import dev.koru.gate.proto.GateSpec;
import dev.koru.gate.state.Conditions;
import dev.koru.protocol.wire.GateStep;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The canaries that stages draw in uneven fleets. No robot reports. */
class StageDrawTest {
    private static final int MAX_SITE_SIZE = 10;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, MAX_SITE_SIZE})
    void drawsThePlannedCountAtAnyShare(int maxSiteSize) {
        RandomGenerator random = new SplittableRandom(maxSiteSize);
        for (int percent = 11; percent < 100; percent++) {
            OfflineGate gate =
                    createGate(random.ints(random.nextInt(2, 60), Math.max(1, maxSiteSize - 2), maxSiteSize + 1)
                            .toArray());
            gate.start(createSpec(0.1, percent / 100.0).build(), percent);
            gate.forceAdvance();
            assertThat(gate.getSaved().canaryCohortIds().cardinality())
                    .as("%d%%", percent)
                    .isEqualTo(Forecast.fromPlan(gate.getPlan()).stages().get(1).cohortCount());
        }
    }

    @Test
    void keepsAControlAtEverySiteInAHoldbackStage() {
        int[] siteSizes = {2, 6, 2, 3, 2, 2, 5, 4};
        for (int seed = 0; seed < 20; seed++) {
            OfflineGate gate = createGate(siteSizes);
            gate.start(
                    createSpec(0.5)
                            .addStages(
                                    1,
                                    GateSpec.Stage.newBuilder().setFraction(1).setHoldback(true))
                            .build(),
                    seed);
            gate.forceAdvance();
            assertThat(gate.getPlan().getCohortsList())
                    .filteredOn(cohort -> !gate.isOnCandidate(cohort.getId()))
                    .extracting(GatePlan.Cohort::getSiteId)
                    .containsExactly(0, 1, 2, 3, 4, 5, 6, 7);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 8})
    void drawsTheFirstStageOutsideAFreeze(int frozenSiteCount) {
        for (int seed = 0; seed < 10; seed++) {
            OfflineGate gate = createGate(2, 2, 2, 2, 2, 2, 2, 2, 1);
            gate.setConditions(new Conditions(
                    0,
                    true,
                    false,
                    false,
                    IntStream.range(0, frozenSiteCount).boxed().collect(Collectors.toSet())));
            assertThat(gate.start(createSpec(0.5).build(), seed).getAdvance().getAddedCohortIdsList())
                    .isNotEmpty()
                    .allMatch(id -> id / MAX_SITE_SIZE >= frozenSiteCount);
        }
    }

    @Test
    void reproducesTheFirstStageWhateverTheCurrentDayAdds() {
        List<List<Integer>> draws = IntStream.range(0, 3)
                .mapToObj(seed -> {
                    RandomGenerator random = new SplittableRandom(seed);
                    OfflineGate gate =
                            createGate(IntStream.generate(() -> 1).limit(120).toArray());
                    gate.importHistory(FleetHistory.fromRows(IntStream.range(0, 120 * 7)
                            .mapToObj(row -> new HistoryRow(
                                    row / 7 * MAX_SITE_SIZE,
                                    -(row % 7) * FleetHistory.DAY_MILLIS,
                                    86_400,
                                    row % 7 == 0 ? random.nextInt(40, 60) : 50,
                                    0,
                                    0,
                                    0,
                                    0,
                                    0))
                            .toList()));
                    return gate.start(createSpec(0.05, 0.5).build(), 1)
                            .getAdvance()
                            .getAddedCohortIdsList();
                })
                .toList();
        assertThat(draws).containsOnly(draws.get(0));
    }

    @ParameterizedTest
    @CsvSource({"false, false, true", "true, false, false", "false, true, false"})
    void replacesLostCanariesExceptInShadowModeAndPilotStages(boolean shadow, boolean pilot, boolean expectedRedraw) {
        SimulatedFleet fleet = new SimulatedFleet(4, 1);
        fleet.start(createSpec(0.5)
                .setShadow(shadow)
                .addStages(
                        0,
                        GateSpec.Stage.newBuilder()
                                .setFraction(0.1)
                                .addAllPilotSiteIds(pilot ? List.of(0) : List.of())));
        fleet.gate.setExcludedCohorts(fleet.gate.getSaved().canaryCohortIds());
        fleet.runFor(Duration.ofMinutes(5));
        assertThat(fleet.listCandidateCohortIds().isEmpty()).isNotEqualTo(expectedRedraw);
        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_ALARM))
                .filteredOn(GateStep.Notice::getPage)
                .hasSize(expectedRedraw ? 0 : 1);
    }

    private static OfflineGate createGate(int... siteSizes) {
        List<GateCohort> cohorts = IntStream.range(0, siteSizes.length)
                .boxed()
                .flatMap(site -> IntStream.range(0, siteSizes[site])
                        .mapToObj(index -> new GateCohort(site * MAX_SITE_SIZE + index, site, "a", "task-" + index, 1)))
                .toList();
        return new OfflineGate(cohorts, new int[0], List.of(), 0);
    }
}
