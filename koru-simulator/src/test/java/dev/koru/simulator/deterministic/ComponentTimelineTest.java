package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.koru.api.robot.TimelineQuery;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A component's timeline includes the time before its agent learned of the registration. */
class ComponentTimelineTest extends LargeFleetFixture {
    private static final String COMPONENT = "grasping";

    private final VirtualModel model = VirtualModel.createInstalled(COMPONENT);
    private final VirtualRobot robot = fleet.listRobots().get(0);

    ComponentTimelineTest() throws IOException {}

    @Test
    void includesComponentInstalledWhileOffline() {
        operator.registerModel(model);
        robot.getRobot().setLinkUp(false);
        installComponent();

        assertTimelineStartsNowAfterOutage();
    }

    @Test
    void includesComponentRegisteredWhileOffline() {
        installComponent();
        simulation.runFor(Duration.ofSeconds(20));
        robot.getRobot().setLinkUp(false);
        operator.registerModel(model);

        assertTimelineStartsNowAfterOutage();
    }

    private void installComponent() {
        robot.installComponents(List.of(COMPONENT));
        robot.crash(false);
        robot.start();
    }

    private void assertTimelineStartsNowAfterOutage() {
        Instant expectedStart = Simulation.START_TIME.plusMillis(simulation.getTimeMillis());
        simulation.runFor(Duration.ofSeconds(30));
        robot.getRobot().setLinkUp(true);
        simulation.runFor(Duration.ofSeconds(30));

        TimelineQuery query = new TimelineQuery(robot.getMachine().getName(), COMPONENT);
        assertThat(client.call(api -> api.robots().getTimeline(query)).changes())
                .filteredOn(change -> model.getDigest().equals(change.digest()))
                .singleElement()
                .satisfies(change -> assertThat(change.time()).isCloseTo(expectedStart, within(5, ChronoUnit.SECONDS)));
    }
}
