package dev.koru.gate.offline;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GateWarmUpTest {

    @ParameterizedTest
    @ValueSource(ints = {400, 4000})
    void reachesTheRollbackPath(int cohortCount) {
        assertThat(new GateWarmUp(cohortCount).runRollout()).anyMatch(rollback -> rollback.getCohortIdsCount() == 0);
    }
}
