package dev.koru.count;

import dev.koru.count.proto.CountUpdate;
import dev.koru.protocol.wire.ActivationCounts;
import dev.koru.protocol.wire.IncidentCounter;
import dev.koru.protocol.wire.RobotCounters;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** The counters that a partition's counts include, by version. A controller subtracts them from those that gateways send. */
final class StoredCounters {
    /** A controller needs these only until it has read them once. */
    private static final int MAX_SCORED_BOOT_COUNT = 65_536;

    private record BootKey(int robotId, long bootId) {}

    private record Entry(long version, RobotCounters counters) {}

    private final FleetCounts fleet;
    private final NavigableMap<Integer, Entry> entriesByRobotId = new TreeMap<>();
    private final NavigableMap<Long, RobotCounters> countersByVersion = new TreeMap<>();
    private final Map<BootKey, Long> scoredVersions = new HashMap<>();
    private final NavigableMap<Long, CountUpdate.ScoredReports> scoredByVersion = new TreeMap<>();

    StoredCounters(FleetCounts fleet) {
        this.fleet = fleet;
    }

    /** Returns the counters of the activation that begins with {@code firstSequence}. */
    List<IncidentCounter> getCounters(int robotId, long bootId, long firstSequence) {
        Entry entry = entriesByRobotId.get(robotId);
        return entry != null
                        && entry.counters().getBootId() == bootId
                        && entry.counters().getCounts().getFirstReportSequence() == firstSequence
                ? entry.counters().getCounts().getCountersList()
                : List.of();
    }

    void setCounters(int robotId, long bootId, ActivationCounts counts) {
        RobotCounters.Builder counters =
                RobotCounters.newBuilder().setRobotId(robotId).setBootId(bootId);
        ActivationCounts.Builder copy = counters.getCountsBuilder()
                .setFirstReportSequence(counts.getFirstReportSequence())
                .setReportCount(counts.getReportCount());
        for (IncidentCounter counter : counts.getCountersList()) {
            copy.addCountersBuilder()
                    .setMetricId(counter.getMetricId())
                    .setRawCount(counter.getRawCount())
                    .setDebouncedCount(counter.getDebouncedCount())
                    .setRecountCount(counter.getRecountCount());
        }
        putCounters(counters.build());
    }

    /** Records that events up to the report {@code lastSequence} have been counted without their counters. */
    void addScoredReports(int robotId, long bootId, long lastSequence) {
        Long previousVersion = scoredVersions.put(new BootKey(robotId, bootId), ++fleet.version);
        CountUpdate.ScoredReports previous = previousVersion == null ? null : scoredByVersion.remove(previousVersion);
        scoredByVersion.put(
                fleet.version,
                CountUpdate.ScoredReports.newBuilder()
                        .setRobotId(robotId)
                        .setBootId(bootId)
                        .setLastReportSequence(
                                Math.max(lastSequence, previous == null ? 0 : previous.getLastReportSequence()))
                        .build());
        if (scoredByVersion.size() > MAX_SCORED_BOOT_COUNT) {
            CountUpdate.ScoredReports oldest = scoredByVersion.pollFirstEntry().getValue();
            scoredVersions.remove(new BootKey(oldest.getRobotId(), oldest.getBootId()));
        }
    }

    /** A controller may not have read the last counters of a removed robot, so it is told that their reports have been counted. */
    void retainRobots(IntPredicate filter) {
        for (Entry entry : entriesByRobotId.values()) {
            RobotCounters counters = entry.counters();
            if (!filter.test(counters.getRobotId())) {
                addScoredReports(
                        counters.getRobotId(),
                        counters.getBootId(),
                        counters.getCounts().getFirstReportSequence()
                                + counters.getCounts().getReportCount()
                                - 1);
            }
        }
        entriesByRobotId.keySet().removeIf(robotId -> !filter.test(robotId));
        countersByVersion.values().removeIf(counters -> !filter.test(counters.getRobotId()));
    }

    void writeChanges(CountUpdate.Builder update, long sinceVersion) {
        update.addAllRobotCounters(
                        countersByVersion.tailMap(sinceVersion, false).values())
                .addAllScoredReports(
                        scoredByVersion.tailMap(sinceVersion, false).values());
    }

    void saveState(CountUpdate.Builder state) {
        entriesByRobotId.values().forEach(entry -> state.addRobotCounters(entry.counters()));
        state.addAllScoredReports(scoredByVersion.values());
    }

    void restoreState(CountUpdate state) {
        state.getRobotCountersList().forEach(this::putCounters);
        for (CountUpdate.ScoredReports scored : state.getScoredReportsList()) {
            addScoredReports(scored.getRobotId(), scored.getBootId(), scored.getLastReportSequence());
        }
    }

    private void putCounters(RobotCounters counters) {
        Entry previous = entriesByRobotId.put(counters.getRobotId(), new Entry(++fleet.version, counters));
        if (previous != null) {
            countersByVersion.remove(previous.version());
        }
        countersByVersion.put(fleet.version, counters);
    }
}
