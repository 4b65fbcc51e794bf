package dev.koru.gateway;

import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.Directive;
import dev.koru.protocol.wire.RevertOrder;
import java.util.List;

/**
 * What the robots of one cohort are told. Immutable.
 *
 * @param saved the directive of the committed view
 * @param orders the unsettled revert orders that cover the cohort
 * @param masked the saved directive, with the models of those orders removed and revoked. It keeps its own stamp, so
 *     that it cannot stop a later rollout. Grants and leases follow it, and agents that ignore orders receive it.
 */
record CohortDirective(Directive saved, List<RevertOrder> orders, Directive masked) {
    static CohortDirective create(Directive saved, List<RevertOrder> orders) {
        DesiredState desired = saved.getDesired();
        Directive masked = saved;
        for (RevertOrder order : orders) {
            boolean isCandidate =
                    order.getDigest().equals(desired.getCandidate().getDigest());
            if (RevertOrders.matchesModel(
                    order, order.getDigest(), isCandidate ? desired.getRolloutId() : desired.getKnownGoodRolloutId())) {
                masked = masked.toBuilder()
                        .setDesired(revokeModel(masked.getDesired(), order.getDigest()))
                        .build();
            }
        }
        return new CohortDirective(saved, orders, masked);
    }

    /** Returns the digest of the model that should run, or an empty string. */
    static String getTargetDigest(DesiredState desired) {
        return (desired.hasCandidate() ? desired.getCandidate() : desired.getKnownGood()).getDigest();
    }

    /** Returns the rollout whose candidate the cohort may run, or 0. */
    long getCanaryRolloutId() {
        return masked.getDesired().hasCandidate() ? masked.getDesired().getRolloutId() : 0;
    }

    /** Ignores the stamps. */
    boolean hasSameContent(CohortDirective other) {
        return saved.getDesired().equals(other.saved.getDesired())
                && orders.equals(other.orders)
                && saved.getCohortId() == other.saved.getCohortId()
                && saved.getGrantTtlMillis() == other.saved.getGrantTtlMillis()
                && saved.getLeaseMillis() == other.saved.getLeaseMillis();
    }

    /** Returns whether a robot that follows {@code earlier} must now leave its model. */
    boolean withdrawsTarget(CohortDirective earlier) {
        DesiredState before = earlier.masked.getDesired();
        DesiredState now = masked.getDesired();
        String digest = getTargetDigest(before);
        if (digest.isEmpty()) {
            // The robots run a model that the view does not name.
            return !earlier.orders.containsAll(orders)
                    || !before.getRevokedDigestsList().equals(now.getRevokedDigestsList());
        }
        if (before.hasKnownGood()
                && now.getRevokedDigestsList().contains(before.getKnownGood().getDigest())) {
            return true;
        }
        if (digest.equals(now.getCandidate().getDigest())
                || digest.equals(now.getKnownGood().getDigest())) {
            return false;
        }
        // A promotion makes the earlier known-good model a fallback. Leaving it is an advance.
        return before.hasCandidate()
                || now.getRevokedDigestsList().contains(digest)
                || now.getFallbacksList().stream()
                        .noneMatch(fallback -> fallback.getDigest().equals(digest));
    }

    private static DesiredState revokeModel(DesiredState desired, String digest) {
        DesiredState.Builder masked = desired.toBuilder();
        if (desired.getCandidate().getDigest().equals(digest)) {
            masked.clearCandidate();
        }
        if (desired.getKnownGood().getDigest().equals(digest)) {
            masked.clearKnownGood();
        }
        if (desired.getPrefetch().getDigest().equals(digest)) {
            masked.clearPrefetch();
        }
        if (!desired.getRevokedDigestsList().contains(digest)) {
            masked.addRevokedDigests(digest);
        }
        return masked.build();
    }
}
