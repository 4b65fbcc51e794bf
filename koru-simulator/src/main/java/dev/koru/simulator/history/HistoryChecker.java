package dev.koru.simulator.history;

import dev.koru.protocol.Components;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.simulator.wire.RobotEvent;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.BiPredicate;

/** Runs the invariants of all promises. */
public final class HistoryChecker {
    private HistoryChecker() {}

    public static Violations checkHistory(History history, Bounds bounds) {
        return checkHistory(history, Map.of(), Map.of(), bounds);
    }

    /**
     * Checks each component by itself.
     *
     * @param componentsByDigest the keys of the robots' component histories. An omitted model is one of their top level
     * @param modelsById the models that have a version or a requirement
     */
    public static Violations checkHistory(
            History history,
            Map<String, String> componentsByDigest,
            Map<Long, ModelManifest> modelsById,
            Bounds bounds) {
        return checkHistory(
                history,
                createLog(history, componentsByDigest, Components.MAIN),
                componentsByDigest,
                modelsById,
                bounds);
    }

    /** {@code log} is that of the top level. */
    public static Violations checkHistory(
            History history,
            DecisionLog log,
            Map<String, String> componentsByDigest,
            Map<Long, ModelManifest> modelsById,
            Bounds bounds) {
        List<Invariant> invariants = createInvariants(
                history, log, bounds, CompatibleModels.findForcedSwitches(history, Components.MAIN, modelsById));
        Violations violations = new Violations();
        invariants.forEach(invariant -> invariant.checkOperators(violations));
        checkRobots(history, invariants, violations);
        for (String component : new TreeSet<>(componentsByDigest.values())) {
            if (!component.equals(Components.MAIN)) {
                History selected = history.selectComponent(component);
                DecisionLog selectedLog = createLog(selected, componentsByDigest, component);
                checkRobots(
                        selected,
                        createInvariants(
                                selected,
                                selectedLog,
                                bounds,
                                CompatibleModels.findForcedSwitches(history, component, modelsById)),
                        violations);
            }
        }
        return violations;
    }

    public static DecisionLog createLog(History history, Map<String, String> componentsByDigest, String component) {
        return new DecisionLog(
                history,
                digest ->
                        componentsByDigest.getOrDefault(digest, Components.MAIN).equals(component));
    }

    private static List<Invariant> createInvariants(
            History history, DecisionLog log, Bounds bounds, BiPredicate<String, RobotEvent> forcedSwitches) {
        return List.of(
                new DurableDecisions(history, log),
                new FencedActivations(log, bounds),
                new DecidedModels(history, log, bounds, forcedSwitches),
                new EndedAccess(history, bounds),
                new ExactReportCounts(history),
                new TimelyReverts(history, log, bounds),
                new ObeyedOrders(history, log, bounds),
                new ObeyedHolds(log, bounds),
                new SafetyWithoutMajority(history, bounds));
    }

    private static void checkRobots(History history, List<Invariant> invariants, Violations violations) {
        history.forEachRobot(robot -> {
            RobotTimeline timeline = new RobotTimeline(robot, history.endMillis());
            invariants.forEach(invariant -> invariant.checkRobot(timeline, violations));
        });
    }
}
