package dev.koru.tools;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.koru.protocol.ModelDigests;
import dev.koru.runtime.LocalDisk;
import dev.koru.server.backup.ClusterBackup;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Aims releases through the command line against server processes. Each test has its own site. */
class ReleaseCommandsIT {
    @RegisterExtension
    static final ClusterExtension cluster = new ClusterExtension();

    @Test
    void selectorExcludesCohortsByImportedLabel() throws IOException {
        writeFile(
                "labels.csv",
                "robot_id,site,hardware_revision,task,Cold Store\nbonn-pick,bonn,rev-a,pick,yes\nbonn-tote,bonn,rev-a,tote,\n");
        cluster.runCommand("fleet import ./labels.csv", 0);
        cluster.createRelease("bonn");
        writeFile(
                "aimed.yaml",
                "{name: aimed, model: bonn, allow_unwatched: true, selector: {exclude: [{labels: [cold_store=yes]}, {sites: [oslo, riga]}]}}");
        assertThat(cluster.runCommand("rollout plan ./aimed.yaml --json", 0)
                        .parseJson()
                        .path("target_cohort_count")
                        .asInt())
                .isEqualTo(5);

        writeFile("aimed.yaml", "{name: aimed, model: bonn, selector: {exclude: [{labels: [cold_store=Yes]}]}}");
        assertThat(cluster.runCommand("rollout plan ./aimed.yaml", 2).errors())
                .contains("has no label 'cold_store=Yes'");
    }

    @Test
    void truncatedInventoryIsPreviewedAndRefused() throws IOException {
        writeFile("short.csv", "robot_id,site,hardware_revision,task\nrome-pick,rome,rev-a,pick\n");
        assertThat(cluster.runCommand("fleet import ./short.csv --replace --dry-run", 0)
                        .output())
                .contains("retire 9", "needs --confirm");
        assertThat(cluster.runCommand("fleet import ./short.csv --replace", 4).errors())
                .contains("retire 9 of 10 robots");
        assertThat(cluster.runCommand("fleet retire rome-pick", 0).output()).contains("has 9 robots");
        assertThat(cluster.runCommand("fleet import ./short.csv", 0).output()).contains("has 10 robots");
    }

    @Test
    void releaseHasFilesPerHardwareRevisionAndLabelsUntilItIsDeleted() throws IOException {
        writeFile("common/picker.onnx", "graph");
        writeFile("common/.DS_Store", "hidden");
        writeFile("rev-b/weights/part-1", "w".repeat(600_000));
        JsonNode model = cluster.runCommand(
                        "model register ./common --name multi --label commit=1a2b --json --hardware rev-b="
                                + cluster.resolvePath("rev-b"),
                        0)
                .parseJson();
        assertThat(model.findValuesAsText("path")).containsExactly("picker.onnx", "weights/part-1");
        assertThat(cluster.runCommand("model list --limit 1", 0).output())
                .contains("commit=1a2b")
                .doesNotContain("base");
        writeFile("multi.yaml", "{name: multi, model: multi, selector: {sites: [rome]}}");
        assertThat(cluster.runCommand("rollout start ./multi.yaml", 4).errors())
                .contains("no files for the hardware revisions [rev-a]");

        cluster.runCommand("model delete multi", 0);
        assertThat(cluster.runCommand("rollout start ./multi.yaml", 4).errors()).contains("was deleted");
        assertThat(cluster.runCommand("model delete base", 4).errors()).contains("known-good model or fallback");
    }

    @Test
    void releaseHasItsHiddenAndEmptyFilesAndNamesWhatItOmits() throws IOException {
        for (String name : List.of(".metadata", "array/.zarray", ".hidden/part", ".git/HEAD", "notes.tmp", "weights")) {
            writeFile("checkpoint/" + name, name);
        }
        Files.createDirectory(cluster.resolvePath("checkpoint/empty"));

        var result = cluster.runCommand("model register ./checkpoint --name checkpoint --json --exclude *.tmp", 0);

        assertThat(result.parseJson().findValuesAsText("path"))
                .containsExactly(".hidden/part", ".metadata", "array/.zarray", "weights");
        assertThat(result.errors())
                .contains(".git (excluded)", "notes.tmp (excluded)", "empty (empty directory)", ".metadata");

        for (int index = 0; index < 200; index++) {
            writeFile("checkpoint/package-" + index + "/__init__.py", "");
        }
        result = cluster.runCommand("model register ./checkpoint --name packages --json", 0);
        assertThat(result.parseJson().path("file_count").asInt()).isEqualTo(205);
        assertThat(result.errors()).contains("Uploading 9 bytes", "Upgrade them");
        cluster.runCommand("cluster backup ./packages.zip", 0);
        ClusterBackup.open(
                        cluster.resolvePath("packages.zip"),
                        cluster.runCommand("cluster status --json", 0)
                                .parseJson()
                                .path("cluster_id")
                                .asText())
                .copyModels(LocalDisk.open(cluster.resolvePath("restored")));
        assertThat(cluster.resolvePath("restored/registry").resolve(ModelDigests.computeDigest(new byte[0])))
                .isEmptyFile();
    }

