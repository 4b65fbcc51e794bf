package dev.koru.simulator.history;

import static java.util.Objects.requireNonNull;

import dev.koru.protocol.Components;
import dev.koru.protocol.Requirements;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.simulator.wire.ReceivedDirective;
import dev.koru.simulator.wire.RobotEvent;
import dev.koru.simulator.wire.RobotHistory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;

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

    /** Returns {@link #isForcedSwitch} for a robot's name and the event that starts a switch of {@code component}. */
    static BiPredicate<String, RobotEvent> findForcedSwitches(
            History history, String component, Map<Long, ModelManifest> modelsById) {
        return (robotName, event) -> !modelsById.isEmpty()
                && history.robots().stream()
                        .anyMatch(robot -> robot.getRobotName().equals(robotName)
                                && isForcedSwitch(
                                        robot,
                                        component,
                                        event.getSwitchStartedModelId(),
                                        event.getTimeMillis(),
                                        modelsById));
    }

    /**
     * Returns whether a requirement forces a component to stop or to leave its assigned model at {@code timeMillis}. A dependent
     * must leave once the required component has or is going to an older version, and must stop after an order if all of its
     * fallbacks require more. The required component must stop while the dependent still runs.
     */
    static boolean isForcedSwitch(
            RobotHistory robot, String component, long modelId, long timeMillis, Map<Long, ModelManifest> modelsById) {
        Map<String, RobotHistory> others = new TreeMap<>(robot.getComponentHistoriesMap());
        others.put(Components.MAIN, robot);
        RobotHistory own = requireNonNull(others.remove(component));
        ReceivedDirective directive = findNewestDirective(own, timeMillis);
        BiPredicate<Long, Map.Entry<String, Long>> accepts = (dependentId, required) -> Requirements.accepts(
                modelsById.getOrDefault(dependentId, ModelManifest.getDefaultInstance()),
                required.getKey(),
                modelsById.getOrDefault(required.getValue(), ModelManifest.getDefaultInstance()));
        for (Map.Entry<String, RobotHistory> other : others.entrySet()) {
            LongPredicate incompatible = ownId -> listDestinations(other.getValue(), timeMillis).stream()
                    .anyMatch(requiredId -> !accepts.test(ownId, Map.entry(other.getKey(), requiredId)));
            if (incompatible.test(findStartedModel(own, timeMillis - 1))
                    || incompatible.test(directive.getKnownGoodModelId())
                    || (modelId == 0
                            && directive.getFallbackModelIdsCount() > 0
                            && hasOrder(own, directive.getKnownGoodModelId(), timeMillis)
                            && directive.getFallbackModelIdsList().stream().allMatch(incompatible::test))) {
                return true;
            }
            for (Period dependent : listPeriods(other.getKey(), other.getValue())) {
                if (modelId == 0
                        && dependent.startMillis() <= timeMillis
                        && timeMillis <= dependent.endMillis()
                        && listDestinations(own, timeMillis).stream()
                                .anyMatch(requiredId ->
                                        !accepts.test(dependent.modelId(), Map.entry(component, requiredId)))) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns the component's assigned known-good model, and the one that it runs or, if it is stopped, runs next. */
    private static List<Long> listDestinations(RobotHistory history, long timeMillis) {
        long modelId = findStartedModel(history, timeMillis);
        if (modelId == 0) {
            modelId = history.getEventsList().stream()
                    .filter(event -> event.getTimeMillis() >= timeMillis && event.getSwitchStartedModelId() != 0)
                    .mapToLong(RobotEvent::getSwitchStartedModelId)
                    .findFirst()
                    .orElse(0);
        }
        return List.of(modelId, findNewestDirective(history, timeMillis).getKnownGoodModelId());
    }

    private static long findStartedModel(RobotHistory history, long timeMillis) {
        return history.getEventsList().stream()
                .filter(event -> event.getTimeMillis() <= timeMillis && event.hasSwitchStartedModelId())
                .mapToLong(RobotEvent::getSwitchStartedModelId)
                .reduce(0, (earlier, later) -> later);
    }

    private static boolean hasOrder(RobotHistory history, long modelId, long timeMillis) {
        return history.getEventsList().stream()
                .anyMatch(event ->
                        event.getTimeMillis() <= timeMillis && event.getOrder().getModelId() == modelId);
    }

    private static ReceivedDirective findNewestDirective(RobotHistory history, long timeMillis) {
        return history.getEventsList().stream()
                .filter(event -> event.getTimeMillis() <= timeMillis)
                .flatMap(event -> RobotTimeline.findDirective(event).stream())
                .max(Comparator.comparing(DecisionLog::getStamp))
                .orElse(ReceivedDirective.newBuilder()
                        .setKnownGoodModelId(history.getInstalledModelId())
                        .build());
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
