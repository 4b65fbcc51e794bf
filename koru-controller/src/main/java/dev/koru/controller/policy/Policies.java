package dev.koru.controller.policy;

import dev.koru.api.ApiException;
import dev.koru.api.policy.Policy;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.CommandOrBuilder;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.TokenRecord;
import dev.koru.controller.state.AccessControl;
import dev.koru.controller.state.AuditLog;
import dev.koru.controller.state.ComponentStates;
import dev.koru.controller.state.Models;
import dev.koru.controller.state.Rollouts;
import dev.koru.controller.state.SigningKeys;
import dev.koru.controller.state.StoredDocuments;
import dev.koru.protocol.wire.ModelManifest;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The one check of actor, command and state. It is a pure function, and needs no leader. */
public final class Policies {
    private static final Set<Command.BodyCase> RESTRICTED_COMMANDS = EnumSet.of(
            Command.BodyCase.START_ROLLOUT,
            Command.BodyCase.CHANGE_ROLLOUT,
            Command.BodyCase.STEP_ROLLOUT,
            Command.BodyCase.CHANGE_PINS,
            Command.BodyCase.REGISTER_MODEL,
            Command.BodyCase.SET_BASELINE);

    private Policies() {}

    public static Policy getPolicy(ControllerState state) {
        return state.getAccess().hasPolicy()
                ? StoredDocuments.readDocument(state.getAccess().getPolicy(), Policy.class)
                : Policy.DEFAULT;
    }

    /** Throws {@link ApiException} if the actor of {@code command} may not issue it. The gate has no token and no limits. */
    public static void checkCommand(ControllerState clusterState, Command command) {
        ControllerState state = ComponentStates.selectByCommand(clusterState, command);
        try {
            AccessControl.findActorToken(state, command).ifPresent(token -> {
                ComponentScope.checkCommand(state, token, command);
                TokenScope.checkCommand(state, token, command);
                findIntroducedModel(state, command).ifPresent(model -> SigningKeys.checkSigner(state, model));
                if (RESTRICTED_COMMANDS.contains(command.getBodyCase())) {
                    new RolloutRules(getPolicy(state), token).checkCommand(state, command);
                }
            });
        } catch (ApiException refusal) {
            // The retry of a saved command succeeds, even if the rules have changed since.
            if (!AuditLog.containsRequest(state, command)) {
                throw refusal;
            }
        }
    }

    /** Throws {@link ApiException} unless the actor of {@code command} may post incidents in {@code cohortIds}. They count in every component. */
    public static void checkIncidents(ControllerState state, CommandOrBuilder command, BitSet cohortIds) {
        AccessControl.findActorToken(state, command).ifPresent(token -> {
            ComponentScope.checkUnlimited(token, "an incident");
            TokenScope.checkCohorts(state, token, cohortIds, "");
        });
    }

    /** Throws {@link ApiException} if the actor of {@code command} is limited to other components than that of {@code model}. */
    public static void checkComponent(ControllerState state, CommandOrBuilder command, ModelManifest model) {
        AccessControl.findActorToken(state, command).ifPresent(token -> ComponentScope.checkModel(token, model));
    }

    /** Throws {@link ApiException} if the actor of {@code command} may not issue the import that leads from {@code before} to {@code after}. */
    public static void checkImport(ControllerState before, ControllerState after, CommandOrBuilder command) {
        AccessControl.findActorToken(before, command).ifPresent(token -> {
            ComponentScope.checkUnlimited(token, "a change of the inventory");
            new RolloutRules(getPolicy(before), token).checkImport(before, after);
        });
    }

    /** Returns a note for each rule that would keep an operator without special permissions from starting {@code rollout}. */
    public static List<String> describeViolations(ControllerState state, RolloutRecord rollout) {
        return new RolloutRules(getPolicy(state), TokenRecord.getDefaultInstance())
                .listStartViolations(state, rollout).stream()
                        .map(violation -> "For an operator's token, the policy requires a change: " + violation + ".")
                        .toList();
    }

    static boolean hasStarted(ControllerState state, TokenRecord token, String rolloutNameOrId) {
        int rolloutIndex = Rollouts.getIndex(state, rolloutNameOrId);
        return state.getDecisionsList().stream()
                .anyMatch(decision -> decision.getRolloutIndex() == rolloutIndex
                        && decision.getKind() == DecisionRecord.Kind.START
                        && decision.getOrigin().getActor().equals(token.getName()));
    }

    private static Optional<ModelManifest> findIntroducedModel(ControllerState state, Command command) {
        return switch (command.getBodyCase()) {
            case REGISTER_MODEL -> Optional.of(command.getRegisterModel().getManifest());
            case START_ROLLOUT ->
                Optional.of(command.getStartRollout().getRollout().getModel());
            case SET_BASELINE ->
                Optional.of(Models.getModel(state, command.getSetBaseline().getDigest())
                        .getManifest());
            case STEP_ROLLOUT ->
                Optional.of(getModel(
                        state,
                        HexFormat.of().toHexDigits(command.getStepRollout().getRolloutId())));
            case CHANGE_ROLLOUT ->
                Optional.of(command.getChangeRollout())
                        .filter(change -> change.hasPaused() && !change.getPaused())
                        .map(resumption -> getModel(state, resumption.getRollout()));
            default -> Optional.empty();
        };
    }

    private static ModelManifest getModel(ControllerState state, String rolloutNameOrId) {
        return SigningKeys.getRegisteredManifest(state, Rollouts.getRollout(state, rolloutNameOrId));
    }
}
