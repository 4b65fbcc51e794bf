package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.createSpec;
import static dev.koru.gate.rollout.SimulatedFleet.multiplyTakeovers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.gate.proto.GateSpec;
import dev.koru.gate.state.Conditions;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateHold;
import dev.koru.protocol.wire.GateStep;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StagesTest {
    private final SimulatedFleet fleet = new SimulatedFleet(20, 1);

    /** One cohort has a task of its own, a third never picks, and there are five minutes of history. */
    @ParameterizedTest
    @ValueSource(ints = {1, 4, 20})
    void promotesAGoodModelOnAnUnevenFleet(int siteCount) {
        SimulatedFleet sized = new SimulatedFleet(siteCount, 2);
        sized.start(createSpec());
        sized.awaitPromotion(Duration.ofHours(80 / siteCount));
    }

    @Test
    void advanceSavesTheCertifiedTestsOfClasses() {
        fleet.importHistory(age -> 1);
        fleet.start(createSpec(0.5));
        fleet.awaitPromotion(Duration.ofHours(4));
        assertThat(fleet.steps.stream().flatMap(step -> step.getAdvance().getEvidenceList().stream()))
                .filteredOn(row -> !row.getScope().getName().isEmpty())
                .isNotEmpty()
                .allMatch(row -> row.getRatioLimit() > 1 && row.getCertificationProgress() == 1);
    }

    @Test
    void nestsTheStagesAndDrawsTheStatedShares() {
        GateSpec.Builder spec = createSpec(0.05, 0.4, 0.75);
        fleet.start(spec.addStages(3, GateSpec.Stage.newBuilder().setFraction(1).setHoldback(true)));
        for (int expectedCount : new int[] {6, 48, 90}) {
            List<Integer> canaries = fleet.listCandidateCohortIds();
            assertThat(canaries).hasSize(expectedCount);
            fleet.gate.forceAdvance();
            assertThat(fleet.listCandidateCohortIds()).containsAll(canaries);
        }
        assertThat(fleet.listCandidateCohortIds()).hasSizeBetween(100, 115);
    }

    @Test
    void keepsOneControlAtEachSiteInAHoldbackStage() {
        fleet.importHistory(age -> 1);
        fleet.start(createSpec(1)
                .addStages(0, GateSpec.Stage.newBuilder().setFraction(1).setHoldback(true)));
        assertThat(fleet.listCandidateCohortIds().stream()
                        .collect(Collectors.groupingBy(
                                id -> id / SimulatedFleet.COHORTS_PER_SITE, Collectors.counting()))
                        .values())
                .hasSize(20)
                .containsOnly(5L);
        fleet.awaitPromotion(Duration.ofHours(4));
    }

    @Test
    void addsAllCohortsOfAPilotSite() {
        fleet.start(createSpec(1)
                .addStages(0, GateSpec.Stage.newBuilder().setFraction(0.1).addPilotSiteIds(1)));
        assertThat(fleet.listCandidateCohortIds()).hasSize(12).contains(6, 7, 8, 9, 10, 11);
    }

    @Test
    void keepsAStageOfPilotSitesAtThoseSites() {
        fleet.start(createSpec(1)
                .addStages(0, GateSpec.Stage.newBuilder().setFraction(0.01).addPilotSiteIds(0)));
        fleet.runUntil(() -> !fleet.listCandidateCohortIds().equals(List.of(0, 1, 2, 3, 4, 5)), Duration.ofHours(1));
        assertThat(fleet.gate.getSaved().stageIndex()).isOne();
    }

    @Test
    void reproducesTheFirstDrawFromTheSeed() {
        IntFunction<List<Integer>> draw = seed -> new SimulatedFleet(20, 1)
                .gate
                .start(createSpec(0.1).build(), seed)
                .getAdvance()
                .getAddedCohortIdsList();
        assertThat(draw.apply(7)).isEqualTo(draw.apply(7)).isNotEqualTo(draw.apply(8));
    }

    @Test
    void doesNotCertifyARatioAboveTheLimit() {
        fleet.setBehavior(multiplyTakeovers(1.5));
        fleet.start(createSpec(0.5));
        assertThat(fleet.awaitRollback(Duration.ofHours(2)).getCohortIdsList()).isEmpty();
        assertThat(fleet.gate.getSaved().stageIndex()).isZero();
    }

    @Test
    void certifiesTheStatedLimitAfterTheStatedSoak() {
        fleet.start(createSpec(0.5)
                .addStages(
                        0,
                        GateSpec.Stage.newBuilder()
                                .setFraction(0.25)
                                .setFleetLimit(4)
                                .setClassLimit(8)
                                .setSoakMillis(60_000)));
        fleet.runFor(Duration.ofSeconds(59));
        assertThat(fleet.listHoldKinds()).contains(GateHold.Kind.KIND_SOAK);
        assertThat(fleet.gate.explain().evidence().get(0).getRatioLimit()).isEqualTo(4);
        assertThat(fleet.runUntil(() -> fleet.gate.getSaved().stageIndex() == 1, Duration.ofMinutes(7)))
                .isTrue();
    }

    @Test
    void countsASoakInObservedWork() {
        fleet.start(createSpec(1));
        fleet.setBehavior(robot -> robot.working = false);
        fleet.runFor(Duration.ofHours(1));
        assertThat(fleet.listHoldKinds()).contains(GateHold.Kind.KIND_LOW_WORKING_TIME);
        fleet.setBehavior(robot -> {});
        fleet.runFor(Duration.ofMinutes(10));
        assertThat(fleet.gate.getSaved().promoted()).isFalse();
        fleet.awaitPromotion(Duration.ofMinutes(20));
    }

    @Test
    void advancesNeitherOnStaleDataNorWithoutPermissionNorIntoAFreeze() {
        fleet.start(createSpec(0.5));
        fleet.gate.setAdvanceAllowed(false);
        fleet.runUntil(
                () -> fleet.nowMillis % 60_000 == 0 && fleet.listHoldKinds().isEmpty(), Duration.ofHours(2));
        assertThat(fleet.gate.listHolds()).isEmpty();
        for (Conditions conditions : List.of(
                new Conditions(0, false, false, false, Set.of()),
                new Conditions(6000, true, false, false, Set.of()),
                new Conditions(0, true, false, true, Set.of()),
                new Conditions(0, true, false, false, Set.of(3)))) {
            fleet.gate.setConditions(conditions);
            fleet.runFor(Duration.ofMinutes(1));
            assertThat(fleet.gate.getSaved().stageIndex())
                    .as(conditions.toString())
                    .isZero();
        }
        fleet.gate.setConditions(new Conditions(0, true, false, false, Set.of()));
        assertThat(fleet.runUntil(() -> fleet.gate.getSaved().stageIndex() == 1, Duration.ofMinutes(1)))
                .isTrue();
    }

    @Test
    void reportsButSwitchesNothingInShadowMode() {
        fleet.setBehavior(multiplyTakeovers(10));
        fleet.start(createSpec(0.2, 0.5).setShadow(true));
        List<Integer> canaries = fleet.listCandidateCohortIds();
        fleet.runFor(Duration.ofMinutes(20));
        fleet.assertNoRollback();
        assertThat(fleet.listCandidateCohortIds()).isEqualTo(canaries);
        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_ALARM))
                .anyMatch(notice -> notice.getEvidence().getRule() == Evidence.Rule.RULE_LOOK);
        assertThat(fleet.listHoldKinds()).contains(GateHold.Kind.KIND_COHORT_ROLLED_BACK);
    }

    @Test
    void testsTheCanariesOfAnAdoptedRollout() {
        fleet.runFor(Duration.ofMinutes(5));
        BitSet canaries = new BitSet();
        IntStream.range(0, 24).forEach(index -> canaries.set(5 * index));
        fleet.gate.adopt(createSpec(0.05, 0.2, 0.5).build(), 1, canaries);
        fleet.setBehavior(multiplyTakeovers(3));
        assertThat(fleet.awaitRollback(Duration.ofMinutes(5)).getEvidence().getRule())
                .isEqualTo(Evidence.Rule.RULE_LOOK);
    }

    @Test
    void rollsBackOneHarmedCanaryAndHoldsTheStage() {
        fleet.hourlyTakeoverCount = 1;
        fleet.importHistory(age -> 1);
        fleet.start(createSpec(0.2, 0.5));
        int harmedId = fleet.listCandidateCohortIds().get(3);
        fleet.setBehavior(multiplyTakeovers(12, robot -> robot.cohort.id() == harmedId));
        GateStep.Rollback rollback = fleet.awaitRollback(Duration.ofMinutes(15));
        assertThat(rollback.getCohortIdsList()).containsExactly(harmedId);
        assertThat(rollback.getEvidence().getRule()).isEqualTo(Evidence.Rule.RULE_COHORT);
        fleet.runFor(Duration.ofMinutes(20));
        assertThat(fleet.gate.getSaved().stageIndex()).isZero();
        assertThat(fleet.listHoldKinds()).containsExactly(GateHold.Kind.KIND_COHORT_ROLLED_BACK);
    }

    @Test
    void namesTheRevertedCanariesWhenNoneRemains() {
        fleet.importHistory(age -> 1);
        fleet.start(createSpec(0.05, 0.5));
        int harmedId = fleet.listCandidateCohortIds().get(3);
        fleet.setBehavior(multiplyTakeovers(9000, robot -> robot.cohort.id() == harmedId));
        fleet.awaitRollback(Duration.ofMinutes(1));
        fleet.runFor(Duration.ofMinutes(11));
        BitSet excludedIds = new BitSet();
        fleet.listCandidateCohortIds().forEach(excludedIds::set);

        fleet.gate.setExcludedCohorts(excludedIds);

        assertThat(fleet.gate.listHolds())
                .filteredOn(hold -> hold.getKind() == GateHold.Kind.KIND_LOW_WORKING_TIME)
                .singleElement()
                .satisfies(hold -> {
                    assertThat(hold.getMessage()).startsWith("No canary remains");
                    assertThat(hold.getCohortIdsList()).containsExactly(harmedId);
                });
    }

    @Test
    void toleratesADeclaredWarmUpAndMentionsAnUndeclaredOne() {
        Consumer<RobotSecond> warmUp = multiplyTakeovers(10, robot -> robot.secondsSinceAssignment < 50);
        fleet.setBehavior(warmUp);
        fleet.start(createSpec(0.2, 0.5).setWarmUpMillis(60_000));
        fleet.awaitPromotion(Duration.ofHours(3));

        SimulatedFleet undeclared = new SimulatedFleet(20, 1);
        undeclared.setBehavior(warmUp);
        undeclared.start(createSpec(0.2, 0.5));
        assertThat(undeclared.awaitRollback(Duration.ofMinutes(1)).getEvidence().getNotesList())
                .anyMatch(note -> note.contains("warm_up_seconds"));
    }
}
