package dev.koru.controller.policy;

import dev.koru.api.ApiException;
import dev.koru.api.fleet.Selector;
import dev.koru.controller.proto.ChangeAccess;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.TokenRecord;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.Lineages;
import dev.koru.controller.state.Models;
import dev.koru.controller.state.Rollouts;
import dev.koru.controller.state.StoredDocuments;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.Optional;
import java.util.stream.IntStream;

/** Limits a token with a selector to commands that affect only the selected cohorts. */
final class TokenScope {
    private TokenScope() {}

    static void checkCommand(ControllerState state, TokenRecord token, Command command) {
        if (!token.hasSelector()
                // Labels can change after the start.
                || (command.hasRollBack()
                        && Policies.hasStarted(
                                state, token, command.getRollBack().getRollout()))) {
            return;
        }
        checkCohorts(
                state,
                token,
                findAffectedCohorts(state, command)
                        .orElseThrow(() -> createRefusal(token, "but this request applies to the whole fleet")),
                command.hasRollBack() ? ". Select its own cohorts, for example with --site" : "");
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

    private static ApiException createRefusal(TokenRecord token, String cause) {
        return ApiException.forbidden("token '" + token.getName() + "' is limited by a selector, " + cause);
    }

    /** Returns empty for a command that is not confined to cohorts. */
    private static Optional<BitSet> findAffectedCohorts(ControllerState state, Command command) {
        return switch (command.getBodyCase()) {
            case ANNOUNCE_MODEL, LABEL_MODEL -> Optional.of(new BitSet());
            case REGISTER_MODEL ->
                command.getRegisterModel().getBaseline() ? Optional.empty() : Optional.of(new BitSet());
            case SET_BASELINE ->
                Optional.of(Cohorts.toSet(command.getSetBaseline().getCohortIdsList()));
            case RECALL_MODEL -> Optional.of(findCohortsOfModel(state, command.getRecallModel()));
            case START_ROLLOUT ->
                Optional.of(Rollouts.getTargetCohorts(command.getStartRollout().getRollout()));
            case CHANGE_ROLLOUT ->
                Optional.of(getTargets(state, command.getChangeRollout().getRollout()));
            case STEP_ROLLOUT ->
                Optional.of(getTargets(
                        state,
                        HexFormat.of().toHexDigits(command.getStepRollout().getRolloutId())));
            case ROLL_BACK ->
                Optional.of(
                        command.getRollBack().getCohortIdsCount() == 0
                                ? getTargets(state, command.getRollBack().getRollout())
                                : Cohorts.toSet(command.getRollBack().getCohortIdsList().stream()
                                        .filter(cohortId -> cohortId >= 0
                                                && cohortId
                                                        < state.getInventory()
                                                                .getTable()
                                                                .getCohortsCount())
                                        .toList()));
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

    private static BitSet getTargets(ControllerState state, String rolloutNameOrId) {
        return Rollouts.getTargetCohorts(Rollouts.getRollout(state, rolloutNameOrId));
    }

    private static BitSet findCohortsOfModel(ControllerState state, String nameOrDigest) {
        String digest = Models.getModel(state, nameOrDigest).getManifest().getDigest();
        BitSet cohortIds = Lineages.findCohorts(
                state.getLineages(),
                lineage -> Lineages.isKnownGood(lineage, digest)
                        || Lineages.listFallbacks(lineage).contains(digest));
        Rollouts.listActive(state).stream()
                .filter(rollout -> rollout.getModel().getDigest().equals(digest))
                .forEach(rollout -> cohortIds.or(Rollouts.getTargetCohorts(rollout)));
        return cohortIds;
    }
}
