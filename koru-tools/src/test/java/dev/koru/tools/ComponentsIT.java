package dev.koru.tools;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.koru.server.config.ClusterSpec;
import dev.koru.server.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Three teams release their models to the tutorial's fleet. Each robot is an agent process and three Python control processes. */
@EnabledOnOs(OS.LINUX)
@Timeout(900)
class ComponentsIT {
    private static final Path ROOT = Path.of(System.getProperty("koru.root"));
    private static final Path FLEET_FILE = ROOT.resolve("examples/tutorial/fleet.csv");
    private static final String PERCEPTION = "perception";
    private static final String GRASPING = "grasping";
    private static final String NAVIGATION = "navigation";
    private static final List<String> COMPONENTS = List.of(PERCEPTION, GRASPING, NAVIGATION);
    private static final Pattern SWITCH = Pattern.compile("running (GripModel.*)");
    private static final double GOOD_GAIN = 2.0;
    private static final double BAD_GAIN = 3.0;

    /** The first seed that a rollout tries. Any value does. */
    private static final long SEED_OFFSET = Long.getLong("seedOffset", 0);

    /** Of 9 canaries. Where two rollouts share nearly all, only a probe can tell them apart, and it switches both components. */
    private static final Set<Integer> SHARED_CANARY_COUNTS = Set.of(4, 5);

    @TempDir
    Path directory;

    private final List<Process> processes = new ArrayList<>();

    /** By the text with which a control process logs the model. */
    private final Map<String, String> modelNames = new TreeMap<>();

    /** The cohorts of the latest first stage, by component. */
    private final Map<String, Set<Integer>> canaryIdsByComponent = new TreeMap<>();

    private List<String> robotIds;
    private LocalCluster servers;

    @BeforeEach
    void startFleet() throws Exception {
        assumeTrue(
                startProcess("version", "sh", "-c", "python3 -c 'import sys; sys.exit(sys.version_info < (3, 10))'")
                                .waitFor()
                        == 0,
                "Python 3.10 is not installed");
        servers = LocalCluster.create(directory.resolve("cluster"), ClusterSpec.createLocal(3, 0));
        servers.start();
        runCommand("fleet import " + FLEET_FILE);
        for (String component : COMPONENTS) {
            registerModel(component, 1, GOOD_GAIN, " --known-good");
        }
        robotIds = Files.readAllLines(FLEET_FILE).stream()
                .skip(1)
                .map(line -> line.substring(0, line.indexOf(',')))
                .toList();
        for (String robotId : robotIds) {
            startRobot(robotId);
        }
        for (String component : COMPONENTS) {
            waitForModelOnAllRobots(component, 1);
        }
    }

    @AfterEach
    void stopFleet() throws Exception {
        processes.forEach(Process::destroyForcibly);
        for (Process process : processes) {
            process.waitFor();
        }
        if (servers != null) {
            servers.stop();
        }
    }

    @Test
    void onlyTheBadOneOfThreeOverlappingRolloutsIsRolledBack() throws Exception {
        startRollout(PERCEPTION, 2, GOOD_GAIN);
        startRollout(NAVIGATION, 2, GOOD_GAIN);
        waitForCanary(PERCEPTION, 2);
        waitForCanary(NAVIGATION, 2);
        startRollout(GRASPING, 2, BAD_GAIN);

        assertThat(waitForEnd(GRASPING, 2)).isEqualTo("rolled_back");
        assertThat(List.of(getState(PERCEPTION, 2), getState(NAVIGATION, 2))).containsOnly("running");
        assertThat(List.of(waitForEnd(PERCEPTION, 2), waitForEnd(NAVIGATION, 2)))
                .containsOnly("promoted");
        waitForModelOnAllRobots(GRASPING, 1);
        waitForModelOnAllRobots(PERCEPTION, 2);
        waitForModelOnAllRobots(NAVIGATION, 2);
        assertSwitchesOfAllRobots(PERCEPTION, 1, 2);
        assertSwitchesOfAllRobots(NAVIGATION, 1, 2);
        assertThat(listWatchedRollouts()).containsExactlyInAnyOrder("perception-2", "navigation-2");
        assertThat(runCommand("robot list --json --component grasping")
                        .parseJson()
                        .findValues("certificate_expires_at"))
                .hasSize(robotIds.size())
                .allMatch(JsonNode::isTextual);

        runCommand("model recall perception-2 --reason mislabeled");
        waitForModelOnAllRobots(PERCEPTION, 1);
        assertThat(listWatchedRollouts()).containsExactly("navigation-2");

        // Only a candidate needs a lease.
        startRollout(GRASPING, 3, GOOD_GAIN);
        waitForCanary(GRASPING, 3);
        servers.stop();
        waitForModelOnAllRobots(GRASPING, 1);
        assertSwitchesOfAllRobots(PERCEPTION, 1, 2, 1);
        assertSwitchesOfAllRobots(NAVIGATION, 1, 2);
    }

