package dev.koru.agent.control;

import org.jspecify.annotations.Nullable;

/**
 * What the control process must run. The empty digest names an installed model whose file the agent does not know.
 *
 * @param fallbackDigest the known-good model, which needs no permit, or null if the robot must leave service
 * @param preloadDigest a verified model to load, and to request a grant for at the next safe point
 * @param retainedDigest a model to keep loaded without running it, because the robot may return to it
 */
public record ModelAssignment(
        @Nullable String fallbackDigest,
        @Nullable String preloadDigest,
        @Nullable Permit permit,
        @Nullable String retainedDigest) {
    public static final ModelAssignment NONE = new ModelAssignment(null, null, null, null);

    /**
     * A grant and its lease, as exclusive deadlines on the agent's clock.
     *
     * @param grantDeadlineMillis the switch must start before it
     * @param leaseDeadlineMillis the revert starts at it
     */
    public record Permit(String digest, long grantDeadlineMillis, long leaseDeadlineMillis) {
        public Permit shiftDeadlines(long offsetMillis) {
            return new Permit(digest, grantDeadlineMillis + offsetMillis, leaseDeadlineMillis + offsetMillis);
        }
    }

    /** Returns the model to run now, or null for none. {@code selectedDigest} is the result of the previous call. */
    public @Nullable String selectModel(@Nullable String selectedDigest, long nowMillis) {
        if (permit != null
                && nowMillis < permit.leaseDeadlineMillis()
                && (permit.digest().equals(selectedDigest) || nowMillis < permit.grantDeadlineMillis())) {
            return permit.digest();
        }
        return fallbackDigest;
    }

    /** Returns true if {@code earlier} allows a model that this assignment does not. */
    public boolean withdrawsModelOf(ModelAssignment earlier) {
        return !allowsModel(earlier.fallbackDigest)
                || (earlier.permit != null && !allowsModel(earlier.permit.digest()));
    }

    /** Returns true if this withdraws a model of {@code earlier} other than by accepting its permit's model as known-good. */
    public boolean revertsModelOf(ModelAssignment earlier) {
        return withdrawsModelOf(earlier)
                && (earlier.permit == null || !earlier.permit.digest().equals(fallbackDigest));
    }

    /** Ignores the deadlines. Running no model is always allowed. */
    public boolean allowsModel(@Nullable String digest) {
        return digest == null || digest.equals(fallbackDigest) || (permit != null && digest.equals(permit.digest()));
    }
}
