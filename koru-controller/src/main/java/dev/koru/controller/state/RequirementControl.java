package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.Lineage;
import dev.koru.controller.proto.LineageTable;
import dev.koru.controller.proto.RollBack;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.protocol.Components;
import dev.koru.protocol.Requirements;
import dev.koru.protocol.wire.ModelManifest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;

/**
 * Keeps a model off the cohorts whose known-good models of other components do not meet its {@link Requirements}. Agents enforce
 * those too, because an order, a probe, a lease or a hold reverts one component without a saved decision.
 */
public final class RequirementControl {
    private RequirementControl() {}

    /** Returns a note for each requirement of {@code model} that the next rollback of another component would break. */
    public static List<String> describeDependencies(ControllerState state, ModelManifest model, BitSet targets) {
        List<String> notes = new ArrayList<>();
        for (String component : listRequiredComponents(model)) {
            BitSet exposed = Cohorts.intersect(
                    targets,
                    findUnmetCohorts(
                            state,
                            model,
                            component,
                            lineage -> Lineages.listFallbacks(lineage).stream()
                                    .limit(1)
                                    .toList()));
            if (!exposed.isEmpty()) {
                notes.add("A rollback of model '%s' of component '%s' would also roll this model back, in %s."
                        .formatted(
                                findKnownGood(state, component, exposed.nextSetBit(0))
                                        .getName(),
                                Components.toDisplayName(component),
                                Cohorts.describeSet(state.getInventory(), exposed)));
            }
        }
        return notes;
    }

    /** Throws {@link ApiException} if {@code model} would break its own requirement in {@code targets}, or that of another model. */
    static void checkStart(ControllerStateOrBuilder state, ModelManifest model, BitSet targets) {
        checkKnownGoodModels(state, model, targets);
        for (ModelManifest dependent : Models.listStoredModels(state)) {
            if (Requirements.accepts(dependent, model.getComponent(), model)) {
                continue;
            }
            BitSet holders = Lineages.findCohorts(
                    ComponentStates.getLineages(state, dependent.getComponent()),
                    lineage ->
                            Lineages.isKnownGood(ClearedHistories.getLastKnownLineage(lineage), dependent.getDigest()));
            Rollouts.listActive(state).stream()
                    .filter(rollout -> Rollouts.hasModel(rollout, dependent.getDigest()))
                    .forEach(rollout -> holders.or(Rollouts.getMemberCohorts(rollout)));
            holders.and(targets);
            if (!holders.isEmpty()) {
                throw ApiException.conflict("%s, but model '%s' has %s. That concerns %s"
                        .formatted(
                                describeRequirement(dependent, model.getComponent()),
                                model.getName(),
                                describeVersion(model),
                                Cohorts.describeSet(state.getInventory(), holders)));
            }
        }
    }

    /** A first model has no fallback, so no rollback of another component may break its requirement. */
    static void checkBaseline(ControllerStateOrBuilder state, ModelManifest model, BitSet cohortIds) {
        BitSet occupied = Cohorts.intersect(cohortIds, Cohorts.findOccupied(state.getInventory()));
        checkKnownGoodModels(state, model, occupied);
        occupied.and(Lineages.findCohorts(state.getLineages(), lineage -> lineage.getClearedPromotionsCount() == 0));
        for (String component : listRequiredComponents(model)) {
            BitSet exposed =
                    Cohorts.intersect(occupied, findUnmetCohorts(state, model, component, Lineages::listFallbacks));
            if (!exposed.isEmpty()) {
                throw ApiException.conflict(
                        "%s, so a rollback of that component would stop %s; begin with a model that accepts its fallbacks"
                                .formatted(
                                        describeRequirement(model, component),
                                        Cohorts.describeSet(state.getInventory(), exposed)));
            }
        }
    }

    /** Runs after each command. Rolls back the rollouts whose requirements it has broken, and then their dependents. */
    static void rollBackDependents(Transaction transaction) {
        ControllerState.Builder state = transaction.getState();
        if (state.getOtherComponentsCount() == 0) {
            return;
        }
        List<LineageTable> checked = listLineages(transaction.getPreviousState());
        while (!listLineages(state).equals(checked)) {
            checked = listLineages(state);
            for (int index = 0; index < state.getRolloutsCount(); index++) {
                for (String component :
                        listRequiredComponents(state.getRollouts(index).getModel())) {
                    int rolloutIndex = index;
                    transaction.runInComponent(
                            state.getRollouts(index).getModel().getComponent(),
                            scoped -> rollBackUnmet(scoped, state.getRollouts(rolloutIndex), component));
                }
            }
        }
        Models.listStoredModels(state).forEach(model -> savePages(transaction, model));
    }

    private static void rollBackUnmet(Transaction transaction, RolloutRecord rollout, String component) {
        ControllerState.Builder state = transaction.getState();
        BitSet cohortIds = Rollouts.isActive(rollout)
                ? Rollouts.getMemberCohorts(rollout)
                : Lineages.findCohorts(
                        state.getLineages(),
                        lineage -> Lineages.getPromotingRolloutId(lineage) == rollout.getId()
                                && !Lineages.listFallbacks(lineage).isEmpty());
        cohortIds.and(findUnmetCohorts(state, rollout.getModel(), component, RequirementControl::listKnownGood));
        if (!cohortIds.isEmpty()) {
            RollbackControl.rollBack(
                    transaction
                            .withEvidence(List.of())
                            .withReason("The " + describeRequirement(rollout.getModel(), component)
                                    + ", which the cohorts no longer have."),
                    RollBack.newBuilder()
                            .setRollout(Rollouts.formatId(rollout))
                            .addAllCohortIds(Cohorts.toList(cohortIds))
                            .build());
        }
    }

