package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.api.robot.LiveRobot;
import dev.koru.api.robot.LiveRobotQuery;
import dev.koru.api.robot.PinRequest;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ComponentPinTest {
    private static final String COMPONENT = "grasping";
    private static final VirtualModel MODEL = new VirtualModel(COMPONENT, 1);

    private final Simulation simulation = new Simulation(1);
    private final RunningFleet fleet = RunningFleet.start(simulation);

    ComponentPinTest() throws IOException {
        fleet.operator().registerModel(VirtualModel.createInstalled(COMPONENT));
    }

    @Test
    void modelWithAnUnmetRequirementIsRefused() {
        fleet.operator().registerModel(VirtualModel.createInstalled("perception"));
        fleet.operator().setDeclaration(model -> model.putRequiredVersions("perception", 41));
        fleet.operator().registerModel(MODEL);

        assertThatThrownBy(this::pinRobot).hasMessageContaining("requires perception>=41");
    }

    @Test
    void listOfAComponentHasThePin() {
        VirtualRobot robot = fleet.robots().get(0);
        robot.installComponents(List.of(COMPONENT));
        robot.crash(false);
        robot.start();
        fleet.operator().registerModel(MODEL);
        pinRobot();
        simulation.runFor(Duration.ofSeconds(20));

        LiveRobot main = getFirstRobot(null);
        LiveRobot component = getFirstRobot(COMPONENT);
        assertThat(main.desiredModel()).isEqualTo(VirtualModel.INSTALLED.getName());
        assertThat(component.desiredModel()).isEqualTo(MODEL.getName()).isEqualTo(component.model());
    }

    private void pinRobot() {
        fleet.client()
                .mutate((api, context) ->
                        api.pins().pinRobot(context, new PinRequest("robot-0", MODEL.getName(), 3600, null)));
    }

    private LiveRobot getFirstRobot(@Nullable String component) {
        LiveRobotQuery query = new LiveRobotQuery(null, null, null, null, null, null, 100, component);
        return fleet.client().call(api -> api.robots().listRobots(query)).robots().stream()
                .filter(robot -> robot.robotId().equals("robot-0"))
                .findFirst()
                .orElseThrow();
    }
}
