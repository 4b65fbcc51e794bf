package dev.koru.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.MonitoredRollout;
import dev.koru.protocol.wire.MonitoredRollouts;
import dev.koru.protocol.wire.RecentMoves;
import dev.koru.protocol.wire.Stamp;
import dev.koru.protocol.wire.ViewUpdate;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterViewTest {
    private static final FleetTable FLEET = FleetTable.newBuilder()
            .addSites(FleetTable.Site.newBuilder().setName("berlin"))
            .addCohorts(FleetTable.Cohort.newBuilder().setTask("pick"))
            .addAllRobotNames(List.of("a", "b"))
            .addAllRobotCohortIds(List.of(0, 0))
            .build();
    private static final MonitoredRollout ROLLOUT =
            MonitoredRollout.newBuilder().setRolloutId(7).build();

    private static final ClusterView FIRST_VIEW = createView(1, FLEET, ROLLOUT);

    @Test
    void firstUpdateHasEverySection() {
        ViewUpdate update = checkRoundTrip(ClusterView.EMPTY, FIRST_VIEW);

        assertThat(update.getFleet()).isEqualTo(FLEET);
        assertThat(update.hasRevocations()).isTrue();
    }

    @Test
    void inventoryChangeOmitsUnchangedRobots() {
        FleetTable changed = FLEET.toBuilder()
                .addSites(FleetTable.Site.newBuilder().setName("lyon"))
                .addCohorts(FleetTable.Cohort.newBuilder().setSiteId(1))
                .addRobotNames("c")
                .addRobotCohortIds(1)
                .setRobotCohortIds(1, 1)
                .build();

        ViewUpdate update = checkRoundTrip(FIRST_VIEW, createView(1, changed, ROLLOUT));

        assertThat(update.hasFleet()).isFalse();
        assertThat(update.getFleetChange().getAdditions().getRobotNamesList()).containsExactly("c");
        assertThat(update.getFleetChange().getMovedRobotIdsList()).containsExactly(1);
    }

    @Test
    void recentMovesLastUntilTheNextFleet() {
        ClusterView moved = FIRST_VIEW.applyUpdate(ViewUpdate.newBuilder()
                .setStamp(FIRST_VIEW.stamp())
                .setRecentMoves(RecentMoves.newBuilder()
                        .addImports(RecentMoves.Import.newBuilder().addRobotIds(1)))
                .build());

        assertThat(checkRoundTrip(FIRST_VIEW, moved).hasRecentMoves()).isTrue();
        assertThat(checkRoundTrip(moved, moved).hasRecentMoves()).isFalse();
        checkRoundTrip(moved, createView(2, FLEET));
    }

    @Test
    void newGenerationCanShrinkTheInventory() {
        assertThat(checkRoundTrip(FIRST_VIEW, createView(2, FleetTable.getDefaultInstance()))
                        .hasFleet())
                .isTrue();
    }

    private static ViewUpdate checkRoundTrip(ClusterView previous, ClusterView next) {
        ViewUpdate update = previous.computeUpdate(next);
        assertThat(previous.applyUpdate(update)).isEqualTo(next);
        return update;
    }

    private static ClusterView createView(long generation, FleetTable fleet, MonitoredRollout... rollouts) {
        return ClusterView.EMPTY.applyUpdate(ViewUpdate.newBuilder()
                .setStamp(Stamp.newBuilder().setGeneration(generation))
                .setFleet(fleet)
                .setRollouts(MonitoredRollouts.newBuilder().addAllRollouts(List.of(rollouts)))
                .build());
    }
}
