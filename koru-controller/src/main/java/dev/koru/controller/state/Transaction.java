package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.controller.migration.ControllerFeature;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.Origin;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.TokenRecord;
import dev.koru.protocol.wire.Evidence;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** The changes of one command. They are discarded if the command is rejected with an {@link ApiException}. */
public final class Transaction {
    private final ControllerState previousState;
    private final ControllerState.Builder state;
    private final Command command;
    private final String reason;
    private final List<Evidence> evidence;

    Transaction(ControllerState state, Command command) {
        this(state, state.toBuilder(), command, command.getReason(), command.getGateEvidenceList());
    }

    private Transaction(
            ControllerState previousState,
            ControllerState.Builder state,
            Command command,
            String reason,
            List<Evidence> evidence) {
        this.previousState = previousState;
        this.state = state;
        this.command = command;
        this.reason = reason;
        this.evidence = evidence;
    }

    /** Returns a view of this transaction whose decisions have another reason. */
    Transaction withReason(String newReason) {
        return new Transaction(previousState, state, command, newReason, evidence);
    }

    /** Returns a view of this transaction whose decisions have other evidence. */
    Transaction withEvidence(List<Evidence> newEvidence) {
        return new Transaction(previousState, state, command, reason, newEvidence);
    }

    /** Runs {@code action} with {@code component} selected in both states. That creates the component if it does not exist. */
    void runInComponent(String component, Consumer<Transaction> action) {
        String selected = state.getSelectedComponent();
        ComponentStates.switchComponent(state, component);
        action.accept(new Transaction(
                ComponentStates.selectComponent(previousState, component), state, command, reason, evidence));
        ComponentStates.switchComponent(state, selected);
    }

    void forEachComponent(Consumer<Transaction> action) {
        ComponentStates.listComponents(state).forEach(component -> runInComponent(component, action));
    }

    /** Returns the state before the command. */
    public ControllerState getPreviousState() {
        return previousState;
    }

    boolean supports(ControllerFeature feature) {
        return feature.isSupportedBy(state);
    }

    /** Returns whether the command saves a revert order, which its issuer has validated. */
    boolean hasRevertOrder() {
        return command.hasRevertOrder();
    }

    /** Throws {@link ApiException} if there are {@code consequences} and the operator has not confirmed the command. */
    void requireConfirmation(String operation, List<String> consequences) {
        if (!consequences.isEmpty() && !command.getConfirmed()) {
            throw ApiException.unconfirmed(operation, consequences);
        }
    }

    public ControllerState.Builder getState() {
        return state;
    }

    /** See {@link AccessControl#findActorToken}. */
    Optional<TokenRecord> findActorToken() {
        return AccessControl.findActorToken(previousState, command);
    }

    Origin getOrigin() {
        return command.getOrigin();
    }

    /** Stores {@code rollout} at {@code rolloutIndex} with its next revision, and records the decision. */
    public void saveDecision(
            int rolloutIndex, RolloutRecord.Builder rollout, DecisionRecord.Kind kind, BitSet cohortIds) {
        rollout.setRevision(rollout.getRevision() + 1).setLastDecisionStamp(state.getStamp());
        RolloutRecord saved = state.getRollouts(rolloutIndex);
        BitSet canaries = Rollouts.getCanaryCohorts(rollout);
        if (Rollouts.isActive(saved) || !canaries.equals(Rollouts.getCanaryCohorts(saved))) {
            rollout.setCanaryRobotCount(Cohorts.countRobots(state.getInventory(), canaries));
        }
        state.setRollouts(rolloutIndex, rollout)
                .addDecisions(DecisionRecord.newBuilder()
                        .setStamp(state.getStamp())
                        .setOrigin(command.getOrigin())
                        .setKind(kind)
                        .setRolloutIndex(rolloutIndex)
                        .setRevision(rollout.getRevision())
                        .setStageIndex(rollout.getStageIndex())
                        .addAllCohortIds(Cohorts.toList(cohortIds))
                        .setReason(reason)
                        .addAllGateEvidence(evidence)
                        .addAllEvidence(command.getEvidenceList()));
    }

    /** Records a decision about a model that concerns no single rollout. */
    void saveModelDecision(DecisionRecord.Kind kind, String digest, BitSet cohortIds) {
        state.addDecisions(DecisionRecord.newBuilder()
                .setStamp(state.getStamp())
                .setOrigin(command.getOrigin())
                .setKind(kind)
                .setRolloutIndex(-1)
                .setModelDigest(digest)
                .addAllCohortIds(Cohorts.toList(cohortIds))
                .setReason(reason));
    }
}
