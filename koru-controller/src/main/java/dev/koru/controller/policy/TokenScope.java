package dev.koru.controller.policy;

import dev.koru.api.ApiException;
import dev.koru.api.fleet.Selector;
import dev.koru.controller.proto.ChangeAccess;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.Lineage;
import dev.koru.controller.proto.LineageTable;
import dev.koru.controller.proto.PinRecord;
import dev.koru.controller.proto.RollBack;
import dev.koru.controller.proto.TokenRecord;
import dev.koru.controller.state.AuditLog;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.Commands;
import dev.koru.controller.state.Lineages;
import dev.koru.controller.state.Models;
import dev.koru.controller.state.RollbackScope;
import dev.koru.controller.state.RolloutQueue;
import dev.koru.controller.state.Rollouts;
import dev.koru.controller.state.StoredDocuments;
import dev.koru.controller.state.WatchCopies;
import dev.koru.protocol.wire.ModelManifest;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Limits a token with a selector to commands that affect only the selected cohorts. */
final class TokenScope {
    private static final String ROLLBACK_ADVICE = ". Select its own cohorts, for example with --site";

    private TokenScope() {}

    static void checkCommand(ControllerState state, TokenRecord token, Command command) {
        if (!token.hasSelector()) {
            return;
        }
        if (command.hasRollBack()) {
            checkRollback(state, token, command);
        } else if (command.hasRecallModel()) {
            checkRecall(state, token, command);
        } else {
            checkCohorts(
                    state,
                    token,
                    findNamedCohorts(state, command)
                            .orElseThrow(() -> createRefusal(token, "but this request applies to the whole fleet")),
                    "");
        }
    }

    static void checkCohorts(ControllerState state, TokenRecord token, BitSet cohortIds, String advice) {
        if (!token.hasSelector()) {
            return;
        }
        Selector selector = StoredDocuments.readDocument(token.getSelector(), Selector.class);
        BitSet outside = Cohorts.subtract(cohortIds, Cohorts.matchCohorts(state.getInventory(), selector));
        if (!outside.isEmpty()) {
            throw createRefusal(token, "which excludes " + Cohorts.describeSet(state.getInventory(), outside) + advice);
        }
    }

    private static void checkRollback(ControllerState state, TokenRecord token, Command command) {
        RollBack rollback = RollbackScope.resolveCohorts(state, command.getRollBack());
        BitSet targets = WatchCopies.findOriginalTargets(state, Rollouts.getRollout(state, rollback.getRollout()));
        BitSet named = rollback.getCohortIdsCount() == 0
                ? targets
                : Cohorts.toSet(rollback.getCohortIdsList().stream()
                        .filter(cohortId -> cohortId >= 0
                                && cohortId < state.getInventory().getTable().getCohortsCount())
                        .toList());
        // Labels can change after the start, so the token that started a rollout keeps its targets.
        BitSet exempt = Policies.hasStarted(state, token, rollback.getRollout()) ? targets : new BitSet();
        checkCohorts(state, token, Cohorts.subtract(named, exempt), ROLLBACK_ADVICE);
        // The rollback of the last canary ends the rollout for its other targets, which must not prevent it.
        checkCohorts(
                state,
                token,
                Cohorts.subtract(findChangedCohorts(state, command, lineage -> lineage), targets),
                ROLLBACK_ADVICE);
    }

    /** A recall revokes the model in every cohort for good, so the model must belong to the selection and to nothing else. */
    private static void checkRecall(ControllerState state, TokenRecord token, Command command) {
        ModelManifest model = Models.getModel(state, command.getRecallModel()).getManifest();
        BitSet holders = findChangedCohorts(
                state, command, lineage -> List.of(lineage.getPromotionsList(), lineage.getClearedPromotionsList()));
        state.getRolloutsList().stream()
                .filter(rollout -> rollout.getModel().getDigest().equals(model.getDigest()))
                .forEach(rollout -> holders.or(Rollouts.getTargetCohorts(rollout)));
        if (holders.isEmpty()) {
            throw createRefusal(
                    token,
                    "but no cohort has model '" + model.getName() + "', so its recall applies to the whole fleet");
        }
        checkCohorts(state, token, holders, "");
        checkCohorts(
                state,
                token,
                Cohorts.intersect(
                        Cohorts.findOccupied(state.getInventory()),
                        Lineages.findCohorts(state.getLineages(), lineage -> lineage.getPromotionsCount() == 0)),
                ". They have no known-good model, so they may run this one as their installed model");
    }

