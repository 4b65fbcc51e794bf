package dev.koru.simulator.history;

import dev.koru.simulator.wire.RobotHistory;
import java.util.List;

/** Runs the invariants of all promises. */
public final class HistoryChecker {
    private HistoryChecker() {}

    public static Violations checkHistory(History history, Bounds bounds) {
        DecisionLog log = new DecisionLog(history);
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
        for (RobotHistory robot : history.robots()) {
            RobotTimeline timeline = new RobotTimeline(robot, history.endMillis());
            invariants.forEach(invariant -> invariant.checkRobot(timeline, violations));
        }
        return violations;
    }
}
