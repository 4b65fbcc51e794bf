package dev.koru.gate.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.gate.Metric;
import dev.koru.gate.TestFleet;
import dev.koru.gate.TestRollout;
import dev.koru.gate.decision.Verdict;
import dev.koru.gate.plan.StageSpec;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClassLevelsTest {
    private static final TestFleet FLEET = new TestFleet(50, 8, 20);
    private static final List<StageSpec> STAGES = List.of(StageSpec.ofFraction(0.02));

    private final TestRollout rollout = new TestRollout(FLEET, STAGES, 1);

    @Test
    void riseOfAWholeTaskIsNotTakenForHarmAndHidesNone() {
        rollout.multiplyTakeovers(ClassLevelsTest::isPicking, 2);
        rollout.runUntilAlarm(900);
        assertThat(rollout.gate.hasAlarm()).isFalse();

        rollout.effect = (robotId, cohortId, metric) ->
                metric != Metric.TAKEOVER || !isPicking(cohortId) ? 1 : rollout.isCanary(cohortId) ? 6 : 2;

        assertThat(rollout.runUntilAlarm(120)).isInstanceOf(Verdict.RollBack.class);
    }

    @Test
    void stormOnAFewControlsDoesNotMoveTheLevels() {
        rollout.multiplyTakeovers(this::isStormingControl, 100);

        rollout.runUntilAlarm(600);

        assertThat(rollout.gate.hasAlarm()).isFalse();
        assertThat(rollout.monitors.get(0).createSnapshot().getRollouts(0).getClassLevelsList())
                .allSatisfy(level -> assertThat(level).isBetween(0.85, 1.15));
    }

    @Test
    void snapshotsDoNotChangeTheLevels() {
        TestRollout restored = new TestRollout(FLEET, STAGES, 1);
        List.of(rollout, restored).forEach(run -> run.multiplyTakeovers(this::isStormingControl, 100));
        for (int step = 0; step < 5; step++) {
            rollout.runUntilAlarm(10);
            restored.runUntilAlarm(10);
            restored.monitors.replaceAll(partition ->
                    PartitionMonitor.fromSnapshot(partition.createSnapshot().toByteArray()));
        }

        assertThat(rollout.monitors.get(0).createSnapshot().getRollouts(0).getClassLevelsList())
                .anyMatch(level -> level != 1);
        assertThat(restored.gate.createCheckpoint()).isEqualTo(rollout.gate.createCheckpoint());
    }

    private boolean isStormingControl(int cohortId) {
        return cohortId < 16 && isPicking(cohortId) && !rollout.isCanary(cohortId);
    }

    private static boolean isPicking(int cohortId) {
        return cohortId % 2 == 0;
    }
}
