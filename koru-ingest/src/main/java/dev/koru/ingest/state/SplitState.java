package dev.koru.ingest.state;

import com.google.protobuf.ByteString;
import dev.koru.cluster.SitePartitions;
import dev.koru.consensus.SnapshotWriter;
import dev.koru.consensus.UnreadableDataException;
import dev.koru.ingest.encoding.Compression;
import dev.koru.ingest.migration.PartitionFeature;
import dev.koru.ingest.proto.PartitionConfiguration;
import dev.koru.ingest.proto.PartitionInventory;
import dev.koru.ingest.proto.PartitionSnapshot;
import dev.koru.ingest.segment.BlockingWorker;
import dev.koru.protocol.wire.HandoffChunk;
import dev.koru.protocol.wire.PartitionSplit;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A partition's part in splits. A parent gives up its child's sites at one log index, and keeps its state at that index
 * as a handoff until the child has it in its own log. So at most one partition accepts a site's reports at any time, and
 * the child continues with their deduplication state, counts and history. Stored reports and totals stay with the parent.
 */
public final class SplitState {
    private int partitionCount;
    private @Nullable Handoff outgoing;
    private HandoffChunk incoming;

    /** A snapshot of the parent. {@code content} runs on any thread. */
    public record Handoff(PartitionSplit split, BlockingWorker.Task<ByteString> content) {}

    SplitState(PartitionSnapshot snapshot) {
        partitionCount = snapshot.getPartitionCount();
        incoming = snapshot.getIncomingHandoff();
        HandoffChunk saved = snapshot.getOutgoingHandoff();
        outgoing = snapshot.hasOutgoingHandoff() ? new Handoff(saved.getSplit(), saved::getContent) : null;
    }

    public static int countPartitions(PartitionSplit split) {
        return 2 * (split.getChildId() - split.getParentId());
    }

    /** Returns the cluster's number of partitions after the last split in which this one took part, or 0. */
    public int getPartitionCount() {
        return partitionCount;
    }

    public Optional<Handoff> findHandoff() {
        return Optional.ofNullable(outgoing);
    }

    ApplyResult splitParent(PartitionState state, PartitionSplit split) {
        if (outgoing == null && countPartitions(split) > partitionCount) {
            // Otherwise both partitions would score them.
            state.deferredBlocks.scoreExpiredBlocks(state, Long.MAX_VALUE);
            SnapshotWriter writer = state.captureWithoutReports();
            outgoing = new Handoff(split, () -> {
                ByteString.Output output = ByteString.newOutput();
                writer.writeTo(output);
                return Compression.compress(output.toByteString());
            });
            state.recordFormerPeriods((robot, cohort) ->
                    SitePartitions.getPartitionId(cohort.getAttributes().getSiteId(), countPartitions(split))
                            == split.getChildId());
            retainSites(state, split.getParentId(), countPartitions(split));
        }
        return ApplyResult.APPLIED;
    }

    ApplyResult releaseHandoff(int childId) {
        if (outgoing != null && outgoing.split().getChildId() == childId) {
            outgoing = null;
        }
        return ApplyResult.APPLIED;
    }

    /** A partition that has a configuration has received its handoff, or has started empty after a forced recovery. */
    ApplyResult receiveChunk(PartitionState state, HandoffChunk chunk) {
        if (partitionCount > 0 || state.configuration.hasInventory()) {
            return ApplyResult.APPLIED;
        }
        if (chunk.getOffset() > 0
                && (chunk.getTerm() != incoming.getTerm()
                        || chunk.getOffset() > incoming.getContent().size())) {
            return ApplyResult.createEmpty("the handoff does not continue at offset " + chunk.getOffset());
        }
        // The chunk can refer to the buffer of its log entry.
        ByteString content = ByteString.copyFrom(chunk.getContent().asReadOnlyByteBuffer());
        incoming = chunk.toBuilder()
                .setContent(
                        incoming.getContent().substring(0, chunk.getOffset()).concat(content))
                .build();
        return ApplyResult.APPLIED;
    }

    boolean hasReceivedHandoff() {
        return incoming.getLast();
    }

    /** Returns the state with which the child continues. */
    PartitionState openHandoff() {
        PartitionState child;
        try {
            child = PartitionState.readSnapshot(
                    new ByteArrayInputStream(Compression.decompress(incoming.getContent())));
        } catch (IOException e) {
            throw new UnreadableDataException("the handoff of a split is malformed: " + e.getMessage(), e);
        }
        child.robots.clearStoredReports();
        child.splits.retainSites(child, incoming.getSplit().getChildId(), countPartitions(incoming.getSplit()));
        child.gateways.extendDeadlines(child.clockMillis);
        child.maskSilence();
        return child;
    }

    /** The result returns the current state as the fields of a snapshot, on any thread. */
    BlockingWorker.Task<PartitionSnapshot> captureState() {
        PartitionSnapshot captured = PartitionSnapshot.newBuilder()
                .setPartitionCount(partitionCount)
                .setIncomingHandoff(incoming)
                .build();
        Handoff handoff = outgoing;
        return () -> handoff == null
                ? captured
                : captured.toBuilder()
                        .setOutgoingHandoff(HandoffChunk.newBuilder()
                                .setSplit(handoff.split())
                                .setContent(handoff.content().call()))
                        .build();
    }

    private void retainSites(PartitionState state, int partitionId, int newPartitionCount) {
        partitionCount = newPartitionCount;
        IntPredicate isOwnSite =
                siteId -> SitePartitions.getPartitionId(Math.max(0, siteId), newPartitionCount) == partitionId;
        PartitionConfiguration previous = state.configuration;
        Map<Integer, Integer> siteIdsByCohort = previous.getInventory().getCohortsList().stream()
                .collect(Collectors.toMap(
                        PartitionInventory.Cohort::getId,
                        cohort -> cohort.getAttributes().getSiteId()));
        PartitionConfiguration.Builder next = selectCohorts(previous, isOwnSite);
        PartitionInventory.Builder inventory = next.getInventoryBuilder().clearRobotCohortIds();
        for (RobotState robot : state.robots.getIdentifiedRobots()) {
            int lastSiteId = (int) state.robots.rows.get(robot.slot, RobotRows.Field.STREAM_SITE_ID);
            if (!isOwnSite.test(siteIdsByCohort.getOrDefault(robot.cohortId, lastSiteId))) {
                state.robots.releaseRobot(robot);
                if (state.supports(PartitionFeature.RELEASED_ROBOT_CLEANUP)) {
                    state.clearIncidents(robot);
                }
            }
            inventory.addRobotCohortIds(robot.cohortId);
        }
        state.applyConfiguration(next.build());
    }

    private static PartitionConfiguration.Builder selectCohorts(
            PartitionConfiguration previous, IntPredicate isOwnSite) {
        PartitionConfiguration.Builder next = previous.toBuilder()
                .clearKnownGoodModelIds()
                .clearDesiredModelIds()
                .clearRollouts();
        PartitionInventory.Builder inventory = next.getInventoryBuilder().clearCohorts();
        IntStream.range(0, inventory.getSiteNamesCount())
                .filter(isOwnSite.negate())
                .forEach(siteId -> inventory.setSiteNames(siteId, ""));
        for (int index = 0; index < previous.getInventory().getCohortsCount(); index++) {
            PartitionInventory.Cohort cohort = previous.getInventory().getCohorts(index);
            if (isOwnSite.test(cohort.getAttributes().getSiteId())) {
                inventory.addCohorts(cohort);
                next.addKnownGoodModelIds(CounterConfigurer.getKnownGoodModelId(previous, index));
            }
        }
        return next;
    }
}
