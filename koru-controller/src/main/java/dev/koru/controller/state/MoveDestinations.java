package dev.koru.controller.state;

import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.Departures;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.protocol.Stamps;
import dev.koru.protocol.wire.Stamp;
import java.util.BitSet;
import java.util.List;

/** Finds where robots went that left a rollout. They keep its model until they learn of their move and reach a safe point. */
public final class MoveDestinations {
    private MoveDestinations() {}

    /** Returns the cohorts of such robots since the start of {@code rollout}, except those that any decision gave its model. */
    public static BitSet findCohorts(ControllerState state, RolloutRecord rollout) {
        BitSet cohortIds = new BitSet();
        List<Departures> imports = listDepartures(state, rollout);
        if (imports.isEmpty()) {
            return cohortIds;
        }
        BitSet targetIds = Rollouts.getTargetCohorts(rollout);
        BitSet robotIds = new BitSet();
        for (Departures departures : imports) {
            for (int index = 0; index < departures.getRobotIdsCount(); index++) {
                if (targetIds.get(departures.getCohortIds(index)) || robotIds.get(departures.getRobotIds(index))) {
                    robotIds.set(departures.getRobotIds(index));
                    cohortIds.set(departures.getCohortIds(index));
                }
            }
        }
        robotIds.stream()
                .map(state.getInventory().getTable()::getRobotCohortIds)
                .filter(cohortId -> cohortId != Cohorts.RETIRED)
                .forEach(cohortIds::set);
        cohortIds.andNot(targetIds);
        return cohortIds.isEmpty()
                ? cohortIds
                : Cohorts.subtract(
                        cohortIds, findHolders(state, rollout.getModel().getDigest()));
    }

    /** Returns the moves and retirements since the start of {@code rollout}, oldest first. */
    public static List<Departures> listDepartures(ControllerState state, RolloutRecord rollout) {
        List<Departures> imports = state.getInventory().getDeparturesList();
        if (imports.isEmpty()) {
            return imports;
        }
        Stamp startStamp = state.getDecisionsList().stream()
                .filter(decision -> Rollouts.hasRollout(decision)
                        && state.getRollouts(decision.getRolloutIndex()).getId() == rollout.getId())
                .findFirst()
                .map(DecisionRecord::getStamp)
                .orElse(state.getStamp());
        return imports.stream()
                .filter(departures -> !Stamps.isOlder(departures.getStamp(), startStamp))
                .toList();
    }

    private static BitSet findHolders(ControllerState state, String digest) {
        BitSet cohortIds = Lineages.findCohorts(
                state.getLineages(),
                lineage -> lineage.getRevokedDigestsList().contains(digest)
                        || lineage.getPromotionsList().stream()
                                .anyMatch(promotion -> promotion.getDigest().equals(digest)));
        state.getRolloutsList().stream()
                .filter(other -> other.getModel().getDigest().equals(digest))
                .forEach(other -> cohortIds.or(Rollouts.getTargetCohorts(other)));
        return cohortIds;
    }
}
