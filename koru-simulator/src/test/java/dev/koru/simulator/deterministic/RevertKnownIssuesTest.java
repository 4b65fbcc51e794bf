package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.koru.api.cluster.Settings;
import dev.koru.api.cluster.SiteCacheAddress;
import dev.koru.api.rollout.RolloutProgress;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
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
    void rollbackAfterARebuildAwaitsAnOfflineRobotThatAlsoRunsACache() throws IOException {
        Settings settings = new Settings(
                null, null, null, null, List.of(new SiteCacheAddress("robot-0", "robot-0:7400")), null, null);
        fleet.client().mutate((api, context) -> api.cluster().changeSettings(context, settings));
        robot.getRobot().setLinkUp(false);
        fleet.cluster().restoreBackup(fleet.client().call(api -> api.cluster().createBackup()), true);
        simulation.runFor(Duration.ofSeconds(40));

        rollBackModel();
        simulation.runFor(Duration.ofSeconds(30));

        assertThat(fleet.robots())
                .filteredOn(member -> member.isRunning(model.getDigest()))
                .containsExactly(robot);
        RolloutProgress progress = fleet.client().call(api -> api.rollouts().getProgress(model.getName()));
        assertAll(() -> assertThat(progress.unrevertedCount()).isOne());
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
