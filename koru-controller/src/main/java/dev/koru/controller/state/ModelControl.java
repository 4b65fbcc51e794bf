package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.Labels;
import dev.koru.api.Validation;
import dev.koru.controller.migration.ControllerFeature;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.LabelModel;
import dev.koru.controller.proto.Lineage;
import dev.koru.controller.proto.ModelRecord;
import dev.koru.controller.proto.RegisterModel;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.SetBaseline;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.Releases;
import dev.koru.protocol.wire.ModelManifest;
import java.util.BitSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;

/** Applies the commands of the model registry. */
public final class ModelControl {
    /** A further announcement displaces the oldest, whose upload then has to begin again. */
    private static final int MAX_ANNOUNCED_COUNT = 256;

    private static final int MAX_ANNOUNCED_COUNT_WITHOUT_WITHDRAWALS = 16;

    private ModelControl() {}

    static void announceModel(Transaction transaction, ModelManifest manifest) {
        ControllerState.Builder state = transaction.getState();
        Models.checkUniqueness(state, manifest);
        removeAnnouncement(state, manifest.getDigest());
        int maxCount = FeatureLevels.supportsResumableUploads(state.getSettings())
                ? MAX_ANNOUNCED_COUNT
                : MAX_ANNOUNCED_COUNT_WITHOUT_WITHDRAWALS;
        if (state.getAnnouncedModelsCount() == maxCount) {
            state.removeAnnouncedModels(0);
        }
        state.addAnnouncedModels(manifest);
    }

