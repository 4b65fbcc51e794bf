package dev.koru.controller.policy;

import dev.koru.api.ApiException;
import dev.koru.controller.proto.ChangePins;
import dev.koru.controller.proto.ChangePrefetches;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.PinRecord;
import dev.koru.controller.proto.QueueEntry;
import dev.koru.controller.proto.TokenRecord;
import dev.koru.controller.state.Models;
import dev.koru.controller.state.RolloutQueue;
import dev.koru.controller.state.Rollouts;
import dev.koru.protocol.Components;
import dev.koru.protocol.wire.ModelManifest;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/** Limits a token with components to commands on the models and rollouts of those. Every other command is refused. */
final class ComponentScope {
    private ComponentScope() {}

    static void checkCommand(ControllerState state, TokenRecord token, Command command) {
        if (token.getComponentsCount() == 0) {
            return;
        }
        List<ModelManifest> models = listAffectedModels(state, command);
        List<QueueEntry> entries = RolloutQueue.listAffectedEntries(state, command);
        if (models.isEmpty() && entries.isEmpty()) {
            checkUnlimited(token, command.hasReleaseHolds() ? "a release that names no model" : "this request");
        }
        models.forEach(model -> checkModel(token, model));
        entries.forEach(entry ->
                checkComponent(token, "queued rollout '" + entry.getSpec().getName() + "'", entry.getComponent()));
    }

    static void checkModel(TokenRecord token, ModelManifest model) {
        checkComponent(token, "model '" + model.getName() + "'", model.getComponent());
    }

    private static void checkComponent(TokenRecord token, String subject, String wireName) {
        String component = Components.toDisplayName(wireName);
        if (token.getComponentsCount() > 0 && !token.getComponentsList().contains(component)) {
            throw createRefusal(token, "%s belongs to component '%s'".formatted(subject, component));
        }
    }

    /** Throws {@link ApiException} if {@code token} has components. {@code subject} describes the request. */
    static void checkUnlimited(TokenRecord token, String subject) {
        if (token.getComponentsCount() > 0) {
            throw createRefusal(token, subject + " applies to all components");
        }
    }

    /** Returns no model for a change of the queue, or a command that is not confined to components. Throws {@link ApiException} for an unknown target. */
    private static List<ModelManifest> listAffectedModels(ControllerState state, Command command) {
        return switch (command.getBodyCase()) {
            case REGISTER_MODEL -> List.of(command.getRegisterModel().getManifest());
            case SET_BASELINE ->
                List.of(getModel(state, command.getSetBaseline().getDigest()));
            case RECALL_MODEL -> List.of(getModel(state, command.getRecallModel()));
            case DELETE_MODEL -> List.of(getModel(state, command.getDeleteModel()));
            case LABEL_MODEL -> List.of(getModel(state, command.getLabelModel().getModel()));
            case START_ROLLOUT ->
                List.of(getModel(
                        state, command.getStartRollout().getRollout().getModel().getDigest()));
            case CHANGE_ROLLOUT ->
                List.of(getCandidate(state, command.getChangeRollout().getRollout()));
            case STEP_ROLLOUT ->
                List.of(getCandidate(
                        state,
                        HexFormat.of().toHexDigits(command.getStepRollout().getRolloutId())));
            case ROLL_BACK -> List.of(getCandidate(state, command.getRollBack().getRollout()));
            case CHANGE_PREFETCHES -> {
                ChangePrefetches change = command.getChangePrefetches();
                yield List.of(
                        getModel(state, (change.hasAdded() ? change.getAdded() : change.getCancelled()).getDigest()));
            }
            case RELEASE_HOLDS ->
                command.getReleaseHolds().getDigest().isEmpty()
                        ? List.of()
                        : List.of(getModel(state, command.getReleaseHolds().getDigest()));
            case CHANGE_PINS ->
                listAffectedPins(state, command.getChangePins())
                        .map(pin -> getModel(state, pin.getDigest()))
                        .toList();
            default -> List.of();
        };
    }

    /** A new pin replaces the robot's earlier one, which can be of another component. */
    private static Stream<PinRecord> listAffectedPins(ControllerState state, ChangePins change) {
        return change.hasAdded()
                ? Stream.concat(
                        Stream.of(change.getAdded()),
                        state.getPinsList().stream()
                                .filter(pin ->
                                        pin.getRobotId() == change.getAdded().getRobotId()))
                : change.getRemovedList().stream();
    }

    private static ModelManifest getModel(ControllerState state, String nameOrDigest) {
        return Models.getModel(state, nameOrDigest).getManifest();
    }

    private static ModelManifest getCandidate(ControllerState state, String rolloutNameOrId) {
        return Rollouts.getRollout(state, rolloutNameOrId).getModel();
    }

    private static ApiException createRefusal(TokenRecord token, String cause) {
        return ApiException.forbidden("token '%s' is limited to the components %s, but %s"
                .formatted(token.getName(), token.getComponentsList(), cause));
    }
}
