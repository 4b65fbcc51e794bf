package dev.koru.controller.gate;

import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.SiteHolds;
import dev.koru.controller.state.Metrics;
import dev.koru.controller.state.ReportedHolds;
import dev.koru.gate.state.CohortHold;
import dev.koru.protocol.wire.Hold;
import dev.koru.protocol.wire.MetricDefinition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;

/** Describes the saved holds of a model to its gate. */
final class CohortHolds {
    private CohortHolds() {}

    static List<CohortHold> listHolds(ControllerState state, String digest) {
        BitSet countedRobotIds = new BitSet();
        Map<Integer, Integer> robotCounts = new TreeMap<>();
        Map<Integer, CohortHold> largestGroups = new HashMap<>();
        for (SiteHolds.Group group : ReportedHolds.streamGroups(state, digest).toList()) {
            Map<Integer, Integer> groupCounts = new HashMap<>();
            for (int robotId : group.getRobotIdsList()) {
                int cohortId = state.getInventory().getTable().getRobotCohortIds(robotId);
                groupCounts.merge(cohortId, 1, Integer::sum);
                robotCounts.merge(cohortId, countedRobotIds.get(robotId) ? 0 : 1, Integer::sum);
                countedRobotIds.set(robotId);
            }
            OptionalInt metricId = findMetricId(state, group.getHold());
            groupCounts.forEach((cohortId, count) -> largestGroups.merge(
                    cohortId,
                    new CohortHold(
                            cohortId,
                            count,
                            group.getHold().getSource(),
                            metricId,
                            group.getHold().getFlooded(),
                            group.getHold().getRateRatio()),
                    (kept, added) -> added.robotCount() > kept.robotCount() ? added : kept));
        }
        List<CohortHold> holds = new ArrayList<>();
        largestGroups.forEach((cohortId, largest) -> holds.add(new CohortHold(
                cohortId,
                robotCounts.getOrDefault(cohortId, 0),
                largest.source(),
                largest.metricId(),
                largest.flooded(),
                largest.rateRatio())));
        return holds;
    }

    private static OptionalInt findMetricId(ControllerState state, Hold hold) {
        return hold.getMetric().isEmpty()
                ? OptionalInt.empty()
                : OptionalInt.of(Metrics.listDefinitions(state).stream()
                        .filter(definition -> definition.getName().equals(hold.getMetric()))
                        .mapToInt(MetricDefinition::getId)
                        .findFirst()
                        .orElse(CohortHold.UNKNOWN_METRIC_ID));
    }
}