    /** Applies {@code command} on trial, and returns the cohorts in which {@code property} of the lineage changes. */
    private static BitSet findChangedCohorts(
            ControllerState state, Command command, Function<Lineage, Object> property) {
        LineageTable before = state.getLineages();
        LineageTable after = Commands.applyCommand(
                        state, command.toBuilder().setConfirmed(true).build())
                .getLineages();
        return Cohorts.toSet(IntStream.range(0, before.getCohortLineageIndexesCount())
                .filter(cohortId -> !property.apply(Lineages.getLineage(before, cohortId))
                        .equals(property.apply(Lineages.getLineage(after, cohortId)))));
    }

    private static ApiException createRefusal(TokenRecord token, String cause) {
        return ApiException.forbidden("token '" + token.getName() + "' is limited by a selector, " + cause);
    }

    /** Returns empty for a command that is not confined to cohorts. */
    private static Optional<BitSet> findNamedCohorts(ControllerState state, Command command) {
        return switch (command.getBodyCase()) {
            case ANNOUNCE_MODEL, LABEL_MODEL -> Optional.of(new BitSet());
            // A posting has checked its cohorts before it saves its audit record.
            case BODY_NOT_SET ->
                Optional.of(new BitSet())
                        .filter(none -> command.getOperation().getAction().equals(AuditLog.POST_INCIDENTS_ACTION));
            case REGISTER_MODEL ->
                command.getRegisterModel().getBaseline() ? Optional.empty() : Optional.of(new BitSet());
            case CHANGE_PREFETCHES ->
                Optional.of(Cohorts.unite(
                        Cohorts.toSet(command.getChangePrefetches().getAdded().getCohortIdsList()),
                        Cohorts.toSet(
                                command.getChangePrefetches().getCancelled().getCohortIdsList())));
            case RELEASE_HOLDS ->
                Optional.of(Cohorts.toSet(command.getReleaseHolds().getCohortIdsList()));
            case CHANGE_PINS ->
                Optional.of(Cohorts.toSet((command.getChangePins().hasAdded()
                                ? List.of(command.getChangePins().getAdded())
                                : command.getChangePins().getRemovedList())
                        .stream().mapToInt(PinRecord::getCohortId)));
            case CHANGE_QUEUE -> Optional.of(findQueuedCohorts(state, command));
            case SET_BASELINE ->
                Optional.of(Cohorts.toSet(command.getSetBaseline().getCohortIdsList()));
            case START_ROLLOUT ->
                Optional.of(Cohorts.unite(
                        Rollouts.getTargetCohorts(command.getStartRollout().getRollout()),
                        findQueuedCohorts(state, command)));
            case CHANGE_ROLLOUT ->
                Optional.of(getTargets(state, command.getChangeRollout().getRollout()));
            case STEP_ROLLOUT ->
                Optional.of(getTargets(
                        state,
                        HexFormat.of().toHexDigits(command.getStepRollout().getRolloutId())));
            case CHANGE_ACCESS ->
                Optional.of(command.getChangeAccess())
                        .filter(ChangeAccess::hasEnroll)
                        .map(change -> Cohorts.toSet(IntStream.of(state.getInventory()
                                        .getTable()
                                        .getRobotCohortIds(change.getEnroll().getRobotId()))
                                .filter(cohortId -> cohortId != Cohorts.RETIRED)));
            default -> Optional.empty();
        };
    }

    private static BitSet findQueuedCohorts(ControllerState state, Command command) {
        return Cohorts.toSet(RolloutQueue.listAffectedEntries(state, command).stream()
                .flatMap(entry -> entry.getTargetCohortIdsList().stream())
                .toList());
    }

    private static BitSet getTargets(ControllerState state, String rolloutNameOrId) {
        return Rollouts.getTargetCohorts(Rollouts.getRollout(state, rolloutNameOrId));
    }
}
