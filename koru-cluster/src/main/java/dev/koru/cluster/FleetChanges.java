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
        for (int siteId = 0; siteId < change.getSitePartitionIdsCount(); siteId++) {
            table.getSitesBuilder(siteId).setPartitionId(change.getSitePartitionIds(siteId));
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
        if (!later.getSitesList().subList(0, earlier.getSitesCount()).equals(earlier.getSitesList())) {
            later.getSitesList().forEach(site -> change.addSitePartitionIds(site.getPartitionId()));
        }
        return change.build();
    }

    private static <T> List<T> skipElements(List<T> elements, int count) {
        return elements.subList(count, elements.size());
    }
}
