package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.controller.proto.ChangePrefetches;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ComponentRecord;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.Lineage;
import dev.koru.controller.proto.LineageTable;
import dev.koru.controller.proto.RolloutRecordOrBuilder;
import dev.koru.protocol.Components;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.Requirements;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.RevertOrder;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Instantiates the single-model rules per component. The fields of a {@link ControllerState} that {@link ComponentRecord} repeats
 * belong to its <em>selected</em> component, and the records hold those of the others. So a rule that reads {@code getLineages()}
 * serves every component, and a selection loses nothing. Stored and published states have "main" selected.
 *
 * <p>Models, rollouts and decisions are in one list for all components. A rule that compares rollouts of different models must
 * therefore filter them with {@link #isSelected}.
 */
public final class ComponentStates {
    private ComponentStates() {}

    /** Lists the wire names in ascending order, so "main" is the first. */
    public static List<String> listComponents(ControllerStateOrBuilder state) {
        return Stream.concat(Stream.of(state.getSelectedComponent()), state.getOtherComponentsMap().keySet().stream())
                .sorted()
                .toList();
    }

    /** Selects the component that a user has named, or "main" for null. Throws {@link ApiException} if it does not exist. */
    public static ControllerState selectByName(ControllerState state, @Nullable String displayName) {
        String component = Components.toWireName(Objects.requireNonNullElse(displayName, Components.MAIN));
        if (!listComponents(state).contains(component)) {
            throw ApiException.notFound("component %s does not exist; the components are %s"
                    .formatted(Validation.quote(component), listDisplayNames(state)));
        }
        return selectComponent(state, component);
    }

    /** Returns {@code state} once for each component, in the order of {@link #listComponents}. */
    public static List<ControllerState> selectEach(ControllerState state) {
        return listComponents(state).stream()
                .map(component -> selectComponent(state, component))
                .toList();
    }

    /** If {@code component} does not exist, the result has it without any model. */
    public static ControllerState selectComponent(ControllerState state, String component) {
        if (state.getSelectedComponent().equals(component)) {
            return state;
        }
        ControllerState.Builder selected = state.toBuilder();
        switchComponent(selected, component);
        return selected.build();
    }

    /** Selects the component of {@code rollout}. */
    public static ControllerState selectComponent(ControllerState state, RolloutRecordOrBuilder rollout) {
        return selectComponent(state, rollout.getModel().getComponent());
    }

    /** Selects the component of a model. Throws {@link ApiException} if that is not registered. */
    public static ControllerState selectByModel(ControllerState state, String nameOrDigest) {
        return selectComponent(
                state, Models.getModel(state, nameOrDigest).getManifest().getComponent());
    }

    /** Selects the component that {@code command} changes, or "main" if it names none or an unknown target. */
    public static ControllerState selectByCommand(ControllerState state, Command command) {
        if (state.getOtherComponentsCount() == 0 && !command.hasRevertOrder() && !command.hasRegisterModel()) {
            return state;
        }
        return selectComponent(state, findComponent(state, command).orElse(Components.MAIN));
    }

    public static boolean isSelected(ControllerStateOrBuilder state, RolloutRecordOrBuilder rollout) {
        return rollout.getModel().getComponent().equals(state.getSelectedComponent());
    }

    /** Returns " of component 'NAME'" for a message, or nothing for "main" in a cluster without other components. */
    public static String describeSelection(ControllerStateOrBuilder state) {
        return state.getOtherComponentsCount() == 0
                ? ""
                : " of component '" + Components.toDisplayName(state.getSelectedComponent()) + "'";
    }

    /** Throws {@link ApiException} unless {@code model} belongs to the component that a user has named. */
    public static void checkModel(ControllerState state, ModelManifest model, String displayName) {
        checkSupport(state);
        Validation.require(
                selectByName(state, displayName).getSelectedComponent().equals(model.getComponent()),
                "model '%s' belongs to component '%s', not to '%s'"
                        .formatted(model.getName(), Components.toDisplayName(model.getComponent()), displayName));
    }

    private static void checkSupport(ControllerStateOrBuilder state) {
        if (!FeatureLevels.supportsComponents(state.getSettings())) {
            throw ApiException.conflict(
                    "components, versions and requirements need feature level 7; upgrade every node first");
        }
    }

    /** Throws {@link ApiException} unless the cluster can have the component and the declaration of {@code manifest}. */
    static void checkRegistration(ControllerStateOrBuilder state, ModelManifest manifest) {
        String component = manifest.getComponent();
        if (!component.equals(Components.MAIN) || Requirements.hasDeclaration(manifest)) {
            checkSupport(state);
        }
        if (component.equals(Components.MAIN)) {
            return;
        }
        boolean hasModel = state.getModelsList().stream()
                .anyMatch(model -> !model.getDeleted()
                        && model.getManifest().getComponent().equals(component));
        List<String> others = Lists.removeMatches(listDisplayNames(state), component::equals);
        if (!hasModel && others.size() >= Components.MAX_COUNT) {
            throw ApiException.conflict("component '%s' would exceed the limit of %d components, which are %s"
                    .formatted(component, Components.MAX_COUNT, others));
        }
    }

    /** Forgets the components that have no stored model and no revocation, so that a mistyped name does not count against the limit. */
    static ControllerState removeUnusedComponents(ControllerState state) {
        ControllerState.Builder remainder = state.toBuilder();
        Set<String> used = new HashSet<>(Set.of(Components.MAIN));
        Models.listStoredModels(state).forEach(model -> used.add(model.getComponent()));
        state.getRolloutsList().forEach(rollout -> used.add(rollout.getModel().getComponent()));
        state.getOtherComponentsMap().forEach((component, record) -> {
            if (!used.contains(component)
                    && record.getLineages().getLineagesList().stream()
                            .allMatch(lineage -> lineage.getRevokedDigestsCount() == 0)) {
                remainder.removeOtherComponents(component);
            }
        });
        return remainder.build();
    }

    /** Reads another component without selecting it. */
    static LineageTable getLineages(ControllerStateOrBuilder state, String component) {
        return component.equals(state.getSelectedComponent())
                ? state.getLineages()
                : getRecord(state, component).getLineages();
    }

    static void switchComponent(ControllerState.Builder state, String component) {
        if (state.getSelectedComponent().equals(component)) {
            return;
        }
        state.putOtherComponents(
                        state.getSelectedComponent(),
                        ComponentRecord.newBuilder()
                                .setLineages(state.getLineages())
                                .setDefaultModelDigest(state.getDefaultModelDigest())
                                .addAllPrefetches(state.getPrefetchesList())
                                .putAllReportedPromotions(state.getReportedPromotionsMap())
                                .addAllDeferredRevocations(state.getDeferredRevocationsList())
                                .addAllDeferredRollbackDigests(state.getDeferredRollbackDigestsList())
                                .build())
                .setSelectedComponent(component);
        ComponentRecord record = getRecord(state, component);
        state.removeOtherComponents(component)
                .setLineages(record.getLineages())
                .setDefaultModelDigest(record.getDefaultModelDigest())
                .clearPrefetches()
                .addAllPrefetches(record.getPrefetchesList())
                .clearReportedPromotions()
                .putAllReportedPromotions(record.getReportedPromotionsMap())
                .clearDeferredRevocations()
                .addAllDeferredRevocations(record.getDeferredRevocationsList())
                .clearDeferredRollbackDigests()
                .addAllDeferredRollbackDigests(record.getDeferredRollbackDigestsList());
    }

    private static ComponentRecord getRecord(ControllerStateOrBuilder state, String component) {
        return Optional.ofNullable(state.getOtherComponentsMap().get(component)).orElseGet(() -> createRecord(state));
    }

    private static ComponentRecord createRecord(ControllerStateOrBuilder state) {
        int cohortCount = state.getInventory().getTable().getCohortsCount();
        LineageTable.Builder lineages = LineageTable.newBuilder();
        if (cohortCount > 0) {
            lineages.addLineages(Lineage.newBuilder()
                            .addAllRevokedDigests(RecoveryControl.listRecalledDigests(state))
                            .setNeverAssigned(true)
                            .setCopiedAfterRestore(state.getStamp().getGeneration() > 1))
                    .addAllCohortLineageIndexes(Collections.nCopies(cohortCount, 0));
        }
        return ComponentRecord.newBuilder().setLineages(lineages).build();
    }

    private static List<String> listDisplayNames(ControllerStateOrBuilder state) {
        return listComponents(state).stream().map(Components::toDisplayName).toList();
    }

    private static Optional<String> findComponent(ControllerState state, Command command) {
        if (command.hasRevertOrder()) {
            // A restore may have erased the model.
            RevertOrder order = command.getRevertOrder();
            return findByModel(state, order.getDigest()).or(() -> Optional.of(order.getComponent()));
        }
        return switch (command.getBodyCase()) {
            case REGISTER_MODEL ->
                Optional.of(command.getRegisterModel().getManifest().getComponent());
            case SET_BASELINE -> findByModel(state, command.getSetBaseline().getDigest());
            case RECALL_MODEL -> findByModel(state, command.getRecallModel());
            case DELETE_MODEL -> findByModel(state, command.getDeleteModel());
            case START_ROLLOUT ->
                findByModel(
                        state, command.getStartRollout().getRollout().getModel().getDigest());
            case CHANGE_ROLLOUT ->
                findByRollout(state, command.getChangeRollout().getRollout());
            case STEP_ROLLOUT ->
                findByRollout(
                        state,
                        HexFormat.of().toHexDigits(command.getStepRollout().getRolloutId()));
            case ROLL_BACK -> findByRollout(state, command.getRollBack().getRollout());
            case CHANGE_PREFETCHES -> {
                ChangePrefetches change = command.getChangePrefetches();
                yield findByModel(state, (change.hasAdded() ? change.getAdded() : change.getCancelled()).getDigest())
                        .or(() -> Optional.of(change.getComponent()).filter(listComponents(state)::contains));
            }
            default -> Optional.empty();
        };
    }

    private static Optional<String> findByModel(ControllerState state, String nameOrDigest) {
        return Models.findIndex(state, nameOrDigest).stream()
                .mapToObj(index -> state.getModels(index).getManifest().getComponent())
                .findFirst();
    }

    private static Optional<String> findByRollout(ControllerState state, String nameOrId) {
        return Rollouts.findIndex(state, nameOrId).stream()
                .mapToObj(index -> state.getRollouts(index).getModel().getComponent())
                .findFirst();
    }
}
