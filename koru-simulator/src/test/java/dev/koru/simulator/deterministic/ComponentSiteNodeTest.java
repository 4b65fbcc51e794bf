package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.robot.ReleaseRequest;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A site without an uplink, whose robots run a watched model in each of two components. */
class ComponentSiteNodeTest {
    private static final String COMPONENT = "grasping";
    private static final VirtualModel FALLBACK = VirtualModel.createInstalled(COMPONENT);

    private final SiteOutageRun run = new SiteOutageRun(1);
    private final VirtualModel model;

    ComponentSiteNodeTest() throws IOException {
        run.operator.registerModel(FALLBACK);
        for (VirtualRobot robot : run.siteRobots) {
            robot.installComponents(List.of(COMPONENT));
            robot.crash(false);
            robot.start();
        }
        run.runSeconds(10);
        model = run.operator.createTeam(List.of(COMPONENT)).get(1).promoteModel();
        run.runSeconds(60);
        assertRunning(run.model, model);
        run.setUplink(false);
        run.runSeconds(20);
    }

    @Test
    void commandHoldsOnlyTheComponentOfItsModel() {
        run.node.revertSite(model.getName(), "drops items");
        run.runSeconds(10);
        assertRunning(run.model, FALLBACK);

        run.setUplink(true);
        run.runSeconds(60);
        assertRunning(run.model, FALLBACK);

        run.client.mutate((api, context) ->
                api.holds().releaseHolds(context, new ReleaseRequest(null, SiteOutageRun.SITE, null, "checked")));
        run.runSeconds(60);
        assertRunning(run.model, model);
    }

    @Test
    void floodHoldsEveryWatchedComponent() {
        run.siteRobots.forEach(robot -> robot.setFloodingModel(model));
        run.runSeconds(30);

        assertRunning(VirtualModel.INSTALLED, FALLBACK);
    }

    private void assertRunning(VirtualModel mainModel, VirtualModel componentModel) {
        assertThat(run.siteRobots)
                .allMatch(robot -> robot.isRunning(mainModel.getDigest()), mainModel.getName())
                .allMatch(robot -> robot.isRunning(componentModel.getDigest()), componentModel.getName());
    }
}
