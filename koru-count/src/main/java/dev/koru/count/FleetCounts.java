package dev.koru.count;

import dev.koru.count.proto.CountUpdate;
import dev.koru.protocol.wire.RobotCounters;
import dev.koru.protocol.wire.RobotGauges;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest counts of every cohort. A controller replica has one, which all of its gates read. It is rebuilt from the
 * partitions' updates and the gateways' counters, so nothing in it is stored. Not thread-safe.
 */
public final class FleetCounts {
    static final int FORMAT_VERSION = 1;

    private static final long EXPIRY_PERIOD_MILLIS = 60_000;

    final boolean extrapolates;
    final SumTable sums;
    final CriticalMetrics criticalMetrics = new CriticalMetrics();
    final ModelCounts emptyModel = new ModelCounts(this, -1, ModelCounts.RETIRED_MODEL_ID);
    final GatewayGauges gatewayGauges = new GatewayGauges(this);
    long version;

    /** Whether stale data is added to the {@link LateCounts}. */
    boolean keepsLateCounts;

    /** See {@link #setUnreportedMillis}. */
    long unreportedMillis;

    private @Nullable CohortCounts[] cohortsById = {};

    /** The version of each cohort's latest change, so that an update visits only the cohorts that it lists. */
    private long[] versionsById = {};

    /** See {@link #getWorkingCountVersion}. */
    private int[] workingCountVersionsById = {};

    private final Map<Integer, PartitionStream> partitions = new HashMap<>();
    private final CounterMerger merger = new CounterMerger(this);
    private final EarlyCounters earlyCounters = new EarlyCounters(this);
    private long nextExpiryMillis = Long.MIN_VALUE;
    private long timeMillis;
    private long skippedMillis;
    private long unverifiedMillis;

    public FleetCounts() {
        this(true);
    }

    FleetCounts(boolean extrapolates) {
        this.extrapolates = extrapolates;
        sums = new SumTable(extrapolates);
    }

    /**
     * Sets the mean time that a working robot has yet to report. The extrapolated working time may exceed a partition's by that much
     * for each. Otherwise it would trail the events, which arrive at once, and a model's first seconds would look harmful.
     */
    public void setUnreportedMillis(long unreportedMillis) {
        this.unreportedMillis = unreportedMillis;
    }

    /** Sets the generation of the log from which a partition's next update comes. A recovery or rebuild raises it, and can lower the counts. */
    public void setGeneration(int partitionId, long generation) {
        PartitionStream partition = partitions.computeIfAbsent(partitionId, id -> new PartitionStream());
        if (generation > partition.getGeneration()) {
            merger.removeCounters(counter -> partition.hasCohort(counter.events.cohort.getId()));
            earlyCounters.removeCopies(partition);
        }
        partition.raiseGeneration(generation);
    }

    /** Applies an update that spent no time in transit. */
    public void applyUpdate(int partitionId, CountUpdate update, long nowMillis) {
        applyUpdate(partitionId, update, nowMillis, 0);
    }

    /**
     * Applies the next update of a partition's stream, which must begin with a complete update.
     *
     * @param nowMillis the clock that the gates get
     * @param ageMillis the time since the partition sent {@code update}, which dates its events
     * @throws IllegalArgumentException if {@code update} has another format version
     */
    public void applyUpdate(int partitionId, CountUpdate update, long nowMillis, long ageMillis) {
        StoredFormat.checkVersion("count update", update.getFormatVersion(), FORMAT_VERSION);
        advanceTime(nowMillis);
        PartitionStream partition = partitions.computeIfAbsent(partitionId, id -> new PartitionStream());
        // The counts that have overtaken a stale update include its counters.
        int knownCount = merger.beginUpdate(update);
        if (!partition.isStale(update, timeMillis)) {
            applyRows(partitionId, partition, update, ageMillis, knownCount);
        }
        merger.finishUpdate();
    }

    /**
     * Merges a gateway's copy of a robot's counters, and announces the events that are new. It is ignored while its cohort is
     * unknown.
     *
     * @param transitMillis the time since the gateway sent {@code counters}
     */
    public void addCounters(RobotCounters counters, long transitMillis) {
        long ageMillis = transitMillis + counters.getAgeMillis();
        boolean usesGateways = usesGatewayGauges(counters.getCohortId());
        if (usesGateways || !earlyCounters.tryDelay(counters, ageMillis)) {
            merger.addCounters(counters, ageMillis, usesGateways);
        }
    }

    /** Replaces the gauges of one thread of a gateway. They take effect with the next {@link #setDelayedPartitions}. */
    public void setGatewayGauges(String gatewayName, RobotGauges gauges) {
        gatewayGauges.setGauges(gatewayName, gauges);
    }

