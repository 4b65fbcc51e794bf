package dev.koru.controller.api;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.MutationContext;
import dev.koru.api.report.HistoryRow;
import dev.koru.api.report.HistorySummary;
import dev.koru.api.report.HourlySumPage;
import dev.koru.api.report.IncidentBatch;
import dev.koru.api.report.IncidentSummary;
import dev.koru.api.report.ReportApi;
import dev.koru.api.report.ReportPage;
import dev.koru.api.report.ReportQuery;
import dev.koru.api.report.ReportTotals;
import dev.koru.api.report.SplitRequest;
import dev.koru.api.report.TotalsQuery;
import dev.koru.controller.peer.PartitionCaller;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.service.LocalObservation;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** Implements the report operations by forwarding them to the partitions. */
public final class ReportService implements ReportApi {

    /** The heap per robot that per-robot totals of the whole fleet need, including the node's other data. */
    private static final long TOTALS_HEAP_BYTES_PER_ROBOT = 3000;

    /** What each named metric adds to that. */
    private static final long TOTALS_HEAP_BYTES_PER_METRIC = 700;

    private final RequestExecutor requests;
    private final PartitionCaller partitions;
    private final Supplier<LocalObservation> observer;
    private final long maxHeapBytes;
    private final AtomicBoolean readingFleetTotals = new AtomicBoolean();

    public ReportService(
            RequestExecutor requests,
            PartitionCaller partitions,
            Supplier<LocalObservation> observer,
            long maxHeapBytes) {
        this.observer = observer;
        this.requests = requests;
        this.partitions = partitions;
        this.maxHeapBytes = maxHeapBytes;
    }

    @Override
    public CompletableFuture<ReportTotals> getTotals(TotalsQuery query) {
        return readQueryableState().thenCompose(state -> {
            TotalsReader reader =
                    new TotalsReader(partitions, query.perRobot() ? requests.getBulkWorker() : Runnable::run);
            if (!query.perRobot() || query.site() != null) {
                return reader.readTotals(state, query);
            }
            if (readingFleetTotals.getAndSet(true)) {
                throw new ApiException(ErrorCode.UNAVAILABLE, "another query of per-robot totals is in progress");
            }
            return CompletableFuture.completedFuture(new TotalsQuery(null, false))
                    .thenCompose(overall -> reader.readTotals(state, overall))
                    .thenAccept(overall -> checkHeap(
                            state.getInventory().getTable().getRobotNamesCount(),
                            overall.metrics().size()))
                    .thenCompose(checked -> reader.readTotals(state, query))
                    .whenComplete((totals, failure) -> readingFleetTotals.set(false));
        });
    }

    private void checkHeap(int robotCount, int metricCount) {
        long maxRobotCount = maxHeapBytes / (TOTALS_HEAP_BYTES_PER_ROBOT + metricCount * TOTALS_HEAP_BYTES_PER_METRIC);
        if (robotCount > maxRobotCount) {
            throw new ApiException(
                    ErrorCode.TOO_LARGE,
                    "the leader's heap allows per-robot totals of " + maxRobotCount
                            + " robots; query one site at a time");
        }
    }

    @Override
    public CompletableFuture<ReportPage> queryReports(ReportQuery query) {
        return readQueryableState()
                .thenCompose(state -> new ReportPager(partitions, requests.getBulkWorker()).readPage(state, query));
    }

    @Override
    public CompletableFuture<HourlySumPage> sumReports(ReportQuery query) {
        return readQueryableState()
                .thenCompose(state -> new ReportPager(partitions, requests.getBulkWorker()).readSums(state, query));
    }

    @Override
    public CompletableFuture<IncidentSummary> postIncidents(MutationContext context, IncidentBatch batch) {
        return requests.readState()
                .thenCompose(state ->
                        new IncidentPoster(requests, partitions, state).postIncidents(context, batch.incidents()));
    }

    @Override
    public CompletableFuture<IncidentSummary> previewIncidents(MutationContext context, IncidentBatch batch) {
        return requests.readState()
                .thenCompose(state ->
                        new IncidentPoster(requests, partitions, state).previewIncidents(context, batch.incidents()));
    }

    @Override
    public CompletableFuture<HistorySummary> importHistory(MutationContext context, List<HistoryRow> rows) {
        Command.Builder auditCommand =
                requests.createCommand(context, "history.import", "history", rows.size() + " rows");
        return requests.readState()
                .thenApplyAsync(
                        state -> HistoryImporter.convertRows(state, rows, requests.getWallTime()),
                        requests.getBulkWorker())
                .thenCompose(history -> requests.prepareAndSave(
                                auditCommand,
                                state -> new HistoryImporter(partitions, requests.getBulkWorker())
                                        .sendHistory(state, history)
                                        .thenApply(stored -> auditCommand))
                        .handle((state, failure) -> {
                            if (failure != null) {
                                throw new ApiException(
                                        ErrorCode.OUTCOME_UNKNOWN,
                                        "only some partitions may have the history; repeat the import. "
                                                + Objects.requireNonNullElse(failure.getCause(), failure)
                                                        .getMessage());
                            }
                            return new HistorySummary(
                                    rows.size(), history.getCohortCount(), HistoryImporter.countIgnoredRows(rows));
                        }));
    }

    @Override
    public CompletableFuture<SplitRequest> splitPartitions(MutationContext context, SplitRequest request) {
        return requests.readState()
                .thenCompose(state -> readStoredPartitions(state)
                        .thenCompose(stored -> new SplitCoordinator(requests, partitions, context)
                                .splitPartitions(state, stored, request.partitionCount())))
                .thenApply(done -> request);
    }

    /** Fails unless the state's topology has every partition that is known to hold reports. */
    private CompletableFuture<ControllerState> readQueryableState() {
        return requests.readState()
                .thenCompose(state -> readStoredPartitions(state).thenApply(stored -> {
                    StoredPartitions.requireAttached(state.getTopology(), stored.countPartitions());
                    return state;
                }));
    }

    private CompletableFuture<StoredPartitions> readStoredPartitions(ControllerState state) {
        return requests.callOnReplica(observer)
                .thenApply(local -> new StoredPartitions(state.getTopology(), local.heartbeats()));
    }
}
