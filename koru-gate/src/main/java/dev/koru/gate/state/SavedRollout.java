package dev.koru.gate.state;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * The committed state of a rollout. The gate keeps a reference, so nothing in it may change afterwards.
 *
 * @param stageIndex -1 before the first stage
 * @param canaryCohortIds the cohorts that the stages have reached, rolled back or not
 * @param excludedCohortIds cohorts that another rollout has taken, or whose old model has changed; they leave all tests
 * @param robotCounts the inventory's robots by cohort id; empty if they are those of the plan
 * @param armlessCohortIds cohorts that are known to have no arm. A change of their models clears it without a step
 * @param destinationCohortIds cohorts outside the plan in which only robots that were moved out of it can run the candidate
 * @param rolloutId by which robots attribute their events; 0 if none does
 */
public record SavedRollout(
        long stepCount,
        Map<String, ByteString> records,
        int stageIndex,
        BitSet canaryCohortIds,
        boolean promoted,
        BitSet rolledBackCohortIds,
        BitSet excludedCohortIds,
        List<Integer> robotCounts,
        BitSet armlessCohortIds,
        BitSet destinationCohortIds,
        long rolloutId) {
    /** Creates the state of a rollout whose inventory and fallbacks do not change. */
    public SavedRollout(
            long stepCount,
            Map<String, ByteString> records,
            int stageIndex,
            BitSet canaryCohortIds,
            boolean promoted,
            BitSet rolledBackCohortIds,
            BitSet excludedCohortIds) {
        this(
                stepCount,
                records,
                stageIndex,
                canaryCohortIds,
                promoted,
                rolledBackCohortIds,
                excludedCohortIds,
                List.of(),
                new BitSet(),
                new BitSet(),
                0);
    }

    /** Returns the state of a rollout that has not started. */
    public static SavedRollout createInitial() {
        return new SavedRollout(0, Map.of(), -1, new BitSet(), false, new BitSet(), new BitSet());
    }
}
