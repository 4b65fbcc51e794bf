package dev.koru.ingest.replica;

import dev.koru.cluster.SitePartitions;
import dev.koru.consensus.GroupAdmin;
import dev.koru.ingest.state.HandoffWarmUp;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.protocol.wire.Topology;
import dev.koru.runtime.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens and deletes this node's replica of one partition, on the partition's event loop. */
public final class PartitionHost {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionHost.class);
    private static final Pattern GROUP_NAME = Pattern.compile("partition-(\\d{1,9})");
    private static final Duration TICK_PERIOD = Duration.ofMillis(200);

    private final NodeServices services;
    private final int partitionId;
    private final EventLoop eventLoop;
    private volatile @Nullable PartitionReplica replica;
    private volatile Optional<Boolean> dataPresence = Optional.empty();
    private volatile boolean departedAndUnarchived;
    private boolean changingFiles;

    private PartitionHost(NodeServices services, int partitionId, EventLoop eventLoop) {
        this.services = services;
        this.partitionId = partitionId;
        this.eventLoop = eventLoop;
    }

    public static PartitionHost start(NodeServices services, int partitionId) {
        PartitionHost host = new PartitionHost(
                services,
                partitionId,
                services.context().environment().createEventLoop("ingest-" + toGroupName(partitionId)));
        host.eventLoop.execute(host::openReplica);
        host.eventLoop.scheduleRepeating(TICK_PERIOD, host::runTick);
        return host;
    }

    public static String toGroupName(int partitionId) {
        return "partition-" + partitionId;
    }

    public static Optional<Integer> parseGroupName(String name) {
        return Optional.of(GROUP_NAME.matcher(name))
                .filter(Matcher::matches)
                .map(matcher -> Integer.parseInt(matcher.group(1)));
    }

    /** Any thread may call it. */
    public void onViewChanged() {
        eventLoop.execute(() -> Optional.ofNullable(replica).ifPresent(PartitionReplica::onViewChanged));
    }

    /** Any thread may call it. */
    public boolean isReady() {
        PartitionReplica current = replica;
        return current != null && current.isReady();
    }

    /** Returns whether the replica has data, or empty until that is known. Any thread may call it. */
    public Optional<Boolean> findDataPresence() {
        return dataPresence;
    }

    /** Returns true if the replica is not assigned to this node, and has segments that await archiving. Any thread may call it. */
    public boolean isDepartedAndUnarchived() {
        return departedAndUnarchived;
    }

    EventLoop getEventLoop() {
        return eventLoop;
    }

    CompletableFuture<IngestResponse.Builder> handleRequest(IngestRequest request, long arrivalMillis) {
        PartitionReplica current = replica;
        return current == null
                ? CompletableFuture.completedFuture(Responses.createNotLeader(""))
                : current.getRequestHandler().handleRequest(request, arrivalMillis);
    }

    private void openReplica() {
        ReplicaContext context = new ReplicaContext(services, partitionId, eventLoop);
        Topology topology = services.context().directory().getTopology();
        Topology.Partition partition = SitePartitions.getPartition(topology, partitionId);
        if (partitionId < topology.getPartitionsCount()
                || partition.getFirstGeneration() == 0
                || !partition.getNodeNamesList().contains(context.getNodeName())) {
            replica = new PartitionReplica(context);
            return;
        }
        changingFiles = true;
        services.storage()
                .createSplitWorker(eventLoop)
                .submitAction(() -> formatNewPartition(partition))
                .whenComplete((result, failure) -> {
                    changingFiles = false;
                    if (failure == null) {
                        replica = new PartitionReplica(context);
                    } else {
                        LOG.warn("The files of partition {} cannot be created: {}", partitionId, failure.toString());
                    }
                });
    }

    /** A node that repeats this on a new disk is like one with an old copy of its disk, which the restart rule covers. */
    private void formatNewPartition(Topology.Partition partition) throws IOException {
        // The split is committed only once this replica votes, so no summary waits for the warm-up.
        HandoffWarmUp.runOncePerProcess();
        try {
            GroupAdmin.formatGroup(
                    services.logDirectory(),
                    toGroupName(partitionId),
                    services.context().nodeName(),
                    partition.getNodeNamesList(),
                    partition.getFirstGeneration());
        } catch (IllegalStateException alreadyFormatted) {
            LOG.debug("Partition {} keeps its files: {}", partitionId, alreadyFormatted.getMessage());
        }
    }

    private void runTick() {
        PartitionReplica current = replica;
        dataPresence = current == null ? Optional.of(false) : current.findDataPresence();
        departedAndUnarchived = current != null && current.isDepartedAndUnarchived();
        if (current == null) {
            if (!changingFiles && new ReplicaContext(services, partitionId, eventLoop).isAssigned()) {
                openReplica();
            }
        } else if (current.isRedundant() || current.isAbandoned()) {
            LOG.info(
                    "Deleting the replica of partition {}, because {}",
                    partitionId,
                    current.isAbandoned() ? "its split was abandoned" : "its assigned nodes have all of its data");
            deleteReplica(current);
        } else {
            current.runTick();
        }
    }

    private void deleteReplica(PartitionReplica current) {

        replica = null;
        changingFiles = true;
        current.deleteFiles()
                .whenCompleteAsync(
                        (result, failure) -> {
                            changingFiles = false;
                            if (failure != null) {
                                LOG.warn("The files of partition {} cannot be deleted", partitionId, failure);
                            }
                        },
                        eventLoop);
    }
}
