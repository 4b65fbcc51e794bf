package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.Lineage;
import dev.koru.controller.proto.ModelRecord;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Limits the net number of robots to which the imports and baselines of operator tokens give a model without a rollout. It
 * is part of the state machine, so concurrent requests cannot exceed the limit together.
 */
final class ModelSpread {
    /** A model may grow by this share of the robots that have it from rollouts, admins or as new robots. */
    private static final int MAX_GROWTH_PERCENT = 10;

    private final ControllerState before;
    private final ControllerState.Builder state;
    private final String actor;
    private final boolean mayOverride;
    private final VerifiedRobots verifiedRobots;

    ModelSpread(Transaction transaction) {
        before = transaction.getPreviousState();
        state = transaction.getState();
        actor = transaction.getOrigin().getActor();
        mayOverride = mayOverride(transaction);
        verifiedRobots = new VerifiedRobots(before);
    }

    /** Counts the import that the transaction has applied. Throws {@link ApiException} if it exceeds a limit. */
    static void recordImport(Transaction transaction) {
        transaction.forEachComponent(scoped -> new ModelSpread(scoped).countMoves());
        int robotCount =
                transaction.getPreviousState().getInventory().getTable().getRobotCohortIdsCount();
        if (!mayOverride(transaction) && robotCount > 0) {
            VerifiedRobots.markUnverified(transaction.getState(), robotCount);
        }
    }

    private static boolean mayOverride(Transaction transaction) {
        ControllerState before = transaction.getPreviousState();
        return transaction
                .findActorToken()
                .map(token -> AccessControl.mayOverride(before, token))
                .orElse(true);
    }

    private void countMoves() {
        int[] sourceIds = Cohorts.getLastCohortIds(before.getInventory());
        Map<List<Integer>, Integer> countsByLineagePair = new HashMap<>();
        for (int robotId = 0; robotId < sourceIds.length; robotId++) {
            int cohortId = state.getInventory().getTable().getRobotCohortIds(robotId);
            if (cohortId != Cohorts.RETIRED
                    && cohortId != before.getInventory().getTable().getRobotCohortIds(robotId)
                    && sourceIds[robotId] != Cohorts.RETIRED
                    && verifiedRobots.containsRobot(robotId)) {
                countsByLineagePair.merge(
                        List.of(
                                before.getLineages().getCohortLineageIndexes(sourceIds[robotId]),
                                state.getLineages().getCohortLineageIndexes(cohortId)),
                        1,
                        Integer::sum);
            }
        }
        Map<String, Integer> changesByDigest = new TreeMap<>();
        countsByLineagePair.forEach((indexes, robotCount) -> {
            Set<String> gained = listHeldDigests(state.getLineages().getLineages(indexes.get(1)));
            // In a cohort without a model, a robot keeps the one that it has.
            if (!gained.isEmpty()) {
                gained.forEach(digest -> changesByDigest.merge(digest, robotCount, Integer::sum));
                listHeldDigests(before.getLineages().getLineages(indexes.get(0)))
                        .forEach(digest -> changesByDigest.merge(digest, -robotCount, Integer::sum));
            }
        });
        changesByDigest.forEach(this::addRobots);
    }

    /** Counts the baseline {@code digest} of {@code cohortIds}. Throws {@link ApiException} if it exceeds the limit. */
    void recordBaseline(String digest, BitSet cohortIds) {
        addRobots(digest, (int) BaselineExposure.findSwitchedRobots(before, digest, cohortIds::get).stream()
                .filter(verifiedRobots::containsRobot)
                .count());
    }

    /** Returns the known-good model and the baselines. No gate has tested those, and a rollback can return to them. */
    private static Set<String> listHeldDigests(Lineage lineage) {
        Lineage lastKnown = ClearedHistories.getLastKnownLineage(lineage);
        Set<String> digests = new TreeSet<>();
        Lineages.findKnownGood(lastKnown).ifPresent(promotion -> digests.add(promotion.getDigest()));
        lastKnown.getPromotionsList().stream()
                .filter(promotion -> promotion.getRolloutId() == 0)
                .forEach(promotion -> digests.add(promotion.getDigest()));
        return digests;
    }

    private void addRobots(String digest, int change) {
        BitSet holderIds = Lineages.findCohorts(
                before.getLineages(), lineage -> listHeldDigests(lineage).contains(digest));
        if (change == 0 || verifiedRobots.isMajority(holderIds)) {
            return;
        }
        int index = Models.getIndex(state, digest);
        ModelRecord model = state.getModels(index);
        int previousCount = model.getUngatedRobotCount();
        int count = previousCount + change;
        if (mayOverride) {
            // A token that may override, and spreads the model further, accepts the robots that have it.
            count = change > 0 ? 0 : previousCount;
        } else if (change > 0) {
            int limit = Math.max(
                    ImportImpact.getRoutineLimit(verifiedRobots.countFleet()),
                    (verifiedRobots.countRobots(holderIds) - previousCount) * MAX_GROWTH_PERCENT / 100);
            if (count > limit) {
                throw ApiException.forbidden(
                        ("the policy forbids this for token '%s': moving %d robots in all, of at most %d, to the model '%s' "
                                        + "needs a token in override_tokens, or a rollout. A baseline counts also as a fallback. See 'koru policy show'")
                                .formatted(
                                        actor, count, limit, model.getManifest().getName()));
            }
        }
        state.setModels(index, model.toBuilder().setUngatedRobotCount(count));
    }
}
