package dev.koru.tools;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import dev.koru.api.csv.HistoryCsv;
import dev.koru.api.csv.InventoryCsv;
import dev.koru.api.csv.ReportCsv;
import dev.koru.api.fleet.InventoryRow;
import dev.koru.api.json.Json;
import dev.koru.api.report.EventCounts;
import dev.koru.api.report.HistoryRow;
import dev.koru.api.report.StoredReport;
import dev.koru.cli.common.ExitCodes;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A fleet's own metrics, from the control sockets of real agents to the command line. Each robot is a cohort. */
@EnabledOnOs(OS.LINUX)
@Timeout(600)
class MetricCommandsIT {
    private static final int ROBOT_COUNT = 40;

    /** With the two that the tests change, the fleet has 32 metrics of its own. */
    private static final int STEADY_METRIC_COUNT = 30;

    private static final int POSTED_SEQUENCE = 0;
    private static final List<String> KINDS = List.of("values", "incidents", "completions");
    private static final List<ReportingRobot> ROBOTS = new CopyOnWriteArrayList<>();
    private static final ScheduledExecutorService REPORTER = Executors.newSingleThreadScheduledExecutor();

    @RegisterExtension
    static final ClusterExtension cluster = new ClusterExtension();

    @BeforeAll
    static void startRobots() throws Exception {
        List<InventoryRow> rows = IntStream.range(0, ROBOT_COUNT)
                .mapToObj(index -> new InventoryRow("sorter-" + index, "hub-" + index % 4, "rev-" + index / 4, "sort"))
                .toList();
        Files.write(cluster.resolvePath("sorters.csv"), InventoryCsv.format(rows));
        cluster.runCommand("fleet import ./sorters.csv", 0);
        cluster.runCommand("model baseline base", 0);
        cluster.runCommand("metric define cycle_time --kind values --unit seconds", 0);
        cluster.runCommand("metric define collision_count --kind incidents", 0);
        for (int index = 0; index < STEADY_METRIC_COUNT; index++) {
            cluster.runCommand(
                    "metric define steady_%d --kind %s".formatted(index, KINDS.get(index % KINDS.size())), 0);
        }
        SplittableRandom random = new SplittableRandom(1);
        REPORTER.scheduleAtFixedRate(() -> ROBOTS.forEach(robot -> sendReport(robot, random)), 0, 1, TimeUnit.SECONDS);
        for (InventoryRow row : rows) {
            ROBOTS.add(new ReportingRobot(cluster, row.robotId()));
        }
        waitUntil(
                "report totals --per-robot --site hub-3",
                totals -> totals.at("/robots/9/report_count").asInt() >= 30);
    }

    @AfterAll
    static void stopRobots() throws IOException {
        REPORTER.shutdown();
        for (ReportingRobot robot : ROBOTS) {
            robot.close();
        }
    }

    @Test
    void slowModelIsRolledBackForItsCycleTime() throws Exception {
        startRollout("slow", "");

        waitUntil(
                "rollout status slow",
                status -> status.findValuesAsText("state").contains("rolled_back"));

        assertThat(cluster.runCommand("rollout history slow", 0).output()).contains("cycle_time");
        JsonNode evidence = queryJson("rollout explain slow").at("/evidence/0");
        assertThat(evidence.get("metric").asText()).isEqualTo("cycle_time");
        assertThat(evidence.get("rate_ratio").asDouble()).isGreaterThan(1.2);
        assertThat(evidence.get("rate_ratio").asDouble())
                .isCloseTo(computeChange(evidence, "canary") / computeChange(evidence, "control"), within(1e-6));
    }

    @Test
    void metricThatStopsArrivingHoldsTheStage() throws Exception {
        startRollout("mute", "");

        waitUntil(
                "rollout explain mute",
                explanation -> explanation
                        .get("reasons")
                        .toString()
                        .contains("The canaries have stopped reporting cycle_time"));

        assertThat(queryJson("rollout explain mute").get("stage").asInt()).isEqualTo(1);
        cluster.runCommand("rollout rollback mute --reason done", 0);
    }

