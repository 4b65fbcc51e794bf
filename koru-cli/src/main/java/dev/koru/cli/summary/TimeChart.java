package dev.koru.cli.summary;

import static dev.koru.cli.summary.Markup.createElement;

import dev.koru.api.rollout.Evidence;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A line chart in SVG, of the candidate against a reference. The vertical axis starts at 0. */
record TimeChart(
        String title,
        SortedMap<Instant, Double> candidate,
        String referenceName,
        SortedMap<Instant, Double> reference) {
    private static final int LEFT = 60;
    private static final int TOP = 10;
    private static final int WIDTH = 360;
    private static final int HEIGHT = 120;

    /** Returns nothing if no value is above 0. */
    Markup renderFigure() {
        double maxValue = Stream.concat(candidate.values().stream(), reference.values().stream())
                .reduce(0.0, Math::max);
        if (maxValue == 0) {
            return Markup.EMPTY;
        }
        List<Instant> times = Stream.concat(candidate.keySet().stream(), reference.keySet().stream())
                .toList();
        Axes axes = new Axes(Collections.min(times), Collections.max(times), maxValue);
        return createElement(
                "figure",
                createElement(
                        "figcaption",
                        title + ": ",
                        createElement("b class=candidate", "● candidate "),
                        createElement("b class=reference", "○ " + referenceName)),
                createElement(
                        "svg viewBox='0 0 430 155'",
                        createElement("path class=axis d='M%d %dv%dh%d'".formatted(LEFT, TOP, HEIGHT, WIDTH)),
                        createLabel(LEFT - 6, TOP + 4, "end", Evidence.formatValue(maxValue)),
                        createLabel(LEFT - 6, TOP + HEIGHT, "end", 0),
                        createLabel(LEFT, TOP + HEIGHT + 18, "start", axes.start),
                        createLabel(LEFT + WIDTH, TOP + HEIGHT + 18, "end", axes.end),
                        axes.renderLine("reference", reference),
                        axes.renderLine("candidate", candidate)));
    }

    private static Markup createLabel(int x, int y, String anchor, Object text) {
        return createElement("text x=%d y=%d text-anchor=%s".formatted(x, y, anchor), text);
    }

    private record Axes(Instant start, Instant end, double maxValue) {
        Markup renderLine(String className, SortedMap<Instant, Double> values) {
            List<double[]> points = values.entrySet().stream()
                    .map(entry ->
                            new double[] {computeX(entry.getKey()), TOP + HEIGHT * (1 - entry.getValue() / maxValue)})
                    .toList();
            return createElement(
                    "g class=" + className,
                    createElement("polyline points='%s'"
                            .formatted(points.stream()
                                    .map(point -> formatPoint("%.1f,%.1f", point))
                                    .collect(Collectors.joining(" ")))),
                    Markup.join(points.stream()
                            .map(point -> createElement(formatPoint("circle r=2.5 cx=%.1f cy=%.1f", point)))));
        }

        private double computeX(Instant time) {
            double spanMillis = (double) Duration.between(start, end).toMillis();
            return LEFT
                    + WIDTH
                            * (spanMillis == 0
                                    ? 0.5
                                    : (double) Duration.between(start, time).toMillis() / spanMillis);
        }

        private static String formatPoint(String pattern, double[] point) {
            return String.format(Locale.ROOT, pattern, point[0], point[1]);
        }
    }
}
