package dev.koru.api.fleet;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an import would do.
 *
 * @param fleet the size of the fleet afterwards
 * @param addedRobotCount new robots, and those that return from retirement
 * @param movedRobotCount robots that change their cohort
 * @param retiredRobotCount robots that leave the inventory
 * @param newCohorts cohorts that get their first robots, by model
 * @param modelChanges robots whose model changes
 * @param needsConfirmation whether the import is refused without {@code confirm}
 */
public record ImportPreview(
        FleetSummary fleet,
        int addedRobotCount,
        int movedRobotCount,
        int retiredRobotCount,
        List<NewCohorts> newCohorts,
        List<ModelChange> modelChanges,
        boolean needsConfirmation) {
    /**
     * The cohorts that get their first robots and the same known-good model.
     *
     * @param model absent if the robots keep their installed model
     * @param exampleCohort name of one of them
     */
    public record NewCohorts(@Nullable String model, int cohortCount, int robotCount, String exampleCohort) {}
}
