package dev.koru.simulator.history;

import java.util.List;

/** Runs the invariants of all promises. */
public final class HistoryChecker {
    private HistoryChecker() {}

    public static Violations checkHistory(History history, Bounds bounds) {
        return checkHistory(history, new DecisionLog(history), bounds);
    }

    public static Violations checkHistory(History history, DecisionLog log, Bounds bounds) {
        List<Invariant> invariants = List.of(
                new DurableDecisions(history, log),
                new FencedActivations(log, bounds),
                new DecidedModels(history, log, bounds),
                new EndedAccess(history, bounds),
                new ExactReportCounts(history),
                new TimelyReverts(history, log, bounds),
                new ObeyedOrders(history, log, bounds),
                new SafetyWithoutMajority(history, bounds));
        Violations violations = new Violations();
        invariants.forEach(invariant -> invariant.checkOperators(violations));
        history.forEachRobot(robot -> {
            RobotTimeline timeline = new RobotTimeline(robot, history.endMillis());
            invariants.forEach(invariant -> invariant.checkRobot(timeline, violations));
        });
        return violations;
    }
}
