package dev.koru.controller.gate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.controller.proto.RolloutRecord;
import dev.koru.protocol.wire.GateStep;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GateCommandsTest {
    @ParameterizedTest
    @CsvSource({"RUNNING, 1, true", "RUNNING, 0, false", "PAUSED, 1, false", "PROMOTED, 1, false"})
    void swapOfAControlNeedsTheRevisionThatTheGateSaw(RolloutRecord.State state, int cohortId, boolean expected) {
        RolloutRecord rollout = RolloutRecord.newBuilder()
                .setState(state)
                .addStages(RolloutRecord.Stage.newBuilder().addAddedCohortIds(0))
                .build();
        GateStep step = GateStep.newBuilder().addCandidateArmCohortIds(cohortId).build();

        assertThat(GateCommands.widensExposure(rollout, step)).isEqualTo(expected);
    }
}
