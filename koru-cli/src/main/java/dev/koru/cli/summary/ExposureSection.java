package dev.koru.cli.summary;

import static dev.koru.cli.summary.Markup.createElement;

import dev.koru.api.report.HourlySum;
import dev.koru.api.report.MetricTotal;
import dev.koru.api.rollout.Evidence;
import dev.koru.cli.common.TextFormats;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Renders what each model did during a rollout. */
record ExposureSection(RolloutSummary summary) {
    private static final double MILLIS_PER_HOUR = 3_600_000;

    Markup renderSection() {
        Exposure exposure = summary.exposure();
        Map<String, ToDoubleFunction<HourlySum>> counters = listCounters();
        return createElement(
                "section id=exposure",
                createElement("h2", "Exposure"),
                createElement(
                        "p",
                        "The whole fleet's stored reports, without debouncing. The models ran on different cohorts, so their rates differ without any harm.",
                        " This command exports the same data: ",
                        createElement(
                                "code",
                                "koru report export FILE.csv --hourly --from %s --to %s --component %s"
                                        .formatted(
                                                exposure.from(),
                                                exposure.to(),
                                                summary.status().component()))),
                summary.exposureComplete()
                        ? Markup.EMPTY
                        : createElement(
                                "p class=warning",
                                "The rollout is older than the retention of reports, so these figures may be incomplete."),
                Markup.createTable(
                        Stream.concat(
                                        Stream.of("Figure"),
                                        exposure.models().stream().map(this::formatModel))
                                .toList(),
                        exposure.models().isEmpty() ? Stream.empty() : listRows(counters),
                        "No reports arrived in this period."),
                createChart("Working robot-hours in each hour", sum -> (double) sum.workingMillis() / MILLIS_PER_HOUR),
                Markup.join(counters.entrySet().stream()
                        .map(counter -> createChart(
                                counter.getKey() + " per working hour",
                                sum -> counter.getValue().applyAsDouble(sum)
                                        * MILLIS_PER_HOUR
                                        / (double) sum.workingMillis()))));
    }

    private Stream<List<String>> listRows(Map<String, ToDoubleFunction<HourlySum>> counters) {
        return Stream.of(
                        Stream.of(
                                createRow("Reports", sum -> (double) sum.reportCount()),
                                createRow("Late reports", sum -> (double) sum.lateReportCount()),
                                createRow("Working seconds", sum -> (double) sum.workingMillis() / 1000)),
                        counters.entrySet().stream().map(counter -> createRow(counter.getKey(), counter.getValue())),
                        listMetricNames(false).map(this::createMeanRow))
                .flatMap(rows -> rows);
    }

    private List<String> createRow(String name, ToDoubleFunction<HourlySum> figure) {
        return Stream.concat(
                        Stream.of(name),
                        summary.exposure().models().stream()
                                .map(sum -> BigDecimal.valueOf(figure.applyAsDouble(sum))
                                        .stripTrailingZeros()
                                        .toPlainString()))
                .toList();
    }

    private List<String> createMeanRow(String name) {
        return Stream.concat(
                        Stream.of(name + ", mean"),
                        summary.exposure().models().stream()
                                .map(sum -> TextFormats.formatValue(selectMetric(sum, name, false)
                                        .map(total -> Evidence.formatValue(total.computeMean()))
                                        .findFirst()
                                        .orElse(null))))
                .toList();
    }

    private Map<String, ToDoubleFunction<HourlySum>> listCounters() {
        Map<String, ToDoubleFunction<HourlySum>> counters = new LinkedHashMap<>();
        counters.put("Takeovers", sum -> (double) sum.events().takeovers());
        counters.put("Stuck events", sum -> (double) sum.events().stuckEvents());
        counters.put("Safety stops", sum -> (double) sum.events().safetyStops());
        counters.put("Pick failures", sum -> (double) sum.events().pickFailures());
        counters.put("Pick attempts", sum -> (double) sum.events().pickAttempts());
        listMetricNames(true)
                .forEach(name -> counters.put(
                        name,
                        sum -> selectMetric(sum, name, true)
                                .mapToDouble(MetricTotal::sum)
                                .sum()));
        return counters;
    }

    private Stream<String> listMetricNames(boolean isCounter) {
        return summary.exposure().models().stream()
                .flatMap(sum -> sum.metrics().stream())
                .filter(total -> total.counter() == isCounter)
                .map(MetricTotal::name)
                .distinct()
                .sorted();
    }

    private static Stream<MetricTotal> selectMetric(HourlySum sum, String name, boolean isCounter) {
        return sum.metrics().stream().filter(total -> total.name().equals(name) && total.counter() == isCounter);
    }

    private String formatModel(HourlySum sum) {
        String name = sum.group().model();
        return summary.isCandidate(sum.group().modelId())
                ? name + " (candidate)"
                : name.isEmpty() ? "Unknown model" : name;
    }

    private Markup createChart(String title, ToDoubleFunction<HourlySum> figure) {
        return new TimeChart(title, createSeries(true, figure), "other models", createSeries(false, figure))
                .renderFigure();
    }

    private SortedMap<Instant, Double> createSeries(boolean isCandidate, ToDoubleFunction<HourlySum> figure) {
        Map<Instant, HourlySum> sums = new TreeMap<>();
        summary.exposure().hours().stream()
                .filter(sum -> summary.isCandidate(sum.group().modelId()) == isCandidate)
                .forEach(sum -> sums.merge(sum.group().startTime(), sum, HourlySum::addSum));
        SortedMap<Instant, Double> series = new TreeMap<>();
        sums.forEach((hour, sum) -> {
            if (sum.workingMillis() > 0) {
                series.put(hour, figure.applyAsDouble(sum));
            }
        });
        return series;
    }
}
