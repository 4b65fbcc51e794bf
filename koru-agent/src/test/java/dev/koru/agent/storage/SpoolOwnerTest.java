package dev.koru.agent.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.wire.Summary;
import dev.koru.runtime.Disk;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpoolOwnerTest {
    @ParameterizedTest
    @ValueSource(strings = {"original", "clone"})
    void onlyTheOriginalRobotKeepsItsUndeliveredSignals(String robotId) throws IOException {
        Disk disk = new Simulation(1).addMachine("robot").start().getDisk();
        AgentState state = AgentState.newBuilder()
                .setSiteId(1)
                .addUndeliveredSignals(Summary.newBuilder().setCrashed(true))
                .build();
        SpoolOwner.claimSpool(disk, "original");
        new StateFile(disk).replaceRecords(List.of(state));

        SpoolOwner.claimSpool(disk, robotId);

        assertThat(new StateFile(disk).readState(true))
                .contains(
                        robotId.equals("original")
                                ? state
                                : state.toBuilder().clearUndeliveredSignals().build());
    }
}
