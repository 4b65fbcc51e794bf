package dev.koru.gateway;

import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.RevertOrder;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The desired state of one component, with the unsettled revert orders that cover it. Cohorts share instances. Immutable. */
final class CohortState {
    static final CohortState EMPTY = new CohortState(DesiredState.getDefaultInstance(), List.of());

    private final DesiredState saved;
    private final List<RevertOrder> orders;
    private final List<Long> orderIds;
    private final DesiredState masked;

    CohortState(DesiredState saved, List<RevertOrder> orders) {
        this.saved = saved;
        this.orders = orders;
        orderIds = orders.stream().map(RevertOrder::getOrderId).toList();
        DesiredState remaining = saved;
        for (RevertOrder order : orders) {
            if (matchesRollout(order, saved)) {
                remaining = revokeModel(remaining, order.getDigest());
            }
        }
        masked = remaining;
    }

    /** Returns the digest of the model that should run, or an empty string. */
    static String getTargetDigest(DesiredState desired) {
        return (desired.hasCandidate() ? desired.getCandidate() : desired.getKnownGood()).getDigest();
    }

    static Stream<ModelManifest> streamModels(DesiredState desired) {
        return Stream.concat(
                        Stream.of(desired.getCandidate(), desired.getKnownGood(), desired.getPrefetch()),
                        desired.getFallbacksList().stream())
                .filter(model -> !model.getDigest().isEmpty());
    }

    /** Returns whether {@code order} forbids one of the models of {@code desired}. */
    static boolean matchesState(RevertOrder order, DesiredState desired) {
        return matchesRollout(order, desired)
                && streamModels(desired).anyMatch(model -> model.getDigest().equals(order.getDigest()));
    }

    DesiredState getSaved() {
        return saved;
    }

    List<RevertOrder> getOrders() {
        return orders;
    }

    /** Returns the saved state with the models of the orders removed and revoked. Grants and leases follow it. */
    DesiredState getMasked() {
        return masked;
    }

    /** Returns the rollout whose candidate the cohort may run, or 0. */
    long getCanaryRolloutId() {
        return masked.hasCandidate() ? masked.getRolloutId() : 0;
    }

    /** Returns whether a robot that follows {@code earlier} must now leave its model. */
    boolean withdrawsTarget(CohortState earlier) {
        DesiredState before = earlier.masked;
        if (!before.getFormerRevokedModelIdsList().containsAll(masked.getFormerRevokedModelIdsList())
                || !masked.getRevocationExemptionsList().containsAll(before.getRevocationExemptionsList())) {
            return true;
        }
        String digest = getTargetDigest(before);
        if (digest.isEmpty()) {
            // The robots run a model that the view does not name.
            return !earlier.orderIds.containsAll(orderIds)
                    || !before.getRevokedDigestsList().equals(masked.getRevokedDigestsList());
        }
        if (before.hasKnownGood()
                && masked.getRevokedDigestsList().contains(before.getKnownGood().getDigest())) {
            return true;
        }
        if (digest.equals(masked.getCandidate().getDigest())
                || digest.equals(masked.getKnownGood().getDigest())) {
            return false;
        }
        // A promotion makes the earlier known-good model a fallback. Leaving it is an advance.
        return before.hasCandidate()
                || masked.getRevokedDigestsList().contains(digest)
                || masked.getFallbacksList().stream()
                        .noneMatch(fallback -> fallback.getDigest().equals(digest));
    }

    /** Returns whether a robot that follows {@code earlier} must download a model. */
    boolean addsModel(CohortState earlier) {
        Set<String> earlierDigests =
                streamDownloads(earlier.saved).map(ModelManifest::getDigest).collect(Collectors.toSet());
        return streamDownloads(saved)
                .map(ModelManifest::getDigest)
                .anyMatch(digest -> !digest.isEmpty() && !earlierDigests.contains(digest));
    }

    /** Returns whether all that differs from {@code earlier} are the models and guards of a rollout that is to come. */
    boolean differsOnlyInNewModels(CohortState earlier) {
        return clearNewModels(saved).equals(clearNewModels(earlier.saved));
    }

    /**
     * Returns whether this state only completes the end of a rollout for a robot that follows {@code earlier}: it settles an order that
     * has taken effect, or revokes a model that the robot only stores.
     */
    boolean onlyFollowsUp(CohortState earlier) {
        Set<String> unusedDigests = new HashSet<>(earlier.masked.getRevokedDigestsList());
        unusedDigests.add(earlier.masked.getPrefetch().getDigest());
        for (RevertOrder order : orders) {
            if (!earlier.orderIds.contains(order.getOrderId()) && !unusedDigests.contains(order.getDigest())) {
                return false;
            }
        }
        return unusedDigests.containsAll(masked.getRevokedDigestsList())
                && earlier.masked.getLocalGuardsList().containsAll(masked.getLocalGuardsList())
                && clearEndedRollout(masked).equals(clearEndedRollout(earlier.masked));
    }

    private static DesiredState clearEndedRollout(DesiredState desired) {
        DesiredState.Builder remaining = desired.toBuilder()
                .clearPrefetch()
                .clearRevokedDigests()
                .clearWithdrawnRolloutId()
                .clearLocalGuards();
        return (desired.hasCandidate() ? remaining : remaining.clearRolloutId().clearCandidateUnpromoted()).build();
    }

    private static Stream<ModelManifest> streamDownloads(DesiredState desired) {
        return Stream.concat(streamModels(desired), Stream.of(desired.getScheduledPrefetch()));
    }

    private static DesiredState clearNewModels(DesiredState desired) {
        return desired.toBuilder()
                .clearCandidate()
                .clearCandidateUnpromoted()
                .clearRolloutId()
                .clearPrefetch()
                .clearScheduledPrefetch()
                .clearLocalGuards()
                .build();
    }

    private static boolean matchesRollout(RevertOrder order, DesiredState desired) {
        return RevertOrders.matchesModel(order, order.getDigest(), getAssigningRolloutId(desired, order.getDigest()));
    }

    private static long getAssigningRolloutId(DesiredState desired, String digest) {
        if (digest.equals(desired.getCandidate().getDigest())) {
            return desired.getRolloutId();
        }
        return digest.equals(desired.getKnownGood().getDigest())
                ? desired.getKnownGoodRolloutId()
                : RevertOrders.getFallbackRolloutId(desired, digest);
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
