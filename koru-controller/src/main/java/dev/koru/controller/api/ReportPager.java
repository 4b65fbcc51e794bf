package dev.koru.controller.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.api.report.EventCounts;
import dev.koru.api.report.HourlySum;
import dev.koru.api.report.HourlySumPage;
import dev.koru.api.report.ReportPage;
import dev.koru.api.report.ReportQuery;
import dev.koru.api.report.StoredReport;
import dev.koru.cluster.SitePartitions;
import dev.koru.controller.peer.PartitionCaller;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.state.Cohorts;
import dev.koru.protocol.Components;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.StoredReportPage;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Pages through stored reports, one partition after another. A cursor is a partition id and that partition's token. */
public record ReportPager(PartitionCaller partitions, Executor worker) {
    private static final Pattern CURSOR = Pattern.compile("(\\d{1,6})-((?:[0-9a-f]{2}){0,512})");

    private record Page(StoredReportPage content, @Nullable String nextCursor) {}

    CompletableFuture<ReportPage> readPage(ControllerState state, ReportQuery query) {
        RolloutScope scope = new RolloutScope(state, query);
        return fetchPage(state, query, scope, false).thenApply(page -> {
            ModelNames models = new ModelNames(state);
            List<StoredReport> reports = new ArrayList<>();
            for (var row : page.content().getReportsList()) {
                Optional<RolloutScope.Assignment> assignment = scope.findAssignment(
                        List.of(row.getSiteName(), row.getHardwareRevision(), row.getTask()),
                        row.getModelId(),
                        row.getEndEpochMillis());
                if (row.getGapReportCount() == 0 && scope.isSelected(assignment)) {
                    reports.add(convertReport(row, models.getName(row.getModelId()), scope.getComponent(), assignment));
                }
            }
            return new ReportPage(reports, page.nextCursor());
        });
    }

    CompletableFuture<HourlySumPage> readSums(ControllerState state, ReportQuery query) {
        RolloutScope scope = new RolloutScope(state, query);
        ModelNames models = new ModelNames(state);
        return fetchPage(state, query, scope, true)
                .thenApply(page -> new HourlySumPage(
                        page.content().getSumsList().stream()
                                .filter(sum -> query.rollout() == null
                                        || scope.isSelected(scope.findAssignment(
                                                List.of(sum.getSiteName(), sum.getHardwareRevision(), sum.getTask()),
                                                sum.getModelId(),
                                                sum.getStartEpochMillis())))
                                .map(sum -> convertSum(sum, models))
                                .toList(),
                        page.nextCursor()));
    }

    /** Completes on the worker. */
    private CompletableFuture<Page> fetchPage(
            ControllerState state, ReportQuery query, RolloutScope scope, boolean summed) {
        List<Integer> partitionIds = selectPartitions(state, query.site());
        Matcher cursor = CURSOR.matcher(
                Objects.requireNonNullElse(query.cursor(), formatCursor(partitionIds.get(0), ByteString.EMPTY)));
        Validation.require(
                cursor.matches() && partitionIds.contains(Integer.parseInt(cursor.group(1))),
                "cursor does not belong to this query");
        int partitionId = Integer.parseInt(cursor.group(1));
        IngestRequest request = IngestRequest.newBuilder()
                .setReportQuery(scope.narrowQuery(convertQuery(query))
                        .setIncludeCohorts(true)
                        .setSummed(summed)
                        .setPageToken(ByteString.fromHex(cursor.group(2))))
                .build();
        return partitions
                .sendRequest(partitionId, request, PartitionCaller.QUERY_TIMEOUT)
                .thenApplyAsync(
                        response -> {
                            StoredPartitions.requireAttached(state.getTopology(), response.getPartitionCount());
                            Page page = parsePage(response.getReportPage(), partitionId, partitionIds);
                            if (query.rollout() != null) {
                                requireCohorts(page.content(), partitionId);
                            }
                            return page;
                        },
                        worker);
    }

