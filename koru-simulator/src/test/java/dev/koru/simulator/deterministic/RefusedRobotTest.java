package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.InventoryRow;
import dev.koru.api.fleet.RobotRetirement;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Robots that keep running after their retirement or revocation. */
class RefusedRobotTest {
    private final Simulation simulation = new Simulation(1);
    private RunningFleet fleet;
    private VirtualModel model;
    private VirtualRobot robot;

    @BeforeEach
    void promoteModel() throws IOException {
        fleet = RunningFleet.start(simulation);
        robot = fleet.robots().get(0);
        model = fleet.operator().promoteModel();
        runSeconds(20);
        assertThat(fleet.robots()).allMatch(member -> member.isRunning(model.getDigest()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsItsModelUntilThatIsRolledBack(boolean revoked) {
        if (revoked) {
            fleet.operator().revokeRobot("robot-0");
        } else {
            retireRobot();
        }
        VirtualModel successor = fleet.operator().promoteModel();
        runSeconds(20);
        rollBack(successor);
        runSeconds(20);
        assertThat(robot.isRunning(model.getDigest())).isTrue();

        rollBack(model);
        runSeconds(30);

        assertThat(robot.isRunning(VirtualModel.INSTALLED.getDigest())).isTrue();
    }

    @Test
    void revertsIfItWasMovedAndRetiredWhileOffline() {
        robot.getRobot().setLinkUp(false);
        importRobot("site-1");
        retireRobot();
        rollBack(model);

        robot.getRobot().setLinkUp(true);
        runSeconds(30);

        assertThat(robot.isRunning(model.getDigest())).isFalse();
    }

    @Test
    void followsItsCohortAfterAnotherImport() {
        retireRobot();
        rollBack(model);
        runSeconds(30);
        VirtualModel successor = fleet.operator().promoteModel();
        runSeconds(30);
        assertThat(robot.isRunning(VirtualModel.INSTALLED.getDigest())).isTrue();

        importRobot("site-0");
        runSeconds(30);

        assertThat(robot.isRunning(successor.getDigest())).isTrue();
    }

    private void importRobot(String site) {
        InventoryImport rows =
                new InventoryImport(List.of(new InventoryRow("robot-0", site, "r1", "pick")), false, true);
        fleet.client().mutate((api, context) -> api.fleet().importInventory(context, rows));
    }

    private void retireRobot() {
        RobotRetirement retirement = new RobotRetirement(List.of("robot-0"), null);
        fleet.client().mutate((api, context) -> api.fleet().retireRobots(context, retirement));
    }

    private void rollBack(VirtualModel target) {
        fleet.operator().rollBack(fleet.client().call(api -> api.rollouts().getStatus(target.getName())));
    }

    private void runSeconds(int seconds) {
        simulation.runFor(Duration.ofSeconds(seconds));
    }
}
