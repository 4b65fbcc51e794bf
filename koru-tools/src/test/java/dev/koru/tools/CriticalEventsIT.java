package dev.koru.tools;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.koru.api.csv.InventoryCsv;
import dev.koru.api.fleet.InventoryRow;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A rollout survives one critical event fewer than its spec states, and ends at the next. */
@EnabledOnOs(OS.LINUX)
@Timeout(300)
class CriticalEventsIT {
    @RegisterExtension
    static final ClusterExtension cluster = new ClusterExtension();

    @Test
    void eventsOfOnePostingCountByTheirOwnTimes() throws Exception {
        try (ReportingRobot robot = new ReportingRobot(cluster, "bonn-tote")) {
            startRollout("tote", 2, robot);
            Instant stageTime = Instant.now();
            sendQuietReports(robot, Duration.ofSeconds(2));
            cluster.runCommand("rollout advance tote --override --reason test", 0);
            assertThat(readStates("tote")).contains("promoted");
            sendQuietReports(robot, Duration.ofSeconds(2));
            Instant watchTime = Instant.now();

            postCollisions(watchTime, watchTime, stageTime);
            sendQuietReports(robot, Duration.ofSeconds(3));
            assertThat(readStates("tote")).doesNotContain("rolled_back");

            postCollisions(stageTime, watchTime);
            assertRollback("tote", 2);
        }
    }

    @Test
    void eventsCountOnceWhileTheirRobotMovesBetweenPartitions() throws Exception {
        try (ReportingRobot robot = new ReportingRobot(cluster, "bonn-pick")) {
            List<String> sites = List.of("lyon", "oslo", "bonn", "oslo", "lyon", "bonn");
            startRollout("pick", 2 * sites.size() + 1, robot);
            for (String site : sites) {
                Files.write(
                        cluster.resolvePath("move.csv"),
                        InventoryCsv.format(List.of(new InventoryRow("bonn-pick", site, "rev-a", "pick"))));
                sendReport(robot, 1);
                cluster.runCommand("fleet import ./move.csv --confirm", 0);
                sendReport(robot, 1);
                sendQuietReports(robot, Duration.ofSeconds(3));
            }
            assertThat(readStates("pick")).doesNotContain("rolled_back");

            sendReport(robot, 1);
            assertRollback("pick", 2 * sites.size() + 1);
        }
    }

    /** Gives all cohorts of {@code task} a model of that name, and returns once {@code robot} has reported on it. */
    private static void startRollout(String task, int eventCount, ReportingRobot robot) throws Exception {
        cluster.runCommand("metric define collision_count --kind incidents", 0);
        Files.writeString(cluster.resolvePath("model.bin"), task);
        cluster.runCommand("model register ./model.bin --name " + task, 0);
        Files.writeString(cluster.resolvePath("rollout.yaml"), """
                name: %1$s
                model: %1$s
                selector: {tasks: [%1$s]}
                allow_unwatched: true
                stages: [{percent: 100}]
                critical_events: [{metric: collision_count, count: %2$d}]
                """.formatted(task, eventCount));
        cluster.runCommand("rollout start ./rollout.yaml", 0);
        while (!robot.readActiveModel().equals(task)) {
            sendQuietReports(robot, Duration.ofSeconds(1));
        }
        sendQuietReports(robot, Duration.ofSeconds(4));
    }

    private static void sendQuietReports(ReportingRobot robot, Duration duration) throws Exception {
        for (long second = 0; second < duration.toSeconds(); second++) {
            sendReport(robot, 0);
            Thread.sleep(1000);
        }
    }

    private static void sendReport(ReportingRobot robot, int collisionCount) throws IOException {
        robot.sendReport("\"counters\":{\"collision_count\":%d}".formatted(collisionCount));
    }

    private static void postCollisions(Instant... times) throws IOException {
        StringBuilder rows = new StringBuilder("robot_id,metric,time,idempotency_key\n");
        for (Instant time : times) {
            rows.append("bonn-tote,collision_count,%s,%s\n".formatted(time, UUID.randomUUID()));
        }
        Files.writeString(cluster.resolvePath("incidents.csv"), rows);
        cluster.runCommand("report post-incidents ./incidents.csv", 0);
    }

    private static void assertRollback(String name, int expectedEventCount) throws Exception {
        assertThat(Polling.pollUntil(
                        () -> readStates(name),
                        states -> states.contains("rolled_back"),
                        Duration.ofMillis(200),
                        Duration.ofSeconds(60)))
                .contains("rolled_back");
        JsonNode evidence = cluster.runCommand("rollout explain " + name + " --json", 0)
                .parseJson()
                .at("/evidence/0");
        assertThat(evidence.get("metric").asText()).isEqualTo("collision_count");
        assertThat(evidence.get("canary_raw_event_count").asInt()).isEqualTo(expectedEventCount);
    }

    private static List<String> readStates(String name) throws IOException {
        return cluster.runCommand("rollout status " + name + " --json", 0)
                .parseJson()
                .findValuesAsText("state");
    }
}
