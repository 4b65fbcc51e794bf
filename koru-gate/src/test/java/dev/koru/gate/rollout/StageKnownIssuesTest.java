package dev.koru.gate.rollout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.koru.gate.proto.GateSpec;
import dev.koru.protocol.BuiltInMetrics;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Open bugs: stages that pass without one of their tests. Only a failure in {@code assertAll} is expected. */
class StageKnownIssuesTest {
    private final SimulatedFleet fleet = new SimulatedFleet(4, 1);

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void statedLimitAppliesToARareMetric() {
        fleet.importHistory(age -> 1);
        fleet.setBehavior(robot -> robot.hourlySafetyStopCount = robot.onCandidate ? 0.004 : 0.001);
        fleet.start(createSpec(createStage().setFleetLimit(2)));

        assertFirstStageDoesNotPass();
    }

    private void assertFirstStageDoesNotPass() {
        boolean passed = fleet.runUntil(() -> fleet.gate.getSaved().stageIndex() > 0, Duration.ofHours(6));
        assertAll(() -> assertThat(passed).as("stage 1 passed").isFalse());
    }

    private static GateSpec.Stage.Builder createStage() {
        return GateSpec.Stage.newBuilder().setFraction(0.25).setSoakMillis(60_000);
    }

    private static GateSpec.Builder createSpec(GateSpec.Stage.Builder firstStage) {
        return SimulatedFleet.createSpec(0.5).addStages(0, firstStage).addAllMetrics(BuiltInMetrics.ALL);
    }
}
