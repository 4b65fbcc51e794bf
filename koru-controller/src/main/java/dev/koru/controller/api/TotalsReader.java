package dev.koru.controller.api;

import dev.koru.api.Validation;
import dev.koru.api.fleet.RobotQuery;
import dev.koru.api.report.EventCounts;
import dev.koru.api.report.MetricTotal;
import dev.koru.api.report.ReportTotals;
import dev.koru.controller.peer.Futures;
import dev.koru.controller.peer.PartitionCaller;
import dev.koru.controller.proto.ControllerState;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.protocol.wire.PartitionTotals;
import dev.koru.protocol.wire.ReportCounts;
import dev.koru.protocol.wire.TotalsQuery;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Sums the report totals of all partitions. The totals of a site are those of the robots that are there now. */
record TotalsReader(PartitionCaller partitions) {
    private static final int ROBOTS_PER_PAGE = 50_000;

    CompletableFuture<ReportTotals> readTotals(ControllerState state, dev.koru.api.report.TotalsQuery request) {
        TotalsQuery.Builder builder = TotalsQuery.newBuilder()
                .setRobotLimit(request.perRobot() || request.site() != null ? ROBOTS_PER_PAGE : 0);
        if (request.site() != null) {
            FleetService.selectRobots(state, new RobotQuery(request.site(), null, null))
                    .forEach(robot -> builder.addRobotIds(robot.id()));
            Validation.require(
                    builder.getRobotIdsCount() > 0,
                    "the inventory has no robots at site " + Validation.quote(request.site()));
            builder.setSiteId(state.getInventory().getTable().getSitesList().stream()
                    .map(FleetTable.Site::getName)
                    .toList()
                    .indexOf(request.site()));
        }
        TotalsQuery query = builder.build();
        return Futures.collectResults(
                        PartitionCaller.listPartitionIds(state.getTopology()),
                        partitionId -> readPartition(partitionId, query))
                .thenApply(results -> {
                    List<PartitionTotals.Robot> robots = results.stream()
                            .flatMap(totals -> totals.getRobotsList().stream())
                            .toList();
                    List<ReportCounts> counts = query.getRobotLimit() > 0
                            ? robots.stream()
                                    .map(PartitionTotals.Robot::getCounts)
                                    .toList()
                            : results.stream().map(PartitionTotals::getCounts).toList();
                    List<MetricTotal> metrics =
                            convertMetrics(results.stream().flatMap(totals -> totals.getMetricsList().stream()));
                    return sumCounts(counts, metrics, request.perRobot() ? sumByRobot(robots) : List.of());
                });
    }

    private CompletableFuture<PartitionTotals> readPartition(int partitionId, TotalsQuery query) {
        return partitions
                .sendRequest(
                        partitionId,
                        IngestRequest.newBuilder().setTotalsQuery(query).build(),
                        PartitionCaller.QUERY_TIMEOUT)
                .thenApply(IngestResponse::getTotals)
                .thenCompose(page -> page.hasNextRobotId() && query.getRobotLimit() > 0
                        ? readPartition(
                                        partitionId,
                                        query.toBuilder()
                                                .setStartRobotId(page.getNextRobotId())
                                                .build())
                                .thenApply(rest -> page.toBuilder()
                                        .addAllRobots(rest.getRobotsList())
                                        .build())
                        : CompletableFuture.completedFuture(page));
    }

    private static List<ReportTotals.RobotTotals> sumByRobot(List<PartitionTotals.Robot> robots) {
        Map<String, List<ReportCounts>> countsByName = new LinkedHashMap<>();
        robots.forEach(robot -> countsByName
                .computeIfAbsent(robot.getRobotName(), absent -> new ArrayList<>())
                .add(robot.getCounts()));
        List<ReportTotals.RobotTotals> totals = new ArrayList<>();
        countsByName.forEach((name, counts) -> {
            ReportTotals sum = sumCounts(counts, List.of(), List.of());
            totals.add(new ReportTotals.RobotTotals(
                    name, sum.reportCount(), sum.lateReportCount(), sum.gapReportCount(), sum.events()));
        });
        return totals;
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
