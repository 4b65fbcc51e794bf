package dev.koru.gate.offline;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GateWarmUpTest {

    @Test
    void reachesTheRollbackPath() {
        assertThat(new GateWarmUp().runRollout()).anyMatch(rollback -> rollback.getCohortIdsCount() == 0);
    }

    @Test
    void repeatsItOftenEnoughForTheOptimizingCompiler() {
        assertThat(new GateWarmUp().repeatRollback())
                .filteredOn(rollback -> rollback.getCohortIdsCount() == 0)
                .hasSizeGreaterThan(600);
    }
}
