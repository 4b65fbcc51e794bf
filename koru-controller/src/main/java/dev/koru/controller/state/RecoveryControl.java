package dev.koru.controller.state;

import dev.koru.cluster.ComponentAssignments;
import dev.koru.cluster.RecoveredRevocations;
import dev.koru.controller.migration.ControllerFeature;
import dev.koru.controller.proto.AccessState;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.Lineage;
import dev.koru.controller.proto.RolloutRecordOrBuilder;
import dev.koru.controller.proto.SigningKeyRecord;
import dev.koru.controller.proto.TokenRecord;
import dev.koru.protocol.Stamps;
import dev.koru.protocol.wire.Assignments;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.Revocations;
import dev.koru.protocol.wire.Stamp;
import dev.koru.protocol.wire.ViewUpdate;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Recovers the revocations that a restore lost and a gateway still has. It never assigns a model. */
public final class RecoveryControl {
    private RecoveryControl() {}

    /** Returns the revocations that gateways keep. */
    public static Revocations describeRevocations(ControllerState state) {
        return state.getRevocations().toBuilder()
                .addAllRecalledDigests(Models.listRecalledDigests(state))
                .addAllTokenNames(state.getTokensList().stream()
                        .filter(TokenRecord::getRevoked)
                        .map(TokenRecord::getName)
                        .toList())
                .addAllSigningKeyNames(state.getAccess().getSigningKeysList().stream()
                        .filter(SigningKeyRecord::getRevoked)
                        .map(key -> key.getKey().getName())
                        .toList())
                .build();
    }

    /** Returns the command that recovers {@code superseded}, unless {@code state} has its revocations. */
    public static Optional<Command> createCommand(ControllerState state, ViewUpdate superseded) {
        Stamp stamp = superseded.getStamp();
        String reason = "a node had the revocations at index %d of generation %d"
                .formatted(stamp.getIndex(), stamp.getGeneration());
        return Optional.of(superseded)
                .filter(view -> isRecoverable(state, view))
                .map(view -> Commands.createCommand(Commands.SYSTEM_ACTOR)
                        .setOperation(Commands.createOperation(
                                "cluster.recover_revocations",
                                state.getSettings().getClusterId(),
                                reason))
                        .setReason(reason)
                        .setConfirmed(true)
                        .setRecoverRevocations(CanaryRollbacks.extendRevocations(state, view))
                        .build());
    }

    /** Records that {@code state} has the revocations of an earlier generation through {@code stamp}. */
    static void recordRecoveredStamp(ControllerState.Builder state, Stamp stamp) {
        state.setRevocations(
                ControllerFeature.RECOVERED_STAMPS.isSupportedBy(state)
                        ? RecoveredRevocations.addStamp(state.getRevocations(), stamp)
                        : state.getRevocations().toBuilder()
                                .setRecoveredStamp(stamp)
                                .build());
    }

    static void recoverRevocations(Transaction transaction, ViewUpdate superseded) {
        ControllerState.Builder state = transaction.getState();
        if (!isRecoverable(state.build(), superseded)) {
            return;
        }
        Revocations lost = superseded.getRevocations();
        recoverCredentials(transaction, lost);
        if (RecoveredRevocations.containsStamp(state.getRevocations(), superseded.getStamp())) {
            // Level 2 has recovered the view, except the names that its state lacked.
            return;
        }
        recordRecoveredStamp(state, superseded.getStamp());

        LostCohorts.addMissingCohorts(transaction, superseded.getFleet());
        transaction.forEachComponent(
                scoped -> lost.getRecalledDigestsList().forEach(digest -> recoverRecall(scoped, digest)));
        ComponentAssignments.splitAssignments(superseded.getAssignments())
                .forEach((component, assignments) -> transaction.runInComponent(component, scoped -> {
                    ViewUpdate view =
                            superseded.toBuilder().setAssignments(assignments).build();
                    recoverRollbacks(scoped, view);
                    if (scoped.supports(ControllerFeature.RECONSTRUCTED_ROLLOUTS)) {
                        ReturnedRollouts.recordView(state, view);
                    }
                }));
        if (transaction.supports(ControllerFeature.RECOVERED_ORDER_IDS)) {
            Set<Long> orderIds = new TreeSet<>(lost.getSettledOrderIdsList());
            orderIds.addAll(state.getRecoveredOrderIdsList());
            state.getRevocations().getSettledOrderIdsList().forEach(orderIds::remove);
            state.clearRecoveredOrderIds().addAllRecoveredOrderIds(orderIds);
        }
    }

