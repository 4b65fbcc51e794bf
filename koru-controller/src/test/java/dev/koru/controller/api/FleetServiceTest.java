package dev.koru.controller.api;

import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ErrorCode;
import dev.koru.api.fleet.FleetSummary;
import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.InventoryRow;
import dev.koru.api.fleet.Robot;
import dev.koru.api.fleet.RobotQuery;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.state.StateCodec;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.controller.testing.Inventories;
import dev.koru.testkit.SimulatedDisk;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FleetServiceTest {
    private final ControllerCluster cluster = new ControllerCluster();

    @Test
    void idsStayStableThroughMovesRetirementAndReturn() {
        importRows(Inventories.createRows(1, 1), false);

        FleetSummary summary = importRows(List.of(new InventoryRow("robot-3", "site-9", "rev-0", "pick")), true);
        assertThat(summary).isEqualTo(new FleetSummary(1, 1, 1));
        assertThat(cluster.awaitView().fleet().getRobotCohortIdsList()).containsExactly(-1, -1, -1, 4);

        importRows(List.of(new InventoryRow("robot-1", "site-0", "rev-0", "pick")), false);
        assertThat(cluster.callForList(api -> api.fleet().listRobots(RobotQuery.ALL)))
                .containsExactly(new Robot(1, "robot-1", 0, false), new Robot(3, "robot-3", 4, false));
    }

    @Test
    void duplicateRobotChangesNothing() {
        List<InventoryRow> rows = new ArrayList<>(Inventories.createRows(1, 1));
        rows.add(rows.get(2));

        assertFails(ErrorCode.INVALID, "'robot-2' is listed twice", () -> importRows(rows, false));
        assertThat(cluster.awaitView().fleet().getRobotNamesList()).isEmpty();
    }

    @Test
    void importThatLosesItsLeaderMidwayIsInvisibleAndRepeatable() throws IOException {
        cluster.getMachine(ControllerCluster.EDGE_NAME).kill();
        importRows(List.of(), false);
        List<InventoryRow> rows = Inventories.createRows(100, 250);
        String leader = cluster.awaitLeader();
        SimulatedDisk disk = cluster.getMachine(leader).getDisk();
        long initialBytes = disk.getUsedBytes();
        cluster.getApi(leader).fleet().importInventory(cluster.createContext(), new InventoryImport(rows, false));
        cluster.runUntil(() -> disk.getUsedBytes() > initialBytes + 500_000);

        cluster.getMachine(leader).kill();

        ControllerState state = StateCodec.readState(
                new ByteArrayInputStream(cluster.call(api -> api.cluster().createBackup())));
        assertThat(state.getStagedFragmentsCount()).isPositive();
        assertThat(cluster.call(api -> api.fleet().getSummary()).robotCount()).isZero();
        assertThat(importRows(rows, false)).isEqualTo(new FleetSummary(100_000, 100, 400));
    }

    private FleetSummary importRows(List<InventoryRow> rows, boolean replace) {
        return cluster.mutate(
                (api, context) -> api.fleet().importInventory(context, new InventoryImport(rows, replace, true)));
    }
}
