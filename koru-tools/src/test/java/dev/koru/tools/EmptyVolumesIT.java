package dev.koru.tools;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.cli.common.ExitCodes;
import dev.koru.runtime.LocalDisk;
import dev.koru.server.config.ClusterSpec;
import dev.koru.server.local.LocalCluster;
import dev.koru.server.local.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts servers as a container platform does: from configuration, credentials and empty volumes. */
class EmptyVolumesIT {
    @TempDir
    Path directory;

    @Test
    void clusterFormsAfterOneFormatPerNode() throws IOException {
        LocalCluster cluster = LocalCluster.create(directory.resolve("cluster"), ClusterSpec.createLocal(3, 0));
        for (LocalNode node : cluster.listNodes()) {
            Path root = node.layout().root();
            LocalDisk.open(root).delete("data");

            CommandResult.run("node", "format", "--node-directory=" + root).expectExitCode(0);
            CommandResult.run("node", "format", "--node-directory=" + root).expectExitCode(ExitCodes.CONFLICT);
        }

        try {
            assertThat(cluster.start().majorityAvailable()).isTrue();
        } finally {
            cluster.stop();
        }
    }
}
