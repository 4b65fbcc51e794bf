package dev.koru.api.rollout;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The gate's current verdict on a rollout, or its last one if the rollout has ended.
 *
 * @param state state of the rollout
 * @param stage counted from 1
 * @param verdict what the gate recommends, or how the rollout ended; {@code hold} if it was cancelled
 * @param reasons the cause of a rollback or what a hold is waiting for, and any further findings
 * @param dataAgeMillis age of the gate's oldest input; absent if the gate has none
 * @param evidence the saved alarms, newest first, and then the other tests
 * @param probes the open probes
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
     * @param evidence the test that raised the suspicion
     */
    public record Probe(Instant startedAt, int cohortCount, int oldModelCohortCount, Evidence evidence) {
        public Probe withEvidence(Evidence test) {
            return new Probe(startedAt, cohortCount, oldModelCohortCount, test);
        }
    }

    public Explanation withProbes(List<Probe> openProbes) {
        return new Explanation(rollout, state, stage, verdict, reasons, dataAgeMillis, evidence, openProbes);
    }

    public Explanation withDataAge(@Nullable Long ageMillis) {
        return new Explanation(rollout, state, stage, verdict, reasons, ageMillis, evidence, probes);
    }

    public Explanation withEvidence(List<Evidence> tests) {
        return new Explanation(rollout, state, stage, verdict, reasons, dataAgeMillis, tests, probes);
    }

    /** What the gate recommends. */
    public enum Verdict {
        ADVANCE,
        HOLD,
        ROLL_BACK
    }
}
