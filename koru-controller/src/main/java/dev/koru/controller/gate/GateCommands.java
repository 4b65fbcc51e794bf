package dev.koru.controller.gate;

import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.Evidence;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.RollBack;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.Commands;
import dev.koru.controller.state.Rollouts;
import dev.koru.protocol.wire.GateStep;

/** Creates the commands whose actor is the gate. */
final class GateCommands {
    private static final String UNDECIDED_REASON =
            "A probe ended without a verdict, so its cohorts stay on the old model.";

    private GateCommands() {}

    static Command.Builder createDecision(RolloutRecord rollout, String action, String reason) {
        return Commands.createCommand(Decision.GATE_ACTOR)
                .setOperation(Commands.createOperation(action, rollout.getName(), reason))
                .setReason(reason);
    }

    /** Returns the command of {@code step}. The audit log gets the start of a stage or swap, and the start and end of a probe. */
    static Command.Builder describeStep(ControllerState state, RolloutRecord rollout, GateStep step) {
        String stage = "Stage " + (rollout.getStageIndex() + 1);
        if (step.hasAdvance() && step.getAdvance().getStageIndex() == rollout.getStageIndex()) {
            return createDecision(
                    rollout,
                    "rollout.draw",
                    stage + " drew new canaries, because the others have left the rollout or do not work.");
        }
        if (step.hasAdvance() || step.getPromote()) {
            return createDecision(rollout, "rollout.advance", stage + " passed the gate.");
        }
        Command.Builder command = Commands.createCommand(Decision.GATE_ACTOR);
        if (step.getRollbacksList().stream().anyMatch(GateStep.Rollback::getUndecided)) {
            command.setOperation(Commands.createOperation("rollout.exclude", rollout.getName(), UNDECIDED_REASON));
        } else {
            step.getNoticesList().stream()
                    .filter(notice -> notice.getKind() != GateStep.Notice.Kind.KIND_ALARM)
                    .findFirst()
                    .ifPresent(notice -> command.setOperation(Commands.createOperation(
                            notice.getKind() == GateStep.Notice.Kind.KIND_SWAP_STARTED
                                    ? "rollout.swap"
                                    : "rollout.probe",
                            rollout.getName(),
                            describeNotice(state, notice))));
        }
        return command;
    }

    /** The message alone is the same for the probes of different metrics and scopes. */
    private static String describeNotice(ControllerState state, GateStep.Notice notice) {
        if (notice.getEvidence().equals(notice.getEvidence().getDefaultInstanceForType())) {
            return notice.getMessage();
        }
        Evidence test = new EvidenceDescriber(state.getInventory().getTable()).describeEvidence(notice.getEvidence());
        return "Metric %s in %s: %s".formatted(test.metric(), EvidenceText.describeScope(test), notice.getMessage());
    }

    /** Returns whether {@code step} gives the model to further cohorts, so that a pause which precedes it must prevent it. */
    static boolean widensExposure(RolloutRecord rollout, GateStep step) {
        return step.hasAdvance()
                || step.getPromote()
                || (rollout.getState() == RolloutRecord.State.RUNNING
                        && !Cohorts.subtract(
                                        Cohorts.toSet(step.getCandidateArmCohortIdsList()),
                                        Rollouts.getCanaryCohorts(rollout))
                                .isEmpty());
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
        return (rollback.getUndecided() ? UNDECIDED_REASON + " " : "")
                + EvidenceText.summarizeEvidence(
                        new EvidenceDescriber(state.getInventory().getTable())
                                .describeEvidence(rollback.getEvidence()));
    }
}
