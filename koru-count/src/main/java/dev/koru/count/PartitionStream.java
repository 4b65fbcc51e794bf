package dev.koru.count;

import dev.koru.count.proto.CountUpdate;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/** What a receiver knows of one partition from its updates. {@code nowMillis} is always on the receiver's clock. */
final class PartitionStream {
    /** Updates that arrive together and cover more time than this are a backlog. */
    private static final long MAX_BURST_MILLIS = 1000;

    /** For this long, data that contradicts newer data was delayed. Later, a recovery or a restore has reset it. */
    private static final long STALE_DATA_TIMEOUT_MILLIS = 60_000;

    private static final double SHARE_DECAY = 0.8;

    private final BitSet cohortIds = new BitSet();
    private final BitSet movedCohortIds = new BitSet();
    private List<Long> unpromotedModelIds = List.of();
    private long generation;
    private boolean restarted;
    private long logMillis;
    private long arrivalMillis;
    private long moveMillis;
    private long burstMillis;
    private OptionalLong queueAgeMillis = OptionalLong.empty();

    /** Whether the partition's counts lag, so that the gateways' gauges replace its own. */
    boolean delayed;

    /** When the partition was last delayed. */
    long delayedMillis;

    // Decaying counts of the debounced events that updates were the first to bring, and of those that gateways had sent
    // before.
    private double announcedCount;
    private double knownCount;

    /**
     * Returns the share of recent events that arrived first through the partition. Only these come in a burst after a delay, so only
     * that share of the late working time must offset one.
     */
    double getAnnouncedShare() {
        return announcedCount + knownCount == 0 ? 1 : announcedCount / (announcedCount + knownCount);
    }

    void recordEvents(long newAnnouncedCount, long newKnownCount) {
        if (newAnnouncedCount + newKnownCount > 0) {
            announcedCount = SHARE_DECAY * announcedCount + (double) newAnnouncedCount;
            knownCount = SHARE_DECAY * knownCount + (double) newKnownCount;
        }
    }

    long getGeneration() {
        return generation;
    }

    /** The log clock of a higher generation does not continue that of the previous one. */
    void raiseGeneration(long newGeneration) {
        restarted |= newGeneration > generation;
        generation = Math.max(generation, newGeneration);
    }

    boolean isStale(CountUpdate update, long nowMillis) {
        return computeIntervalMillis(update) < 0 && nowMillis - arrivalMillis < STALE_DATA_TIMEOUT_MILLIS;
    }

    /** Returns the seconds of backlog that {@code update} completes, alone or with those that were queued before it, or 0. */
    double recordUpdate(CountUpdate update, long nowMillis) {
        // The factor keeps jitter from accumulating.
        burstMillis =
                Math.max(0, burstMillis - 2 * (nowMillis - arrivalMillis)) + Math.max(0, computeIntervalMillis(update));
        logMillis = update.getTimeMillis();
        restarted = false;
        arrivalMillis = nowMillis;
        unpromotedModelIds = update.getUnpromotedModelIdsList();
        queueAgeMillis = update.hasOldestQueuedMillis()
                ? OptionalLong.of(logMillis - update.getOldestQueuedMillis())
                : OptionalLong.empty();
        long backlogMillis = burstMillis > MAX_BURST_MILLIS ? burstMillis : 0;
        burstMillis -= backlogMillis;
        return (double) backlogMillis / 1000;
    }

    boolean hasCohort(int cohortId) {
        return cohortIds.get(cohortId);
    }

    /** Clears the bits of the partition's cohorts in {@code ids}. */
    void clearCohortIds(BitSet ids) {
        ids.andNot(cohortIds);
    }

    IntStream streamCohortIds() {
        return cohortIds.stream();
    }

    /** Returns false, and adds nothing, if a split has just moved the cohort away. */
    boolean addCohort(int cohortId, long nowMillis) {
        if (movedCohortIds.get(cohortId) && nowMillis - moveMillis < STALE_DATA_TIMEOUT_MILLIS) {
            return false;
        }
        movedCohortIds.clear(cohortId);
        cohortIds.set(cohortId);
        return true;
    }

    void removeCohort(int cohortId, boolean bySplit, long nowMillis) {
        if (bySplit && hasCohort(cohortId)) {
            movedCohortIds.set(cohortId);
            moveMillis = nowMillis;
        }
        cohortIds.clear(cohortId);
    }

    long getOldestQueuedMillis() {
        return queueAgeMillis.isPresent() ? arrivalMillis - queueAgeMillis.getAsLong() : Long.MAX_VALUE;
    }

    boolean isUnpromoted(long modelId) {
        return unpromotedModelIds.contains(modelId);
    }

    void shiftClock(long shiftMillis) {
        arrivalMillis += shiftMillis;
        moveMillis += shiftMillis;
        delayedMillis += shiftMillis;
    }

    private long computeIntervalMillis(CountUpdate update) {
        return cohortIds.isEmpty() || restarted ? 0 : update.getTimeMillis() - logMillis;
    }
}
