package dev.koru.ingest.segment;

import dev.koru.ingest.proto.PartitionInventory;
import dev.koru.protocol.report.MetricKey;
import dev.koru.protocol.wire.CohortDeparture;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.MetricTotal;
import dev.koru.protocol.wire.ReportCounts;
import dev.koru.protocol.wire.StoredReport;
import dev.koru.protocol.wire.StoredReportPage;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Sums the reports of a segment by cohort, model and hour. Not thread-safe. */
public final class SegmentSummer {
    private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

    private record Group(long epochHour, String siteName, FleetTable.Cohort cohort, long modelId) {}

    private record Totals(ReportCounts.Builder counts, Map<MetricKey, MetricTotal.Builder> metrics) {}

    private final Map<Integer, FleetTable.Cohort> cohortsById = new HashMap<>();
    private final Map<String, Integer> cohortIdsByRobot = new HashMap<>();
    private PartitionInventory indexedInventory = PartitionInventory.getDefaultInstance();

    public List<StoredReportPage.Sum> sumSegment(
            byte[] file,
            ReportFilter filter,
            PartitionInventory inventory,
            Map<String, List<CohortDeparture>> departuresByRobot)
            throws IOException {
        indexInventory(inventory);
        Map<Group, Totals> sums = new LinkedHashMap<>();
        new SegmentReader(file, filter, 0).forEachRemaining(report -> {
            if (report.getGapReportCount() == 0) {
                addReport(
                        report,
                        sums.computeIfAbsent(
                                getGroup(report, departuresByRobot.getOrDefault(report.getRobotName(), List.of())),
                                absent -> new Totals(ReportCounts.newBuilder(), new LinkedHashMap<>())));
            }
        });
        return sums.entrySet().stream()
                .map(entry -> buildSum(entry.getKey(), entry.getValue()))
                .toList();
    }

    private void indexInventory(PartitionInventory inventory) {
        if (inventory.equals(indexedInventory)) {
            return;
        }
        indexedInventory = inventory;
        cohortsById.clear();
        inventory.getCohortsList().forEach(cohort -> cohortsById.put(cohort.getId(), cohort.getAttributes()));
        cohortIdsByRobot.clear();
        for (int index = 0; index < inventory.getRobotIdsCount(); index++) {
            cohortIdsByRobot.put(inventory.getRobotNames(index), inventory.getRobotCohortIds(index));
        }
    }

    private Group getGroup(StoredReport report, List<CohortDeparture> departures) {
        return new Group(
                Math.floorDiv(report.getEndEpochMillis(), HOUR_MILLIS),
                report.getSiteName(),
                getCohort(report, departures),
                report.getModelId());
    }

    /** Returns the robot's cohort at the report's site and time. An offline robot still reports from a site that it has left. */
    private FleetTable.Cohort getCohort(StoredReport report, List<CohortDeparture> departures) {
        FleetTable.Cohort cohort = FleetTable.Cohort.getDefaultInstance();
        for (CohortDeparture departure : departures) {
            Optional<FleetTable.Cohort> former = findCohortAtSite(departure.getCohortId(), report.getSiteName());
            cohort = former.orElse(cohort);
            if (former.isPresent() && departure.getEpochMillis() > report.getEndEpochMillis()) {
                return cohort;
            }
        }
        return findCohortAtSite(cohortIdsByRobot.getOrDefault(report.getRobotName(), -1), report.getSiteName())
                .orElse(cohort);
    }

    private Optional<FleetTable.Cohort> findCohortAtSite(int cohortId, String siteName) {
        return Optional.ofNullable(cohortsById.get(cohortId))
                .filter(cohort ->
                        indexedInventory.getSiteNames(cohort.getSiteId()).equals(siteName));
    }

    private static void addReport(StoredReport report, Totals totals) {
        ReportCounts.Builder counts = totals.counts();
        counts.setReportCount(counts.getReportCount() + (report.getPosted() ? 0 : 1))
                .setLateReportCount(counts.getLateReportCount() + (report.getLate() ? 1 : 0))
                .setWorkingMillis(counts.getWorkingMillis() + (report.getWorking() ? report.getIntervalMillis() : 0))
                .setStuckCount(counts.getStuckCount() + report.getStuckCount())
                .setSafetyStopCount(counts.getSafetyStopCount() + report.getSafetyStopCount())
                .setTakeoverCount(counts.getTakeoverCount() + report.getTakeoverCount())
                .setPickFailureCount(counts.getPickFailureCount() + report.getPickFailureCount())
                .setPickAttemptCount(counts.getPickAttemptCount() + report.getPickAttemptCount());
        for (StoredReport.Reading reading : report.getReadingsList()) {
            MetricTotal.Builder total = totals.metrics()
                    .computeIfAbsent(
                            new MetricKey(reading.getName(), reading.getCounter()), absent -> MetricTotal.newBuilder());
            total.setReadingCount(total.getReadingCount() + 1)
                    .setSum(total.getSum() + reading.getValue())
                    .setLastArrivalEpochMillis(
                            Math.max(total.getLastArrivalEpochMillis(), report.getArrivalEpochMillis()));
        }
    }

    private static StoredReportPage.Sum buildSum(Group group, Totals totals) {
        StoredReportPage.Sum.Builder sum = StoredReportPage.Sum.newBuilder()
                .setEpochHour(group.epochHour())
                .setSiteName(group.siteName())
                .setHardwareRevision(group.cohort().getHardwareRevision())
                .setTask(group.cohort().getTask())
                .setModelId(group.modelId())
                .setCounts(totals.counts());
        totals.metrics()
                .forEach(
                        (key, total) -> sum.addMetrics(total.setName(key.name()).setCounter(key.isCounter())));
        return sum.build();
    }
}
