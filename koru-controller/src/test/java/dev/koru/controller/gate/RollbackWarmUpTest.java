package dev.koru.controller.gate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionKind;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.state.StateCodec;
import dev.koru.controller.testing.ControllerCluster;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class RollbackWarmUpTest {
    private final ControllerCluster cluster = ControllerCluster.createWithFleet();

    @Test
    void sampleEvidencePassesEveryStepOfRollback() throws IOException {
        cluster.startRelease();
        ControllerState state = StateCodec.readState(
                new ByteArrayInputStream(cluster.call(api -> api.cluster().createBackup())));

        ControllerState result = new RollbackWarmUp(cluster.startProcess("c4"))
                .runRound(state, state.getRollouts(0), RollbackWarmUp.createSampleStep());

        assertThat(result.getRollouts(0).getState()).isEqualTo(RolloutRecord.State.ROLLED_BACK);
    }

    @Test
    void sendsAndSavesNothingAtStartOrRestart() {
        cluster.startRelease();
        cluster.runSeconds(1);
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name).kill());
        ControllerCluster.NAMES.forEach(cluster::startController);
        cluster.runSeconds(5);

        assertThat(cluster.getEdge().getReceivedOrders()).isEmpty();
        assertThat(cluster.listDecisions()).extracting(Decision::kind).containsExactly(DecisionKind.START);
    }
}
