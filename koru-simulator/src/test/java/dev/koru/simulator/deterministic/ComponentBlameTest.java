package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionKind;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One of two watched models begins to flood the fleet. */
class ComponentBlameTest extends LargeFleetFixture {
    private static final String COMPONENT = "grasping";

    private final VirtualModel goodModel;
    private final VirtualModel badModel;

    ComponentBlameTest() throws IOException {
        operator.registerModel(VirtualModel.createInstalled(COMPONENT));
        for (VirtualRobot robot : fleet.listRobots()) {
            robot.installComponents(List.of(COMPONENT));
            robot.crash(false);
            robot.start();
        }
        simulation.runFor(Duration.ofSeconds(10));
        goodModel = operator.promoteModel();
        badModel = operator.createTeam(List.of(COMPONENT)).get(1).promoteModel();
        simulation.runFor(Duration.ofMinutes(1));
        assertThat(countRobotsOn(badModel)).isEqualTo(fleet.listRobots().size());
    }

    @Test
    void bothAreWithdrawnAndOnlyTheBadOneIsRolledBack() {
        startFlood();
        assertThat(countRobotsOn(goodModel) + countRobotsOn(badModel)).isZero();

        for (int minute = 0;
                minute < 30
                        && (countRobotsOn(goodModel) < fleet.listRobots().size()
                                || listRollbacks().isEmpty());
                minute++) {
            simulation.runFor(Duration.ofMinutes(1));
        }

        assertThat(countRobotsOn(goodModel)).isEqualTo(fleet.listRobots().size());
        assertThat(listRollbacks()).containsExactly(badModel.getDigest());
    }

    @Test
    void badOneLeavesTheFleetWithoutAMajority() {
        List<VirtualNode> controllers = cluster.listControllers();
        for (VirtualNode node : controllers.subList(controllers.size() / 2, controllers.size())) {
            node.getMachine().stallThread("controller", Duration.ofMinutes(5));
        }
        simulation.runFor(Duration.ofSeconds(20));

        startFlood();

        assertThat(countRobotsOn(badModel)).isZero();
    }

    private void startFlood() {
        fleet.listRobots().forEach(robot -> robot.setFloodingModel(badModel));
        simulation.runFor(Duration.ofSeconds(30));
    }

    private List<String> listRollbacks() {
        return client.readLog().stream()
                .filter(decision -> decision.kind() == DecisionKind.ROLLBACK)
                .map(Decision::modelDigest)
                .toList();
    }
}
