package dev.koru.simulator.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.security.ClusterAuthority;
import dev.koru.simulator.wire.RobotEvent;
import org.junit.jupiter.api.Test;

class RevertWarmUpTest {
    @Test
    void deliversEveryOrder() {
        assertThat(new RevertWarmUp(ClusterAuthority.create()).runRollbacks(20).getEventsList())
                .filteredOn(RobotEvent::hasOrder)
                .hasSize(20);
    }
}
