package dev.koru.controller.api;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.state.Metrics;
import dev.koru.controller.state.Rollouts;
import dev.koru.protocol.wire.FleetTable;

/** Refuses a rollout whose gate would not fit. Every controller runs every gate, so all of them would fail together. */
record RolloutHeapLimit(long maxHeapBytes) {
    // The live data of a node with all roles. The measurements are in journal/scaling.md.
    private static final long BASE_BYTES = 48L << 20;
    private static final long BYTES_PER_ROBOT = 450;
    private static final long BYTES_PER_COHORT = 1500;
    private static final long BYTES_PER_TABLE_BYTE = 3;
    private static final long GATE_BYTES_PER_COHORT_AND_METRIC = 400;

    /** With less free space, a stage's allocations outrun the concurrent collector. */
    private static final double MAX_LIVE_SHARE = 2.0 / 3;

    /** Throws {@link ApiException} unless a gate for {@code addedCohortCount} cohorts fits beside those of {@code state}. */
    void checkStart(ControllerState state, int addedCohortCount) {
        FleetTable table = state.getInventory().getTable();
        long gatedCohortCount = addedCohortCount
                + Rollouts.listMonitored(state).stream()
                        .mapToLong(RolloutRecord::getTargetCohortIdsCount)
                        .sum();
        int metricCount = Metrics.listDefinitions(state).size();
        long liveBytes = BASE_BYTES
                + BYTES_PER_ROBOT * table.getRobotNamesCount()
                + BYTES_PER_COHORT * table.getCohortsCount()
                + BYTES_PER_TABLE_BYTE * table.getSerializedSize()
                + GATE_BYTES_PER_COHORT_AND_METRIC * gatedCohortCount * metricCount;
        long requiredBytes = (long) (liveBytes / MAX_LIVE_SHARE);
        if (requiredBytes > maxHeapBytes) {
            throw new ApiException(
                    ErrorCode.TOO_LARGE,
                    "with this rollout, the active and watched ones would test %d metrics in %d cohorts and need a heap of %d MiB, but the leader has %d MiB; raise -Xmx in KORU_JAVA_OPTIONS on every controller, or wait for a rollout or its watch to end"
                            .formatted(metricCount, gatedCohortCount, (requiredBytes >> 20) + 1, maxHeapBytes >> 20));
        }
    }
}