    private void startRobot(String robotId) throws IOException {
        Path agentDirectory = directory.resolve(robotId);
        CommandResult.run(
                        "agent",
                        "enroll",
                        robotId,
                        "--directory=" + agentDirectory,
                        "--cluster-directory=" + directory.resolve("cluster"))
                .expectExitCode(0);
        startProcess(robotId, System.getProperty("koru.launcher"), "agent", "--directory", robotId);
        for (String component : COMPONENTS) {
            startProcess(
                    robotId + "-" + component,
                    "python3",
                    "-B",
                    ROOT.resolve("clients/python/examples/picker.py").toString(),
                    robotId + "/control.sock",
                    "--pick-millis=250",
                    "--component=" + component);
        }
    }

    private Process startProcess(String logName, String... command) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve(logName + ".log").toFile());
        builder.environment().put("KORU_LIBRARY_DIRECTORY", System.getProperty("koru.libraries"));
        builder.environment().put("PYTHONPATH", ROOT.resolve("clients/python").toString());
        processes.add(builder.start());
        return processes.get(processes.size() - 1);
    }

    /** Each model gets another offset, and so another digest. All offsets are harmless. */
    private void registerModel(String component, int version, double gain, String options) throws IOException {
        double offset = (101 + modelNames.size()) / 100.0;
        modelNames.put("GripModel(gain=%s, offset=%s)".formatted(gain, offset), formatName(component, version));
        Path file = Files.writeString(
                directory.resolve("model.json"), "{\"gain\": %s, \"offset\": %s}".formatted(gain, offset));
        runCommand("model register %s --name %s --component %s%s"
                .formatted(file, formatName(component, version), component, options));
    }

    /** Uses the first seed whose canaries are about half of those of each other component. */
    private void startRollout(String component, int version, double gain) throws IOException {
        registerModel(component, version, gain, "");
        canaryIdsByComponent.remove(component);
        Path file = directory.resolve("rollout.yaml");
        for (long seed = SEED_OFFSET + modelNames.size(); !canaryIdsByComponent.containsKey(component); seed++) {
            Files.writeString(file, """
                    name: %1$s
                    model: %1$s
                    seed: %2$d
                    stages: [{percent: 50, min_soak_seconds: 40}, {percent: 100, min_soak_seconds: 5}]
                    """.formatted(formatName(component, version), seed));
            Set<Integer> canaryIds = new HashSet<>();
            runCommand("rollout plan --json " + file)
                    .parseJson()
                    .findValue("added_cohort_ids")
                    .forEach(cohortId -> canaryIds.add(cohortId.asInt()));
            if (canaryIdsByComponent.values().stream()
                    .map(otherIds ->
                            (int) otherIds.stream().filter(canaryIds::contains).count())
                    .allMatch(SHARED_CANARY_COUNTS::contains)) {
                canaryIdsByComponent.put(component, canaryIds);
            }
        }
        runCommand("rollout start " + file);
    }

    private String getState(String component, int version) throws IOException {
        return runCommand("rollout status --json " + formatName(component, version))
                .parseJson()
                .findValue("state")
                .asText();
    }

    private String waitForEnd(String component, int version) throws Exception {
        return pollUntil(() -> getState(component, version), state -> !state.equals("running"));
    }

    private List<String> listWatchedRollouts() throws IOException {
        List<String> names = new ArrayList<>();
        for (JsonNode rollouts :
                runCommand("model components --json").parseJson().findValues("watched_rollouts")) {
            rollouts.forEach(name -> names.add(name.asText()));
        }
        return names;
    }

    private void waitForCanary(String component, int version) throws Exception {
        String name = formatName(component, version);
        assertThat(pollUntil(() -> listRunningModels(component), models -> models.contains(name)))
                .contains(name);
    }

    private void waitForModelOnAllRobots(String component, int version) throws Exception {
        String name = formatName(component, version);
        assertThat(pollUntil(
                        () -> listRunningModels(component),
                        models -> models.stream().allMatch(name::equals)))
                .containsOnly(name);
    }

    private void assertSwitchesOfAllRobots(String component, Integer... versions) throws IOException {
        for (String robotId : robotIds) {
            assertThat(listSwitches(robotId, component))
                    .as("the switches of %s", robotId)
                    .isEqualTo(Stream.of(versions)
                            .map(version -> formatName(component, version))
                            .toList());
        }
    }

    private List<String> listRunningModels(String component) throws IOException {
        List<String> models = new ArrayList<>();
        for (String robotId : robotIds) {
            List<String> switches = listSwitches(robotId, component);
            models.add(switches.isEmpty() ? "built-in" : switches.get(switches.size() - 1));
        }
        return models;
    }

    /** Returns the registered models that a control process has run. It starts with its built-in one. */
    private List<String> listSwitches(String robotId, String component) throws IOException {
        return SWITCH.matcher(Files.readString(directory.resolve(robotId + "-" + component + ".log")))
                .results()
                .map(line -> modelNames.getOrDefault(line.group(1), "built-in"))
                .dropWhile("built-in"::equals)
                .toList();
    }

    private CommandResult runCommand(String command) {
        return CommandResult.run((command + " --retry-seconds 60 --cluster-directory " + directory.resolve("cluster"))
                        .split(" "))
                .expectExitCode(0);
    }

    private static <T> T pollUntil(Callable<T> source, Predicate<T> condition) throws Exception {
        return Polling.pollUntil(source, condition, Duration.ofMillis(500), Duration.ofMinutes(5));
    }

    private static String formatName(String component, int version) {
        return component + "-" + version;
    }
}
