package dev.koru.simulator.replay;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.koru.api.csv.ReportCsv;
import dev.koru.api.fleet.InventoryRow;
import dev.koru.api.json.Json;
import dev.koru.api.metric.MetricKind;
import dev.koru.api.metric.MetricSpec;
import dev.koru.api.report.EventCounts;
import dev.koru.api.report.HistoryRow;
import dev.koru.api.report.StoredReport;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.protocol.report.HealthReport;
import dev.koru.simulator.replay.ReplayResult.Outcome;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GateReplayTest {
    private static final Instant START = Instant.parse("2027-01-08T08:00:00Z");
    private static final String OLD_MODEL = "00000000000000aa";
    private static final String CANDIDATE = "f0000000000000bb";
    private static final List<InventoryRow> ROBOTS = IntStream.range(0, 96)
            .mapToObj(index ->
                    new InventoryRow("robot-" + index, "site-" + index % 4, "rev-a", index < 40 ? "pick" : "tote"))
            .toList();

    private static final MetricSpec COLLISION =
            new MetricSpec("collision", MetricKind.INCIDENTS, null, MetricSpec.Direction.HIGHER, null, null);

    private static final MetricSpec CYCLE_TIME =
            new MetricSpec("cycle_time", MetricKind.VALUES, null, MetricSpec.Direction.HIGHER, null, null);

    @TempDir
    Path directory;

    private List<RolloutSpec.CriticalEvent> criticalEvents = List.of();

    /** Ten minutes in which the task "pick" runs the candidate. The baseline is 6 takeovers per robot-hour. */
    private static List<StoredReport> createReports(double factor, boolean takeoversAreLate) {
        return createReports(factor, takeoversAreLate, 120);
    }

    private static List<StoredReport> createReports(double factor, boolean takeoversAreLate, int sequenceCount) {
        SplittableRandom random = new SplittableRandom(1);
        List<StoredReport> reports = new ArrayList<>();
        for (int sequence = 0; sequence < sequenceCount; sequence++) {
            for (InventoryRow robot : ROBOTS) {
                boolean isCanary = robot.task().equals("pick");
                boolean hasTakeover = random.nextDouble() < (isCanary ? factor : 1) * 6 * 5 / 3_600;
                reports.add(new StoredReport(
                        robot.robotId(),
                        robot.site(),
                        "0123456789abcdef",
                        sequence,
                        START.plusSeconds(5L * sequence),
                        20L,
                        5_000,
                        isCanary ? CANDIDATE : OLD_MODEL,
                        true,
                        hasTakeover && takeoversAreLate,
                        new EventCounts(hasTakeover ? 1 : 0, 0, 0, 0, 0)));
            }
        }
        return reports;
    }

    private ReplayResult replayCsv(List<StoredReport> reports) throws IOException {
        return replayFile("reports.csv", ReportCsv.formatHeader() + ReportCsv.formatRows(reports));
    }

    private ReplayResult replayFile(String name, String content) throws IOException {
        List<HistoryRow> history = new ArrayList<>();
        ROBOTS.stream()
                .collect(Collectors.groupingBy(robot -> List.of(robot.site(), robot.task()), Collectors.counting()))
                .forEach((cohort, size) -> {
                    long count = size * 24 * 6;
                    for (int day = 7; day > 0; day--) {
                        history.add(new HistoryRow(
                                cohort.get(0),
                                "rev-a",
                                cohort.get(1),
                                START.minus(Duration.ofDays(day)),
                                86_400,
                                size * 86_400,
                                new EventCounts(count, count, count, count, 0)));
                    }
                });
        ReplayInventory inventory = new ReplayInventory(ROBOTS);
        try (OutputStream file = Files.newOutputStream(directory.resolve(name));
                OutputStream output = name.endsWith(".gz") ? new GZIPOutputStream(file) : file) {
            output.write(content.getBytes(UTF_8));
        }
        Recording recording = Recording.readFile(directory.resolve(name), inventory);
        return new GateReplay(
                        new ReplayPlan(
                                CANDIDATE,
                                null,
                                null,
                                List.of(),
                                false,
                                null,
                                null,
                                null,
                                List.of(COLLISION, CYCLE_TIME),
                                criticalEvents),
                        inventory,
                        recording)
                .runReplay(history);
    }

    @Test
    void rollsBackAHarmfulCandidate() throws IOException {
        ReplayResult result = replayCsv(createReports(10, false));

        assertThat(result.outcome()).isEqualTo(Outcome.ROLLED_BACK);
        assertThat(result.rollbackMetric()).isEqualTo("takeover");
        assertThat(result.canaryCohortCount()).isEqualTo(4);
        assertThat(result.startTime()).isEqualTo(START);
    }

    @Test
    void holdsAGoodCandidateUntilThereIsEnoughEvidence() throws IOException {
        ReplayResult result = replayCsv(createReports(1, false));

        assertThat(result.outcome()).isEqualTo(Outcome.HELD);
        assertThat(result.reasons()).isNotEmpty();
        assertThat(result.decisionSeconds()).isNull();
    }

    @Test
    void passesAGoodFirstStageWithoutCertifyingIt() throws IOException {
        assertThat(replayCsv(createReports(1, false, 180)).outcome()).isEqualTo(Outcome.PASSED);
    }

    @Test
    void countsTheEventsOfTheFirstSecond() throws IOException {
        List<StoredReport> reports = IntStream.range(0, 3 * ROBOTS.size())
                .mapToObj(index -> {
                    InventoryRow robot = ROBOTS.get(index % ROBOTS.size());
                    int sequence = index / ROBOTS.size();
                    boolean isCanary = robot.task().equals("pick");
                    return new StoredReport(
                            robot.robotId(),
                            robot.site(),
                            "0123456789abcdef",
                            sequence,
                            START.plusSeconds(sequence),
                            20L,
                            1_000,
                            isCanary ? CANDIDATE : OLD_MODEL,
                            true,
                            false,
                            new EventCounts(isCanary && index < 16 ? 1 : 0, 0, 0, 0, 0));
                })
                .toList();

        assertThat(replayCsv(reports).outcome()).isEqualTo(Outcome.ROLLED_BACK);
    }

    @Test
    void flagsAndJudgesLateReports() throws IOException {
        List<StoredReport> reports = createReports(10, true);

        ReplayResult result = replayCsv(reports);

        assertThat(result.rollbackMetric()).isEqualTo("takeover");
        assertThat((long) result.lateReportCount())
                .isPositive()
                .isEqualTo(reports.stream().filter(StoredReport::late).count());
    }

    @Test
    void givesTheSameVerdictForDuplicatedJsonLinesInReverseOrder() throws IOException {
        List<StoredReport> reports = createReports(10, false);
        ReplayResult expected = replayCsv(reports);
        Collections.reverse(reports);
        StringBuilder lines = new StringBuilder();
        for (StoredReport report : reports) {
            lines.append(Json.MAPPER.writeValueAsString(report)).append('\n');
        }

        ReplayResult result = replayFile("reports.jsonl", lines.toString().repeat(2));

        assertThat(result.duplicateReportCount()).isEqualTo(reports.size());
        assertThat(result)
                .usingRecursiveComparison()
                .ignoringFields("duplicateReportCount")
                .isEqualTo(expected);
    }

    @Test
    void judgesDefinedMetricsAndListsUndefinedOnes() throws IOException {
        StringBuilder lines = new StringBuilder();
        for (StoredReport report : createReports(10, false)) {
            ObjectNode line = Json.MAPPER.valueToTree(report);
            line.withObjectProperty("events").put("takeovers", 0);
            line.putObject("counters")
                    .put("collision", report.events().takeovers())
                    .put("door_cycles", 1);
            lines.append(line).append('\n');
        }

        ReplayResult result = replayFile("reports.jsonl", lines.toString());

        assertThat(result.rollbackMetric()).isEqualTo("collision");
        assertThat(result.undefinedMetrics()).containsExactly("door_cycles");
    }

    @Test
    void countsAPostedIncidentOfACompressedExportAsACriticalEvent() throws IOException {
        criticalEvents = List.of(new RolloutSpec.CriticalEvent("collision", 1));
        List<StoredReport> reports = createReports(1, false);
        assertThat(replayCsv(reports).outcome()).isEqualTo(Outcome.HELD);
        reports.add(new StoredReport(
                "robot-0",
                "site-0",
                "00000000000000ff",
                0,
                START.plusSeconds(300),
                120_000L,
                0,
                CANDIDATE,
                false,
                false,
                new EventCounts(0, 0, 0, 0, 0),
                Map.of("collision", 1L),
                Map.of(),
                true,
                null,
                null,
                null,
                null,
                null,
                null));

        ReplayResult result = replayFile("reports.csv.gz", ReportCsv.formatHeader() + ReportCsv.formatRows(reports));

        assertThat(result.rollbackMetric()).isEqualTo("collision");
        assertThat(result.decisionSeconds()).isEqualTo(300);
    }

    @Test
    void keepsAGoodCandidateThat20000RobotsStartTogether() {
        int robotCount = 40_000;
        ReplayInventory inventory = new ReplayInventory(IntStream.range(0, robotCount)
                .mapToObj(index -> new InventoryRow(
                        "robot-" + (100_000 + index), "site-" + index / 160, "rev-a", "task-" + index % 8))
                .toList());
        SplittableRandom random = new SplittableRandom(1);
        List<Recording.Report> reports = new ArrayList<>();
        for (int second = 0; second < 10; second++) {
            for (int robot = 0; robot < robotCount; robot++) {
                long modelId = Long.parseUnsignedLong((robot + robot / 160) % 2 == 0 ? CANDIDATE : OLD_MODEL, 16);
                HealthReport health = new HealthReport(1_000, true, 0, 0, random.nextInt(600) == 0 ? 1 : 0, 0, 0);
                reports.add(new Recording.Report(
                        robot,
                        1,
                        second,
                        START.plusSeconds(second).toEpochMilli(),
                        20,
                        modelId,
                        false,
                        health,
                        List.of(),
                        false));
            }
        }
        ReplayPlan plan =
                new ReplayPlan(CANDIDATE, null, null, List.of(), false, null, null, null, List.of(), List.of());

        ReplayResult result = new GateReplay(plan, inventory, new Recording(reports, 0)).runReplay(List.of());

        assertThat(result.canaryCohortCount()).isEqualTo(1_000);
        assertThat(result.outcome()).isEqualTo(Outcome.HELD);
    }

    @Test
    void comparesMeasuredValuesWithTheReportsBeforeTheStage() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        StringBuilder lines = new StringBuilder();
        for (StoredReport report : createReports(1, false)) {
            boolean onCandidate = report.modelId().equals(CANDIDATE) && report.sequence() >= 60;
            ObjectNode line = Json.MAPPER.valueToTree(report);
            line.put("model_id", onCandidate ? CANDIDATE : OLD_MODEL);
            line.putObject("values").putArray("cycle_time").add(random.nextDouble(8, 12) * (onCandidate ? 2 : 1));
            lines.append(line).append('\n');
        }

        ReplayResult result = replayFile("reports.jsonl", lines.toString());

        assertThat(result.outcome()).isNotEqualTo(Outcome.PASSED);
        assertThat(result.reasons()).anyMatch(reason -> reason.contains("all canaries: cycle_time is"));
    }

    @Test
    void namesTheLineOfAnUnknownRobot() {
        String csv = ReportCsv.formatHeader()
                + ReportCsv.formatRows(createReports(1, false).subList(0, 3));

        assertThatThrownBy(() -> replayFile("reports.csv", csv.replace("robot-2", "robot-x")))
                .hasMessageContaining("line 4: robot 'robot-x' is not in the inventory");
    }

    @Test
    void rejectsARecordingWithoutTheCandidate() {
        assertThatThrownBy(() -> replayCsv(createReports(1, false).subList(50, 60)))
                .hasMessageContaining("has model_id " + CANDIDATE);
    }
}
