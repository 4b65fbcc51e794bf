package dev.koru.controller.state;

import dev.koru.controller.migration.ControllerFeature;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.Departures;
import dev.koru.controller.proto.Lineage;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** An import into cohorts without a known-good model, followed by their baseline, switches robots as one import could. */
public final class BaselineExposure {
    private BaselineExposure() {}

    /**
     * Returns the number of robots that the baseline would switch from the models of their former cohorts, or 0 if an import
     * could switch that many to {@code digest} without an override.
     */
    public static int countExposedRobots(ControllerState state, String digest, IntPredicate isSelected) {
        int robotCount = findSwitchedRobots(state, digest, isSelected).cardinality();
        int fleetRobotCount = Cohorts.summarizeFleet(state.getInventory()).robotCount();
        return robotCount <= ImportImpact.getRoutineLimit(state.getInventory())
                        || ImportExposure.isMajorityModel(state, digest, fleetRobotCount)
                ? 0
                : robotCount;
    }

    /** Returns whether a revocation may have taken the cohort's last model. */
    public static boolean hasLostLastModel(Lineage lineage) {
        return ClearedHistories.getLastKnownLineage(lineage).getPromotionsCount() == 0
                && lineage.getRevokedDigestsCount() > 0
                && !lineage.getNeverAssigned();
    }

    /** Returns whether a baseline of {@code digest} would add a model to a history that a restore has cleared. */
    public static boolean extendsClearedHistory(Lineage lineage, String digest) {
        return lineage.getClearedPromotionsCount() > 0
                && !hasPromotion(lineage, digest)
                && !lineage.getRevokedDigestsList().contains(digest);
    }

    /** Returns the ids of the robots that the baseline would switch from the models of their former cohorts. */
    static BitSet findSwitchedRobots(ControllerState state, String digest, IntPredicate isSelected) {
        int[] cohortIds = Cohorts.getLastCohortIds(state.getInventory());
        BitSet acceptingIds = Lineages.findCohorts(state.getLineages(), lineage -> lineage.getPromotionsCount() == 0);
        BitSet holderIds = Lineages.findCohorts(state.getLineages(), lineage -> hasPromotion(lineage, digest));
        BitSet managedIds = Lineages.findCohorts(
                state.getLineages(),
                lineage -> lineage.getPromotionsCount() + lineage.getRevokedDigestsCount() > 0
                        || (lineage.getClearedPromotionsCount() > 0
                                && ControllerFeature.INHERITED_CLEARED_HISTORIES.isSupportedBy(state)));
        BitSet switchedRobotIds = new BitSet();
        for (Departures departures : state.getInventory().getDeparturesList()) {
            for (int index = 0; index < departures.getRobotIdsCount(); index++) {
                int formerCohortId = departures.getCohortIds(index);
                if (managedIds.get(formerCohortId)) {
                    switchedRobotIds.set(departures.getRobotIds(index), !holderIds.get(formerCohortId));
                }
            }
        }
        return Cohorts.toSet(switchedRobotIds.stream().filter(robotId -> {
            int cohortId = cohortIds[robotId];
            return cohortId != Cohorts.RETIRED
                    && isSelected.test(cohortId)
                    && acceptingIds.get(cohortId)
                    && !holderIds.get(cohortId);
        }));
    }

    private static boolean hasPromotion(Lineage lineage, String digest) {
        return Stream.concat(lineage.getPromotionsList().stream(), lineage.getClearedPromotionsList().stream())
                .anyMatch(promotion -> promotion.getDigest().equals(digest));
    }
}
