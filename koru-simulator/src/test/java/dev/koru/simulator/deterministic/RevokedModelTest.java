package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.InventoryRow;
import dev.koru.api.fleet.Selector;
import dev.koru.api.rollout.AdvanceRequest;
import dev.koru.api.rollout.RollbackRequest;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.api.rollout.StageSpec;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which robots a revocation reaches, and that its model stays away from them. */
class RevokedModelTest {
    private static final VirtualModel LATEST = new VirtualModel(4);

    private final Simulation simulation = new Simulation(1);
    private RunningFleet fleet;
    private VirtualModel model;
    private VirtualRobot robot;

    @BeforeEach
    void promoteModel() throws IOException {
        fleet = RunningFleet.start(simulation);
        robot = fleet.robots().get(0);
        model = fleet.operator().promoteModel();
        simulation.runFor(Duration.ofSeconds(20));
    }

    @Test
    void rollbackDoesNotReturnToARolledBackDowngrade() {
        promoteRollout("downgrade", VirtualModel.INSTALLED, Selector.ALL);
        assertThat(robot.isRunning(VirtualModel.INSTALLED.getDigest())).isTrue();
        rollBack("downgrade", null);

        assertThatThrownBy(() -> rollBack(model.getName(), null)).hasMessageContaining("no fallback");

        simulation.runFor(Duration.ofSeconds(30));
        assertThat(fleet.robots()).allMatch(member -> member.isRunning(model.getDigest()) && !member.hasStopped());
    }

    /** The other robot comes from site 1, or from the robot's own site by way of site 1. */
    @ParameterizedTest
    @ValueSource(strings = {"robot-4", "robot-3"})
    void movedRobotIgnoresTheRollbackOfAnotherRobotsFormerCohort(String otherRobotId) {
        promoteThreeModelsAtTwoSites();
        moveRobot(otherRobotId, "site-1");
        rollBack("release-4", selectSites("site-1"));
        moveRobot(otherRobotId, "site-2");
        assertThat(robot.isRunning(LATEST.getDigest())).isTrue();

        moveRobot("robot-0", "site-2");

        assertThat(robot.isRunning(model.getDigest())).isTrue();
        assertThat(robot.hasStopped()).isFalse();
    }

    /** The robot stores no model of site 2, so it can leave the revoked one only by stopping. */
    @ParameterizedTest
    @ValueSource(strings = {"site-0", "site-1"})
    void robotThatWasMovedTwiceWhileOfflineObeysBothFormerCohorts(String rolledBackSite) {
        promoteThreeModelsAtTwoSites();
        robot.getRobot().setLinkUp(false);
        moveRobot("robot-0", "site-1");
        rollBack("release-4", selectSites(rolledBackSite));
        moveRobot("robot-0", "site-2");
        moveRobot("robot-3", "site-2");
        moveRobot("robot-4", "site-2");

        robot.getRobot().setLinkUp(true);
        simulation.runFor(Duration.ofSeconds(30));

        assertThat(robot.hasStopped()).isTrue();
        assertThat(robot.isRunning(model.getDigest())).isTrue();
    }

    /** Site 2 gets none of them. */
    private void promoteThreeModelsAtTwoSites() {
        for (int number = 2; number <= 4; number++) {
            fleet.operator().registerModel(new VirtualModel(number));
            promoteRollout("release-" + number, new VirtualModel(number), selectSites("site-0", "site-1"));
        }
    }

    private void rollBack(String rolloutName, @Nullable Selector selector) {
        RollbackRequest request = new RollbackRequest(List.of(), "test", List.of(), selector);
        fleet.client().mutate((api, context) -> api.rollouts().rollBack(context, rolloutName, request));
        simulation.runFor(Duration.ofSeconds(30));
    }

    private void promoteRollout(String name, VirtualModel target, Selector selector) {
        List<StageSpec> stages = List.of(StageSpec.of(50, false, 20L), StageSpec.of(100, false, 20L));
        RolloutSpec spec =
                new RolloutSpec(name, target.getName(), selector, stages, List.of(), 1L, false, true, List.of());
        RolloutStatus status =
                fleet.client().mutate((api, context) -> api.rollouts().startRollout(context, spec));
        while (status.state().isActive()) {
            AdvanceRequest request = new AdvanceRequest(status.revision(), true, "test");
            status = fleet.client().mutate((api, context) -> api.rollouts().advanceRollout(context, name, request));
        }
        simulation.runFor(Duration.ofSeconds(15));
    }

    private void moveRobot(String robotId, String site) {
        InventoryImport move = new InventoryImport(List.of(new InventoryRow(robotId, site, "r1", "pick")), false, true);
        fleet.client().mutate((api, context) -> api.fleet().importInventory(context, move));
        simulation.runFor(Duration.ofSeconds(15));
    }

    private static Selector selectSites(String... sites) {
        return new Selector(List.of(sites), List.of(), List.of());
    }
}
