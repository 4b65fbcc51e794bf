package dev.koru.simulator.history;

import dev.koru.protocol.Components;
import dev.koru.protocol.Requirements;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.simulator.wire.RobotEvent;
import dev.koru.simulator.wire.RobotHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * No robot runs a combination of models that a requirement forbids. A model counts as running from the start of the switch to it
 * until the end of the switch away from it.
 */
public final class CompatibleModels {
    private record Period(String component, long modelId, long startMillis, long endMillis) {}

    private CompatibleModels() {}

    /** Describes each forbidden overlap. A model that {@code modelsById} omits has no version and no requirement. */
    public static List<String> findViolations(RobotHistory robot, Map<Long, ModelManifest> modelsById) {
        List<Period> periods = listPeriods(Components.MAIN, robot);
        robot.getComponentHistoriesMap()
                .forEach((component, history) -> periods.addAll(listPeriods(component, history)));
        List<String> violations = new ArrayList<>();
        for (Period dependent : periods) {
            ModelManifest model = modelsById.getOrDefault(dependent.modelId(), ModelManifest.getDefaultInstance());
            periods.stream()
                    .filter(other ->
                            other.startMillis() < dependent.endMillis() && dependent.startMillis() < other.endMillis())
                    .filter(other -> !Requirements.accepts(
                            model,
                            other.component(),
                            modelsById.getOrDefault(other.modelId(), ModelManifest.getDefaultInstance())))
                    .forEach(other -> violations.add("%s ran %s, which requires %s, during %s"
                            .formatted(
                                    robot.getRobotName(), dependent, Requirements.formatRequirements(model), other)));
        }
        return violations;
    }

    private static List<Period> listPeriods(String component, RobotHistory history) {
        List<Period> periods = new ArrayList<>();
        List<Period> open = new ArrayList<>();
        for (RobotEvent event : history.getEventsList()) {
            if (event.getSwitchStartedModelId() != 0) {
                open.add(new Period(component, event.getSwitchStartedModelId(), event.getTimeMillis(), Long.MAX_VALUE));
            } else if (event.hasSwitchCompletedModelId()) {
                List<Period> ended = open.stream()
                        .filter(period -> period.modelId() != event.getSwitchCompletedModelId())
                        .toList();
                open.removeAll(ended);
                ended.forEach(period -> periods.add(
                        new Period(component, period.modelId(), period.startMillis(), event.getTimeMillis())));
            }
        }
        periods.addAll(open);
        return periods;
    }
}