    @Test
    void planUsesTheImportedHistoryOfANamedMetric() throws IOException {
        writeSpec(
                "planned",
                "metrics: [collision_count, cycle_time]\ncritical_events: [{metric: collision_count, count: 3}]");
        List<Double> delaysSeconds = new ArrayList<>();
        for (long collisionCount : new long[] {20, 200}) {
            List<HistoryRow> rows = IntStream.range(0, 3 * ROBOT_COUNT)
                    .mapToObj(index -> new HistoryRow(
                            "hub-" + index % 4,
                            "rev-" + index % ROBOT_COUNT / 4,
                            "sort",
                            Instant.now().minus(Duration.ofDays(1 + index / ROBOT_COUNT)),
                            86_400,
                            86_400,
                            new EventCounts(0, 0, 0, 0, 0),
                            Map.of("collision_count", collisionCount)))
                    .toList();
            Files.write(cluster.resolvePath("history.csv"), HistoryCsv.format(rows));
            cluster.runCommand("fleet import-history ./history.csv", 0);
            delaysSeconds.add(queryJson("rollout plan ./rollout.yaml")
                    .at("/stages/0/detections/0/expected_delay_seconds")
                    .asDouble());
        }

        assertThat(delaysSeconds.get(0) / delaysSeconds.get(1)).isBetween(8.0, 12.0);
        assertThat(cluster.runCommand("rollout plan ./rollout.yaml", 0).output())
                .contains(
                        "detect a rise of collision_count",
                        "cycle_time, fleet: x",
                        "stops once the candidate has 3 of collision_count")
                .containsOnlyOnce("takeover")
                .contains("metrics must include [takeover]")
                .doesNotContain("TAKEOVER");
    }

    @Test
    void postedCollisionRollsBackAndNamesItsRobot() throws Exception {
        startRollout("clumsy", "metrics: [takeover]\ncritical_events: [{metric: collision_count, count: 1}]");
        String robotId = waitForCanary("clumsy");
        writeIncident(robotId, "collision_count", "ticket-7");

        assertThat(queryJson("report post-incidents ./incidents.csv")
                        .get("counted_count")
                        .asInt())
                .isEqualTo(1);
        assertThat(queryJson("report post-incidents ./incidents.csv")
                        .get("duplicate_count")
                        .asInt())
                .isEqualTo(1);

        waitUntil(
                "rollout status clumsy",
                status -> status.findValuesAsText("state").contains("rolled_back"));
        assertThat(queryJson("robot worst clumsy --metric collision_count").findValuesAsText("robot_id"))
                .containsExactly(robotId);
        assertThat(queryJson("report totals --per-robot")
                        .get("robots")
                        .valueStream()
                        .filter(robot -> robot.get("metrics")
                                .valueStream()
                                .anyMatch(total -> total.get("name").asText().equals("collision_count")
                                        && total.get("sum").asInt() > 0))
                        .map(robot -> robot.get("robot_id").asText()))
                .containsExactly(robotId);
        assertThat(queryJson("report export ./posted.jsonl --robot " + robotId)
                        .get("posted_incident_count")
                        .asInt())
                .isEqualTo(1);
        assertThat(Files.readAllLines(cluster.resolvePath("posted.jsonl")))
                .filteredOn(line -> line.contains("\"posted\":true"))
                .singleElement()
                .asString()
                .contains("\"collision_count\":1");
        JsonNode timeline = waitUntil(
                "robot timeline " + robotId,
                found -> found.at("/robot/model").asText().equals("base"));
        assertThat(timeline.get("changes").findValuesAsText("model")).endsWith("clumsy", "base");
        assertThat(timeline.findValuesAsText("decision")).endsWith("start", "rollback");
        cluster.runCommand("fleet retire " + robotId, 0);
        assertThat(queryJson("robot timeline " + robotId).get("changes")).isEqualTo(timeline.get("changes"));
        cluster.runCommand("fleet import ./sorters.csv", 0);
    }

