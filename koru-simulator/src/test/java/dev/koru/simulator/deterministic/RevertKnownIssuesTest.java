package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.koru.api.cluster.Settings;
import dev.koru.api.cluster.SiteCacheAddress;
import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.InventoryRow;
import dev.koru.api.fleet.Selector;
import dev.koru.api.rollout.AdvanceRequest;
import dev.koru.api.rollout.RollbackRequest;
import dev.koru.api.rollout.RolloutProgress;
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
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Open bugs: what robots run after the rollback of a promoted model. Only a failure in {@code assertAll} is expected. */
class RevertKnownIssuesTest {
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
        assertThat(fleet.robots()).allMatch(member -> member.isRunning(model.getDigest()));
    }

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void offlineRobotLeavesAPromotedModelWithinTheLease() {
        robot.getRobot().setLinkUp(false);

        assertRobotRevertsWithin(Duration.ofSeconds(150));
    }

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void rollbackDoesNotReturnToARolledBackDowngrade() {
        promoteRollout("downgrade", VirtualModel.INSTALLED, Selector.ALL);
        assertThat(robot.isRunning(VirtualModel.INSTALLED.getDigest())).isTrue();
        rollBack("downgrade", null);
        assertThat(robot.isRunning(model.getDigest())).isTrue();

        rollBack(model.getName(), null);

        assertThat(robot.isRunning(model.getDigest())).isFalse();
        assertAll(() ->
                assertThat(robot.isRunning(VirtualModel.INSTALLED.getDigest())).isFalse());
    }

    /** Site 2 has none of the three latest models. Only site 1, from which robot-4 comes, has rolled one back. */
    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void movedRobotIgnoresTheRollbackOfAnotherRobotsFormerCohort() {
        for (int number = 2; number <= 4; number++) {
            fleet.operator().registerModel(new VirtualModel(number));
            promoteRollout("release-" + number, new VirtualModel(number), selectSites("site-0", "site-1"));
        }
        rollBack("release-4", selectSites("site-1"));
        moveRobot("robot-4", "site-2");
        assertThat(robot.isRunning(new VirtualModel(4).getDigest())).isTrue();

        moveRobot("robot-0", "site-2");

        assertThat(robot.isRunning(model.getDigest())).isTrue();
        assertAll(() -> assertThat(robot.hasStopped()).isFalse());
    }

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void rollbackAfterARebuildAwaitsAnOfflineRobotThatAlsoRunsACache() throws IOException {
        Settings settings = new Settings(
                null, null, null, null, List.of(new SiteCacheAddress("robot-0", "robot-0:7400")), null, null);
        fleet.client().mutate((api, context) -> api.cluster().changeSettings(context, settings));
        robot.getRobot().setLinkUp(false);
        fleet.cluster().restoreBackup(fleet.client().call(api -> api.cluster().createBackup()), true);
        simulation.runFor(Duration.ofSeconds(40));

        rollBack(model.getName(), null);

        assertThat(fleet.robots())
                .filteredOn(member -> member.isRunning(model.getDigest()))
                .containsExactly(robot);
        RolloutProgress progress = fleet.client().call(api -> api.rollouts().getProgress(model.getName()));
        assertAll(() -> assertThat(progress.unrevertedCount()).isOne());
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

    private void rollBack(String rolloutName, @Nullable Selector selector) {
        RollbackRequest request = new RollbackRequest(List.of(), "test", List.of(), selector);
        fleet.client().mutate((api, context) -> api.rollouts().rollBack(context, rolloutName, request));
        simulation.runFor(Duration.ofSeconds(30));
    }

    private void moveRobot(String robotId, String site) {
        InventoryImport move = new InventoryImport(List.of(new InventoryRow(robotId, site, "r1", "pick")), false, true);
        fleet.client().mutate((api, context) -> api.fleet().importInventory(context, move));
        simulation.runFor(Duration.ofSeconds(15));
    }

    private static Selector selectSites(String... sites) {
        return new Selector(List.of(sites), List.of(), List.of());
    }

    private void rollBackModel() {
        fleet.operator().rollBack(fleet.client().call(api -> api.rollouts().getStatus(model.getName())));
    }

    private void assertRobotRevertsWithin(Duration timeout) {
        rollBackModel();
        simulation.runFor(timeout);
        assertThat(fleet.robots().get(1).isRunning(model.getDigest())).isFalse();
        assertRobotHasReverted();
    }

    private void assertRobotHasReverted() {
        boolean running = robot.isRunning(model.getDigest());
        assertAll(() -> assertThat(running).as("runs the rolled-back model").isFalse());
    }
}
