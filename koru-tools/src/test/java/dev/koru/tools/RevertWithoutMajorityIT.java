package dev.koru.tools;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.Hello;
import dev.koru.protocol.wire.RobotMessage;
import dev.koru.runtime.Port;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.Credentials;
import dev.koru.server.local.LocalNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Takes a promoted model off a robot through one restarted server process. */
@EnabledOnOs(OS.LINUX)
class RevertWithoutMajorityIT {
    @RegisterExtension
    static final ClusterExtension cluster = new ClusterExtension();

    @Test
    void oneRestartedNodeDeliversRevertsAndTheMajoritySavesThemLater() throws Exception {
        for (String site : List.of("bonn", "lyon", "oslo")) {
            cluster.createRelease(site);
            cluster.runCommand("rollout start ./" + site + ".yaml", 0);
            while (!getState(site).equals("promoted")) {
                cluster.runCommand("rollout advance " + site + " --override --reason test", 0);
            }
        }
        cluster.runCommand("rollout rollback oslo", 0);
        ReportingRobot bonnRobot = new ReportingRobot(cluster, "bonn-tote");
        ReportingRobot lyonRobot = new ReportingRobot(cluster, "lyon-tote");
        try (bonnRobot;
                lyonRobot) {
            revertOnSurvivor();
        }
        cluster.getServers().start();
        for (String site : List.of("bonn", "lyon")) {
            assertThat(Polling.pollUntil(
                            () -> getState(site), "rolled_back"::equals, Duration.ofMillis(250), Duration.ofMinutes(1)))
                    .isEqualTo("rolled_back");
        }
    }

    /** The response {@code reverting} needs an affected robot that is connected to the survivor. */
    private static void revertOnSurvivor() throws Exception {
        cluster.getServers().stop();
        LocalNode survivor = cluster.getServers().listNodes().get(1);
        survivor.start();

        cluster.runCommand("rollout rollback bonn --cohort bonn/rev-a/tote", 7);
        assertThat(fetchDesiredState(survivor, "bonn-tote").getRevokedDigestsList())
                .hasSize(1);
        assertThat(fetchDesiredState(survivor, "bonn-pick").getRevokedDigestsList())
                .isEmpty();
        assertThat(cluster.runCommand("rollout rollback bonn", 7).errors()).contains("reverting, not yet saved");
        assertThat(cluster.runCommand("rollout rollback bonn --wait --timeout-seconds 0 --json", 9)
                        .parseJson()
                        .get("error")
                        .asText())
                .isEqualTo("reverting");
        assertThat(cluster.runCommand("model recall lyon --confirm --json", 7)
                        .parseJson()
                        .get("error")
                        .asText())
                .isEqualTo("reverting");

        for (String site : List.of("bonn", "lyon", "oslo")) {
            assertThat(fetchDesiredState(survivor, site + "-pick").getRevokedDigestsList())
                    .as(site)
                    .contains(ModelDigests.computeDigest(site.getBytes(StandardCharsets.UTF_8)));
        }
        survivor.kill();
    }

    private static String getState(String rollout) throws IOException {
        return cluster.runCommand("rollout status " + rollout + " --json", 0)
                .parseJson()
                .findValue("state")
                .asText();
    }

    private static DesiredState fetchDesiredState(LocalNode node, String robotName) throws Exception {
        Credentials credentials =
                ClusterAuthority.load(cluster.getDirectory().root()).issueRobotCredentials(robotName);
        try (RawRobotConnection robot =
                new RawRobotConnection(credentials, node.getAddress().getPort(Port.ROBOT))) {
            robot.sendMessage(
                    RobotMessage.newBuilder().setHello(Hello.newBuilder().setBootId(1)));
            return robot.readMessage().getDirectiveUpdate().getDirective().getDesired();
        }
    }
}
