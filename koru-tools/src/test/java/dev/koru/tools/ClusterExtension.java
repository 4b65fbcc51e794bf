package dev.koru.tools;

import dev.koru.api.csv.InventoryCsv;
import dev.koru.api.fleet.InventoryRow;
import dev.koru.server.ClusterDirectory;
import dev.koru.server.config.ClusterSpec;
import dev.koru.server.local.LocalCluster;
import dev.koru.simulator.cluster.DataFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestWatcher;

/**
 * Three server processes for the tests of one class. Each of the sites bonn, lyon, oslo, riga and rome has the robots
 * {@code SITE-pick} and {@code SITE-tote}, with the known-good model {@code base}. No agent is connected. The directory
 * is kept if a test fails.
 */
final class ClusterExtension implements BeforeAllCallback, AfterAllCallback, TestWatcher {
    private Path directory;
    private LocalCluster servers;
    private boolean failed;

    @Override
    public void beforeAll(ExtensionContext context) throws IOException {
        directory = Files.createTempDirectory(context.getRequiredTestClass().getSimpleName());
        servers = LocalCluster.create(
                resolvePath("cluster"),
                new ClusterSpec(ClusterSpec.createLocal(3, 0).nodes(), 3));
        servers.start();
        List<InventoryRow> robots = Stream.of("bonn", "lyon", "oslo", "riga", "rome")
                .flatMap(site ->
                        Stream.of("pick", "tote").map(task -> new InventoryRow(site + "-" + task, site, "rev-a", task)))
                .toList();
        Files.write(directory.resolve("fleet.csv"), InventoryCsv.format(robots));
        runCommand("fleet import ./fleet.csv", 0);
        Files.writeString(directory.resolve("base.bin"), "base");
        runCommand("model register ./base.bin --name base --known-good", 0);
    }

    @Override
    public void testFailed(ExtensionContext context, Throwable cause) {
        failed = true;
    }

    @Override
    public void afterAll(ExtensionContext context) throws IOException {
        if (servers != null) {
            servers.stop();
        }
        if (failed || context.getExecutionException().isPresent()) {
            System.err.println("The logs and data of " + context.getDisplayName() + " are in " + directory);
        } else {
            DataFiles.deleteTree(directory);
        }
    }

    LocalCluster getServers() {
        return servers;
    }

    ClusterDirectory getDirectory() {
        return servers.directory();
    }

    /** Returns the path of {@code name} in the test's directory. */
    Path resolvePath(String name) {
        return directory.resolve(name);
    }

    /** Registers a model and writes a rollout spec, both named after the site that they target. */
    void createRelease(String site) throws IOException {
        Files.writeString(directory.resolve("model.bin"), site);
        runCommand("model register ./model.bin --name " + site, 0);
        Files.writeString(directory.resolve(site + ".yaml"), """
                name: %1$s
                model: %1$s
                selector: {sites: [%1$s]}
                allow_unwatched: true
                stages: [{percent: 50}, {percent: 100}]
                """.formatted(site));
    }

    /** Runs {@code command}, in which {@code ./} stands for the test's directory. */
    CommandResult runCommand(String command, int expectedExitCode) {
        return CommandResult.run(Stream.of((command + " --cluster-directory ./cluster --retry-seconds 60").split(" "))
                        .map(word ->
                                word.startsWith("./") ? directory.resolve(word).toString() : word)
                        .toArray(String[]::new))
                .expectExitCode(expectedExitCode);
    }
}
