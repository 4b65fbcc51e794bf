package dev.koru.simulator.measurement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.simulator.wire.FleetCounters;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DisruptionTrackerTest {
    private final List<Disruption> announced = new ArrayList<>();
    private final DisruptionTracker tracker = new DisruptionTracker(10_000, announced::add);
    private final FleetCounters.Builder counters = FleetCounters.newBuilder().setGatewayDialCount(20_000);
    private long nowMillis;
    private long electionCount;

    @Test
    void measuresFromTheLastAcknowledgementsUntilOnePercentIsStale() {
        sampleUntil(13_000);
        counters.setStaleRobotCount(3_000).setLostConnectionCount(3_000).setGatewayDialCount(23_000);
        electionCount = 2;
        sampleUntil(18_100);
        counters.setStaleRobotCount(100);
        sampleUntil(30_000);
        counters.setGatewayDialCount(26_000);
        sampleUntil(60_000);

        assertThat(tracker.listDisruptions())
                .containsExactly(new Disruption(10_000, 8_000L, 3_000, 3_000, 6_000, 2.0, 2))
                .isEqualTo(announced);
    }

    @Test
    void reportsAFailoverWithoutStaleRobots() {
        sampleUntil(10_000);
        counters.setLostConnectionCount(2_000).setGatewayDialCount(22_000);
        sampleUntil(11_000);

        assertThat(tracker.listDisruptions()).containsExactly(new Disruption(10_000, 0L, 0, 2_000, 2_000, 1.0, 0));
    }

    @Test
    void hasNoRecoveryTimeWhileRobotsAreStale() {
        counters.setStaleRobotCount(100);
        sampleUntil(10_000);
        assertThat(tracker.listDisruptions()).isEmpty();

        counters.setStaleRobotCount(101);
        sampleUntil(60_000);

        assertThat(tracker.listDisruptions()).containsExactly(new Disruption(7_000, null, 101, 0, 0, null, 0));
    }

    private void sampleUntil(long endMillis) {
        for (; nowMillis < endMillis; nowMillis += 100) {
            tracker.addSample(nowMillis, counters.build(), electionCount);
        }
    }
}
