package dev.koru.ingest.segment;

import com.google.protobuf.ByteString;
import dev.koru.protocol.report.MetricKey;
import dev.koru.protocol.report.MetricNames;
import dev.koru.protocol.wire.MetricTotal;
import dev.koru.protocol.wire.ReportCounts;
import dev.koru.protocol.wire.StoredReportPage;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** Sums the reports that match a filter by cohort, model and hour, from segments and from stored sums. Not thread-safe. */
final class SegmentSummer {
    static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

    /** With more, reading the chunks of those robots costs about as much as reading the whole segments. */
    private static final int MAX_DIVIDED_ROBOT_COUNT = 64;

    /** {@code startMillis} is the start of the hour, or a boundary within it. */
    private record Group(
            long epochHour, long startMillis, String siteName, String hardwareRevision, String task, long modelId) {}

    private record Key(Group group, ByteString metricNames) {}

    /** A stream's reports belong to {@code group} if they ended in this half-open interval. */
    private record Interval(Group group, long fromMillis, long toMillis) {}

    private final CohortResolver cohorts;
    private final ReportFilter filter;
    private final NavigableSet<Long> boundaries;
    private final Map<Key, ReportSums> sums = new LinkedHashMap<>();

    /** No sum has reports from both sides of one of the end times in {@code boundaries}. */
    SegmentSummer(CohortResolver cohorts, ReportFilter filter, Collection<Long> boundaries) {
        this.cohorts = cohorts;
        this.filter = filter;
        this.boundaries = new TreeSet<>(boundaries);
    }

    /** Omits the first {@code skipCount} matches. */
    void addSegment(SegmentContent content, long skipCount) {
        ReportSums.addReports(new RowCursor(content, filter, skipCount), (stream, endMillis, late) -> {
            Interval interval = findInterval(stream, endMillis);
            return new ReportSums.Selection(
                    getSums(interval.group(), stream.metricNames()), interval.fromMillis(), interval.toMillis());
        });
    }

    /**
     * Adds the segments {@code ids} by their sums. A robot with a sum that a move or a boundary divides is read from the segments
     * instead. If this method throws or returns false, it has added nothing.
     */
    boolean addStoredSums(RobotSums stored, List<SegmentId> ids, SegmentSource source) throws IOException {
        if (!stored.isWithinWindow(filter)) {
            return false;
        }
        Set<String> dividedRobots = new HashSet<>();
        SegmentSummer partial = sumUndividedRows(stored, dividedRobots);
        if (dividedRobots.size() > MAX_DIVIDED_ROBOT_COUNT) {
            return false;
        }
        if (!dividedRobots.isEmpty()) {
            // The first pass can have added rows of a robot before it found the divided one.
            partial = sumUndividedRows(stored, dividedRobots);
            SegmentSummer raw = new SegmentSummer(cohorts, filter.withRobots(dividedRobots), boundaries);
            for (SegmentId id : ids) {
                raw.addSegment(source.readContent(id, raw.filter), 0);
            }
            addSummer(raw);
        }
        addSummer(partial);
        return true;
    }

    /** Returns an upper bound of the size of {@link #listSums}. */
    int countSums() {
        return sums.size();
    }

    List<StoredReportPage.Sum> listSums() {
        Map<Group, ReportCounts.Builder> counts = new LinkedHashMap<>();
        Map<Group, Map<MetricKey, MetricTotal.Builder>> metrics = new LinkedHashMap<>();
        sums.forEach((key, partial) -> partial.addTo(
                counts.computeIfAbsent(key.group(), absent -> ReportCounts.newBuilder()),
                metrics.computeIfAbsent(key.group(), absent -> new LinkedHashMap<>())));
        return metrics.entrySet().stream()
                .map(entry -> {
                    Group group = entry.getKey();
                    StoredReportPage.Sum.Builder sum = StoredReportPage.Sum.newBuilder()
                            .setEpochHour(group.epochHour())
                            .setStartEpochMillis(group.startMillis())
                            .setSiteName(group.siteName())
                            .setHardwareRevision(group.hardwareRevision())
                            .setTask(group.task())
                            .setModelId(group.modelId())
                            .setCounts(Objects.requireNonNull(counts.get(group)));
                    entry.getValue().values().forEach(sum::addMetrics);
                    return sum.build();
                })
                .toList();
    }

    /** Skips the rows of {@code dividedRobots}, to which it adds each robot that has a divided row. */
    private SegmentSummer sumUndividedRows(RobotSums stored, Set<String> dividedRobots) {
        SegmentSummer partial = new SegmentSummer(cohorts, filter, List.of());
        stored.forEachRow(filter, (stream, row) -> {
            Interval interval = findInterval(stream, row.getMinEndMillis());
            if (row.getMaxEndMillis() >= interval.toMillis()) {
                dividedRobots.add(stream.robotName());
            } else if (!dividedRobots.contains(stream.robotName())) {
                partial.getSums(interval.group(), stream.metricNames()).addSums(row);
            }
        });
        return partial;
    }

    private void addSummer(SegmentSummer other) {
        other.sums.forEach((key, added) -> sums.merge(key, added, (total, ignored) -> {
            total.addSums(added);
            return total;
        }));
    }

    private ReportSums getSums(Group group, MetricNames names) {
        return sums.computeIfAbsent(new Key(group, names.encoded()), absent -> new ReportSums(names));
    }

    private Interval findInterval(ReportStream stream, long endMillis) {
        long epochHour = Math.floorDiv(endMillis, HOUR_MILLIS);
        long startMillis = Math.max(
                epochHour * HOUR_MILLIS, Objects.requireNonNullElse(boundaries.floor(endMillis), Long.MIN_VALUE));
        long toMillis = Math.min(
                (epochHour + 1) * HOUR_MILLIS,
                Objects.requireNonNullElse(boundaries.higher(endMillis), Long.MAX_VALUE));
        CohortResolver.Stay stay = cohorts.findStay(stream.robotName(), stream.siteName(), endMillis);
        return new Interval(
                new Group(
                        epochHour,
                        startMillis,
                        stream.siteName(),
                        stay.hardwareRevision(),
                        stay.task(),
                        stream.getModelId(filter.component())),
                Math.max(startMillis, stay.fromEpochMillis()),
                Math.min(toMillis, stay.toEpochMillis()));
    }
}
