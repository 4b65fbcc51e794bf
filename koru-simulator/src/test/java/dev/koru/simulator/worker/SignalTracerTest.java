package dev.koru.simulator.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.report.HealthReport;
import dev.koru.simulator.wire.HealthSignal;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SignalTracerTest {
    private static final HealthReport QUIET = new HealthReport(1_000, true, 0, 0, 0, 0, 0);
    private static final HealthReport TAKEOVER = new HealthReport(1_000, true, 0, 0, 1, 0, 0);

    private final List<HealthSignal> signals = new ArrayList<>();
    private final SignalTracer tracer = new SignalTracer(0, signals::add);

    @Test
    void emitsOnlyChangesAndEvents() {
        tracer.addReport(1_000, QUIET, 0, 1);
        tracer.addReport(2_000, QUIET, 0, 1);
        tracer.addReport(3_000, TAKEOVER, 0, 1);
        tracer.addReport(4_000, QUIET, 0, 2);
        assertThat(signals).extracting(HealthSignal::getTimeMillis).containsExactly(1_000L, 3_000L, 4_000L);
    }

    @Test
    void anOutageCausesSilenceAndDelaysTheEvents() {
        tracer.addReport(1_000, QUIET, 0, 1);
        tracer.setLinkUp(1_500, false);
        for (long timeMillis = 2_000; timeMillis <= 20_000; timeMillis += 1_000) {
            tracer.addReport(timeMillis, timeMillis == 3_000 || timeMillis == 15_000 ? TAKEOVER : QUIET, 0, 1);
            tracer.checkSilence(timeMillis);
        }
        tracer.setLinkUp(20_500, true);
        assertThat(signals)
                .filteredOn(HealthSignal::getSilent)
                .extracting(HealthSignal::getTimeMillis)
                .containsExactly(12_000L);
        assertThat(signals)
                .filteredOn(signal -> signal.getMetrics() != 0)
                .extracting(signal -> List.of(signal.getTimeMillis(), signal.getAgeMillis()))
                .containsExactly(List.of(20_500L, 17_500L), List.of(20_500L, 5_500L));
    }
}