    /**
     * Selects the partitions whose working time comes from the gateways' gauges. Call it several times a second.
     *
     * @param isInSilentPartition selects, by id, the cohorts of the delayed partitions that have never published. Their gauges make them
     *     {@linkplain CohortCounts#isPublished provisional}
     */
    public void setDelayedPartitions(Set<Integer> partitionIds, IntPredicate isInSilentPartition) {
        partitions.forEach((id, partition) -> {
            partition.delayed = partitionIds.contains(id);
            partition.delayedMillis = partition.delayed ? timeMillis : partition.delayedMillis;
        });
        gatewayGauges.applyGauges(cohortIds -> retainDelayedCohorts(cohortIds, isInSilentPartition));
        earlyCounters.releaseDueCopies((counters, ageMillis) ->
                merger.addCounters(counters, ageMillis, usesGatewayGauges(counters.getCohortId())));
        if (timeMillis >= nextExpiryMillis) {
            nextExpiryMillis = timeMillis + EXPIRY_PERIOD_MILLIS;
            partitions.values().forEach(partition -> merger.removeExpiredCounters(partition, partition.delayedMillis));
        }
    }

    /** Returns whether {@code update} replaces provisional counts. They then jump, so close all gates before applying it. */
    public boolean replacesProvisionalCounts(CountUpdate update) {
        for (CountUpdate.Cohort row : update.getCohortsList()) {
            if (row.getListsAllModels()
                    && getCohort(row.getCohortId()).isKnown()
                    && !getCohort(row.getCohortId()).isPublished()) {
                return true;
            }
        }
        return false;
    }

    private void retainDelayedCohorts(BitSet cohortIds, IntPredicate isInSilentPartition) {
        BitSet unpublishedIds = (BitSet) cohortIds.clone();
        for (PartitionStream partition : partitions.values()) {
            partition.clearCohortIds(unpublishedIds);
            if (!partition.delayed) {
                partition.clearCohortIds(cohortIds);
            }
        }
        unpublishedIds.stream().forEach(id -> cohortIds.set(id, isInSilentPartition.test(id)));
    }

    private boolean usesGatewayGauges(int cohortId) {
        return !getCohort(cohortId).isPublished() || isDelayed(cohortId);
    }

