package dev.koru.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.cluster.NodeContext;
import dev.koru.cluster.NodeDirectory;
import dev.koru.runtime.Environment;
import dev.koru.testkit.Simulation;
import dev.koru.transfer.ModelServices;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ModelCacheTest {
    @Test
    void doesNotDownloadAModelThatLeftTheView() throws IOException {
        Simulation simulation = new Simulation(1);
        List<Object> requests = new ArrayList<>();
        Environment server = simulation.addMachine("server").start();
        server.getNetwork()
                .listen(
                        ModelServices.NODE_MODELS,
                        List.of(server.createEventLoop("server")),
                        connection -> GatewayFixture.createListener(requests::add));
        ModelCache cache = new ModelCache(new NodeContext(
                simulation.addMachine("gateway").start(),
                "cluster",
                "gateway",
                new NodeDirectory(GatewayFixture.TOPOLOGY),
                GatewayFixture.NODE_CREDENTIALS));

        cache.onMiss(GatewayFixture.CANDIDATE);
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(requests).isEmpty();
    }
}
