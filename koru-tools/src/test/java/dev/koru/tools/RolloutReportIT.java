package dev.koru.tools;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.koru.api.json.Json;
import dev.koru.cli.common.ExitCodes;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The signed page of a rollout, with a real agent's reports. */
@EnabledOnOs(OS.LINUX)
@Timeout(600)
class RolloutReportIT {
    private static final int ATTEMPTS_PER_REPORT = 7;
    private static final int REPORT_COUNT = 3;

    @RegisterExtension
    static final ClusterExtension cluster = new ClusterExtension();

    @Test
    void reportOfAnOverriddenRolloutEqualsTheExportAndIsSigned() throws Exception {
        setPolicy("min_watch_seconds: 111");
        cluster.createRelease("bonn");
        cluster.runCommand("rollout start ./bonn.yaml", 0);
        setPolicy("min_watch_seconds: 222");
        cluster.runCommand("rollout advance bonn --override --reason <b>urgent</b>", 0);
        try (ReportingRobot robot = new ReportingRobot(cluster, "bonn-pick")) {
            // The agent attributes a report to the candidate only once its interval follows the switch.
            while (countCandidateAttempts("--from " + Instant.EPOCH) < REPORT_COUNT * ATTEMPTS_PER_REPORT) {
                robot.sendReport("\"pick_attempt_count\":" + ATTEMPTS_PER_REPORT);
                Thread.sleep(1000);
            }
            CommandResult.run("agent", "revert", "--reason=noise", "--directory=" + cluster.resolvePath("bonn-pick"))
                    .expectExitCode(0);
            Polling.pollUntil(
                    () -> cluster.runCommand("robot holds --json", 0).parseJson(),
                    holds -> holds.get("robot_count").asInt() == 1,
                    Duration.ofMillis(500),
                    Duration.ofMinutes(4));
            cluster.runCommand("robot release --site bonn --reason wet-floor", 0);
        }
        cluster.runCommand("rollout rollback bonn --reason drill", 0);
        // The page omits the reports of the last 10 s.
        Thread.sleep(Duration.ofSeconds(12).toMillis());

        assertThat(cluster.runCommand("rollout report bonn ./report.html", 0).output())
                .contains(
                        "rolled back in stage 2 of 2 by admin",
                        "admin overrode the gate in stage 1",
                        "No stage certified a limit");
        String page = Files.readString(cluster.resolvePath("report.html"));
        assertThat(page)
                .contains("Stage 1, 50%: overridden", "Stage 2, 100%: not passed", "&lt;b&gt;urgent&lt;/b&gt;", "<svg")
                .contains("\"min_watch_seconds\" : 111", "\"min_watch_seconds\":222")
                .contains("\"reason\":\"wet-floor\"")
                .doesNotContain("<b>urgent");

        Matcher command = Pattern.compile("FILE.csv --hourly ([^<]*)").matcher(page);
        assertThat(command.find()).isTrue();
        long exportedCount = countCandidateAttempts(command.group(1));
        assertThat(exportedCount).isGreaterThanOrEqualTo(REPORT_COUNT * ATTEMPTS_PER_REPORT);
        assertThat(readCandidateCell(page, "Pick attempts")).isEqualTo(Long.toString(exportedCount));

        cluster.runCommand("rollout report bonn ./report.html", ExitCodes.INVALID_INPUT);
        assertThat(verifyReport().exitCode()).isZero();
        Files.writeString(cluster.resolvePath("report.html"), page.replace("overridden", "passed"));
        assertThat(verifyReport().expectExitCode(ExitCodes.FAILURE).output()).contains("has been changed");
    }

    private static void setPolicy(String text) throws IOException {
        Files.writeString(cluster.resolvePath("policy.yaml"), text);
        cluster.runCommand("policy set ./policy.yaml", 0);
    }

    private static long countCandidateAttempts(String options) throws IOException {
        Files.deleteIfExists(cluster.resolvePath("sums.jsonl"));
        cluster.runCommand("report export ./sums.jsonl --hourly " + options, 0);
        long count = 0;
        for (String line : Files.readAllLines(cluster.resolvePath("sums.jsonl"))) {
            JsonNode sum = Json.MAPPER.readTree(line);
            if (sum.findValue("model").asText().equals("bonn")) {
                count += sum.findValue("pick_attempts").asLong();
            }
        }
        return count;
    }

    private static String readCandidateCell(String page, String rowName) {
        String header = page.substring(page.indexOf("<th>Figure"), page.indexOf("<th>bonn (candidate)"));
        String row = page.substring(page.indexOf("<td>" + rowName));
        return row.replace("<td>", "").split("</td>", -1)[header.split("</th>", -1).length - 1];
    }

    private static CommandResult verifyReport() {
        return CommandResult.run(
                "rollout",
                "verify-report",
                cluster.resolvePath("report.html").toString(),
                "--cluster-directory=" + cluster.resolvePath("cluster"));
    }
}
