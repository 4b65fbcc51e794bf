package dev.koru.ingest.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.wire.ReplicaStatus;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IngestMetricsTest {
    private final MeterRegistry registry = new SimpleMeterRegistry();
    private final IngestMetrics.ReplicaGauges gauges = new IngestMetrics(registry).registerReplica(0);

    @Test
    void eachStorageConditionHasAGauge() {
        assertThat(readGauges(ReplicaStatus.newBuilder().setStorageProblem("full")))
                .containsExactly(1.0, 0.0, 0.0);
        assertThat(readGauges(ReplicaStatus.newBuilder().setArchiveProblem("full")))
                .containsExactly(0.0, 1.0, 0.0);
        assertThat(readGauges(ReplicaStatus.newBuilder().setState(ReplicaStatus.State.STATE_HALTED)))
                .containsExactly(0.0, 0.0, 1.0);
    }

    private List<Double> readGauges(ReplicaStatus.Builder status) {
        gauges.recordStatus(status.build(), false);
        return Stream.of("storage.problem", "archive.problem", "halted")
                .map(name -> registry.get("koru.ingest." + name).gauge().value())
                .toList();
    }
}
