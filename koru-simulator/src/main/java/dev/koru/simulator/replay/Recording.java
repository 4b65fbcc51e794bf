package dev.koru.simulator.replay;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.MappingIterator;
import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.api.csv.ReportCsv;
import dev.koru.api.json.Json;
import dev.koru.api.json.MappingErrors;
import dev.koru.api.report.EventCounts;
import dev.koru.api.report.StoredReport;
import dev.koru.count.PartitionCounter;
import dev.koru.protocol.report.HealthReport;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;

/** The distinct reports of an export file, in order of arrival. The file may have any order. */
public record Recording(List<Report> reports, int duplicateCount) {
    private static final int MAX_REPORT_COUNT = 20_000_000;
    /** The age of a report from an earlier boot. Its events have no times, so they are not judged. */
    private static final long UNKNOWN_AGE = -1;

    private static final Pattern HEX_ID = Pattern.compile("\\p{XDigit}{16}");

    /** One report. {@code receivedMillis} is Unix time. */
    public record Report(
            int robotId,
            long sessionId,
            long sequence,
            long receivedMillis,
            long ageMillis,
            long modelId,
            boolean late,
            HealthReport health,
            List<NamedReading> readings,
            boolean posted) {
        void addToCounter(PartitionCounter counter) {
            if (ageMillis == UNKNOWN_AGE) {
                return;
            }
            counter.advanceTime(receivedMillis);
            if (posted) {
                readings.forEach(reading -> counter.findEventMetricId(reading.name())
                        .ifPresent(metricId -> counter.addIncident(
                                robotId, metricId, receivedMillis - ageMillis, modelId, reading.count())));
                return;
            }
            counter.addSummary(
                    robotId,
                    modelId,
                    receivedMillis - ageMillis,
                    health.intervalMillis(),
                    health.working() ? health.intervalMillis() : 0,
                    health.takeoverCount(),
                    health.stuckCount(),
                    health.safetyStopCount(),
                    health.pickFailureCount(),
                    health.pickAttemptCount(),
                    0);
            readings.forEach(reading -> reading.addToCounter(counter));
        }
    }

    /** Reads JSON Lines if the name of {@code file} ends in .jsonl, .ndjson or .json, and CSV otherwise. Any of them may add .gz. */
    public static Recording readFile(Path file, ReplayInventory inventory) throws IOException {
        List<Report> reports = new ArrayList<>();
        Consumer<StoredReport> collector = report -> {
            Validation.require(
                    reports.size() < MAX_REPORT_COUNT,
                    "the file has more than " + MAX_REPORT_COUNT + " reports; export fewer sites or a shorter period");
            reports.add(convertReport(report, inventory));
        };
        try (InputStream stored = Files.newInputStream(file);
                InputStream input =
                        file.toString().matches("(?i).*\\.gz") ? new GZIPInputStream(stored, 1 << 16) : stored) {
            if (file.toString().matches("(?i).*\\.(jsonl|ndjson|json)(\\.gz)?")) {
                readJsonLines(input, collector);
            } else {
                ReportCsv.read(input, collector);
            }
        } catch (ApiException e) {
            throw ApiException.invalid(file + ": " + e.getMessage());
        }
        return removeDuplicates(reports);
    }

    private static void readJsonLines(InputStream input, Consumer<StoredReport> collector) throws IOException {
        int lineNumber = 1;
        try (MappingIterator<StoredReport> lines =
                Json.MAPPER.readerFor(StoredReport.class).readValues(input)) {
            while (lines.hasNextValue()) {
                lineNumber = lines.getCurrentLocation().getLineNr();
                collector.accept(lines.nextValue());
            }
        } catch (JsonProcessingException e) {
            throw ApiException.invalid("line " + lineNumber + ": " + MappingErrors.describe(e));
        } catch (ApiException | IllegalArgumentException e) {
            throw ApiException.invalid("line " + lineNumber + ": " + e.getMessage());
        }
    }

    private static Report convertReport(StoredReport stored, ReplayInventory inventory) {
        int robotId = inventory.getRobotId(stored.robotId());
        String site = inventory.getCohortOfRobot(robotId).site();
        if (!site.equals(stored.site())) {
            throw ApiException.invalid("site is " + Validation.quote(stored.site())
                    + ", but the inventory has the robot at " + Validation.quote(site));
        }
        EventCounts events = stored.events();
        HealthReport health = new HealthReport(
                toInt("interval_millis", stored.intervalMillis()),
                stored.working(),
                toInt("stuck_events", events.stuckEvents()),
                toInt("safety_stops", events.safetyStops()),
                toInt("takeovers", events.takeovers()),
                toInt("pick_failures", events.pickFailures()),
                toInt("pick_attempts", events.pickAttempts()));
        Validation.requireRange("age_millis", stored.ageMillis(), 0, Long.MAX_VALUE);
        return new Report(
                robotId,
                parseId("session_id", stored.sessionId()),
                stored.sequence(),
                stored.receivedAt().toEpochMilli(),
                Objects.requireNonNullElse(stored.ageMillis(), UNKNOWN_AGE),
                parseId("model_id", stored.modelId()),
                stored.late() || stored.ageMillis() == null,
                health,
                NamedReading.listReadings(stored),
                stored.posted());
    }

    private static int toInt(String field, long value) {
        HealthReport.checkRange(field, value, Integer.MAX_VALUE);
        return (int) value;
    }

    private static long parseId(String field, String text) {
        if (!HEX_ID.matcher(text).matches()) {
            throw ApiException.invalid(field + " must be 16 hex digits, but is " + Validation.quote(text));
        }
        return Long.parseUnsignedLong(text, 16);
    }

    /** Keeps the first arrival of each (robot, session, sequence). */
    private static Recording removeDuplicates(List<Report> reports) {
        Comparator<Report> identity = Comparator.comparingInt(Report::robotId)
                .thenComparingLong(Report::sessionId)
                .thenComparingLong(Report::sequence);
        reports.sort(identity.thenComparingLong(Report::receivedMillis));
        List<Report> distinct = new ArrayList<>();
        for (Report report : reports) {
            if (distinct.isEmpty() || identity.compare(distinct.get(distinct.size() - 1), report) != 0) {
                distinct.add(report);
            }
        }
        distinct.sort(Comparator.comparingLong(Report::receivedMillis));
        return new Recording(distinct, reports.size() - distinct.size());
    }
}