    /** A repeated registration succeeds, restores a deleted model, replaces a revoked signature, and can declare the model a baseline. */
    static void registerModel(Transaction transaction, RegisterModel command) {
        ControllerState.Builder state = transaction.getState();
        String digest = command.getManifest().getDigest();
        Models.checkUniqueness(state, command.getManifest());
        if (transaction.supports(ControllerFeature.DUPLICATE_RELEASE_CHECK)) {
            // The proposer's check misses a registration that is in progress.
            DuplicateReleases.checkFileOrder(state, command.getManifest());
        }
        if (command.getRequiresAnnouncement()
                && Models.findKeptModel(state, digest).isEmpty()) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "the upload of model '" + command.getManifest().getName() + "' was withdrawn");
        }
        removeAnnouncement(state, digest);
        if (Models.findIndex(state, digest).isEmpty()) {
            state.addModels(ModelRecord.newBuilder()
                    .setManifest(command.getManifest())
                    .setOrigin(transaction.getOrigin())
                    .setRecalled(state.getRevocations().getRecalledDigestsList().contains(digest)));
        }
        int index = Models.getIndex(state, digest);
        ModelRecord.Builder model = state.getModels(index).toBuilder().clearDeleted();
        if (!Models.hasSameDeclaration(model.getManifest(), command.getManifest())
                || (transaction.supports(ControllerFeature.SIGNING_KEY_REVOCATION)
                        && SigningKeys.isSignerRevoked(state, model.getManifest()))) {
            model.setManifest(command.getManifest());
        }
        state.setModels(index, model);
        if (command.getBaseline()) {
            state.setDefaultModelDigest(digest);
            assignBaseline(transaction, digest, cohortId -> true);
        }
    }

    static void setBaseline(Transaction transaction, SetBaseline command) {
        ControllerState.Builder state = transaction.getState();
        if (command.getCohortIdsList().stream()
                .noneMatch(cohortId ->
                        acceptsBaseline(Lineages.getLineage(state.getLineages(), cohortId), command.getDigest()))) {
            throw ApiException.conflict(
                    "every selected cohort has a known-good model or has revoked this one; use a rollout");
        }
        assignBaseline(transaction, command.getDigest(), Cohorts.toSet(command.getCohortIdsList())::get);
    }

    static void labelModel(Transaction transaction, LabelModel command) {
        int index = Models.getIndex(transaction.getState(), command.getModel());
        ModelRecord model = transaction.getState().getModels(index);
        Set<String> keys = Labels.getKeys(command.getLabelsList());
        Set<String> labels = new TreeSet<>(command.getLabelsList());
        labels.addAll(Lists.removeMatches(model.getLabelsList(), label -> keys.contains(Labels.getKey(label))));
        Validation.requireRange("the number of labels", labels.size(), 0, Labels.MAX_KEY_COUNT);
        transaction.getState().setModels(index, model.toBuilder().clearLabels().addAllLabels(labels));
    }

    static void deleteModel(Transaction transaction, String nameOrDigest) {
        ControllerState.Builder state = transaction.getState();
        int index = Models.getIndex(state, nameOrDigest);
        ModelManifest model = state.getModels(index).getManifest();
        Fallbacks.checkDeletion(state, model);
        state.setModels(index, state.getModels(index).toBuilder().setDeleted(true));
        clearDefault(state, model.getDigest());
        Lineages.changeAllCohorts(state, lineage -> Lineages.removeModel(lineage, model.getDigest()));
        RolloutReconciler.reconcileRollouts(transaction);
    }

    static void recallModel(Transaction transaction, String nameOrDigest) {
        String digest = markRecalled(transaction.getState(), nameOrDigest);
        int decisionCount = transaction.getState().getDecisionsCount();
        if (transaction.supports(ControllerFeature.RECALL_SKIPS_REVOKED_FALLBACKS)) {
            Lineages.changeAllCohorts(
                    transaction.getState(), lineage -> Lineages.removeRevokedFallbacks(lineage, digest));
        }
        RollbackControl.rollBackMatches(
                transaction, rollout -> Rollouts.hasModel(rollout, digest), DecisionRecord.Kind.RECALL);
        ControllerState previous = transaction.getPreviousState();
        if (transaction.supports(ControllerFeature.RECALL_DECISIONS)
                && !Models.getModel(previous, digest).getRecalled()
                && transaction.getState().getDecisionsCount() == decisionCount) {
            transaction.saveModelDecision(
                    DecisionRecord.Kind.RECALL,
                    digest,
                    Lineages.findCohorts(
                            transaction.getState().getLineages(),
                            lineage -> Lineages.hasModel(ClearedHistories.getLastKnownLineage(lineage), digest)));
        }
        Lineages.changeAllCohorts(transaction.getState(), lineage -> Lineages.revokeModel(lineage, digest));
        Fallbacks.checkRecall(transaction);
        RolloutReconciler.reconcileRollouts(transaction);
    }

    /** Returns the digest of the model. */
    public static String markRecalled(ControllerState.Builder state, String nameOrDigest) {
        int modelIndex = Models.getIndex(state, nameOrDigest);
        String digest = state.getModels(modelIndex).getManifest().getDigest();
        state.setModels(modelIndex, state.getModels(modelIndex).toBuilder().setRecalled(true));
        clearDefault(state, digest);
        return digest;
    }

    /** Keeps a revoked model from becoming the known-good model of future cohorts. */
    public static void clearDefault(ControllerState.Builder state, String digest) {
        if (state.getDefaultModelDigest().equals(digest)) {
            state.clearDefaultModelDigest();
        }
    }

    /** A baseline is not gated, so it never replaces a known-good model and is never a rejected or unproven candidate. */
    private static void assignBaseline(Transaction transaction, String digest, IntPredicate cohortFilter) {
        ControllerState.Builder state = transaction.getState();
        ModelManifest manifest = Models.getUsableModel(state, digest);
        BitSet accepting = Lineages.findCohorts(state.getLineages(), lineage -> acceptsBaseline(lineage, digest));
        BitSet selected = Cohorts.toSet(accepting.stream().filter(cohortFilter));
        if (transaction.supports(ControllerFeature.RESUMED_HISTORIES)) {
            LostPromotions.addLostRollouts(
                    transaction, digest, Cohorts.subtract(selected, findLastHolders(state, digest)));
        }
        Optional<RolloutRecord> latest = Rollouts.findLatest(state, digest);
        if (latest.isPresent()
                && latest.get().getState() != RolloutRecord.State.PROMOTED
                && !LostPromotions.isInterrupted(state, latest.get())) {
            selected.and(
                    transaction.supports(ControllerFeature.RESUMED_HISTORIES)
                            ? findFormerHolders(state, digest, selected)
                            : new BitSet());
            if (selected.isEmpty()) {
                throw ApiException.conflict("model '" + manifest.getName() + "' cannot be a baseline: "
                        + Rollouts.describeState(latest.get()));
            }
        }
        if (transaction.supports(ControllerFeature.SITE_CACHE_BASELINES)) {
            Cohorts.findCacheCohorts(state).stream()
                    .filter(cohortId -> !Releases.supportsRevision(
                            manifest,
                            state.getInventory().getTable().getCohorts(cohortId).getHardwareRevision()))
                    .forEach(selected::clear);
        }
        Models.checkHardware(state.getInventory().getTable(), manifest, selected);
        RequirementControl.checkBaseline(state, manifest, selected);
        if (transaction.supports(ControllerFeature.MODEL_SPREAD_LIMIT)) {
            new ModelSpread(transaction).recordBaseline(digest, selected);
        }
        int modelIndex = Models.getIndex(state, digest);
        state.setModels(modelIndex, state.getModels(modelIndex).toBuilder().setBaseline(true));
        LostPromotions.groupByRollout(state, digest, selected).forEach((index, cohortIds) -> {
            RolloutRecord rollout = state.getRollouts(index);
            if (transaction.supports(ControllerFeature.RESUMED_HISTORIES)
                    && LostPromotions.mayHaveLostPromotion(state, rollout)) {
                // The history can have the model already, if the rollout is a downgrade.
                BitSet members = Cohorts.subtract(
                        Cohorts.intersect(cohortIds, Rollouts.getMemberCohorts(rollout)),
                        findLastHolders(state, digest));
                resumeHistories(
                        transaction,
                        members,
                        lineage -> Lineages.promoteModel(
                                ClearedHistories.getLastKnownLineage(lineage), digest, rollout.getId()));
                selected.andNot(members);
                cohortIds.andNot(members);
            }
            if (rollout.getState() != RolloutRecord.State.PROMOTED) {
                resumeHistories(
                        transaction,
                        cohortIds,
                        lineage -> ClearedHistories.resumeHistory(lineage, digest, rollout.getId()));
                selected.andNot(cohortIds);
            }
        });
        resumeHistories(transaction, selected, lineage -> ClearedHistories.resumeHistory(lineage, digest, 0));
        if (transaction.supports(ControllerFeature.RESUMABLE_ROLLOUTS)) {
            RolloutReconciler.reconcileRollouts(transaction);
        }
    }

    private static void resumeHistories(Transaction transaction, BitSet cohortIds, UnaryOperator<Lineage> resume) {
        Lineages.changeCohorts(
                transaction.getState(),
                cohortIds::get,
                lineage -> ClearedHistories.keepLastFallback(transaction.getState(), lineage, resume.apply(lineage)));
    }

    /** Returns the cohorts whose history had {@code digest} before a restore, or may have got it in a lost promotion. */
    private static BitSet findFormerHolders(ControllerState.Builder state, String digest, BitSet cohortIds) {
        BitSet holders = Lineages.findCohorts(
                state.getLineages(),
                lineage -> Lineages.hasModel(ClearedHistories.getLastKnownLineage(lineage), digest));
        LostPromotions.groupByRollout(state, digest, cohortIds).forEach((index, members) -> {
            if (LostPromotions.isInterrupted(state, state.getRollouts(index))) {
                holders.or(members);
            }
        });
        return holders;
    }

    private static BitSet findLastHolders(ControllerState.Builder state, String digest) {
        return Lineages.findCohorts(
                state.getLineages(),
                lineage -> Lineages.isKnownGood(ClearedHistories.getLastKnownLineage(lineage), digest));
    }

    private static boolean acceptsBaseline(Lineage lineage, String digest) {
        return lineage.getPromotionsCount() == 0
                && !lineage.getRevokedDigestsList().contains(digest);
    }

    static void removeAnnouncement(ControllerState.Builder state, String digest) {
        Lists.findIndex(
                        state.getAnnouncedModelsList(),
                        manifest -> manifest.getDigest().equals(digest))
                .ifPresent(state::removeAnnouncedModels);
    }
}
