package dev.koru.simulator.history;

import dev.koru.simulator.wire.RobotEvent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * P4: a robot is back on its old model once it has been reachable for 30 s after a saved rollback, and every connection
 * begins with the directive. Operators are told of a revert only after it.
 */
record TimelyReverts(History history, DecisionLog log, Bounds bounds) implements Invariant {
    @Override
    public void checkRobot(RobotTimeline robot, Violations violations) {
        for (Activation activation : robot.getActivations()) {
            log.findRollback(activation).ifPresent(rollback -> {
                checkProgressReads(robot, activation, rollback.rolloutId(), violations);
                long savedMillis = log.getFirstSeenMillis(rollback.stamp());
                long deadlineMillis = computeDeadline(robot, savedMillis) + bounds.clockToleranceMillis();
                if (Math.min(activation.endMillis(), history.endMillis()) > deadlineMillis) {
                    violations.add(
                            Rule.REVERT_OVERDUE,
                            "%s still ran model %016x at %d ms, after the rollback at %d ms"
                                    .formatted(robot.getName(), activation.modelId(), deadlineMillis, savedMillis));
                }
            });
        }
        for (RobotEvent event : robot.getEvents()) {
            if (event.hasUnexpectedFirstMessage()) {
                violations.add(
                        Rule.DIRECTIVE_NOT_FIRST,
                        "%s got %s as the first message of a connection at %d ms"
                                .formatted(robot.getName(), event.getUnexpectedFirstMessage(), event.getTimeMillis()));
            }
        }
    }

    private void checkProgressReads(
            RobotTimeline robot, Activation activation, String rolloutId, Violations violations) {
        history.progressReads().stream()
                .filter(read -> read.rolloutId().equals(rolloutId)
                        && !read.unconfirmedRobots().contains(robot.getName())
                        && read.endMillis() + bounds.clockToleranceMillis() < activation.endMillis())
                .findFirst()
                .ifPresent(read -> violations.add(
                        Rule.REVERT_REPORTED_EARLY,
                        "%s ran model %016x after it was reported as reverted at %d ms"
                                .formatted(robot.getName(), activation.modelId(), read.endMillis())));
    }

    private long computeDeadline(RobotTimeline robot, long savedMillis) {
        List<Interval> unreachable = new ArrayList<>(robot.getOfflineIntervals());
        unreachable.addAll(history.clusterOutages());
        unreachable.sort(Comparator.comparingLong(Interval::startMillis));
        long reachableSinceMillis = savedMillis;
        for (Interval interval : unreachable) {
            if (interval.startMillis() < reachableSinceMillis + bounds.revertMillis()) {
                reachableSinceMillis = Math.max(reachableSinceMillis, interval.endMillis());
            }
        }
        return reachableSinceMillis + bounds.revertMillis();
    }
}
