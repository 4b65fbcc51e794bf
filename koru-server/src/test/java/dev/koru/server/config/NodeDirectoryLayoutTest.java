package dev.koru.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeDirectoryLayoutTest {
    @Test
    void environmentOverridesTheFileButNotTheIdentity(@TempDir Path directory) throws IOException {
        ClusterSpec cluster = ClusterSpec.createLocal(1, 0);
        NodeDirectoryLayout layout = new NodeDirectoryLayout(
                directory,
                Map.of("KORU_BIND_HOST", "0.0.0.0", "KORU_DATA_DIRECTORY", "volume", "KORU_CLUSTER_ID", "other"));
        layout.writeConfig(NodeConfig.create("cluster", cluster.nodes().get(0), cluster));

        assertThat(layout.readConfig().bindHost()).isEqualTo("0.0.0.0");
        assertThat(layout.getDataDirectory()).isEqualTo(directory.resolve("volume"));
        assertThat(layout.readConfig().clusterId()).isEqualTo("cluster");
    }
}
