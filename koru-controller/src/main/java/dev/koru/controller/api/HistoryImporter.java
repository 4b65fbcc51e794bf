package dev.koru.controller.api;

import com.google.protobuf.ByteString;
import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.api.report.HistoryRow;
import dev.koru.controller.gate.GateConversions;
import dev.koru.controller.peer.PartitionCaller;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.Metrics;
import dev.koru.count.history.FleetHistory;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.IngestRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Validates a history file, and sends each partition the days of its cohorts. */
record HistoryImporter(PartitionCaller partitions, Executor worker) {
    private static final Duration MAX_PERIOD = Duration.ofDays(1);
    private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(5);
    private static final Duration KEPT_DURATION = Duration.ofDays(FleetHistory.MAX_AGE_DAYS + 1);
    private static final int COHORTS_PER_BATCH = 500;

    CompletableFuture<?> sendHistory(ControllerState state, FleetHistory history) {
        return CompletableFuture.allOf(PartitionCaller.listPartitionIds(state.getTopology()).stream()
                .map(partitionId -> sendPartitionHistory(state, history, partitionId))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Sends one batch of cohorts at a time, so that no entry delays the partition's summaries for long. */
    private CompletableFuture<?> sendPartitionHistory(ControllerState state, FleetHistory history, int partitionId) {
        FleetTable table = state.getInventory().getTable();
        CompletableFuture<?> sent = CompletableFuture.allOf();
        List<Integer> cohortIds = IntStream.range(0, table.getCohortsCount())
                .filter(id -> Cohorts.getSite(table, id).getPartitionId() == partitionId
                        && !history.getDays(id).isEmpty())
                .boxed()
                .toList();
        for (int offset = 0; offset < cohortIds.size(); offset += COHORTS_PER_BATCH) {
            List<Integer> batch = cohortIds.subList(offset, Math.min(cohortIds.size(), offset + COHORTS_PER_BATCH));
            sent = sent.thenComposeAsync(
                    previous -> partitions.sendRequest(
                            partitionId, createImportRequest(state, history, batch), PartitionCaller.QUERY_TIMEOUT),
                    worker);
        }
        return sent;
    }

    private static IngestRequest createImportRequest(
            ControllerState state, FleetHistory history, List<Integer> cohortIds) {
        FleetHistory batch =
                new FleetHistory(cohortIds.stream().collect(Collectors.toMap(Function.identity(), history::getDays)));
        return IngestRequest.newBuilder()
                .setMinStamp(state.getStamp())
                .setHistoryImport(ByteString.copyFrom(batch.toBytes()))
                .build();
    }

    static FleetHistory convertRows(ControllerState state, List<HistoryRow> rows, Instant now) {
        Map<List<String>, Integer> cohortIds =
                Cohorts.indexCohorts(state.getInventory().getTable());
        Map<String, Integer> metricIds = new HashMap<>();
        List<dev.koru.count.history.HistoryRow> converted = new ArrayList<>();
        for (HistoryRow row : rows) {
            List<String> cohortKey = List.of(row.site(), row.hardwareRevision(), row.task());
            Integer cohortId = cohortIds.get(cohortKey);
            try {
                if (cohortId == null) {
                    throw ApiException.invalid(
                            "cohort " + Validation.quote(String.join("/", cohortKey)) + " is not in the inventory");
                }
                Validation.requireRange("duration_seconds", row.durationSeconds(), 1, MAX_PERIOD.toSeconds());
                if (row.startTime().isAfter(now.plus(MAX_CLOCK_SKEW))) {
                    throw ApiException.invalid("start_time " + row.startTime() + " is in the future");
                }
                Map<Integer, Long> customCounts = new HashMap<>();
                row.counters()
                        .forEach((name, count) -> customCounts.put(
                                metricIds.computeIfAbsent(
                                        name,
                                        absent -> Metrics.getEventDefinition(state, name)
                                                .getId()),
                                count));
                converted.add(GateConversions.toGateRow(row, cohortId).withCustomCounts(customCounts));
            } catch (ApiException | IllegalArgumentException | ArithmeticException e) {
                throw ApiException.invalid("history row " + (converted.size() + 1) + ": " + e.getMessage());
            }
        }
        checkNewestRows(rows);
        return FleetHistory.fromRows(converted);
    }

    static int countIgnoredRows(List<HistoryRow> rows) {
        return countIgnoredTimes(listStartTimes(rows));
    }

    /** Days are counted back from the newest row, so a few misdated rows would displace all the others. */
    private static void checkNewestRows(List<HistoryRow> rows) {
        List<Instant> times = listStartTimes(rows);
        int ignoredCount = countIgnoredTimes(times);
        if (2 * ignoredCount > times.size()
                && times.get(ignoredCount - 1).plus(KEPT_DURATION).isBefore(times.get(ignoredCount))) {
            throw ApiException.invalid(
                    "start_time %s is over a week later than %d of the %d rows, which would be ignored; correct it, or remove the older rows"
                            .formatted(times.get(ignoredCount), ignoredCount, times.size()));
        }
    }

    private static List<Instant> listStartTimes(List<HistoryRow> rows) {
        return rows.stream().map(HistoryRow::startTime).sorted().toList();
    }

    private static int countIgnoredTimes(List<Instant> sortedTimes) {
        return (int) sortedTimes.stream()
                .takeWhile(time -> !time.plus(KEPT_DURATION).isAfter(sortedTimes.get(sortedTimes.size() - 1)))
                .count();
    }
}
