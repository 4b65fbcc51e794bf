package dev.koru.controller.state;

import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.Departures;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.protocol.Stamps;
import dev.koru.protocol.wire.Stamp;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Finds the models to which an import moves more than a routine number of robots, which no gate has tested on them. */
public final class ImportExposure {
    private final ControllerState before;
    private final ControllerState after;
    private final int routineLimit;
    private final int stageLimit;
    private final Map<String, Integer> switchCountsByModel = new TreeMap<>();

    public ImportExposure(ControllerState before, ControllerState after) {
        this.before = before;
        this.after = after;
        ImportImpact impact = new ImportImpact(before, after);
        routineLimit = ImportImpact.getRoutineLimit(before.getInventory());
        stageLimit = ImportImpact.getRoutineLimit(new VerifiedRobots(before).countFleet());
        impact.listChanges().stream()
                .filter(change -> change.toModel() != null)
                .forEach(change -> switchCountsByModel.merge(
                        Objects.requireNonNull(change.toModel()), change.robotCount(), Integer::sum));
    }

    /** Returns the names of the models that get many robots, except the known-good model of most of the fleet. */
    public List<String> listSpreadModels() {
        int fleetRobotCount = Math.max(
                Cohorts.summarizeFleet(before.getInventory()).robotCount(),
                Cohorts.summarizeFleet(after.getInventory()).robotCount());
        return switchCountsByModel.entrySet().stream()
                .filter(entry -> entry.getValue() > routineLimit)
                .map(Map.Entry::getKey)
                .filter(modelName -> !isMajorityModel(
                        ComponentStates.selectByModel(before, modelName),
                        Models.getModel(before, modelName).getManifest().getDigest(),
                        fleetRobotCount))
                .toList();
    }

    /** Returns the names of the active rollouts whose canaries grow, and have gained many robots in their current stage. */
    public List<String> listWidenedRollouts() {
        return Rollouts.listActive(after).stream()
                .filter(rollout -> {
                    int arrivalCount = countArrivals(after, rollout);
                    return arrivalCount > stageLimit && arrivalCount > countArrivals(before, rollout);
                })
                .map(RolloutRecord::getName)
                .toList();
    }

    /** Returns whether {@code digest} is the known-good model of over half of {@code fleetRobotCount} robots. */
    static boolean isMajorityModel(ControllerState state, String digest, int fleetRobotCount) {
        BitSet cohortIds = Lineages.findCohorts(state.getLineages(), lineage -> Lineages.isKnownGood(lineage, digest));
        return 2L * Cohorts.countRobots(state.getInventory(), cohortIds) > fleetRobotCount;
    }

    /** Counts the robots in the cohorts of {@code rollout} that were elsewhere when its current stage began. */
    private static int countArrivals(ControllerState state, RolloutRecord rollout) {
        BitSet cohortIds = Cohorts.unite(Rollouts.getCanaryCohorts(rollout), Rollouts.getCohortsWithArms(rollout));
        Stamp stageStamp = getStageStamp(state, rollout);
        BitSet movedRobotIds = new BitSet();
        int arrivalCount = 0;
        for (Departures departures : state.getInventory().getDeparturesList()) {
            if (Stamps.isOlder(departures.getStamp(), stageStamp)) {
                continue;
            }
            for (int index = 0; index < departures.getRobotIdsCount(); index++) {
                int robotId = departures.getRobotIds(index);
                int cohortId = state.getInventory().getTable().getRobotCohortIds(robotId);
                if (!movedRobotIds.get(robotId)
                        && !cohortIds.get(departures.getCohortIds(index))
                        && cohortId != Cohorts.RETIRED
                        && cohortIds.get(cohortId)) {
                    arrivalCount++;
                }
                movedRobotIds.set(robotId);
            }
        }
        return arrivalCount;
    }

    private static Stamp getStageStamp(ControllerState state, RolloutRecord rollout) {
        int rolloutIndex = Rollouts.getIndex(state, Rollouts.formatId(rollout));
        return state.getDecisionsList().stream()
                .filter(decision -> decision.getRolloutIndex() == rolloutIndex
                        && (decision.getKind() == DecisionRecord.Kind.START
                                || decision.getKind() == DecisionRecord.Kind.ADVANCE))
                .reduce((earlier, later) -> later)
                .orElseThrow()
                .getStamp();
    }
}
