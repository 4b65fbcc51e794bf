package dev.koru.simulator.scenario;

import dev.koru.simulator.scenario.CustomMetric.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * The built-in and custom metrics of a scenario, by the simulator's own index. Immutable.
 *
 * <p>Event metrics (incidents and failures) come first, starting with the built-in ones. Dense metrics follow, starting
 * with the throughput.
 */
public final class MetricTable {
    public static final int TAKEOVER = 0;
    public static final int STUCK = 1;
    public static final int SAFETY_STOP = 2;
    public static final int PICK_FAILURE = 3;
    public static final int BUILT_IN_EVENT_COUNT = 4;

    /** In a list of metric names, stands for every event metric. */
    private static final String ALL_EVENTS = "all";

    private static final int MAX_CUSTOM_COUNT = 48;

    private final List<CustomMetric> metrics = new ArrayList<>();
    private final List<String> names;
    private final Kind[] kinds;
    private final int eventMetricCount;

    MetricTable(EventRates rates, List<CustomMetric> customMetrics) {
        Checks.requireRange("the number of metrics", customMetrics.size(), 0, MAX_CUSTOM_COUNT);
        List<String> builtInNames = List.of("takeover", "stuck", "safety_stop", "pick_failure");
        for (String name : builtInNames) {
            Kind kind = metrics.size() == PICK_FAILURE ? Kind.FAILURES : Kind.INCIDENTS;
            double rate = rates.byMetric().getOrDefault(name, rates.perRobotHour());
            metrics.add(new CustomMetric(name, kind, rate, rates.picksPerHour(), 1, 0));
        }
        customMetrics.stream().filter(metric -> !metric.kind().isDense()).forEach(metrics::add);
        eventMetricCount = metrics.size();
        metrics.add(new CustomMetric("throughput", Kind.COMPLETIONS, rates.picksPerHour(), 0, 1, 0));
        customMetrics.stream().filter(metric -> metric.kind().isDense()).forEach(metrics::add);
        names = metrics.stream().map(CustomMetric::name).toList();
        kinds = metrics.stream().map(CustomMetric::kind).toArray(Kind[]::new);
        for (String name : names) {
            Checks.require(
                    names.indexOf(name) == names.lastIndexOf(name) && !name.equals(ALL_EVENTS),
                    "metrics: the name '%s' is already in use".formatted(name));
        }
        for (String name : rates.byMetric().keySet()) {
            Checks.require(
                    builtInNames.contains(name),
                    "rates.by_metric: expected one of %s, but found '%s'".formatted(builtInNames, name));
        }
    }

    static String normalizeName(String name) {
        return name.toLowerCase(Locale.ROOT);
    }

    static List<String> normalizeNames(List<String> names) {
        return names.stream().map(MetricTable::normalizeName).toList();
    }

    public int getCount() {
        return metrics.size();
    }

    public int getEventMetricCount() {
        return eventMetricCount;
    }

    public int getThroughputIndex() {
        return eventMetricCount;
    }

    public CustomMetric getMetric(int index) {
        return metrics.get(index);
    }

    public Kind getKind(int index) {
        return kinds[index];
    }

    /** Returns a mask with the bit of each event metric set. */
    public long getEventMask() {
        return (1L << eventMetricCount) - 1;
    }

    /** Returns a mask with the bit of each named metric set. Throws if a name is undefined. */
    public long toMask(List<String> metricNames) {
        long mask = 0;
        for (String name : metricNames) {
            int index = names.indexOf(name);
            if (index < 0 && !name.equals(ALL_EVENTS)) {
                throw new IllegalArgumentException("metrics: expected one of %s or %s, but found '%s'"
                        .formatted(String.join(", ", names), ALL_EVENTS, name));
            }
            mask |= index < 0 ? getEventMask() : 1L << index;
        }
        return mask;
    }

    /** Returns whether {@code effect} makes a robot worse in a metric that it reports. */
    boolean isHarmful(Disturbance effect) {
        if (effect.kind() != Disturbance.Kind.RATE || effect.addedPerHour() > 0) {
            return true;
        }
        for (long mask = toMask(effect.metrics()); mask != 0; mask &= mask - 1) {
            CustomMetric metric = metrics.get(Long.numberOfTrailingZeros(mask));
            if (metric.isHarmfulFactor(effect.factor())) {
                return true;
            }
        }
        return false;
    }
}
