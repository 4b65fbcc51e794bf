package dev.koru.controller.api;

import dev.koru.api.fleet.RobotQuery;
import dev.koru.api.report.EventCounts;
import dev.koru.api.report.MetricTotal;
import dev.koru.api.report.ReportTotals;
import dev.koru.controller.peer.Futures;
import dev.koru.controller.peer.PartitionCaller;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.state.Cohorts;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.PartitionTotals;
import dev.koru.protocol.wire.ReportCounts;
import dev.koru.protocol.wire.Topology;
import dev.koru.protocol.wire.TotalsQuery;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Sums the report totals of all partitions. The totals of a site are those of the reports that were made there. */
record TotalsReader(PartitionCaller partitions, Executor worker) {
    /** Bounds the time for which a page occupies a partition's event loop. */
    private static final int ROBOTS_PER_PAGE = 2000;

    CompletableFuture<ReportTotals> readTotals(ControllerState state, dev.koru.api.report.TotalsQuery request) {
        TotalsQuery.Builder builder = TotalsQuery.newBuilder()
                .setRobotLimit(request.perRobot() || request.site() != null ? ROBOTS_PER_PAGE : 0);
        if (request.site() != null) {
            FleetService.selectRobots(state, new RobotQuery(request.site(), null, null))
                    .forEach(robot -> builder.addRobotIds(robot.id()));
            Cohorts.checkSites(state.getInventory().getTable(), List.of(request.site()));
            builder.setSiteName(request.site());
        }
        TotalsQuery query = builder.build();
        return Futures.collectResults(
                        PartitionCaller.listPartitionIds(state.getTopology()),
                        partitionId -> readPartition(state.getTopology(), partitionId, query, new ArrayList<>()))
                .thenApplyAsync(
                        results -> {
                            List<PartitionTotals.Robot> robots = results.stream()
                                    .flatMap(totals -> totals.getRobotsList().stream())
                                    .toList();
                            List<ReportTotals.RobotTotals> rows = request.perRobot() ? sumByRobot(robots) : List.of();
                            return query.getRobotLimit() > 0 ? sumRobots(robots, rows) : sumPartitions(results);
                        },
                        worker);
    }

    /** Returns the last page, with the robots of all pages. */
    private CompletableFuture<PartitionTotals> readPartition(
            Topology topology, int partitionId, TotalsQuery query, List<PartitionTotals.Robot> earlier) {
        return partitions
                .sendRequest(
                        partitionId,
                        IngestRequest.newBuilder().setTotalsQuery(query).build(),
                        PartitionCaller.QUERY_TIMEOUT)
                .thenCompose(response -> {
                    StoredPartitions.requireAttached(topology, response.getPartitionCount());
                    PartitionTotals page = response.getTotals();
                    earlier.addAll(page.getRobotsList());
                    return page.hasNextRobotId()
                            ? readPartition(
                                    topology,
                                    partitionId,
                                    query.toBuilder()
                                            .setStartRobotId(page.getNextRobotId())
                                            .build(),
                                    earlier)
                            : CompletableFuture.completedFuture(page.toBuilder()
                                    .clearRobots()
                                    .addAllRobots(earlier)
                                    .build());
                });
    }

    private static List<ReportTotals.RobotTotals> sumByRobot(List<PartitionTotals.Robot> robots) {
        List<ReportTotals.RobotTotals> totals = new ArrayList<>();
        robots.stream()
                .collect(Collectors.groupingBy(
                        PartitionTotals.Robot::getRobotName, LinkedHashMap::new, Collectors.toList()))
                .forEach((name, parts) -> {
                    ReportTotals sum = sumRobots(parts, List.of());
                    totals.add(new ReportTotals.RobotTotals(
                            name,
                            sum.reportCount(),
                            sum.lateReportCount(),
                            sum.gapReportCount(),
                            sum.events(),
                            sum.metrics()));
                });
        return totals;
    }

    private static ReportTotals sumRobots(List<PartitionTotals.Robot> robots, List<ReportTotals.RobotTotals> rows) {
        return sumCounts(
                robots.stream().map(PartitionTotals.Robot::getCounts).toList(),
                convertMetrics(robots.stream().flatMap(robot -> robot.getMetricsList().stream())),
                rows);
    }

    private static ReportTotals sumPartitions(List<PartitionTotals> results) {
        return sumCounts(
                results.stream().map(PartitionTotals::getCounts).toList(),
                convertMetrics(results.stream().flatMap(totals -> totals.getMetricsList().stream())),
                List.of());
    }

    static List<MetricTotal> convertMetrics(Stream<dev.koru.protocol.wire.MetricTotal> totals) {
        return MetricTotal.mergeTotals(totals.map(total -> new MetricTotal(
                total.getName(),
                total.getCounter(),
                total.getReadingCount(),
                total.getSum(),
                Instant.ofEpochMilli(total.getLastArrivalEpochMillis()))));
    }

    static EventCounts sumEvents(List<ReportCounts> counts) {
        return new EventCounts(
                sumField(counts, ReportCounts::getTakeoverCount),
                sumField(counts, ReportCounts::getStuckCount),
                sumField(counts, ReportCounts::getSafetyStopCount),
                sumField(counts, ReportCounts::getPickFailureCount),
                sumField(counts, ReportCounts::getPickAttemptCount));
    }

    private static ReportTotals sumCounts(
            List<ReportCounts> counts, List<MetricTotal> metrics, List<ReportTotals.RobotTotals> robots) {
        return new ReportTotals(
                sumField(counts, ReportCounts::getReportCount),
                sumField(counts, ReportCounts::getLateReportCount),
                sumField(counts, ReportCounts::getGapReportCount),
                sumEvents(counts),
                metrics,
                robots);
    }

    private static long sumField(List<ReportCounts> counts, ToLongFunction<ReportCounts> field) {
        return counts.stream().mapToLong(field).sum();
    }
}
