package dev.koru.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.controller.proto.ControllerState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionRecoveriesTest {
    @ParameterizedTest
    @CsvSource({"2, true", "3, false"})
    void recoveryOnASlowClockRollsBackFromTheThirdLevel(int featureLevel, boolean expectedActive) {
        StateFixture fixture = new StateFixture(featureLevel);
        fixture.startRollout("release", "v2", false);
        ControllerState state = fixture.getState().toBuilder()
                .setRollouts(0, fixture.getRollout("release").toBuilder().setStartEpochMillis(1_000_000))
                .build();
        int partitionId = Cohorts.getSite(state.getInventory().getTable(), 0).getPartitionId();

        state = Commands.applyCommand(
                state,
                PartitionRecoveries.createCommand(state, partitionId, 400).orElseThrow().toBuilder()
                        .setFeatureLevel(featureLevel)
                        .build());

        assertThat(Rollouts.isActive(state.getRollouts(0))).isEqualTo(expectedActive);
        assertThat(state.getTopology().getPartitions(partitionId).getRecoveredGeneration())
                .isEqualTo(featureLevel == 3 ? 400 : 0);
    }

    @Test
    void earlierRecoveryDoesNotLowerTheGenerationOfTheTopology() {
        ControllerState.Builder restored = new StateFixture(3).getState().toBuilder();
        restored.getTopologyBuilder().getPartitionsBuilder(0).setRecoveredGeneration(500);

        ControllerState state = Commands.applyCommand(
                restored.build(),
                PartitionRecoveries.createCommand(restored.build(), 0, 400).orElseThrow());

        assertThat(state.getTopology().getPartitions(0).getRecoveredGeneration())
                .isEqualTo(500);
    }
}