    @ParameterizedTest
    @ValueSource(strings = {"append", "truncate", "overwrite", "add"})
    void releaseThatIsStillBeingWrittenIsRefused(String change) throws Exception {
        Path directory = Files.createDirectories(cluster.resolvePath("changing-" + change));
        Path file = Files.write(directory.resolve("weights"), new byte[20 << 20]);
        CompletableFuture<String> errors = CompletableFuture.supplyAsync(
                () -> cluster.runCommand("model register " + directory + " --name changing", 2)
                        .errors());

        try (RandomAccessFile writer = new RandomAccessFile(file.toFile(), "rw")) {
            for (int step = 1; !errors.isDone(); step++) {
                switch (change) {
                    case "append" -> writer.setLength(writer.length() + 1);
                    case "truncate" -> writer.setLength(writer.length() - 1);
                    case "overwrite" -> writer.write(step | 1);
                    default -> Files.createFile(directory.resolve("shard-" + step));
                }
                Thread.sleep(2);
            }
        }

        assertThat(errors.get()).contains(directory.toString(), "changed while it was read");
    }

    @Test
    void releaseWithADanglingLinkIsRefused() throws IOException {
        writeFile("linked/picker.onnx", "graph");
        Files.createSymbolicLink(cluster.resolvePath("linked/weights"), cluster.resolvePath("absent"));

        assertThat(cluster.runCommand("model register ./linked --name linked", 2)
                        .errors())
                .contains("weights is a symbolic link whose target is missing");
    }

    @Test
    void startReattachesAndRetryTakesANewSpec() throws IOException {
        cluster.createRelease("lyon");
        cluster.runCommand("rollout start ./lyon.yaml", 0);
        assertThat(cluster.runCommand("rollout start ./lyon.yaml --timeout-seconds 0", 9)
                        .errors())
                .contains("already started");
        cluster.runCommand("rollout pause lyon", 0);
        cluster.runCommand("rollout resume lyon --expected-revision 1", 4);
        assertThat(cluster.runCommand("rollout acknowledge lyon", 4).errors()).contains("no cohort rollback");
        cluster.runCommand("rollout rollback lyon --wait", 0);
        cluster.runCommand("rollout start ./lyon.yaml --wait", 8);

        writeFile("lyon.yaml", Files.readString(cluster.resolvePath("lyon.yaml")) + "shadow: true\n");
        cluster.runCommand("rollout start ./lyon.yaml --wait", 4);
        assertThat(cluster.runCommand("rollout retry lyon --name lyon-2 --spec ./lyon.yaml", 0)
                        .output())
                .contains("shadow mode");
        assertThat(cluster.runCommand("rollout rollback lyon --wait", 10).output())
                .contains("assigned_by_other_decision");
        cluster.runCommand("rollout rollback lyon-2 --wait", 0);
    }

    @Test
    void filesOfARecalledReleaseCannotBeRegisteredInAnotherOrder() throws IOException {
        writeFile("ordered/first.bin", "first");
        writeFile("ordered/second.bin", "second");
        String registration = "model register ./ordered/first.bin ./ordered/second.bin --name ordered";
        cluster.runCommand(registration, 0);
        cluster.runCommand(registration, 0);
        cluster.runCommand("model recall ordered", 0);

        assertThat(cluster.runCommand("model register ./ordered/second.bin ./ordered/first.bin --name reordered", 4)
                        .errors())
                .contains("'ordered' is already registered with the same files");
    }

    private static void writeFile(String name, String content) throws IOException {
        Files.createDirectories(cluster.resolvePath(name).getParent());
        Files.writeString(cluster.resolvePath(name), content);
    }
}