    /** The component of a model that the state lacks is unknown, so each revokes it. */
    private static void recoverRecall(Transaction transaction, String digest) {
        ControllerState.Builder state = transaction.getState();
        if (Models.findIndex(state, digest).isEmpty()) {
            recallUnregisteredModel(state, digest);
        } else if (isSelected(state, digest)
                && !Models.listRecalledDigests(state).contains(digest)) {
            ModelControl.recallModel(transaction, digest);
        }
    }

    private static boolean isSelected(ControllerStateOrBuilder state, String digest) {
        return Models.getModel(state, digest).getManifest().getComponent().equals(state.getSelectedComponent());
    }

    /** The name of a token or key that the state lacks is kept, because a later restore can bring it back. */
    private static void recoverCredentials(Transaction transaction, Revocations lost) {
        ControllerState.Builder state = transaction.getState();
        lost.getRobotNamesList().forEach(name -> AccessControl.revokeRobot(transaction, name));
        Set<String> tokenNames = new TreeSet<>(lost.getTokenNamesList());
        for (int index = 0; index < state.getTokensCount(); index++) {
            if (tokenNames.remove(state.getTokens(index).getName())) {
                state.setTokens(index, state.getTokens(index).toBuilder().setRevoked(true));
            }
        }
        Set<String> keyNames = new TreeSet<>(lost.getSigningKeyNamesList());
        AccessState.Builder access = state.getAccess().toBuilder();
        for (SigningKeyRecord.Builder key : access.getSigningKeysBuilderList()) {
            if (keyNames.remove(key.getKey().getName())) {
                key.setRevoked(true);
            }
        }
        state.setAccess(access);
        if (transaction.supports(ControllerFeature.RECOVERED_NAMES)) {
            Revocations kept = state.getRevocations();
            kept.getTokenNamesList().forEach(tokenNames::remove);
            kept.getSigningKeyNamesList().forEach(keyNames::remove);
            state.setRevocations(kept.toBuilder().addAllTokenNames(tokenNames).addAllSigningKeyNames(keyNames));
        }
    }

    private static void recoverRollbacks(Transaction transaction, ViewUpdate superseded) {
        ControllerState.Builder state = transaction.getState();
        Assignments assignments = superseded.getAssignments();
        Map<List<String>, Integer> earlierIdsByName = Cohorts.indexCohorts(superseded.getFleet());
        FleetTable table = state.getInventory().getTable();
        int[] earlierIds = IntStream.range(0, table.getCohortsCount())
                .map(cohortId -> earlierIdsByName.getOrDefault(Cohorts.getNames(table, cohortId), -1))
                .toArray();
        Set<Long> laterRolloutIds = transaction.supports(ControllerFeature.REPORTED_PROMOTIONS)
                ? LateRollbacks.findLaterRolloutIds(transaction, superseded.getStamp())
                : Set.of();
        assignments.getStatesList().stream()
                .flatMap(desired -> desired.getRevokedDigestsList().stream())
                .distinct()
                .forEach(digest -> recoverRollback(
                        transaction,
                        digest,
                        cohortId -> earlierIds[cohortId] >= 0
                                && DesiredStates.getState(assignments, earlierIds[cohortId])
                                        .getRevokedDigestsList()
                                        .contains(digest)
                                && !hasPromotion(
                                        Lineages.getLineage(state.getLineages(), cohortId), digest, laterRolloutIds)
                                && !(transaction.supports(ControllerFeature.LOST_RETRY_PROMOTIONS)
                                        && (ReportedPromotions.hasPromotion(state, cohortId, digest, laterRolloutIds)
                                                || LostPromotions.hasPromotion(
                                                        state, cohortId, digest, laterRolloutIds)))));
        if (transaction.supports(ControllerFeature.LATE_ROLLBACKS)) {
            LateRollbacks.applyView(transaction, superseded.getStamp(), assignments, earlierIds);
        }
        if (transaction.supports(ControllerFeature.REPORTED_PROMOTIONS)) {
            ReportedPromotions.recordView(state, superseded, earlierIds);
        }
    }

