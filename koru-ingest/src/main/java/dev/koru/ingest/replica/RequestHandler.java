package dev.koru.ingest.replica;

import com.google.protobuf.UnsafeByteOperations;
import dev.koru.consensus.OutcomeUnknownException;
import dev.koru.consensus.RefusedException;
import dev.koru.ingest.encoding.Compression;
import dev.koru.ingest.proto.PartitionEntry;
import dev.koru.ingest.segment.BlockingWorker;
import dev.koru.ingest.segment.SegmentStore;
import dev.koru.ingest.state.ApplyResult;
import dev.koru.ingest.state.PartitionQueries;
import dev.koru.protocol.wire.Batch;
import dev.koru.protocol.wire.IncidentReceipt;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.protocol.wire.SegmentQuery;
import dev.koru.runtime.Futures;
import java.io.IOException;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Answers the requests for one replica. A batch is acknowledged once it is durable on a majority and applied here. */
final class RequestHandler {
    private static final Set<IngestRequest.BodyCase> SERVED_BEFORE_HANDOFF = EnumSet.of(
            IngestRequest.BodyCase.BODY_NOT_SET,
            IngestRequest.BodyCase.PARTITION_STATUS_QUERY,
            IngestRequest.BodyCase.HANDOFF_CHUNK);

    private final ReplicaContext context;
    private final PartitionLog log;
    private final SegmentStore store;
    private final ConfigurationProposer configuration;
    private final ReplicaStatuses statuses;
    private final ReplicaPlacement placement;
    private final ReportExporter exporter;
    private final BlockingWorker exportWorker;
    private final StorageQuorum storageQuorum;
    private final BulkLane bulkLane;
    private final HeldRequests heldRequests = new HeldRequests();

    RequestHandler(
            ReplicaContext context,
            PartitionLog log,
            SegmentStore store,
            ConfigurationProposer configuration,
            ReplicaStatuses statuses,
            ReplicaPlacement placement,
            ReportExporter exporter,
            BlockingWorker exportWorker) {
        this.context = context;
        this.log = log;
        this.store = store;
        this.configuration = configuration;
        this.statuses = statuses;
        this.placement = placement;
        this.exporter = exporter;
        this.exportWorker = exportWorker;
        storageQuorum = new StorageQuorum(log, statuses);
        bulkLane = new BulkLane(context.eventLoop()::getTimeMillis);
    }

    /** The future completes on the partition's event loop, and reports every failure as a response status. */
    CompletableFuture<IngestResponse.Builder> handleRequest(IngestRequest request, long arrivalMillis) {
        return CompletableFuture.completedFuture(request)
                .thenCompose(received -> mustHoldRequest(received)
                        ? heldRequests.holdRequest(arrivalMillis, () -> dispatchRequest(received, arrivalMillis))
                        : dispatchRequest(received, arrivalMillis))
                .exceptionally(failure -> describeFailure(request, failure))
                .thenApply(response -> response.setPartitionCount(
                                log.getState().getSplits().getPartitionCount())
                        .setGateReachable(
                                context.services().controllers().isLeaderReachable() && !configuration.hasFailed()));
    }

    /** Answers the batches that have waited for the handoff, once it has arrived or cannot be expected soon. */
    void releaseHeldRequests() {
        if (!heldRequests.isEmpty()
                && (!expectsHandoff()
                        || heldRequests.hasExpired(context.eventLoop().getTimeMillis()))) {
            heldRequests.releaseRequests();
        }
    }

    boolean hasHeldRequests() {
        return !heldRequests.isEmpty();
    }

    private boolean mustHoldRequest(IngestRequest request) {
        return (request.hasSummaryBatch() || request.hasReportBatch()) && (!heldRequests.isEmpty() || expectsHandoff());
    }

    private boolean expectsHandoff() {
        return log.isLeader() && configuration.isAwaitingHandoff();
    }

