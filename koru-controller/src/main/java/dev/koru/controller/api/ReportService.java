package dev.koru.controller.api;

import com.google.protobuf.ByteString;
import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.MutationContext;
import dev.koru.api.Validation;
import dev.koru.api.report.HistoryRow;
import dev.koru.api.report.HistorySummary;
import dev.koru.api.report.ReportApi;
import dev.koru.api.report.ReportPage;
import dev.koru.api.report.ReportQuery;
import dev.koru.api.report.ReportTotals;
import dev.koru.controller.gate.GateConversions;
import dev.koru.controller.peer.PartitionCaller;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.state.Cohorts;
import dev.koru.gate.history.FleetHistory;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.IngestRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Implements the report operations by forwarding them to the partitions. */
public final class ReportService implements ReportApi {
    private static final long MAX_PERIOD_SECONDS = Duration.ofDays(1).toSeconds();

    private static final int COHORTS_PER_BATCH = 500;

    /** The heap per robot that per-robot totals of the whole fleet need, including the node's other data. */
    private static final long TOTALS_HEAP_BYTES_PER_ROBOT = 3000;

    private final RequestExecutor requests;
    private final PartitionCaller partitions;
    private final long maxHeapBytes;
    private final AtomicBoolean readingFleetTotals = new AtomicBoolean();

    public ReportService(RequestExecutor requests, PartitionCaller partitions, long maxHeapBytes) {
        this.requests = requests;
        this.partitions = partitions;
        this.maxHeapBytes = maxHeapBytes;
    }

    @Override
    public CompletableFuture<ReportTotals> getTotals(dev.koru.api.report.TotalsQuery query) {
        return requests.readState().thenCompose(state -> {
            TotalsReader reader = new TotalsReader(partitions);
            if (!query.perRobot() || query.site() != null) {
                return reader.readTotals(state, query);
            }
            long maxRobotCount = maxHeapBytes / TOTALS_HEAP_BYTES_PER_ROBOT;
            if (state.getInventory().getTable().getRobotNamesCount() > maxRobotCount) {
                throw new ApiException(
                        ErrorCode.TOO_LARGE,
                        "the leader's heap allows per-robot totals of " + maxRobotCount
                                + " robots; query one site at a time");
            }
            if (readingFleetTotals.getAndSet(true)) {
                throw new ApiException(ErrorCode.UNAVAILABLE, "another query of per-robot totals is in progress");
            }
            return CompletableFuture.completedFuture(state)
                    .thenCompose(current -> reader.readTotals(current, query))
                    .whenComplete((totals, failure) -> readingFleetTotals.set(false));
        });
    }

    @Override
    public CompletableFuture<ReportPage> queryReports(ReportQuery query) {
        return requests.readState().thenCompose(state -> new ReportPager(partitions).readPage(state, query));
    }

    @Override
    public CompletableFuture<HistorySummary> importHistory(MutationContext context, List<HistoryRow> rows) {
        Command.Builder auditCommand =
                requests.createCommand(context, "history.import", "history", rows.size() + " rows");
        return requests.readState()
                .thenApplyAsync(state -> convertRows(state.getInventory().getTable(), rows), requests.getBulkWorker())
                .thenCompose(history -> requests.prepareAndSave(
                                auditCommand,
                                state -> sendHistory(state, history).thenApply(stored -> auditCommand))
                        .handle((state, failure) -> {
                            if (failure != null) {
                                throw new ApiException(
                                        ErrorCode.OUTCOME_UNKNOWN,
                                        "only some partitions may have the history; repeat the import. "
                                                + Objects.requireNonNullElse(failure.getCause(), failure)
                                                        .getMessage());
                            }
                            return new HistorySummary(rows.size(), history.getCohortCount());
                        }));
    }

    private CompletableFuture<?> sendHistory(ControllerState state, FleetHistory history) {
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
                    requests.getBulkWorker());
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

    private static FleetHistory convertRows(FleetTable table, List<HistoryRow> rows) {
        Map<List<String>, Integer> cohortIds = InventoryDiff.indexCohorts(table);
        List<dev.koru.gate.history.HistoryRow> converted = new ArrayList<>();
        for (HistoryRow row : rows) {
            List<String> cohortKey = List.of(row.site(), row.hardwareRevision(), row.task());
            Integer cohortId = cohortIds.get(cohortKey);
            try {
                if (cohortId == null) {
                    throw ApiException.invalid(
                            "cohort " + Validation.quote(String.join("/", cohortKey)) + " is not in the inventory");
                }
                Validation.requireRange("duration_seconds", row.durationSeconds(), 1, MAX_PERIOD_SECONDS);
                converted.add(GateConversions.toGateRow(row, cohortId));
            } catch (ApiException | IllegalArgumentException | ArithmeticException e) {
                throw ApiException.invalid("history row " + (converted.size() + 1) + ": " + e.getMessage());
            }
        }
        return FleetHistory.fromRows(converted);
    }
}
