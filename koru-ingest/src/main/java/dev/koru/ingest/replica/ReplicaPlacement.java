package dev.koru.ingest.replica;

import dev.koru.consensus.LogStatus;
import dev.koru.ingest.encoding.RangeSet;
import dev.koru.protocol.wire.PartitionStatus;
import dev.koru.protocol.wire.ReplicaStatus;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Moves a partition to its assigned nodes. A replica that caught up through a snapshot still lacks the sealed segments,
 * so a departing replica stays a member, and keeps its files, until every assigned node has them.
 */
final class ReplicaPlacement {
    /** How many consecutive polls must select another leader before a transfer. */
    private static final int POLLS_BEFORE_BALANCING = 10;

    private static final int POLLS_BEFORE_HANDOVER = 2;

    private final ReplicaContext context;
    private final PartitionLog log;
    private final ReplicaStatuses statuses;
    private String selectedLeaderName = "";
    private int selectionCount;
    private long polledCommitIndex;

    ReplicaPlacement(ReplicaContext context, PartitionLog log, ReplicaStatuses statuses) {
        this.context = context;
        this.log = log;
        this.statuses = statuses;
    }

    /** Runs once per poll of the peers. */
    void followTopology() {
        if (!hasCommittedTopology() || !statuses.hasPolledAllPeers()) {
            return;
        }
        Set<String> desiredNames = new LinkedHashSet<>(context.getAssignedNodes());
        for (String voterName : log.getGroup().getStatus().getVoterNames()) {
            if (!isCopiedToAssignedNodes(statuses.getStatus(voterName))) {
                desiredNames.add(voterName);
            }
        }
        log.getGroup().setDesiredNodes(List.copyOf(desiredNames));
        balanceLeadership();
    }

    /** Returns true if this replica has left the group and has no report that an assigned node lacks. */
    boolean isRedundant() {
        if (context.isAssigned() || !hasCommittedTopology()) {
            return false;
        }
        return getAssignedStatuses()
                        .allMatch(status -> isComplete(status)
                                // The log of another generation can have reports that no segment has yet.
                                && (status.getGeneration()
                                                == log.getGroup().getStatus().generation()
                                        || !log.mayHaveData())
                                && !status.getMemberNamesList().contains(context.getNodeName()))
                && isCopiedToAssignedNodes(statuses.getLocalStatus());
    }

    /** An operator discards disks on the strength of {@code fully_replicated}, so it never rests on earlier polls. */
    CompletableFuture<PartitionStatus> describePartition() {
        return statuses.refreshStatuses()
                .thenCombine(log.getGroup().confirmLeadership(), (refreshed, position) -> buildStatus(refreshed));
    }

    private PartitionStatus buildStatus(boolean refreshed) {
        List<ReplicaStatus> replicas =
                statuses.getReplicaNames().stream().map(statuses::getStatus).toList();
        LogStatus group = log.getGroup().getStatus();
        boolean fullyReplicated = refreshed
                && group.getVoterNames()
                        .equals(context.getAssignedNodes().stream().sorted().toList())
                && group.members().stream().allMatch(LogStatus.Member::isHealthy)
                && replicas.stream().allMatch(status -> isComplete(status) && isCopiedToAssignedNodes(status));
        return log.getState()
                .describeRetention()
                .setLeaderName(context.getNodeName())
                .setPartitionCount(log.getState().getSplits().getPartitionCount())
                .addAllReplicas(replicas)
                .setFullyReplicated(fullyReplicated)
                .setBulkLaneStopReason(
                        new StorageQuorum(log, statuses).findStopReason().orElse(""))
                .build();
    }

    /** Prefers the first assigned node that can deliver counts to the controllers. */
    private void balanceLeadership() {
        String bestName = getAssignedStatuses()
                .filter(status -> log.isLeader()
                        && isActive(status)
                        && status.getControllerReachable()
                        && status.getStorageProblem().isEmpty()
                        && keepsUpWithLog(status.getNodeName()))
                .map(ReplicaStatus::getNodeName)
                .findFirst()
                .orElse(context.getNodeName());
        polledCommitIndex = log.getGroup().getStatus().commitIndex();
        selectionCount = bestName.equals(selectedLeaderName) ? selectionCount + 1 : 1;
        selectedLeaderName = bestName;
        int requiredCount =
                context.services().controllers().isLeaderReachable() ? POLLS_BEFORE_BALANCING : POLLS_BEFORE_HANDOVER;
        if (selectionCount >= requiredCount) {
            selectionCount = 0;
            if (!bestName.equals(context.getNodeName())) {
                log.getGroup().transferLeadership(bestName);
            }
        }
    }

    /** A transfer to a replica with a slow disk would block the partition until its timeout, at every attempt. */
    private boolean keepsUpWithLog(String nodeName) {
        return log.getGroup().getStatus().members().stream()
                .anyMatch(member -> member.nodeName().equals(nodeName) && member.matchIndex() >= polledCommitIndex);
    }

    /** The topology in a node's configuration file can be outdated. */
    private boolean hasCommittedTopology() {
        return context.services().controllers().findView().isPresent()
                && !context.getAssignedNodes().isEmpty();
    }

    private boolean isCopiedToAssignedNodes(ReplicaStatus source) {
        return getAssignedStatuses().allMatch(target -> hasSegmentsOf(target, source));
    }

    private Stream<ReplicaStatus> getAssignedStatuses() {
        return context.getAssignedNodes().stream().map(statuses::getStatus);
    }

    /** Segment numbers of different generations are not comparable. */
    private static boolean hasSegmentsOf(ReplicaStatus target, ReplicaStatus source) {
        RangeSet targetNumbers = RangeSet.fromBounds(target.getStoredSegmentRangesList());
        return RangeSet.fromBounds(source.getStoredSegmentRangesList()).getRanges().stream()
                .allMatch(range -> target.getGeneration() == source.getGeneration()
                        && targetNumbers
                                .findMissingRanges(
                                        Math.max(range.first(), target.getFirstSegmentNumber()), range.last())
                                .isEmpty());
    }

    /** A missing segment can be on a node that does not report it: one that is down, is listing its files or failed a read. */
    private static boolean isComplete(ReplicaStatus status) {
        return isActive(status) && status.getMissingSegmentCount() == 0;
    }

    private static boolean isActive(ReplicaStatus status) {
        return status.getState() == ReplicaStatus.State.STATE_ACTIVE;
    }
}
