package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.report.MetricNames;
import dev.koru.protocol.wire.MetricDefinition;
import java.util.List;
import java.util.Optional;

/** Applies the commands on metric definitions. */
final class MetricControl {
    /** Ids index arrays in every cohort's counts, and are never reused. */
    private static final int MAX_ISSUED_ID_COUNT = 1000;

    private MetricControl() {}

    /** Counts belong to an id, so a definition that counts differently gets a new one, which is at least that of {@code definition}. */
    static void defineMetric(Transaction transaction, MetricDefinition definition) {
        ControllerState.Builder state = transaction.getState();
        Optional<MetricDefinition> existing = Metrics.findDefinition(state, definition.getName());
        int id;
        if (existing.isPresent() && hasSameCounts(existing.get(), definition)) {
            id = existing.get().getId();
        } else {
            existing.ifPresent(replaced -> checkRemovable(state, replaced));
            id = Math.max(definition.getId(), BuiltInMetrics.FIRST_CUSTOM_ID + state.getIssuedMetricIdCount());
            state.setIssuedMetricIdCount(id - BuiltInMetrics.FIRST_CUSTOM_ID + 1);
        }
        removeDefinition(state, definition.getName());
        state.setSettings(state.getSettings().toBuilder()
                .addMetrics(definition.toBuilder().setId(id)));
        if (Metrics.listDefinitions(state).size() > BuiltInMetrics.ALL.size() + MetricNames.MAX_COUNT
                || state.getIssuedMetricIdCount() > MAX_ISSUED_ID_COUNT) {
            throw ApiException.conflict("a cluster can have %d metrics of its own at a time, and %d in total"
                    .formatted(MetricNames.MAX_COUNT, MAX_ISSUED_ID_COUNT));
        }
    }

    static void deleteMetric(Transaction transaction, String name) {
        checkRemovable(transaction.getState(), Metrics.getDefinition(transaction.getState(), name));
        removeDefinition(transaction.getState(), name);
    }

    private static boolean hasSameCounts(MetricDefinition first, MetricDefinition second) {
        return clearLabels(first).equals(clearLabels(second));
    }

    private static MetricDefinition clearLabels(MetricDefinition definition) {
        return definition.toBuilder()
                .clearId()
                .clearUnit()
                .clearToleratedChange()
                .build();
    }

    private static void checkRemovable(ControllerState.Builder state, MetricDefinition definition) {
        if (Metrics.isBuiltIn(definition)) {
            throw ApiException.conflict(
                    "metric '" + definition.getName() + "' is built in; only its unit and tolerated_change can change");
        }
        List<RolloutRecord> active = Rollouts.listActive(state);
        if (!active.isEmpty()) {
            throw ApiException.conflict(
                    "only the unit and tolerated_change of metric '%s' can change while rollout '%s' is active"
                            .formatted(definition.getName(), active.get(0).getName()));
        }
    }

    private static void removeDefinition(ControllerState.Builder state, String name) {
        Lists.findIndex(
                        state.getSettings().getMetricsList(),
                        definition -> definition.getName().equals(name))
                .ifPresent(index ->
                        state.setSettings(state.getSettings().toBuilder().removeMetrics(index)));
    }
}