    /** A recall, or a history that has lost its oldest models, can leave a dependent that cannot be rolled back. */
    private static void savePages(Transaction transaction, ModelManifest model) {
        for (String component : listRequiredComponents(model)) {
            BitSet stopped = Cohorts.subtract(
                    findStoppedCohorts(transaction.getState(), model, component),
                    findStoppedCohorts(transaction.getPreviousState(), model, component));
            if (!stopped.isEmpty()) {
                transaction
                        .withReason("The %s, and has no fallback. It stops in %s, until a rollout meets or replaces it."
                                .formatted(
                                        describeRequirement(model, component),
                                        Cohorts.describeSet(
                                                transaction.getState().getInventory(), stopped)))
                        .saveModelDecision(DecisionRecord.Kind.PAGE, model.getDigest(), stopped);
            }
        }
    }

    private static BitSet findStoppedCohorts(ControllerStateOrBuilder state, ModelManifest model, String component) {
        BitSet holders = Lineages.findCohorts(
                ComponentStates.getLineages(state, model.getComponent()),
                lineage -> Lineages.isKnownGood(lineage, model.getDigest()));
        holders.and(Cohorts.findOccupied(state.getInventory()));
        return Cohorts.intersect(holders, findUnmetCohorts(state, model, component, RequirementControl::listKnownGood));
    }

    private static void checkKnownGoodModels(ControllerStateOrBuilder state, ModelManifest model, BitSet cohortIds) {
        for (String component : listRequiredComponents(model)) {
            if (!ComponentStates.listComponents(state).contains(component)) {
                throw ApiException.conflict(
                        describeRequirement(model, component) + ", but that component does not exist");
            }
            BitSet unmet = Cohorts.intersect(
                    cohortIds, findUnmetCohorts(state, model, component, RequirementControl::listKnownGood));
            if (!unmet.isEmpty()) {
                ModelManifest present = findKnownGood(state, component, unmet.nextSetBit(0));
                throw ApiException.conflict("%s, which is not promoted in %s. That cohort has %s"
                        .formatted(
                                describeRequirement(model, component),
                                Cohorts.describeSet(state.getInventory(), unmet),
                                present.getDigest().isEmpty()
                                        ? "no model of it"
                                        : "model '" + present.getName() + "' with " + describeVersion(present)));
            }
            for (RolloutRecord other : Rollouts.listActive(state)) {
                if (other.getModel().getComponent().equals(component)
                        && !Requirements.accepts(model, component, other.getModel())
                        && Rollouts.getMemberCohorts(other).intersects(cohortIds)) {
                    throw ApiException.conflict("%s, but the model of active rollout '%s' has %s"
                            .formatted(
                                    describeRequirement(model, component),
                                    other.getName(),
                                    describeVersion(other.getModel())));
                }
            }
        }
    }

    /** Returns the cohorts in which {@code model} does not accept one of the {@code digests} of {@code component}. An empty one is no model. */
    private static BitSet findUnmetCohorts(
            ControllerStateOrBuilder state,
            ModelManifest model,
            String component,
            Function<Lineage, List<String>> digests) {
        return Lineages.findCohorts(
                ComponentStates.getLineages(state, component),
                lineage -> digests.apply(ClearedHistories.getLastKnownLineage(lineage)).stream()
                        .anyMatch(digest -> !Requirements.accepts(model, component, getManifest(state, digest))));
    }

    private static List<String> listKnownGood(Lineage lineage) {
        return List.of(Lineages.findKnownGood(lineage)
                .map(Lineage.Promotion::getDigest)
                .orElse(""));
    }

    private static ModelManifest findKnownGood(ControllerStateOrBuilder state, String component, int cohortId) {
        Lineage lineage = Lineages.getLineage(ComponentStates.getLineages(state, component), cohortId);
        return getManifest(
                state,
                listKnownGood(ClearedHistories.getLastKnownLineage(lineage)).get(0));
    }

    private static ModelManifest getManifest(ControllerStateOrBuilder state, String digest) {
        return digest.isEmpty()
                ? ModelManifest.getDefaultInstance()
                : Models.getModel(state, digest).getManifest();
    }

    private static List<LineageTable> listLineages(ControllerStateOrBuilder state) {
        return ComponentStates.listComponents(state).stream()
                .map(component -> ComponentStates.getLineages(state, component))
                .toList();
    }

    private static List<String> listRequiredComponents(ModelManifest model) {
        return model.getRequiredVersionsMap().keySet().stream().sorted().toList();
    }

    private static String describeRequirement(ModelManifest model, String component) {
        return "model '%s' requires %s>=%d"
                .formatted(
                        model.getName(),
                        Components.toDisplayName(component),
                        model.getRequiredVersionsOrThrow(component));
    }

    private static String describeVersion(ModelManifest model) {
        return model.getVersion() == 0 ? "no version" : "version " + model.getVersion();
    }
}
