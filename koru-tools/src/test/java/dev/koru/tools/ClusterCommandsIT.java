package dev.koru.tools;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.koru.api.cluster.ClusterStatus;
import dev.koru.api.cluster.NodeRole;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.cli.common.ExitCodes;
import dev.koru.server.config.ClusterSpec;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs the {@code cluster} commands against server processes. */
class ClusterCommandsIT {
    @RegisterExtension
    static final ClusterExtension cluster = new ClusterExtension();

    @Test
    void listsWhyARobotCannotConnect() {
        cluster.runCommand("fleet revoke rome-pick", 0);
        cluster.runCommand("enrollment reset rome-tote", 0);

        assertThat(cluster.runCommand("robot list", 0).output())
                .containsPattern("rome-pick .*revoked")
                .containsPattern("rome-tote .*enrollment was reset")
                .containsPattern("riga-pick .*not yet enrolled");
    }

    @Test
    void addsAndRemovesASiteCache() {
        assertThat(cluster.runCommand("cluster settings --site-cache bonn-tote=[fd00::5]:7400", 0)
                        .output())
                .contains("[fd00::5]:7400");
        cluster.runCommand("cluster settings --site-cache bonn-tote=10.1.0.5", ExitCodes.INVALID_INPUT);
        cluster.runCommand("cluster settings --site-cache nobody=10.1.0.5:7400", ExitCodes.NOT_FOUND);
        assertThat(cluster.runCommand("cluster settings --site-cache bonn-tote=", 0)
                        .output())
                .contains("site_caches: []");
    }

    @Test
    void changesOneSettingAndNeverOverwritesABackup() {
        assertThat(cluster.runCommand("cluster settings --report-retention-days 45", 0)
                        .output())
                .contains("report_retention_days: 45", "grant_ttl_millis: 1000");
        cluster.runCommand("cluster backup ./backup.bin", 0);
        assertThat(cluster.resolvePath("backup.bin")).isNotEmptyFile();
        cluster.runCommand("cluster backup ./backup.bin", ExitCodes.INVALID_INPUT);
    }

    @Test
    void replacementOfAGatewayIsAGatewayWithoutTheRobotAuthority() throws IOException {
        List<NodeSpec> spares = ClusterSpec.createLocal(2, 0).nodes();
        cluster.runCommand(
                "node add edge-1 --roles gateway --host 127.0.0.1 --base-port "
                        + spares.get(0).basePort(),
                0);

        cluster.runCommand(
                "node replace edge-1 edge-2 --host 127.0.0.1 --base-port "
                        + spares.get(1).basePort(),
                0);

        assertThat(cluster.getDirectory().connect().cluster().getClusterStatus().nodes())
                .map(ClusterStatus.NodeStatus::node)
                .filteredOn(node -> node.name().startsWith("edge"))
                .extracting(NodeSpec::name, NodeSpec::roles)
                .containsExactly(tuple("edge-2", List.of(NodeRole.GATEWAY)));
        assertThat(cluster.getDirectory()
                        .getNodeLayout("node-1")
                        .getCredentialsDirectory()
                        .resolve("robot-ca.key"))
                .exists();
        assertThat(cluster.getDirectory()
                        .getNodeLayout("edge-2")
                        .getCredentialsDirectory()
                        .resolve("robot-ca.key"))
                .doesNotExist();
    }
}
