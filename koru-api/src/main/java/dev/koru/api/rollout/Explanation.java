package dev.koru.api.rollout;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The gate's current verdict on a rollout, or its last one if the rollout has ended.
 *
 * @param reasons the cause of a rollback or what a hold is waiting for, and any further findings
 */
public record Explanation(
        String rollout,
        RolloutState state,
        int stage,
        Verdict verdict,
        List<String> reasons,
        @Nullable Long dataAgeMillis,
        List<Evidence> evidence,
        List<Probe> probes) {

    /**
     * An open probe: a temporary revert of random cohorts that confirms or clears a suspicion.
     *
     * @param oldModelCohortCount how many of the cohorts run the old model now
     */
    public record Probe(Instant startedAt, int cohortCount, int oldModelCohortCount, Evidence evidence) {}
    /** What the gate recommends. */
    public enum Verdict {
        ADVANCE,
        HOLD,
        ROLL_BACK
    }
}
