package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.cluster.NodeSpec;
import dev.koru.protocol.FeatureLevels;
import dev.koru.runtime.Port;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class FeatureLevelTest {
    private final Simulation simulation = new Simulation(1);

    @Test
    void levelRisesOnlyAfterARemovedNodeHasHandedItsPartitionsOver() throws IOException {
        VirtualCluster cluster = new VirtualCluster(simulation);
        VirtualClient client = new VirtualClient(simulation, cluster);
        List<String> names =
                cluster.listControllers().stream().map(VirtualNode::getName).toList();
        // The gateway keeps the level from rising until the replacement is saved.
        Runnable startGateway = cluster.listNodes().get(names.size()).hold();
        NodeSpec spare = cluster.startSpareNode();
        simulation.getNetwork().partition(names, List.of(spare.name()), Port.INGEST_RAFT);
        simulation.runFor(Duration.ofSeconds(10));
        client.mutate((api, context) -> api.cluster().replaceNode(context, names.get(0), spare));

        startGateway.run();
        simulation.runFor(Duration.ofSeconds(20));
        assertThat(readFeatureLevel(client)).isEqualTo(FeatureLevels.MIN_WRITTEN);

        simulation.getNetwork().heal();
        simulation.runFor(Duration.ofSeconds(30));
        assertThat(readFeatureLevel(client)).isEqualTo(FeatureLevels.MAX_SUPPORTED);
    }

    /** Asks the leader, because the removed controller's state is frozen. */
    private static int readFeatureLevel(VirtualClient client) {
        return client.call(api -> api.cluster()
                        .getSettings()
                        .thenCompose(onLeader -> api.cluster().getStatus()))
                .featureLevel();
    }
}
