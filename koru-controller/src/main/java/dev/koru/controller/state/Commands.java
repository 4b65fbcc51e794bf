package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.consensus.UnreadableDataException;
import dev.koru.controller.migration.ControllerFeature;
import dev.koru.controller.migration.FirstLevelRules;
import dev.koru.controller.migration.Upgrades;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.Operation;
import dev.koru.controller.proto.Origin;
import dev.koru.protocol.FeatureLevels;

/** Creates and applies commands. Application is a pure function of the state and the command. */
public final class Commands {
    /** The actor of commands that neither a token nor the gate requested. */
    public static final String SYSTEM_ACTOR = "system";

    private Commands() {}

    /** Creates a command without an idempotency key. The leader sets its time when it appends it. */
    public static Command.Builder createCommand(String actor) {
        return createCommand(Origin.newBuilder().setActor(actor));
    }

    public static Command.Builder createCommand(Origin.Builder origin) {
        return Command.newBuilder().setFeatureLevel(FeatureLevels.MIN_WRITTEN).setOrigin(origin);
    }

    /** Creates the command that raises the committed feature level. Propose it once every node supports {@code level}. */
    public static Command createUpgrade(int level) {
        return createCommand(SYSTEM_ACTOR)
                .setFeatureLevel(level)
                .setOperation(createOperation("cluster.upgrade", "feature level " + level, ""))
                .build();
    }

    public static Operation createOperation(String action, String target, String detail) {
        return Operation.newBuilder()
                .setAction(action)
                .setTarget(target)
                .setDetail(detail)
                .build();
    }

    /**
     * Returns the state after {@code received}, with the same selected component. The stamp of {@code state} must be that of the command's entry.
     *
     * @throws ApiException if the command is invalid in this state
     * @throws UnreadableDataException if a later version of Koru wrote the command
     */
    public static ControllerState applyCommand(ControllerState state, Command received) {
        ReadableData.checkMessage(received, received.getFeatureLevel());
        Command command = OrderControl.removeConflictingKey(state, received);
        if (OrderControl.isRepeatedOrder(state, command) || AuditLog.containsRequest(state, command)) {
            return state;
        }
        ControllerState after = ComponentStates.selectComponent(
                applyToComponent(ComponentStates.selectByCommand(state, command), command),
                state.getSelectedComponent());
        return command.hasDeleteModel() ? ComponentStates.removeUnusedComponents(after) : after;
    }

    private static ControllerState applyToComponent(ControllerState state, Command command) {
        Transaction transaction = new Transaction(Upgrades.raiseLevel(state, command.getFeatureLevel()), command);
        TrustControl.checkOrderSigner(command);
        if (!OrderControl.isReturnedOrder(state, command)) {
            AccessControl.checkActor(transaction);
        }
        if (command.getFeatureLevel() > FeatureLevels.FIRST || !FirstLevelRules.tryApply(transaction, command)) {
            applyBody(transaction, command);
        }
        if (command.getFeatureLevel() == FeatureLevels.FIRST) {
            FirstLevelRules.clearLaterFields(transaction.getState());
        }
        if (transaction.supports(ControllerFeature.LOST_PROMOTIONS) && command.hasSetBaseline()) {
            LostPromotions.resumeWatch(transaction, command.getSetBaseline().getDigest());
        } else if (transaction.supports(ControllerFeature.LOST_PROMOTIONS)
                && command.getRegisterModel().getBaseline()) {
            LostPromotions.resumeWatch(
                    transaction, command.getRegisterModel().getManifest().getDigest());
        }
        if (transaction.supports(ControllerFeature.SIGNING_KEY_REVOCATION)) {
            SigningKeys.pauseRollouts(transaction);
        }
        transaction.forEachComponent(scoped -> RevokedFallbacks.removeFromState(state.getSettings(), scoped));
        RequirementControl.rollBackDependents(transaction);
        AuditLog.appendRecord(transaction.getState(), command);
        return Pins.removeInvalidPins(
                state,
                HoldControl.removeObsoleteHolds(state, transaction.getState().build()));
    }

