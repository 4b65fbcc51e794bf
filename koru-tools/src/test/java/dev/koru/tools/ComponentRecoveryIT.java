package dev.koru.tools;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.json.Yaml;
import dev.koru.cli.common.ExitCodes;
import dev.koru.runtime.LocalDisk;
import dev.koru.server.ClusterDirectory;
import dev.koru.server.config.ClusterSpec;
import dev.koru.server.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ComponentRecoveryIT {
    @RegisterExtension
    static final ClusterExtension cluster = new ClusterExtension();

    @Test
    void drillAndRebuildKeepTheComponentsAndTheirRequirements() throws Exception {
        registerModel("p1", "--component perception --model-version 40 --known-good");
        registerModel("g1", "--component grasping --known-good");
        registerModel("g2", "--component grasping --requires perception>=40");
        registerModel("g3", "--component grasping");
        registerModel("g4", "--component grasping --requires perception>=41");
        cluster.runCommand("rollout start ./g2.yaml", 0);
        cluster.runCommand("rollout start ./g3.yaml --queue", 0);
        cluster.runCommand("cluster backup ./koru.backup", 0);

        checkDrill();
        rebuildCluster();

        assertThat(cluster.runCommand("rollout queue", 0).output()).doesNotContain("g3");
        assertThat(cluster.runCommand("rollout start ./g3.yaml", ExitCodes.CONFLICT)
                        .errors())
                .contains("no known-good model of component 'grasping'");
        cluster.runCommand("model baseline p1", 0);
        cluster.runCommand("model baseline g1", 0);
        assertThat(cluster.runCommand("rollout start ./g4.yaml", ExitCodes.CONFLICT)
                        .errors())
                .contains("requires perception>=41");
        assertThat(cluster.runCommand("rollout start ./g3.yaml", 0).output()).contains("of component grasping");
    }

    private static void checkDrill() throws IOException {
        LocalCluster drill = new LocalCluster(new ClusterDirectory(cluster.resolvePath("drill")));
        assertThat(runOffline("drill", "koru.backup", "drill").output()).doesNotContain("lacks the files");
        try {
            drill.start();
            assertThat(CommandResult.run(
                                    "model",
                                    "components",
                                    "--cluster-directory=" + drill.directory().root())
                            .expectExitCode(0)
                            .output())
                    .contains("perception", "grasping");
        } finally {
            drill.stop();
        }
    }

    private static void rebuildCluster() throws Exception {
        cluster.getServers().stop();
        LocalDisk.open(cluster.getDirectory().root()).delete("nodes");
        Yaml.write(
                cluster.resolvePath("nodes.yaml"),
                new ClusterSpec(ClusterSpec.createLocal(1, 0).nodes(), null));
        runOffline("rebuild", "koru.backup", "nodes.yaml");
        cluster.getServers().start();
    }

    private static CommandResult runOffline(String command, String firstFile, String secondFile) {
        return CommandResult.run(
                        "cluster",
                        command,
                        cluster.resolvePath(firstFile).toString(),
                        cluster.resolvePath(secondFile).toString(),
                        "--cluster-directory=" + cluster.getDirectory().root())
                .expectExitCode(0);
    }

    /** Also writes a rollout spec with the model's name. */
    private static void registerModel(String name, String options) throws IOException {
        Files.writeString(cluster.resolvePath(name + ".bin"), name);
        Files.writeString(
                cluster.resolvePath(name + ".yaml"),
                "{name: %s, model: %1$s, stages: [{percent: 50}, {percent: 100}]}".formatted(name));
        cluster.runCommand("model register ./%s.bin --name %1$s %s".formatted(name, options), 0);
    }
}
