package dev.koru.simulator.measurement;

import dev.koru.simulator.scenario.LiveRun;
import org.jspecify.annotations.Nullable;

/** The figures of one rollout, which docs/simulator.md defines. A figure that was not measured is null. */
public record RolloutResult(
        String rollout,
        LiveRun.Outcome outcome,
        @Nullable Long onsetToRevertMs,
        @Nullable Long evidenceToRevertMs,
        @Nullable Long savedToRevertMs,
        @Nullable Percentiles savedToRevertPercentilesMs,
        @Nullable Long suspendToRevertMs,
        @Nullable Long majorityLossToRevertMs,
        int revertedRobotCount,
        int unreachableRobotCount,
        double candidateRobotHours,
        int staleGrantRobotCount,
        int staleGrantUnawareRobotCount,
        @Nullable RevertPhases phases,
        @Nullable HarmExposure exposure) {
    /** The 50th, 99th and 99.9th percentile of a time over the robots. */
    public record Percentiles(long p50, long p99, long p999) {}
}
