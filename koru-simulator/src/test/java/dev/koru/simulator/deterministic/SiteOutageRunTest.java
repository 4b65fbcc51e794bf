package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.api.access.RobotRevocation;
import dev.koru.api.cluster.ClusterStatus;
import dev.koru.api.cluster.Settings;
import dev.koru.api.cluster.SiteCacheAddress;
import dev.koru.security.SiteKey;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SiteOutageRunTest {
    @ParameterizedTest
    @EnumSource
    void keepsItsPromisesThroughAnOutage(SiteOutageRun.Event event) throws IOException {
        for (long seed = 1; seed <= Long.getLong("seedCount", 2); seed++) {
            assertThat(new SiteOutageRun(seed).runOutage(event))
                    .as("seed " + seed)
                    .isEmpty();
        }
    }

    @Test
    void clusterStatusListsTheNodeAndWarnsOfItsSilence() throws IOException {
        SiteOutageRun run = new SiteOutageRun(1);
        assertThat(getStatus(run).siteNodes()).singleElement().satisfies(node -> {
            assertThat(node.site()).isEqualTo(SiteOutageRun.SITE);
            assertThat(node.connectedRobotCount()).isEqualTo(run.siteRobots.size());
            assertThat(node.watchCount()).isOne();
        });
        assertThat(getStatus(run).warnings()).noneMatch(warning -> warning.contains("Site node"));

        run.node.getMachine().kill();
        run.runSeconds(190);
        assertThat(getStatus(run).warnings())
                .anyMatch(warning -> warning.contains("Site node site-node has not reached"));
        assertThat(run.siteRobots).allMatch(run::runsModel);
    }

    @ParameterizedTest
    @ValueSource(strings = {"key", "replacement", "robot"})
    void revokedNodeGetsNoBaselinesAndHoldsNothing(String revocation) throws IOException {
        SiteOutageRun run = new SiteOutageRun(1);
        if (revocation.equals("robot")) {
            run.client.mutate((api, context) ->
                    api.enrollment().revokeRobot(context, new RobotRevocation(SiteOutageRun.NODE_NAME, "stolen")));
        } else {
            run.registerKey(revocation.equals("key") ? "" : SiteKey.generate().computeDigest());
        }
        run.runSeconds(25);
        run.setUplink(false);
        run.node.revertSite(run.model.getName(), "a thief");
        run.runSeconds(10);

        assertThat(run.siteRobots).allMatch(run::runsModel);
        assertThat(run.node.getStatus().syncAgeMillis()).isGreaterThan(25_000);
    }

    @Test
    void changeOfTheAddressKeepsTheKey() throws IOException {
        SiteOutageRun run = new SiteOutageRun(1);
        Settings change = new Settings(
                null,
                null,
                null,
                null,
                List.of(new SiteCacheAddress(SiteOutageRun.NODE_NAME, "site-node:7500")),
                null,
                null);

        assertThat(run.client
                        .mutate((api, context) -> api.cluster().changeSettings(context, change))
                        .siteCaches())
                .containsExactly(new SiteCacheAddress(
                        SiteOutageRun.NODE_NAME, "site-node:7500", SiteOutageRun.KEY.computeDigest()));
    }

    @Test
    void commandTakesOneStepAndReachesARobotThatStartsAfterTheNodeHasRestarted() throws IOException {
        SiteOutageRun run = new SiteOutageRun(1);
        run.setUplink(false);
        run.siteRobots.get(0).crash(true);
        assertThatThrownBy(() -> run.node.revertSite("other", "x"))
                .hasMessageContaining("its robots run " + run.model.getName());
        assertThatThrownBy(() -> run.node.revertSite(null, "x".repeat(201))).hasMessageContaining("reason");
        List<String> holdIds = run.node.revertSite(null, "drops boxes");
        run.runSeconds(900);
        assertThat(run.node.revertSite(null, "again")).isEqualTo(holdIds);

        run.node.getMachine().losePower();
        run.node.start();
        run.siteRobots.get(0).start();
        run.runSeconds(15);
        assertThat(run.siteRobots).allMatch(robot -> robot.isRunning(VirtualModel.INSTALLED.getDigest()));
        assertThat(run.node.getStatus().holds())
                .singleElement()
                .matches(hold -> hold.heldRobotCount() == run.siteRobots.size());
    }

    @Test
    void nodeWithADamagedStateFileStartsAndRecovers() throws IOException {
        SiteOutageRun run = new SiteOutageRun(1);
        run.setUplink(false);
        run.node.getMachine().losePower();
        run.node.getMachine().getDisk().corruptFile(path -> path.endsWith("state"));
        run.node.start();
        assertThat(run.node.getStatus().problems())
                .anyMatch(problem -> problem.contains("cannot read the saved baselines"));

        run.setUplink(true);
        run.runSeconds(20);
        assertThat(run.node.getStatus().problems()).isEmpty();
        assertThat(run.node.getStatus().watchedModels()).containsExactly(run.model.getName());
    }

    private static ClusterStatus getStatus(SiteOutageRun run) {
        return run.client.call(api -> api.cluster().getStatus());
    }
}