    private static void applyBody(Transaction transaction, Command command) {
        LostCohorts.deferRevocation(transaction.getState(), command.getRevertOrder());
        if (OrderControl.trySaveByDigest(transaction, command)) {
            return;
        }
        switch (command.getBodyCase()) {
            case STAGE_FRAGMENT -> InventoryControl.stageFragment(transaction, command.getStageFragment());
            case COMMIT_IMPORT -> InventoryControl.commitImport(transaction, command.getCommitImport());
            case ANNOUNCE_MODEL -> ModelControl.announceModel(transaction, command.getAnnounceModel());
            case WITHDRAW_MODEL -> ModelControl.removeAnnouncement(transaction.getState(), command.getWithdrawModel());
            case CHANGE_PREFETCHES -> Prefetches.changePrefetches(transaction, command.getChangePrefetches());
            case REGISTER_MODEL -> ModelControl.registerModel(transaction, command.getRegisterModel());
            case SET_BASELINE -> ModelControl.setBaseline(transaction, command.getSetBaseline());
            case RECALL_MODEL -> ModelControl.recallModel(transaction, command.getRecallModel());
            case LABEL_MODEL -> ModelControl.labelModel(transaction, command.getLabelModel());
            case DELETE_MODEL -> ModelControl.deleteModel(transaction, command.getDeleteModel());
            case START_ROLLOUT -> RolloutControl.startRollout(transaction, command.getStartRollout());
            case CHANGE_ROLLOUT -> RolloutControl.changeRollout(transaction, command.getChangeRollout());
            case STEP_ROLLOUT -> GateStepControl.stepRollout(transaction, command.getStepRollout());
            case SAVE_ROBOT_RANKINGS -> RolloutControl.saveRankings(transaction, command.getSaveRobotRankings());
            case ROLL_BACK ->
                OrderControl.resolveRollback(transaction.getPreviousState(), command)
                        .flatMap(rollback -> ReportedPromotions.omitRetriedCohorts(
                                transaction.getPreviousState(), rollback, command.getRevertOrder()))
                        .ifPresent(rollback -> RollbackControl.rollBack(transaction, rollback));
            case CREATE_TOKEN -> AccessControl.createToken(transaction, command.getCreateToken());
            case REVOKE_TOKEN -> AccessControl.revokeToken(transaction, command.getRevokeToken());
            case REVOKE_ROBOT -> AccessControl.revokeRobot(transaction, command.getRevokeRobot());
            case CHANGE_ACCESS -> AccessControl.changeAccess(transaction, command.getChangeAccess());
            case CREATE_WEBHOOK -> WebhookControl.createWebhook(transaction, command.getCreateWebhook());
            case DELETE_WEBHOOK -> WebhookControl.deleteWebhook(transaction, command.getDeleteWebhook());
            case SAVE_WEBHOOK_CURSOR -> WebhookControl.saveCursor(transaction, command.getSaveWebhookCursor());
            case DEFINE_METRIC -> MetricControl.defineMetric(transaction, command.getDefineMetric());
            case DELETE_METRIC -> MetricControl.deleteMetric(transaction, command.getDeleteMetric());
            case PREPARE_SPLIT -> SplitControl.prepareSplit(transaction, command.getPrepareSplit());
            case COMMIT_SPLIT -> SplitControl.commitSplit(transaction, command.getCommitSplit());
            case CHANGE_NODES -> ClusterControl.changeNodes(transaction, command.getChangeNodes());
            case SET_REGIONS ->
                PlacementControl.setRegions(transaction, command.getSetRegions().getRegionsByNodeMap());
            case MOVE_REPLICA -> PlacementControl.moveReplica(transaction, command.getMoveReplica());
            case READMIT_NODE -> PlacementControl.readmitNode(transaction, command.getReadmitNode());
            case CHANGE_SETTINGS -> ClusterControl.changeSettings(transaction, command.getChangeSettings());
            case LOWER_GRANT_BOUND -> ClusterControl.lowerGrantBound(transaction, command.getLowerGrantBound());
            case RECOVER_REVOCATIONS ->
                RecoveryControl.recoverRevocations(transaction, command.getRecoverRevocations());
            case RECORD_PARTITION_RECOVERY ->
                PartitionRecoveries.recordRecovery(transaction, command.getRecordPartitionRecovery());
            case RECORD_PROMOTIONS ->
                transaction.forEachComponent(
                        scoped -> ReportedPromotions.recordReports(scoped.getState(), command.getRecordPromotions()));
            case RECORD_HOLDS -> HoldRecorder.recordHolds(transaction, command.getRecordHolds());
            case RELEASE_HOLDS -> HoldControl.releaseForOperator(transaction, command.getReleaseHolds());
            case CHANGE_QUEUE -> RolloutQueue.changeQueue(transaction, command.getChangeQueue());
            case CHANGE_PINS -> Pins.changePins(transaction, command.getChangePins());
            case BODY_NOT_SET -> {}
        }
    }
}
