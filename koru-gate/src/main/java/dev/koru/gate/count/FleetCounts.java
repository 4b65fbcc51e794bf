package dev.koru.gate.count;

import dev.koru.gate.StoredFormat;
import dev.koru.gate.proto.CountUpdate;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest counts of every cohort. A controller replica has one, which all of its gates read. It is rebuilt from the
 * partitions' updates, so nothing in it is stored. Not thread-safe.
 */
public final class FleetCounts {
    static final int FORMAT_VERSION = 1;

    /** An update that covers more time than this is a backlog. */
    private static final long MAX_UPDATE_INTERVAL_MILLIS = 1000;

    /** For this long after an update, older ones come from a stale replica. Later, the partition's clock was reset. */
    private static final long STALE_UPDATE_TIMEOUT_MILLIS = 60_000;

    private static final class Partition {
        final BitSet cohortIds = new BitSet();
        long logMillis;
        long arrivalMillis;
    }

    final boolean extrapolates;
    final SumTable sums;
    final CriticalMetrics criticalMetrics = new CriticalMetrics();
    final ModelCounts emptyModel = new ModelCounts(this, -1, ModelCounts.RETIRED_MODEL_ID);
    long version;
    private @Nullable CohortCounts[] cohortsById = {};

    /** The version of each cohort's latest change, so that an update visits only the cohorts that it lists. */
    private long[] versionsById = {};

    private final Map<Integer, Partition> partitions = new HashMap<>();
    private long timeMillis;

    public FleetCounts() {
        this(true);
    }

    FleetCounts(boolean extrapolates) {
        this.extrapolates = extrapolates;
        sums = new SumTable(extrapolates);
    }

    /**
     * Applies the next update of a partition's stream, which must begin with a complete update.
     *
     * @param nowMillis the clock that the gates get
     * @throws IllegalArgumentException if {@code update} has another format version
     */
    public void applyUpdate(int partitionId, CountUpdate update, long nowMillis) {
        StoredFormat.checkVersion("count update", update.getFormatVersion(), FORMAT_VERSION);
        advanceTime(nowMillis);
        Partition partition = partitions.computeIfAbsent(partitionId, id -> new Partition());
        long intervalMillis = partition.cohortIds.isEmpty() ? 0 : update.getTimeMillis() - partition.logMillis;
        if (intervalMillis < 0 && timeMillis - partition.arrivalMillis < STALE_UPDATE_TIMEOUT_MILLIS) {
            return;
        }
        partition.logMillis = update.getTimeMillis();
        partition.arrivalMillis = timeMillis;
        for (CountUpdate.Cohort row : update.getCohortsList()) {
            partition.cohortIds.set(row.getCohortId());
            getCohort(row.getCohortId()).applyRow(row, timeMillis - update.getTimeMillis());
        }
        if (intervalMillis > MAX_UPDATE_INTERVAL_MILLIS) {
            partition.cohortIds.stream().forEach(id -> getCohort(id).announceGap((double) intervalMillis / 1000));
        }
    }

    /** Returns the counts of a cohort, as a view that stays current. */
    public CohortCounts getCohort(int cohortId) {
        if (cohortId >= cohortsById.length) {
            cohortsById = Arrays.copyOf(cohortsById, cohortId + 1 + cohortId / 4);
            versionsById = Arrays.copyOf(versionsById, cohortsById.length);
        }
        CohortCounts cohort = cohortsById[cohortId];
        if (cohort == null) {
            cohort = new CohortCounts(cohortId, this);
            cohortsById[cohortId] = cohort;
        }
        return cohort;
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
        }
    }

    /** Sets the clock forward or back without any time passing. Close all gates first. */
    public void shiftClock(long shiftMillis) {
        timeMillis += shiftMillis;
        partitions.values().forEach(partition -> partition.arrivalMillis += shiftMillis);
        streamCohorts().forEach(cohort -> cohort.shiftClock(shiftMillis));
    }

    public long getTimeMillis() {
        return timeMillis;
    }

    /** Returns the version of a change of a cohort that {@link #getCohort} has returned. */
    long recordChange(int cohortId) {
        versionsById[cohortId] = ++version;
        return version;
    }

    void retainCohorts(BitSet cohortIds) {
        for (int id = cohortIds.nextClearBit(0); id < cohortsById.length; id = cohortIds.nextClearBit(id + 1)) {
            cohortsById[id] = null;
            versionsById[id] = 0;
        }
    }

    CountUpdate createUpdate(long sinceVersion) {
        CountUpdate.Builder update =
                CountUpdate.newBuilder().setFormatVersion(FORMAT_VERSION).setTimeMillis(timeMillis);
        for (int id = 0; version > sinceVersion && id < versionsById.length; id++) {
            if (versionsById[id] > sinceVersion) {
                update.addCohorts(getCohort(id).createRow(sinceVersion));
            }
        }
        return update.build();
    }

    private Stream<CohortCounts> streamCohorts() {
        return Arrays.stream(cohortsById).filter(Objects::nonNull);
    }
}
