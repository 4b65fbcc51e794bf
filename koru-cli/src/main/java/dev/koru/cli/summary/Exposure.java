package dev.koru.cli.summary;

import dev.koru.api.client.KoruClient;
import dev.koru.api.report.HourlySum;
import dev.koru.api.report.ReportQuery;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The sums over the whole fleet's reports that arrived from {@code from} until before {@code to}. No sum has a cohort.
 *
 * @param hours by hour and model
 * @param models by model; their start time is {@code from}
 */
record Exposure(Instant from, Instant to, List<HourlySum> hours, List<HourlySum> models) {
    static Exposure fetchExposure(KoruClient client, Instant from, Instant to, @Nullable String component) {
        List<HourlySum> hours = from.isBefore(to)
                ? mergeSums(
                        client.reports()
                                .streamHourlySums(
                                        new ReportQuery(null, null, from, to, false, null, 0, component, null)),
                        UnaryOperator.identity())
                : List.of();
        return new Exposure(from, to, hours, mergeSums(hours.stream(), hour -> from));
    }

    private static List<HourlySum> mergeSums(Stream<HourlySum> sums, UnaryOperator<Instant> selectStartTime) {
        Map<HourlySum.Group, HourlySum> merged = sums.map(sum -> new HourlySum(
                        new HourlySum.Group(
                                selectStartTime.apply(sum.group().startTime()),
                                "",
                                "",
                                "",
                                sum.group().modelId(),
                                sum.group().model()),
                        sum.reportCount(),
                        sum.lateReportCount(),
                        sum.workingMillis(),
                        sum.events(),
                        sum.metrics()))
                .collect(Collectors.toMap(
                        HourlySum::group, sum -> sum, HourlySum::addSum, () -> new TreeMap<>(HourlySum.Group.ORDER)));
        return List.copyOf(merged.values());
    }
}
