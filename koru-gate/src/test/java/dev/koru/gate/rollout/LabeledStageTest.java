package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.createSpec;
import static dev.koru.gate.rollout.SimulatedFleet.multiplyTakeovers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.gate.proto.GateSpec;
import dev.koru.protocol.wire.GateStep;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The pool has 8 of the 20 sites. */
class LabeledStageTest {
    private static final int COHORT_COUNT = 20 * SimulatedFleet.COHORTS_PER_SITE;
    private static final List<Integer> POOL = IntStream.range(30, 78).boxed().toList();

    private final SimulatedFleet fleet = new SimulatedFleet(20, 1);

    @BeforeEach
    void importHistory() {
        fleet.importHistory(age -> 1);
    }

    @Test
    void drawsFromThePoolAndThenTakesAllOfIt() {
        fleet.start(createSpec(0.75)
                .addStages(0, createStage(5))
                .addStages(1, createStage(36))
                .addStages(2, createStage(48)));
        assertThat(fleet.listCandidateCohortIds()).hasSize(5).isSubsetOf(POOL);
        fleet.gate.forceAdvance();
        assertThat(fleet.listCandidateCohortIds()).hasSize(36).isSubsetOf(POOL);
        fleet.gate.forceAdvance();
        assertThat(fleet.listCandidateCohortIds()).isEqualTo(POOL);
        fleet.gate.forceAdvance();
        assertThat(fleet.listCandidateCohortIds()).hasSize(90).containsAll(POOL);
    }

    @Test
    void promotesAGoodModelRegionByRegion() {
        fleet.start(createSpec(0.5).addStages(0, createStage(5)).addStages(1, createStage(48)));
        fleet.runUntil(() -> !POOL.containsAll(fleet.listCandidateCohortIds()), Duration.ofHours(8));
        assertThat(fleet.gate.getSaved().stageIndex()).isEqualTo(2);
        fleet.awaitPromotion(Duration.ofHours(24));
    }

    @Test
    void certifiesWithSwapsInsideThePool() {
        fleet.start(createSpec()
                .clearStages()
                .addStages(createStage(24))
                .addStages(GateSpec.Stage.newBuilder().setFraction(1)));
        fleet.runUntil(() -> !POOL.containsAll(fleet.listCandidateCohortIds()), Duration.ofHours(24));
        assertThat(fleet.gate.getSaved().stageIndex()).isOne();
        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_SWAP_STARTED)).isNotEmpty();
        assertThat(fleet.steps.stream().flatMap(step -> step.getAdvance().getEvidenceList().stream()))
                .anyMatch(row -> row.getRatioLimit() > 1 && row.getCertificationProgress() == 1);
    }

    @Test
    void rollsBackABadModelBeforeItLeavesThePool() {
        fleet.setBehavior(multiplyTakeovers(3));
        fleet.start(createSpec(0.5).addStages(0, createStage(12)));
        fleet.awaitRollback(Duration.ofHours(2));
        assertThat(fleet.gate.getSaved().stageIndex()).isZero();
    }

    private static GateSpec.Stage.Builder createStage(int canaryCount) {
        return GateSpec.Stage.newBuilder()
                .setFraction((double) canaryCount / COHORT_COUNT)
                .addAllPoolCohortIds(POOL)
                .setPoolCanaryCount(canaryCount);
    }
}
