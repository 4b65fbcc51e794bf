package dev.koru.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GateWarmUpTest {

    @Test
    void reachesTheRollbackPath() {
        assertThat(new GateWarmUp().runRollout()).anyMatch(rollback -> rollback.getCohortIdsCount() == 0);
    }
}