    @Test
    void postedIncidentCountsOnceWhileItsRobotMovesBetweenPartitions() throws IOException {
        Files.writeString(
                cluster.resolvePath("moved.csv"),
                "robot_id,metric,time,idempotency_key\nmover,takeover,%s,teleop-1\n".formatted(Instant.now()));
        List<Integer> countedCounts = new ArrayList<>();
        for (String site : List.of("lyon", "oslo", "riga", "rome")) {
            Files.write(
                    cluster.resolvePath("mover.csv"),
                    InventoryCsv.format(List.of(new InventoryRow("mover", site, "rev-a", "pick"))));
            cluster.runCommand("fleet import ./mover.csv", 0);
            countedCounts.add(queryJson("report post-incidents ./moved.csv")
                    .get("counted_count")
                    .asInt());
        }

        assertThat(countedCounts).containsExactly(1, 0, 0, 0);
    }

    @Test
    void undefinedNameIsListedStoredAndExported() throws IOException {
        assertThat(queryJson("metric list").get("undefined").findValuesAsText("name"))
                .containsExactly("grip_force");

        cluster.runCommand("report export ./reports.csv.gz --robot sorter-0", 0);
        cluster.runCommand("report export ./hourly.csv --hourly --site hub-1", 0);

        List<StoredReport> reports = new ArrayList<>();
        try (InputStream input = new GZIPInputStream(Files.newInputStream(cluster.resolvePath("reports.csv.gz")))) {
            ReportCsv.read(input, reports::add);
        }
        assertThat(reports)
                .filteredOn(report -> !report.posted())
                .isNotEmpty()
                .anyMatch(report -> "base".equals(report.model()))
                .allSatisfy(report -> assertThat(report.values()).containsEntry("grip_force", List.of(35.5)));
        List<String> sums = Files.readAllLines(cluster.resolvePath("hourly.csv"));
        assertThat(sums.get(0)).contains(",model_id,model,").contains(",grip_force.count,grip_force.mean,");
        assertThat(sums.subList(1, sums.size()))
                .hasSizeGreaterThanOrEqualTo(10)
                .allMatch(line -> line.contains(",hub-1,rev-") && line.contains(",35.5,"));
    }

    @Test
    void robotsAreCountedAndListedByState() throws IOException {
        assertThat(queryJson("robot list --state never_connected --site bonn").findValuesAsText("robot_id"))
                .containsExactlyInAnyOrder("bonn-pick", "bonn-tote");
        assertThat(queryJson("robot list --state connected").get("items")).hasSize(ROBOT_COUNT);
        assertThat(queryJson("robot summary --site hub-2").findValuesAsText("connected_count"))
                .hasSize(10)
                .containsOnly("1");
    }

    @Test
    void splitAndMoveLoseNoReportAndNoEarlierIncident() throws Exception {
        startRollout("reckless", "metrics: [takeover]\ncritical_events: [{metric: safety_stop, count: 1}]");
        String robotId = waitForCanary("reckless");
        writeIncident(robotId, "safety_stop", "ticket-8");
        cluster.runCommand("cluster split --partitions 5", ExitCodes.INVALID_INPUT);
        cluster.runCommand("cluster split --partitions 6", 0);
        Instant splitTime = Instant.now();

        assertThat(queryJson("cluster status").get("partitions")).hasSize(6);
        for (int index = 0; index < 4; index++) {
            String query = "report query --limit 10000 --site hub-%1$d --robot sorter-%1$d".formatted(index);
            waitUntil(
                    query + " --from " + splitTime.plusSeconds(2),
                    reports -> !reports.get("items").isEmpty());
            List<Integer> sequences = queryJson(query).findValues("sequence").stream()
                    .map(JsonNode::asInt)
                    .filter(sequence -> sequence != POSTED_SEQUENCE)
                    .sorted()
                    .toList();
            assertThat(sequences)
                    .isEqualTo(
                            IntStream.rangeClosed(1, sequences.size()).boxed().toList());
        }

        Files.write(
                cluster.resolvePath("mover.csv"),
                InventoryCsv.format(List.of(new InventoryRow(robotId, "workshop", "rev-a", "repair"))));
        cluster.runCommand("fleet import ./mover.csv --confirm", 0);
        cluster.runCommand("report post-incidents ./incidents.csv", 0);
        cluster.runCommand("fleet import ./sorters.csv --confirm", 0);

        waitUntil(
                "rollout status reckless",
                status -> status.findValuesAsText("state").contains("rolled_back"));
        assertThat(cluster.runCommand("rollout history reckless", 0).output()).contains("safety_stop");
    }