    /** Returns whether one of {@code rolloutIds} promoted {@code digest} in {@code lineage}, or in its cleared history. */
    private static boolean hasPromotion(Lineage lineage, String digest, Set<Long> rolloutIds) {
        return ClearedHistories.getLastKnownLineage(lineage).getPromotionsList().stream()
                .anyMatch(promotion ->
                        promotion.getDigest().equals(digest) && rolloutIds.contains(promotion.getRolloutId()));
    }

    /** A fallback that a baseline has resumed from the backup is no later decision, so the rollback removes it too. */
    private static void recoverRollback(Transaction transaction, String digest, IntPredicate cohortFilter) {
        ControllerState.Builder state = transaction.getState();
        OrderControl.revokeUnassignedModel(state, digest, cohortFilter);
        if (transaction.supports(ControllerFeature.RECOVERED_PROMOTION_ROLLBACKS)) {
            Set<Long> interruptedIds = Set.copyOf(state.getInterruptedRolloutIdsList());
            Lineages.changeCohorts(
                    state,
                    cohortFilter,
                    lineage -> Lineages.listFallbacks(lineage).contains(digest)
                                    && lineage.getPromotionsList().stream()
                                            .filter(promotion ->
                                                    promotion.getDigest().equals(digest))
                                            .allMatch(promotion -> interruptedIds.contains(promotion.getRolloutId())
                                                    || (transaction.supports(ControllerFeature.LATE_ROLLBACKS)
                                                            && isLateBaseline(lineage, promotion)))
                            ? Lineages.revokeModel(lineage, digest)
                            : lineage);
            RolloutReconciler.reconcileRollouts(transaction);
        }
    }

    /** Only a baseline after a restore follows another model without a rollout. The oldest model is never one. */
    static boolean isLateBaseline(Lineage lineage, Lineage.Promotion promotion) {
        return promotion.getRolloutId() == 0 && !lineage.getPromotions(0).equals(promotion);
    }

    /** Keeps the recall of a model whose registration a restore has lost, for its next registration. */
    static void recallUnregisteredModel(ControllerState.Builder state, String digest) {
        if (!state.getRevocations().getRecalledDigestsList().contains(digest)) {
            state.setRevocations(state.getRevocations().toBuilder().addRecalledDigests(digest));
        }
        if (ControllerFeature.UNREGISTERED_RECALLS.isSupportedBy(state)) {
            Lineages.changeAllCohorts(state, lineage -> Lineages.revokeModel(lineage, digest));
        }
    }

    /** Lists the models that every cohort revokes in the selected component. That includes those which a restore has unregistered. */
    static List<String> listRecalledDigests(ControllerStateOrBuilder state) {
        List<String> unregistered = ControllerFeature.UNREGISTERED_RECALLS.isSupportedBy(state)
                ? state.getRevocations().getRecalledDigestsList()
                : List.of();
        return Stream.concat(
                        Models.listRecalledDigests(state).stream().filter(digest -> isSelected(state, digest)),
                        unregistered.stream())
                .distinct()
                .toList();
    }

    /** Returns the cohorts that have no known-good model since a restore, and may have got the model from {@code rollout}. */
    static BitSet findUnassignedCohorts(ControllerStateOrBuilder state, RolloutRecordOrBuilder rollout) {
        if (!state.getInterruptedRolloutIdsList().contains(rollout.getId())) {
            return new BitSet();
        }
        String digest = rollout.getModel().getDigest();
        BitSet unassigned = Lineages.findCohorts(
                state.getLineages(),
                lineage -> lineage.getPromotionsCount() == 0
                        && !lineage.getRevokedDigestsList().contains(digest)
                        && !ClearedHistories.hasModelFromOtherDecision(lineage, digest, rollout.getId()));
        BitSet copies = Lineages.findCohorts(
                state.getLineages(), lineage -> ClearedHistories.mayHavePromotion(lineage, rollout.getId()));
        return Cohorts.intersect(unassigned, Cohorts.unite(Rollouts.getTargetCohorts(rollout), copies));
    }

    private static boolean isRecoverable(ControllerState state, ViewUpdate superseded) {
        Stamp stamp = superseded.getStamp();
        return stamp.getGeneration() < state.getStamp().getGeneration()
                && (ControllerFeature.RECOVERED_STAMPS.isSupportedBy(state)
                        ? !RecoveredRevocations.containsView(describeRevocations(state), superseded)
                        : Stamps.isOlder(state.getRevocations().getRecoveredStamp(), stamp));
    }
}
