package dev.koru.gate.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.koru.gate.TestFleet;
import dev.koru.gate.TestRollout;
import dev.koru.gate.monitor.PartitionMonitor;
import dev.koru.gate.plan.StageSpec;
import dev.koru.gate.proto.Scores;
import java.util.List;
import org.junit.jupiter.api.Test;

class FailoverTest {
    private static final TestFleet FLEET = new TestFleet(4, 4, 40);
    private static final List<StageSpec> STAGES =
            List.of(StageSpec.ofFraction(0.25), StageSpec.ofAllButHoldback(), StageSpec.ofAll());

    @Test
    void restoringSnapshotsAndCheckpointsAtAnyTimeChangesNothing() throws Exception {
        TestRollout continuous = new TestRollout(FLEET, STAGES, 3);
        TestRollout restored = new TestRollout(FLEET, STAGES, 3);
        for (int step = 0; step < 60; step++) {
            runStep(continuous, step);
            runStep(restored, step);
            restored.monitors.forEach(PartitionMonitor::exportHistory);
            restored.monitors.replaceAll(monitor ->
                    PartitionMonitor.fromSnapshot(monitor.createSnapshot().toByteArray()));
            restored.gate = RolloutGate.fromCheckpoint(restored.plan, restored.gate.createCheckpoint());

            assertThat(restored.gate.createCheckpoint())
                    .as("step %d", step)
                    .isEqualTo(continuous.gate.createCheckpoint());
        }
        assertThat(continuous.getNowMillis()).isEqualTo(420_000);
        assertThat(restored.monitors.get(0).createSnapshot())
                .isEqualTo(continuous.monitors.get(0).createSnapshot());
    }

    @Test
    void repeatedAndReorderedScoresAreIgnored() {
        TestRollout rollout = new TestRollout(FLEET, STAGES, 3);
        rollout.runUntilAlarm(10);
        Scores old = rollout.monitors.get(0).getScores(TestRollout.ID);
        rollout.runUntilAlarm(10);
        byte[] before = rollout.gate.createCheckpoint();

        assertThat(rollout.gate.acceptScores(0, 10_000, old)).isFalse();
        assertThat(rollout.gate.acceptScores(0, 20_000, rollout.monitors.get(0).getScores(TestRollout.ID)))
                .isFalse();
        assertThat(rollout.gate.acceptScores(
                        0, 30_000, old.toBuilder().setStage(1).build()))
                .isFalse();
        assertThatIllegalArgumentException()
                .isThrownBy(() -> rollout.gate.acceptScores(0, 30_000, Scores.getDefaultInstance()));
        assertThat(rollout.gate.createCheckpoint()).isEqualTo(before);
    }

    @Test
    void gateWithAnOldCheckpointCatchesUpFromTheCumulativeScores() {
        TestRollout rollout = new TestRollout(FLEET, STAGES, 3);
        rollout.runUntilAlarm(10);
        byte[] checkpoint = rollout.gate.createCheckpoint();
        rollout.multiplyTakeovers(rollout::isCanary, 20);
        assertThat(rollout.runUntilAlarm(60)).isInstanceOf(Verdict.RollBack.class);

        rollout.gate = RolloutGate.fromCheckpoint(rollout.plan, checkpoint);

        assertThat(rollout.gate.hasAlarm()).isFalse();
        assertThat(rollout.runUntilAlarm(1)).isInstanceOf(Verdict.RollBack.class);
    }

    /** Varies idling, silence and crashes, and passes through a cohort rollback and all stages. */
    private static void runStep(TestRollout rollout, int step) {
        rollout.idleRobots = robotId -> (robotId + step) % 7 == 0;
        rollout.silentCohorts = cohortId -> cohortId == step / 4;
        rollout.crashingRobots = robotId -> step % 25 == 3 && !rollout.isCanary(robotId / TestFleet.COHORT_SIZE);
        rollout.multiplyTakeovers(cohortId -> cohortId % 5 == 0 && !rollout.isCanary(cohortId), 20);
        if (step == 1) {
            rollout.monitors.forEach(monitor -> monitor.importHistory(FLEET.createHistory()));
        } else if (step == 10) {
            rollout.rollBackCohort(rollout.plan.getCanaryCohortIds(0).get(0));
        } else if (step % 20 == 0) {
            rollout.startStage(step / 20);
        }
        rollout.runUntilAlarm(7);
    }
}
