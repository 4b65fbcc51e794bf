package dev.koru.simulator.history;

import dev.koru.protocol.Components;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** Runs the invariants of all promises. */
public final class HistoryChecker {
    private HistoryChecker() {}

    public static Violations checkHistory(History history, Bounds bounds) {
        return checkHistory(history, Map.of(), bounds);
    }

    /**
     * Checks each component by itself.
     *
     * @param componentsByDigest the keys of the robots' component histories. An omitted model is one of their top level
     */
    public static Violations checkHistory(History history, Map<String, String> componentsByDigest, Bounds bounds) {
        return checkHistory(
                history, createLog(history, componentsByDigest, Components.MAIN), componentsByDigest, bounds);
    }

    /** {@code log} is that of the top level. */
    public static Violations checkHistory(
            History history, DecisionLog log, Map<String, String> componentsByDigest, Bounds bounds) {
        List<Invariant> invariants = createInvariants(history, log, bounds);
        Violations violations = new Violations();
        invariants.forEach(invariant -> invariant.checkOperators(violations));
        checkRobots(history, invariants, violations);
        for (String component : new TreeSet<>(componentsByDigest.values())) {
            if (!component.equals(Components.MAIN)) {
                History selected = history.selectComponent(component);
                DecisionLog selectedLog = createLog(selected, componentsByDigest, component);
                checkRobots(selected, createInvariants(selected, selectedLog, bounds), violations);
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

    private static List<Invariant> createInvariants(History history, DecisionLog log, Bounds bounds) {
        return List.of(
                new DurableDecisions(history, log),
                new FencedActivations(log, bounds),
                new DecidedModels(history, log, bounds),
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
