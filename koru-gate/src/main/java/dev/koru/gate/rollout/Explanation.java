package dev.koru.gate.rollout;

import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateHold;
import java.util.List;

/**
 * The state of a gate, for operators.
 *
 * @param holds most serious first; empty if the stage has passed, and in the watch
 * @param evidence one row per pooled scope and metric, the fleet's first, then cohorts near an alarm; only the fleet's have a series
 */
public record Explanation(
        int stageIndex,
        long stageElapsedMillis,
        List<GateHold> holds,
        List<Evidence> evidence,
        List<OpenProbe> probes) {
    /** A probe in progress. Its evidence names its scope and metric. */
    public record OpenProbe(long startMillis, int finishedPeriodCount, List<Integer> cohortIds, Evidence evidence) {}
}
