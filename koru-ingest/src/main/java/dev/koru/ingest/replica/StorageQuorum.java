package dev.koru.ingest.replica;

import dev.koru.ingest.encoding.RangeSet;
import dev.koru.ingest.segment.SegmentId;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.wire.ReplicaStatus;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Lets a partition store reports while a minority of its disks is full or slow. Such a replica keeps its log, skips the
 * segments that a majority has written, and copies them once its disk works.
 */
final class StorageQuorum {
    /** Bounds the memory of a replica whose unwritten segments no majority has. */
    private static final int MAX_UNWRITTEN_SEGMENT_COUNT = 4;

    private final PartitionLog log;
    private final ReplicaStatuses statuses;

    StorageQuorum(PartitionLog log, ReplicaStatuses statuses) {
        this.log = log;
        this.statuses = statuses;
    }

    /** Returns why the leader must admit no reports. */
    Optional<String> findStopReason() {
        List<ReplicaStatus> failing = statuses.listStorageProblems();
        boolean continues = failing.isEmpty()
                || (holdsForMajority(status -> status.getState() == ReplicaStatus.State.STATE_ACTIVE
                                && status.getStorageProblem().isEmpty())
                        && failing.stream()
                                .allMatch(status ->
                                        status.getUnwrittenSegmentNumbersCount() <= MAX_UNWRITTEN_SEGMENT_COUNT));
        return continues
                ? Optional.empty()
                : Optional.of(
                        failing.get(0).getNodeName() + ": " + failing.get(0).getStorageProblem());
    }

    /** A peer's unwritten copy does not count, because two replicas could each discard theirs in favour of the other's. */
    boolean isWrittenOnMajority(SegmentId id) {
        long generation = log.getGroup().getStatus().generation();
        return holdsForMajority(status -> status.getGeneration() == generation
                && RangeSet.fromBounds(status.getStoredSegmentRangesList()).overlapsRange(id.number(), id.number())
                && !status.getUnwrittenSegmentNumbersList().contains(id.number()));
    }

    private boolean holdsForMajority(Predicate<ReplicaStatus> condition) {
        List<String> voterNames = log.getGroup().getStatus().getVoterNames();
        return FeatureLevels.supportsSkippedSegments(log.getState().getFeatureLevel())
                && 2
                                * voterNames.stream()
                                        .map(statuses::getStatus)
                                        .filter(condition)
                                        .count()
                        > voterNames.size();
    }
}