    private static Page parsePage(ByteString encoded, int partitionId, List<Integer> partitionIds) {
        StoredReportPage page;
        try {
            page = StoredReportPage.parseFrom(encoded);
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
        if (page.getLostSegmentCount() > 0) {
            throw ApiException.conflict(
                    "%d report segments of partition %d have no intact copy on a reachable node, so the result would be incomplete; start every ingest node, or narrow the time range"
                            .formatted(page.getLostSegmentCount(), partitionId));
        }
        int nextIndex =
                partitionIds.indexOf(partitionId) + (page.getNextPageToken().isEmpty() ? 1 : 0);
        return new Page(
                page,
                nextIndex < partitionIds.size()
                        ? formatCursor(partitionIds.get(nextIndex), page.getNextPageToken())
                        : null);
    }

    private static void requireCohorts(StoredReportPage page, int partitionId) {
        if (!page.getHasCohorts() && page.getReportsCount() + page.getSumsCount() > 0) {
            throw ApiException.conflict(
                    "the leader of partition " + partitionId
                            + " runs an earlier release, which cannot select the reports of a rollout; upgrade the ingest nodes");
        }
    }

    private static HourlySum convertSum(StoredReportPage.Sum sum, ModelNames models) {
        return new HourlySum(
                new HourlySum.Group(
                        Instant.EPOCH.plus(Duration.ofHours(sum.getEpochHour())),
                        sum.getSiteName(),
                        sum.getHardwareRevision(),
                        sum.getTask(),
                        HexFormat.of().toHexDigits(sum.getModelId()),
                        models.getName(sum.getModelId())),
                sum.getCounts().getReportCount(),
                sum.getCounts().getLateReportCount(),
                sum.getCounts().getWorkingMillis(),
                TotalsReader.sumEvents(List.of(sum.getCounts())),
                TotalsReader.convertMetrics(sum.getMetricsList().stream()));
    }

    private static List<Integer> selectPartitions(ControllerState state, @Nullable String siteName) {
        if (siteName == null) {
            return PartitionCaller.listPartitionIds(state.getTopology());
        }
        FleetTable table = state.getInventory().getTable();
        Cohorts.checkSites(table, List.of(siteName));
        if (state.getRevocations().hasRecoveredStamp()) {
            // Before a restore, the site may have had another id, and therefore another partition.
            return PartitionCaller.listPartitionIds(state.getTopology());
        }
        return table.getSitesList().stream()
                .filter(site -> site.getName().equals(siteName))
                .flatMap(site -> SitePartitions.listAncestry(state.getTopology(), site.getPartitionId()).stream())
                .toList();
    }

    private static String formatCursor(int partitionId, ByteString pageToken) {
        return partitionId + "-" + HexFormat.of().formatHex(pageToken.toByteArray());
    }

    public static dev.koru.protocol.wire.ReportQuery.Builder convertQuery(ReportQuery query) {
        var converted = dev.koru.protocol.wire.ReportQuery.newBuilder()
                .setLimit(query.limit())
                .setComponent(Components.toWireName(Objects.requireNonNullElse(query.component(), Components.MAIN)));
        Optional.ofNullable(query.site()).ifPresent(converted::addSiteNames);
        Optional.ofNullable(query.robotId()).ifPresent(converted::addRobotNames);
        try {
            Optional.ofNullable(query.from()).map(Instant::toEpochMilli).ifPresent(converted::setFromEpochMillis);
            Optional.ofNullable(query.to()).map(Instant::toEpochMilli).ifPresent(converted::setToEpochMillis);
        } catch (ArithmeticException e) {
            throw ApiException.invalid("from or to is outside the supported range of times");
        }
        return query.lateOnly() ? converted.setLate(true) : converted;
    }

    /** Omits the gaps. The rows lack what only a cluster knows: model names, cohorts and rollouts. */
    public static List<StoredReport> convertArchivedReports(
            List<dev.koru.protocol.wire.StoredReport> rows, String component) {
        return rows.stream()
                .filter(row -> row.getGapReportCount() == 0)
                .map(row -> convertReport(row, null, component, Optional.empty()))
                .toList();
    }

    private static StoredReport convertReport(
            dev.koru.protocol.wire.StoredReport report,
            @Nullable String modelName,
            String component,
            Optional<RolloutScope.Assignment> assignment) {
        Map<String, Long> counters = new TreeMap<>();
        Map<String, List<Double>> values = new TreeMap<>();
        for (var reading : report.getReadingsList()) {
            if (reading.getCounter()) {
                counters.merge(reading.getName(), (long) reading.getValue(), Long::sum);
            } else {
                values.computeIfAbsent(reading.getName(), absent -> new ArrayList<>(1))
                        .add(reading.getValue());
            }
        }
        return new StoredReport(
                report.getRobotName(),
                report.getSiteName(),
                HexFormat.of().toHexDigits(report.getBootId()),
                report.getSequence(),
                Instant.ofEpochMilli(report.getArrivalEpochMillis()),
                report.getArrivalEpochMillis() - report.getEndEpochMillis(),
                report.getIntervalMillis(),
                HexFormat.of().toHexDigits(report.getModelId()),
                report.getWorking(),
                report.getLate(),
                new EventCounts(
                        report.getTakeoverCount(),
                        report.getStuckCount(),
                        report.getSafetyStopCount(),
                        report.getPickFailureCount(),
                        report.getPickAttemptCount()),
                counters,
                values,
                report.getPosted(),
                modelName,
                report.getHardwareRevision().isEmpty() ? null : report.getHardwareRevision(),
                report.getTask().isEmpty() ? null : report.getTask(),
                Components.toDisplayName(component),
                assignment.map(found -> found.rollout().getName()).orElse(null),
                assignment.map(RolloutScope.Assignment::arm).orElse(null));
    }
}
