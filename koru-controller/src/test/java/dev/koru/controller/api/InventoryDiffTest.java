package dev.koru.controller.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ErrorCode;
import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.InventoryRow;
import dev.koru.controller.proto.Inventory;
import dev.koru.controller.proto.InventoryFragment;
import dev.koru.controller.testing.ApiAssertions;
import dev.koru.controller.testing.Inventories;
import dev.koru.protocol.wire.FleetTable;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class InventoryDiffTest {
    @Test
    void balancesPartitionsByRobotCount() {
        int[] siteSizes = {20, 5, 5, 40, 50};
        List<InventoryRow> rows = new ArrayList<>();
        for (int site = 0; site < siteSizes.length; site++) {
            for (int robot = 0; robot < siteSizes[site]; robot++) {
                rows.add(new InventoryRow("robot-" + rows.size(), "site-" + site, "rev", "pick"));
            }
        }

        assertThat(computeFragments(rows).get(0).getChange().getAdditions().getSitesList())
                .extracting(site -> site.getName() + ":" + site.getPartitionId())
                .containsExactly("site-4:0", "site-3:1", "site-1:0", "site-0:1", "site-2:0");
    }

    @Test
    void givesASiteIdTheSamePartitionInEveryHistory() {
        List<InventoryRow> rows = new ArrayList<>(Inventories.createRows(4, 1));
        for (int importIndex = 0; importIndex < 2; importIndex++) {
            assertThat(computeFragments(rows).get(0).getChange().getAdditions().getSitesList())
                    .extracting(FleetTable.Site::getPartitionId)
                    .containsExactly(0, 1, 0, 1);
            rows.remove(0);
        }
    }

    @Test
    void refusesTooManyCohorts() {
        ApiAssertions.assertFails(
                ErrorCode.TOO_LARGE, "100004 cohorts", () -> computeFragments(Inventories.createRows(25_001, 1)));
    }

    @Test
    void refusesAnInventoryThatDoesNotFitTheHeap() {
        InventoryImport request = new InventoryImport(Inventories.createRows(100, 100), false);
        ApiAssertions.assertFails(
                ErrorCode.TOO_LARGE,
                "the leader has 150 MiB",
                () -> InventoryDiff.computeFragments(Inventory.getDefaultInstance(), 2, request, 1, 150L << 20));
    }

    private static List<InventoryFragment> computeFragments(List<InventoryRow> rows) {
        return InventoryDiff.computeFragments(
                Inventory.getDefaultInstance(), 2, new InventoryImport(rows, false), 1, Long.MAX_VALUE);
    }
}
