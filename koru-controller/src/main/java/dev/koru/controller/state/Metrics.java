package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.api.json.Json;
import dev.koru.api.metric.MetricKind;
import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.MetricDefinition;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Queries on the metric definitions. */
public final class Metrics {
    private Metrics() {}

    /** Returns the built-in definitions, as an operator may have changed them, and the others, in id order. */
    public static List<MetricDefinition> listDefinitions(ControllerStateOrBuilder state) {
        Map<Integer, MetricDefinition> definitions = new TreeMap<>();
        Stream.concat(BuiltInMetrics.ALL.stream(), state.getSettings().getMetricsList().stream())
                .forEach(definition -> definitions.put(definition.getId(), definition));
        return List.copyOf(definitions.values());
    }

    /** Returns the definition of {@code name}, or throws {@link ApiException}. */
    public static MetricDefinition getDefinition(ControllerStateOrBuilder state, String name) {
        return findDefinition(state, name)
                .orElseThrow(() -> ApiException.invalid(
                        "metric " + Validation.quote(name) + " is not defined; see 'koru metric list'"));
    }

    /** Like {@link #getDefinition}, but also throws unless the metric counts incidents or failures. */
    public static MetricDefinition getEventDefinition(ControllerStateOrBuilder state, String name) {
        MetricDefinition definition = getDefinition(state, name);
        Validation.require(
                getKind(definition).countsEvents(),
                "metric '" + name + "' has the kind " + Json.formatEnum(getKind(definition))
                        + ", expected incidents or failures");
        return definition;
    }

    public static MetricKind getKind(MetricDefinition definition) {
        return MetricKind.valueOf(definition.getKind().name().substring("KIND_".length()));
    }

    public static boolean isBuiltIn(MetricDefinition definition) {
        return definition.getId() < BuiltInMetrics.FIRST_CUSTOM_ID;
    }

    static Optional<MetricDefinition> findDefinition(ControllerStateOrBuilder state, String name) {
        return listDefinitions(state).stream()
                .filter(definition -> definition.getName().equals(name))
                .findFirst();
    }
}
