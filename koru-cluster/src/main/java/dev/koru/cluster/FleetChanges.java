package dev.koru.cluster;

import dev.koru.protocol.wire.FleetChange;
import dev.koru.protocol.wire.FleetTable;
import java.util.List;

/** Differences between inventories of one generation, in which sites, cohorts and robot names are only appended. */
public final class FleetChanges {
    private FleetChanges() {}

    public static FleetTable.Builder applyChange(FleetTable.Builder table, FleetChange change) {
        table.mergeFrom(change.getAdditions());
        for (int index = 0; index < change.getMovedRobotIdsCount(); index++) {
            table.setRobotCohortIds(change.getMovedRobotIds(index), change.getMovedCohortIds(index));
        }
        return table;
    }

    static FleetChange computeChange(FleetTable earlier, FleetTable later) {
        FleetChange.Builder change = FleetChange.newBuilder()
                .setAdditions(FleetTable.newBuilder()
                        .addAllSites(skipElements(later.getSitesList(), earlier.getSitesCount()))
                        .addAllCohorts(skipElements(later.getCohortsList(), earlier.getCohortsCount()))
                        .addAllRobotNames(skipElements(later.getRobotNamesList(), earlier.getRobotNamesCount()))
                        .addAllRobotCohortIds(
                                skipElements(later.getRobotCohortIdsList(), earlier.getRobotNamesCount())));
        for (int robotId = 0; robotId < earlier.getRobotCohortIdsCount(); robotId++) {
            if (later.getRobotCohortIds(robotId) != earlier.getRobotCohortIds(robotId)) {
                change.addMovedRobotIds(robotId).addMovedCohortIds(later.getRobotCohortIds(robotId));
            }
        }
        return change.build();
    }

    private static <T> List<T> skipElements(List<T> elements, int count) {
        return elements.subList(count, elements.size());
    }
}
