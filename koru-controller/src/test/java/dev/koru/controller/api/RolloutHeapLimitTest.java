package dev.koru.controller.api;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.protocol.wire.FleetTable;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class RolloutHeapLimitTest {
    private static final int COHORT_COUNT = 60_000;

    @Test
    void defaultHeapFitsOneRolloutToAMillionRobotsAndNoSecond() {
        RolloutHeapLimit limit = new RolloutHeapLimit(1400L << 20);
        ControllerState.Builder state = ControllerState.newBuilder();
        state.getInventoryBuilder()
                .getTableBuilder()
                .addAllRobotNames(Collections.nCopies(1_000_000, "robot-1234567"))
                .addAllCohorts(Collections.nCopies(COHORT_COUNT, FleetTable.Cohort.getDefaultInstance()));
        assertThatCode(() -> limit.checkStart(state.build(), COHORT_COUNT)).doesNotThrowAnyException();

        state.addRolloutsBuilder()
                .setState(RolloutRecord.State.RUNNING)
                .addAllTargetCohortIds(Collections.nCopies(COHORT_COUNT, 0));

        assertThatCode(() -> limit.checkStart(state.build(), 150)).doesNotThrowAnyException();
        assertThatThrownBy(() -> limit.checkStart(state.build(), COHORT_COUNT))
                .hasMessageContaining("8 metrics in 120000 cohorts");
    }
}
