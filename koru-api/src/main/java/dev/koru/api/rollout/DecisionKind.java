package dev.koru.api.rollout;

/** The effect of a decision on its cohorts. */
public enum DecisionKind {
    /** The cohorts of the first stage receive the candidate. */
    START,
    /** Further cohorts receive the candidate. */
    ADVANCE,
    /** The candidate becomes the known-good model. */
    PROMOTE,
    PAUSE,
    RESUME,
    APPROVE,
    /** The whole rollout returns to the known-good model. */
    ROLLBACK,
    /** Some cohorts return to the known-good model, and advances stop. */
    COHORT_ROLLBACK,
    /** An emergency stop, saved once a majority is available. It has the effect of a rollback. */
    SUSPEND,
    /** The model is revoked, and the cohorts return to their previous model. */
    RECALL,
    /** A finding with no effect, such as a stage timeout. */
    NOTICE,
    /** Cohorts that are no canaries receive the candidate for some periods of the current stage. */
    DRAW,
    /** The cohorts begin to alternate between the two models, so that the gate can test a suspicion. */
    PROBE_START,
    /** A probe found no harm, and its cohorts return to the new model. */
    PROBE_CLEAR,
    /** A probe ended without a verdict. An {@link #EXCLUDE} follows if its cohorts stay on the old model. */
    PROBE_UNDECIDED,
    /** A finding with no effect that needs an operator's attention. */
    PAGE,
    /** An alarm on which the gate cannot act, for example in shadow mode or with probes turned off. */
    ALARM,
    /** The gate stops monitoring a promoted model. */
    WATCH_END,
    /** The cohorts leave the rollout and its model, which is not revoked. */
    EXCLUDE,
    /** An operator lets the rollout continue after cohort rollbacks. */
    ACKNOWLEDGE,
    /** The stage begins to redraw which cohorts run the candidate, until the next advance. */
    SWAP_START
}
