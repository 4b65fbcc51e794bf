package dev.koru.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.gate.decision.Verdict;
import org.junit.jupiter.api.Test;

class GateWarmUpTest {

    @Test
    void reachesTheRollbackPath() {
        assertThat(new GateWarmUp().runRollout()).isInstanceOf(Verdict.RollBack.class);
    }
}