    /** Returns whether {@link #setDelayedPartitions} has selected the cohort's partition. */
    private boolean isDelayed(int cohortId) {
        for (PartitionStream partition : partitions.values()) {
            if (partition.delayed && partition.hasCohort(cohortId)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the cohort's partition knows {@code modelId} as an unpromoted candidate that has critical events. */
    public boolean isUnpromoted(int cohortId, long modelId) {
        return partitions.values().stream()
                .anyMatch(partition -> partition.hasCohort(cohortId) && partition.isUnpromoted(modelId));
    }

    /** Returns whether one of {@code partitionIds} publishes the cohort. */
    public boolean isInPartitions(int cohortId, Set<Integer> partitionIds) {
        return partitionIds.stream()
                .map(partitions::get)
                .anyMatch(partition -> partition != null && partition.hasCohort(cohortId));
    }

    /** Returns when the oldest posted incident occurred that a partition has yet to filter; {@link Long#MAX_VALUE} if none has any. */
    public long getOldestQueuedMillis() {
        long oldestMillis = Long.MAX_VALUE;
        for (PartitionStream partition : partitions.values()) {
            oldestMillis = Math.min(oldestMillis, partition.getOldestQueuedMillis());
        }
        return oldestMillis;
    }

    /** Returns the counts of a cohort, as a view that stays current. */
    public CohortCounts getCohort(int cohortId) {
        if (cohortId >= cohortsById.length) {
            cohortsById = Arrays.copyOf(cohortsById, cohortId + 1 + cohortId / 4);
            versionsById = Arrays.copyOf(versionsById, cohortsById.length);
            workingCountVersionsById = Arrays.copyOf(workingCountVersionsById, cohortsById.length);
        }
        CohortCounts cohort = cohortsById[cohortId];
        if (cohort == null) {
            cohort = new CohortCounts(cohortId, this);
            cohortsById[cohortId] = cohort;
        }
        return cohort;
    }

    /**
     * Returns a number that changes with the working robots of any model of a cohort that {@link #getCohort} has returned. It is 0 until the
     * first one works. A pass over many cohorts reads these from one array, and the robots of each after several cache misses.
     */
    public int getWorkingCountVersion(int cohortId) {
        return workingCountVersionsById[cohortId];
    }

    /** Returns the sums whose {@link MetricSums#getOffset} is {@code offset}. */
    public MetricSums getSums(int offset) {
        return new MetricSums(sums, offset);
    }

    /** Moves the clock forward. An earlier {@code nowMillis} has no effect. */
    public void advanceTime(long nowMillis) {
        long previousMillis = timeMillis;
        timeMillis = Math.max(timeMillis, nowMillis);
        if (timeMillis / RecentTotals.DECAY_INTERVAL_MILLIS > previousMillis / RecentTotals.DECAY_INTERVAL_MILLIS) {
            streamCohorts().forEach(cohort -> cohort.getRecentTotals().decay(timeMillis));
            streamCohorts().forEach(cohort -> cohort.getLateCounts().removeExpiredBuckets());
        }
    }

    /** Sets the clock forward or back without any time passing. Close all gates first. */
    public void shiftClock(long shiftMillis) {
        timeMillis += shiftMillis;
        nextExpiryMillis = timeMillis;
        merger.shiftClock(shiftMillis);
        earlyCounters.shiftClock(shiftMillis);
        gatewayGauges.shiftClock(shiftMillis);
        partitions.values().forEach(partition -> partition.shiftClock(shiftMillis));
        streamCohorts().forEach(cohort -> cohort.shiftClock(shiftMillis));
    }

    /** Returns the total time that has passed without the clock, in outages. An event's age includes it. */
    public long getSkippedMillis() {
        return skippedMillis;
    }

    public void setSkippedMillis(long newSkippedMillis) {
        skippedMillis = newSkippedMillis;
    }

    /** Returns the total time that the clock has taken from a wall clock, after restarts. It counts toward no soak. */
    public long getUnverifiedMillis() {
        return unverifiedMillis;
    }

    public void setUnverifiedMillis(long newUnverifiedMillis) {
        unverifiedMillis = newUnverifiedMillis;
    }

    public long getTimeMillis() {
        return timeMillis;
    }

    /** Returns the version of a change of a cohort that {@link #getCohort} has returned. */
    long recordChange(int cohortId) {
        versionsById[cohortId] = ++version;
        return version;
    }

    void recordWorkingCountChange(int cohortId) {
        workingCountVersionsById[cohortId]++;
    }

    void retainCohorts(BitSet cohortIds) {
        for (int id = cohortIds.nextClearBit(0); id < cohortsById.length; id = cohortIds.nextClearBit(id + 1)) {
            cohortsById[id] = null;
            versionsById[id] = 0;
        }
    }

    /** Snapshots are written without {@code withFloods}. */
    CountUpdate.Builder createUpdate(long sinceVersion, boolean withFloods) {
        CountUpdate.Builder update = CountUpdate.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .setTimeMillis(timeMillis)
                .addAllUnpromotedModelIds(criticalMetrics.listUnpromotedModelIds());
        for (int id = 0; version > sinceVersion && id < versionsById.length; id++) {
            if (versionsById[id] > sinceVersion) {
                update.addCohorts(getCohort(id).createRow(sinceVersion, withFloods));
            }
        }
        return update;
    }

    private void applyRows(
            int partitionId, PartitionStream partition, CountUpdate update, long ageMillis, int knownCount) {
        double gapSeconds = partition.recordUpdate(update, timeMillis);
        long announcedCount = 0;
        for (CountUpdate.Cohort row : update.getCohortsList()) {
            boolean moves = !partition.hasCohort(row.getCohortId());
            if (!moves || moveCohort(row.getCohortId(), partitionId, partition)) {
                CohortCounts cohort = getCohort(row.getCohortId());
                cohort.adoptGeneration(partition.getGeneration(), row, moves);
                announcedCount += cohort.applyRow(
                        row,
                        timeMillis - ageMillis - update.getTimeMillis(),
                        gapSeconds,
                        partition.getAnnouncedShare());
            }
        }
        partition.recordEvents(announcedCount, knownCount);
        if (gapSeconds > 0) {
            partition
                    .streamCohortIds()
                    .forEach(id -> getCohort(id).announceGap(gapSeconds * partition.getAnnouncedShare()));
        }
    }

    /** Returns false for a row that its partition sent before a split. It would lower the counts, and repeat their events. */
    private boolean moveCohort(int cohortId, int partitionId, PartitionStream partition) {
        if (!partition.addCohort(cohortId, timeMillis)) {
            return false;
        }
        partitions.forEach((otherId, other) -> {
            if (otherId != partitionId) {
                // The child of a split has the higher id.
                other.removeCohort(cohortId, otherId < partitionId, timeMillis);
            }
        });
        return true;
    }

    private Stream<CohortCounts> streamCohorts() {
        return Arrays.stream(cohortsById).filter(Objects::nonNull);
    }
}
