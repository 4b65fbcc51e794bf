package dev.koru.tools;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.PageQuery;
import dev.koru.api.endpoint.ModelEndpoints;
import dev.koru.api.model.ModelInfo;
import dev.koru.cli.common.ExitCodes;
import dev.koru.protocol.ModelDigests;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs the commands for several components against server processes. */
class ComponentCommandsIT {
    @RegisterExtension
    static final ClusterExtension cluster = new ClusterExtension();

    @Test
    void aQueuedRolloutStartsOnceThatOfItsComponentHasEnded() throws Exception {
        registerModel("g1", "--component grasping --known-good");
        registerModel("g2", "--component grasping");
        registerModel("g3", "--component grasping");
        registerModel("g4", "--component grasping");
        registerModel("m2", "--component main");
        cluster.runCommand("rollout start ./g2.yaml", 0);
        cluster.runCommand("rollout start ./m2.yaml", 0);

        assertThat(cluster.runCommand("rollout start ./g3.yaml --queue --timeout-seconds 1", ExitCodes.WAIT_TIMEOUT)
                        .errors())
                .contains("queued, waiting for rollout g2");
        assertThat(cluster.runCommand("rollout start ./g3.yaml --queue", 0).output())
                .contains("Rollout g3 is queued, waiting for rollout g2.");
        cluster.runCommand("rollout start ./g4.yaml --queue", 0);
        cluster.runCommand("rollout dequeue g4", 0);
        assertThat(cluster.runCommand("rollout queue", 0).output())
                .containsPattern("g3 +g3 +grasping")
                .doesNotContain("g4");
        cluster.runCommand("rollout rollback g2", 0);

        Polling.pollUntil(
                () -> cluster.runCommand("rollout queue", 0).output(),
                queue -> !queue.contains("g3"),
                Duration.ofMillis(200),
                Duration.ofMinutes(1));
        assertThat(cluster.runCommand("rollout status g3", 0).output()).contains("of component grasping");
        assertThat(cluster.runCommand("model components", 0).output())
                .containsPattern("main +base: 10 +m2")
                .containsPattern("grasping +g1: 10 +g3");
    }

    @Test
    void aPlanNamesAnUnmetRequirement() throws IOException {
        registerModel("p1", "--component perception --model-version 40 --known-good");
        registerModel("n1", "--component navigation --known-good");
        registerModel("n2", "--component navigation --requires perception>=41");

        assertThat(cluster.runCommand("rollout plan ./n2.yaml", ExitCodes.CONFLICT)
                        .errors())
                .contains("requires perception>=41", "'p1' with version 40");
    }

    @Test
    void aSpecCanAssertItsComponent() throws IOException {
        registerModel("s1", "--component speech");
        Files.writeString(cluster.resolvePath("unknown.yaml"), "{name: talk, model: s1, component: speach}");
        Files.writeString(cluster.resolvePath("other.yaml"), "{name: talk, model: s1, component: main}");

        assertThat(cluster.runCommand("rollout start ./unknown.yaml", ExitCodes.NOT_FOUND)
                        .errors())
                .contains("component 'speach' does not exist");
        assertThat(cluster.runCommand("rollout plan ./other.yaml", ExitCodes.INVALID_INPUT)
                        .errors())
                .contains("belongs to component 'speech'");
    }

    @Test
    void recallsEveryModelThatHasAFile() throws IOException {
        for (String release : List.of("inline", "listed", "other")) {
            Path directory = Files.createDirectory(cluster.resolvePath(release));
            Files.writeString(directory.resolve("map.bin"), release.equals("other") ? "good map" : "bad map");
            // A release with an empty file has a listing file.
            Files.writeString(directory.resolve("notes.txt"), release.equals("listed") ? "" : release);
            cluster.runCommand(
                    "model register ./%s --name %1$s --component %s"
                            .formatted(release, release.equals("inline") ? "main" : "maps"),
                    0);
        }
        String digest = ModelDigests.computeDigest("bad map".getBytes(StandardCharsets.UTF_8));

        assertThat(cluster.runCommand("model recall --file-digest " + digest, 0)
                        .output()
                        .lines())
                .containsExactly("Recalled model inline", "Recalled model listed");
        assertThat(cluster.getDirectory()
                        .connect()
                        .call(ModelEndpoints.LIST_MODELS, PageQuery.ALL)
                        .items())
                .filteredOn(ModelInfo::recalled)
                .hasSize(2);
        assertThat(cluster.runCommand("model recall --file-digest " + "0".repeat(64), ExitCodes.NOT_FOUND)
                        .errors())
                .contains("no registered model has");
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
