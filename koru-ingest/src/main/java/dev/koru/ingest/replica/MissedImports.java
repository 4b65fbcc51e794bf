package dev.koru.ingest.replica;

import dev.koru.cluster.ClusterView;
import dev.koru.ingest.proto.PartitionConfiguration;
import dev.koru.ingest.proto.PartitionInventory;
import dev.koru.protocol.Stamps;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.RecentMoves;
import dev.koru.protocol.wire.Stamp;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** The imports whose moves a partition has not applied. Each gets an entry of its own, because an entry has one time for all moves. */
final class MissedImports {
    private final ClusterView view;
    private final int partitionId;

    /** Also has the imports that concern only other partitions. */
    private final List<RecentMoves.Import> imports;

    MissedImports(ClusterView view, int partitionId, Stamp appliedStamp) {
        this.view = view;
        this.partitionId = partitionId;
        imports = view.recentMoves().getImportsList().stream()
                .filter(recent -> Stamps.isOlder(appliedStamp, recent.getStamp()))
                .toList();
    }

    /** Returns the imports that can have moved a robot of the partition, oldest first. */
    List<RecentMoves.Import> listOwnImports() {
        return imports.stream()
                .filter(recent -> recent.getRobotIdsCount() == 0
                        || Stream.concat(
                                        recent.getFormerCohortIdsList().stream(),
                                        recent.getRobotIdsList().stream().map(view.fleet()::getRobotCohortIds))
                                .anyMatch(this::isOwnCohort))
                .toList();
    }

    /** Returns {@code target}, which is the view's configuration, with the stamp and the robots' cohorts after {@code last}. */
    PartitionConfiguration undoLaterImports(PartitionConfiguration target, RecentMoves.Import last) {
        PartitionInventory.Builder inventory = target.getInventory().toBuilder();
        for (int importIndex = imports.size() - 1; importIndex > imports.indexOf(last); importIndex--) {
            RecentMoves.Import later = imports.get(importIndex);
            for (int moveIndex = 0; moveIndex < later.getRobotIdsCount(); moveIndex++) {
                int robotIndex =
                        Collections.binarySearch(target.getInventory().getRobotIdsList(), later.getRobotIds(moveIndex));
                int cohortId = later.getFormerCohortIds(moveIndex);
                if (robotIndex >= 0) {
                    inventory.setRobotCohortIds(robotIndex, isOwnCohort(cohortId) ? cohortId : -1);
                }
            }
        }
        return target.toBuilder()
                .setStamp(last.getStamp())
                .setInventory(inventory)
                .build();
    }

    private boolean isOwnCohort(int cohortId) {
        FleetTable fleet = view.fleet();
        return cohortId >= 0
                && fleet.getSites(fleet.getCohorts(cohortId).getSiteId()).getPartitionId() == partitionId;
    }
}