    @Test
    void invalidDefinitionsAreRefusedWithTheirCause() {
        assertThat(cluster.runCommand("metric define Cycle-Time --kind values", ExitCodes.INVALID_INPUT)
                        .errors())
                .contains("lowercase");
        assertThat(cluster.runCommand("metric define drops --kind incidents --limit 3", ExitCodes.INVALID_INPUT)
                        .errors())
                .contains("needs the kind values");
        assertThat(cluster.runCommand("metric delete takeover", ExitCodes.CONFLICT)
                        .errors())
                .contains("built in");
    }

    private static void sendReport(ReportingRobot robot, SplittableRandom random) {
        try {
            String model = robot.readActiveModel();
            Map<String, Number> counters = new HashMap<>(Map.of("collision_count", 0));
            Map<String, Number> values = new HashMap<>(Map.of("grip_force", 35.5));
            if (!model.equals("mute")) {
                values.put("cycle_time", (model.equals("slow") ? 6 : 4) + random.nextDouble());
            }
            for (int index = 0; index < STEADY_METRIC_COUNT; index++) {
                switch (KINDS.get(index % KINDS.size())) {
                    case "values" -> values.put("steady_" + index, 10 + random.nextDouble());
                    case "incidents" -> counters.put("steady_" + index, 0);
                    default -> counters.put("steady_" + index, random.nextInt(5));
                }
            }
            robot.sendReport("\"counters\":%s,\"values\":%s"
                    .formatted(Json.MAPPER.writeValueAsString(counters), Json.MAPPER.writeValueAsString(values)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static double computeChange(JsonNode evidence, String arm) {
        return evidence.get(arm + "_value").asDouble()
                / evidence.get(arm + "_baseline").asDouble();
    }

    private static void writeIncident(String robotId, String metric, String key) throws IOException {
        Files.writeString(
                cluster.resolvePath("incidents.csv"),
                "robot_id,metric,time,idempotency_key\n%s,%s,%s,%s\n".formatted(robotId, metric, Instant.now(), key));
    }

    private static String waitForCanary(String model) throws Exception {
        return findRobotOnModel(
                        waitUntil(
                                "robot list --task sort",
                                list -> findRobotOnModel(list, model).isPresent()),
                        model)
                .orElseThrow();
    }

    private static void startRollout(String name, String extraFields) throws IOException {
        writeSpec(name, extraFields);
        cluster.runCommand("rollout start ./rollout.yaml", 0);
    }

    private static void writeSpec(String name, String extraFields) throws IOException {
        Files.writeString(cluster.resolvePath("model.bin"), name);
        cluster.runCommand("model register ./model.bin --name " + name, 0);
        Files.writeString(cluster.resolvePath("rollout.yaml"), """
                name: %1$s
                model: %1$s
                selector: {tasks: [sort]}
                stages: [{percent: 50}, {percent: 100}]
                %2$s
                """.formatted(name, extraFields));
    }

    private static Optional<String> findRobotOnModel(JsonNode list, String model) {
        return list.get("items")
                .valueStream()
                .filter(robot -> robot.get("model").asText().equals(model))
                .map(robot -> robot.get("robot_id").asText())
                .findFirst();
    }

    private static JsonNode waitUntil(String command, Predicate<JsonNode> condition) throws Exception {
        JsonNode result =
                Polling.pollUntil(() -> queryJson(command), condition, Duration.ofMillis(500), Duration.ofMinutes(4));
        assertThat(condition).accepts(result);
        return result;
    }

    private static JsonNode queryJson(String command) throws IOException {
        return cluster.runCommand(command + " --json", 0).parseJson();
    }
}
