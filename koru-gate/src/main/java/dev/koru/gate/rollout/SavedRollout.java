package dev.koru.gate.rollout;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.Map;

/**
 * The committed state of a rollout. The gate keeps a reference, so nothing in it may change afterwards.
 *
 * @param stageIndex -1 before the first stage
 * @param canaryCohortIds the cohorts that the stages have reached, rolled back or not
 * @param excludedCohortIds cohorts that another rollout has taken, or whose old model has changed; they leave all tests
 */
public record SavedRollout(
        long stepCount,
        Map<String, ByteString> records,
        int stageIndex,
        BitSet canaryCohortIds,
        boolean promoted,
        BitSet rolledBackCohortIds,
        BitSet excludedCohortIds) {
    /** Returns the state of a rollout that has not started. */
    public static SavedRollout createInitial() {
        return new SavedRollout(0, Map.of(), -1, new BitSet(), false, new BitSet(), new BitSet());
    }
}
