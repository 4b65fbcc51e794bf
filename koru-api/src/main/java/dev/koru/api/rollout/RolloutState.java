package dev.koru.api.rollout;

/** The life cycle of a rollout. */
public enum RolloutState {
    RUNNING,
    PAUSED,
    PROMOTED,
    ROLLED_BACK,
    /** Every cohort left the rollout without a verdict, for example because a later rollout took it over. */
    CANCELLED;

    public boolean isActive() {
        return this == RUNNING || this == PAUSED;
    }
}
