package dev.koru.api.rollout;

import dev.koru.api.Stamp;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A saved decision. Every field is identical on all replicas.
 *
 * @param sequence position among the decisions of all rollouts, counted from 1
 * @param stamp position in the decision log
 * @param savedAt the leader's wall time when it appended the entry; informational only
 * @param kind what was decided
 * @param actor a token name, or {@link #GATE_ACTOR}
 * @param idempotencyKey that of the request, if it had one
 * @param rolloutId the rollout's id, as 16 hex digits. For a recall that ends no rollout, this and {@code rollout} are empty, and {@code revision} and {@code stage} are 0
 * @param revision the rollout's revision after the decision
 * @param stage the rollout's stage after the decision, counted from 1
 * @param modelDigest the rollout's candidate, or the recalled model
 * @param cohortIds cohorts whose desired or known-good model the decision changed
 * @param evidence the tests behind a decision of the gate
 * @param cohorts names of the first {@link #MAX_NAMED_COHORT_COUNT} of {@code cohortIds}
 */
public record Decision(
        long sequence,
        Stamp stamp,
        Instant savedAt,
        DecisionKind kind,
        String actor,
        @Nullable String idempotencyKey,
        String rolloutId,
        String rollout,
        long revision,
        int stage,
        String modelDigest,
        List<Integer> cohortIds,
        String reason,
        List<Evidence> evidence,
        String modelName,
        List<String> cohorts) {
    public static final int MAX_NAMED_COHORT_COUNT = 20;
    /** The actor of the gate's decisions. */
    public static final String GATE_ACTOR = "gate";
}
