package dev.koru.ingest.replica;

import dev.koru.consensus.LogStatus;
import dev.koru.ingest.segment.SegmentArchiver;
import dev.koru.ingest.segment.SegmentId;
import dev.koru.ingest.segment.SegmentStore;
import dev.koru.ingest.segment.SumsStore;
import dev.koru.ingest.state.EventTally;
import dev.koru.ingest.state.PartitionStateMachine;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Assembles one replica and drives its periodic work. Construct and call it on the partition's event loop. */
final class PartitionReplica implements PartitionStateMachine.Listener {
    private static final long MAINTENANCE_PERIOD_MILLIS = 1000;
    /** A replica that has no generation this long after it was opened has an empty log. */
    private static final long LOAD_TIMEOUT_MILLIS = 60_000;

    private final ReplicaContext context;
    private final SegmentStore store;
    private final SumsStore sums;
    private final Optional<SegmentArchiver> archiver;
    private final PartitionLog log;
    private final PartitionSplitter splitter;
    private final ConfigurationProposer configuration;
    private final CountPublisher publisher;
    private final ReplicaStatuses statuses;
    private final ReplicaPlacement placement;
    private final SegmentFetcher fetcher;
    private final RequestHandler requestHandler;
    private final IngestMetrics.ReplicaGauges gauges;
    private final long openMillis;
    private long nextMaintenanceMillis = Long.MIN_VALUE;

    PartitionReplica(ReplicaContext context) {
        this.context = context;
        openMillis = context.eventLoop().getTimeMillis();
        StorageServices storage = context.services().storage();
        store = storage.createStore(context.getGroupName(), context.eventLoop(), this::fetchFromLeader);
        sums = storage.createSumsStore(store, context.eventLoop());
        archiver = storage.createArchiver(store, context.getGroupName(), context.eventLoop());
        log = new PartitionLog(context, new PartitionStateMachine(store, this));
        splitter = new PartitionSplitter(context, log, storage.createSplitWorker(context.eventLoop()));
        configuration = new ConfigurationProposer(context, log, splitter);
        statuses = new ReplicaStatuses(context, log, store, archiver);
        publisher = new CountPublisher(context, log);
        placement = new ReplicaPlacement(context, log, statuses);
        fetcher = new SegmentFetcher(context, store, statuses);
        ReportExporter exporter = new ReportExporter(
                log,
                store,
                sums,
                fetcher,
                storage.createExportWorker(context.eventLoop()),
                context.services().controllers());
        requestHandler = new RequestHandler(
                context,
                log,
                store,
                configuration,
                statuses,
                placement,
                exporter,
                storage.createExportWorker(context.eventLoop()));
        gauges = context.services().metrics().registerReplica(context.partitionId());
    }

    @Override
    public void onStateChanged() {
        log.onStateChanged();
        publisher.scheduleChanges();
        if (requestHandler.hasHeldRequests()) {
            context.eventLoop().execute(requestHandler::releaseHeldRequests);
        }
    }

    @Override
    public void onLeadershipGained() {
        log.setLeader(true);
        splitter.continueSplit();
        configuration.proposeChanges();
        publisher.restartStreams();
    }

    @Override
    public void onLeadershipLost() {
        log.setLeader(false);
    }

    @Override
    public boolean hasCopiedSegments() {
        return statuses.hasCopiedSegments();
    }

    RequestHandler getRequestHandler() {
        return requestHandler;
    }

    /** Any thread may call it. */
    boolean isReady() {
        LogStatus status = log.getGroup().getStatus();
        return status.participation() == LogStatus.Participation.ACTIVE
                && status.leaderName().isPresent();
    }

    /** Returns true if the replica has no data, and belongs to an attempt at a split that a later one has replaced. */
    boolean isAbandoned() {
        return precedesLatestSplit() && store.isListed() && !hasData();
    }

    /** Returns whether the replica has data, or empty while it is loading files that the topology does not mention. */
    Optional<Boolean> findDataPresence() {
        boolean loading = log.getGroup().getStatus().generation() == 0
                && !context.isAssigned()
                && context.eventLoop().getTimeMillis() - openMillis < LOAD_TIMEOUT_MILLIS;
        return loading ? Optional.empty() : Optional.of(hasData());
    }

    private boolean hasData() {
        return log.mayHaveData() || store.hasFiles();
    }

    /** Controllers that were restored can start a split again, although the first attempt succeeded. */
    private boolean precedesLatestSplit() {
        long generation = log.getGroup().getStatus().generation();
        return generation > 0 && generation < context.getPartition().getFirstGeneration();
    }

    boolean isRedundant() {
        return !precedesLatestSplit()
                && placement.isRedundant()
                && store.isListed()
                && archiver.map(SegmentArchiver::confirmAllArchived).orElse(true);
    }

    boolean isDepartedAndUnarchived() {
        return archiver.filter(SegmentArchiver::hasPendingSegments).isPresent() && !context.isAssigned();
    }

    void onViewChanged() {
        if (log.isLeader()) {
            splitter.continueSplit();
            configuration.proposeChanges();
        }
    }

    void runTick() {
        requestHandler.releaseHeldRequests();
        configuration.observeView();
        if (log.isLeader()) {
            splitter.continueSplit();
            configuration.proposeChanges();
            log.advanceIdleClock();
            publisher.publishCounts();
        }
        long nowMillis = context.eventLoop().getTimeMillis();
        if (nowMillis >= nextMaintenanceMillis) {
            nextMaintenanceMillis = nowMillis + MAINTENANCE_PERIOD_MILLIS;
            log.adaptToFleetSize();
            runMaintenance();
        }
    }

    /**
     * Stops the replica. A node finds its replicas by their logs, so the segments are deleted before the log. The second
     * deletion removes those that the log added meanwhile, and reports a failure.
     */
    CompletableFuture<?> deleteFiles() {
        statuses.closeConnections();
        fetcher.close();
        gauges.removeGauges();
        return store.deleteAll()
                .handle((result, failure) -> context.getGroupName())
                .thenCompose(context.services().raftHost()::deleteGroup)
                .thenComposeAsync(deleted -> store.deleteAll(), context.eventLoop());
    }

    private CompletableFuture<Optional<byte[]>> fetchFromLeader(SegmentId id) {
        return log.getGroup()
                .getStatus()
                .leaderName()
                .filter(name -> !name.equals(context.getNodeName()))
                .map(name -> fetcher.fetchNewSegment(name, id))
                .orElse(CompletableFuture.completedFuture(Optional.empty()));
    }

    private void runMaintenance() {
        store.runMaintenance(
                ids -> archiver.map(archive -> archive.confirmArchived(ids)).orElse(ids));
        store.skipSegments(new StorageQuorum(log, statuses)::isWrittenOnMajority);
        archiver.ifPresent(SegmentArchiver::archiveSegments);
        sums.runMaintenance(log.getGroup().getStatus().generation());
        placement.followTopology();
        fetcher.repairSegments();
        statuses.pollPeers();
        EventTally tally = log.getState().drainTally();
        if (log.isLeader()) {
            context.services()
                    .metrics()
                    .recordTally(tally, log.getState().getConfiguration().getMetricsList());
        }
        gauges.recordStatus(statuses.getLocalStatus(), log.isLeader());
    }
}
