package dev.koru.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.rollout.DecisionKind;
import dev.koru.cluster.NodeContext;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.service.LocalObservation;
import dev.koru.controller.testing.ControllerCluster;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ControllerMetricsTest {
    private final ControllerCluster cluster = new ControllerCluster();
    private final MeterRegistry registry = new SimpleMeterRegistry();
    private final List<Optional<Long>> dataAgesMillis = new ArrayList<>(List.of(Optional.of(1000L)));
    private boolean caughtUp;

    @BeforeEach
    void startMetrics() {
        NodeContext context = cluster.startProcess("observer");
        ControllerMetrics.start(
                context,
                registry,
                context.environment().createEventLoop("metrics"),
                () -> new LocalObservation(
                        ControllerState.getDefaultInstance(), null, Map.of(), List.copyOf(dataAgesMillis)),
                () -> caughtUp);
    }

    @Test
    void decisionCountersAppearOnceTheReplicaHasCaughtUp() {
        cluster.runSeconds(2);
        assertThat(registry.find("koru.controller.decisions").meters()).isEmpty();

        caughtUp = true;
        cluster.runSeconds(2);

        assertThat(registry.find("koru.controller.decisions").meters()).hasSameSizeAs(DecisionKind.values());
    }

    @Test
    void dataAgeGaugesFollowThePartitions() {
        assertThat(readDataAges()).containsExactly(1.0);

        dataAgesMillis.addAll(List.of(Optional.of(2000L), Optional.empty()));
        assertThat(readDataAges()).containsExactlyInAnyOrder(1.0, 2.0, Double.POSITIVE_INFINITY);

        dataAgesMillis.subList(1, 3).clear();
        assertThat(readDataAges()).containsExactly(1.0);
    }

    private List<Double> readDataAges() {
        cluster.runSeconds(2);
        return registry.get("koru.controller.data.age.seconds").gauges().stream()
                .map(Gauge::value)
                .toList();
    }
}
