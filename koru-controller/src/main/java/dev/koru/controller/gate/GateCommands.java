package dev.koru.controller.gate;

import dev.koru.api.rollout.Decision;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.RollBack;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.state.Commands;
import dev.koru.controller.state.Rollouts;
import dev.koru.protocol.wire.GateStep;

/** Creates the commands whose actor is the gate. */
final class GateCommands {
    private GateCommands() {}

    static Command.Builder createDecision(RolloutRecord rollout, String action, String reason) {
        return Commands.createCommand(Decision.GATE_ACTOR)
                .setOperation(Commands.createOperation(action, rollout.getName(), reason))
                .setReason(reason);
    }

    static Command createRollback(ControllerState state, RolloutRecord rollout, GateStep.Rollback rollback) {
        return createDecision(rollout, "rollout.rollback", describeRollback(state, rollback))
                .addGateEvidence(rollback.getEvidence())
                .setRollBack(RollBack.newBuilder()
                        .setRollout(Rollouts.formatId(rollout))
                        .addAllCohortIds(rollback.getCohortIdsList()))
                .build();
    }

    static String describeRollback(ControllerState state, GateStep.Rollback rollback) {
        return (rollback.getUndecided()
                        ? "A probe ended without a verdict, so its cohorts stay on the old model. "
                        : "")
                + EvidenceText.summarizeEvidence(
                        new EvidenceDescriber(state.getInventory().getTable())
                                .describeEvidence(rollback.getEvidence()));
    }
}