    private CompletableFuture<IngestResponse.Builder> dispatchRequest(IngestRequest request, long arrivalMillis) {
        IngestResponse.Builder response = Responses.createOk();
        if (request.hasSegmentQuery()) {
            return readSegment(request.getSegmentQuery())
                    .thenApply(content -> content.map(UnsafeByteOperations::unsafeWrap)
                            .map(response::setSegment)
                            .orElse(response));
        }
        if (request.hasRestartRuleOverride()) {
            log.getGroup().overrideRestartRule();
        }
        if (request.hasRejoinOrder()) {
            log.getGroup().rejoinGroup(request.getRejoinOrder().getGeneration());
        }
        if (request.hasRestartRuleOverride() || request.hasRejoinOrder() || request.hasReplicaStatusQuery()) {
            return CompletableFuture.completedFuture(response.setReplicaStatus(statuses.getLocalStatus()));
        }
        if (!log.isLeader() || log.getGroup().getStatus().generation() < request.getMinGeneration()) {
            return CompletableFuture.completedFuture(createRedirect());
        }
        if (configuration.isAwaitingHandoff() && !SERVED_BEFORE_HANDOFF.contains(request.getBodyCase())) {
            return Responses.deferRequest("the partition has not received its state from its parent yet");
        }
        if (!configuration.hasApplied(request.getMinStamp())) {
            return Responses.deferRequest("the partition has not applied the view at min_stamp yet");
        }
        return switch (request.getBodyCase()) {
            case SUMMARY_BATCH ->
                storeSummaries(request.getSummaryBatch(), arrivalMillis).thenApply(this::completeBatch);
            case REPORT_BATCH ->
                storeReports(request.getReportBatch(), arrivalMillis).thenApply(this::completeBatch);
            case HISTORY_IMPORT ->
                log.proposeEntry(PartitionEntry.newBuilder()
                                .setHistoryImport(Compression.compress(request.getHistoryImport())))
                        .thenApply(Responses::fromResult);
            case INCIDENT_POSTING ->
                log.proposeEntry(PartitionEntry.newBuilder().setIncidentPosting(request.getIncidentPosting()))
                        .thenApply(result -> Responses.fromResult(result)
                                .setIncidentReceipt(IncidentReceipt.newBuilder()
                                        .setCountedCount((int) result.acceptedCount())
                                        .setDuplicateCount((int) result.duplicateCount())));
            case INCIDENT_KEY_QUERY ->
                readState(state -> response.setIncidentReceipt(IncidentReceipt.newBuilder()
                        .addAllContexts(state.describeIncidents(request.getIncidentKeyQuery()))));
            case WORST_ROBOTS_QUERY ->
                readState(state ->
                        response.setWorstRobots(state.getRobots().findWorstRobots(request.getWorstRobotsQuery())));
            case HANDOFF_CHUNK ->
                log.proposeEntry(PartitionEntry.newBuilder().setHandoffChunk(request.getHandoffChunk()))
                        .thenApply(Responses::fromResult);
            case HISTORY_QUERY ->
                readState(PartitionQueries::captureHistory)
                        .thenCompose(history -> exportWorker.submitTask(() ->
                                UnsafeByteOperations.unsafeWrap(history.get().toBytes())))
                        .thenApply(response::setHistory);
            case METRIC_ID_QUERY ->
                readState(state ->
                        response.setIssuedMetricIdCount(state.getConfiguration().getIssuedMetricIdCount()));
            case TOTALS_QUERY ->
                readState(state -> response.setTotals(state.getRobots().getTotals(request.getTotalsQuery())));
            case ROBOT_STATUS_QUERY ->
                readState(state ->
                        response.setRobotStatusPage(state.getRobots().getStatuses(request.getRobotStatusQuery())));
            case PARTITION_STATUS_QUERY ->
                placement
                        .describePartition()
                        .thenCompose(status -> status.getFullyReplicated()
                                        || !request.getPartitionStatusQuery().getAwaitFullReplication()
                                ? CompletableFuture.completedFuture(response.setPartitionStatus(status))
                                : Responses.deferRequest("the partition is not fully replicated yet"));
            case REPORT_QUERY -> exporter.readPage(request.getReportQuery()).thenApply(response::setReportPage);
            default -> CompletableFuture.completedFuture(response);
        };
    }

    private CompletableFuture<ApplyResult> storeSummaries(Batch batch, long arrivalMillis) {
        return log.proposeBatch(batch, arrivalMillis, PartitionEntry.newBuilder()::setSummaryBatch)
                .thenApply(result -> {
                    context.services()
                            .metrics()
                            .recordSummaryBatch(
                                    result, log.updateAge(batch, arrivalMillis).getAgeMillis());
                    return result;
                });
    }

    private CompletableFuture<ApplyResult> storeReports(Batch batch, long arrivalMillis) {
        return bulkLane.submitBatch(
                        batch.getBody().size(),
                        () -> storageQuorum
                                .findStopReason()
                                .map(Responses::<ApplyResult>deferRequest)
                                .orElseGet(() -> log.proposeBatch(
                                        batch, arrivalMillis, PartitionEntry.newBuilder()::setReportBatch)))
                .thenApply(result -> {
                    context.services().metrics().recordReportBatch(result);
                    return result;
                });
    }

    private IngestResponse.Builder completeBatch(ApplyResult result) {
        configuration.requestRobots(result.refusedRobotIds());
        return Responses.fromResult(result);
    }

    private <T> CompletableFuture<T> readState(Function<PartitionQueries, T> query) {
        return log.getGroup().confirmLeadership().thenApply(position -> query.apply(log.getState()));
    }

    private CompletableFuture<Optional<byte[]>> readSegment(SegmentQuery query) {
        return store.findStoredSegment(query.getSegmentNumber(), query.getGeneration())
                .map(store::readSegment)
                .orElseGet(() -> store.isListed()
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : Responses.deferRequest("the replica is listing its segment files"));
    }

    private IngestResponse.Builder describeFailure(IngestRequest request, Throwable failure) {
        Throwable cause = Futures.unwrapFailure(failure);
        String message = String.valueOf(cause.getMessage());
        RefusedException.Reason reason = cause instanceof RefusedException refused ? refused.getReason() : null;
        if (cause instanceof IllegalArgumentException
                || cause instanceof IOException
                || reason == RefusedException.Reason.TOO_LARGE) {
            return Responses.createInvalid(message);
        }
        // The client retries an overloaded request by itself, which would reorder summaries.
        if (reason == RefusedException.Reason.OVERLOADED && !request.hasSummaryBatch()) {
            context.services().metrics().recordDeferredRequest();
            return Responses.createOverloaded(message);
        }
        if (reason == null && !(cause instanceof OutcomeUnknownException)) {
            context.services().context().environment().halt(cause);
        }
        return createRedirect();
    }

    private IngestResponse.Builder createRedirect() {
        return Responses.createNotLeader(log.getGroup().getStatus().leaderName().orElse(""));
    }
}
