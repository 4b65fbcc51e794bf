package dev.koru.simulator.history;

import dev.koru.simulator.wire.ReceivedOrder;
import dev.koru.simulator.wire.RobotEvent;

/** A revert order acts as a rollback at once, and becomes a saved one. No simulated operator's order is ever rejected. */
record ObeyedOrders(History history, DecisionLog log, Bounds bounds) implements Invariant {
    @Override
    public void checkRobot(RobotTimeline robot, Violations violations) {
        for (RobotEvent event : robot.getEvents()) {
            if (event.hasOrder()) {
                checkNotRefused(robot, event.getOrder(), violations);
                robot.getActivations().stream()
                        .filter(activation -> coversActivation(event.getOrder(), activation))
                        .forEach(activation -> checkActivation(robot, activation, event.getTimeMillis(), violations));
            }
        }
    }

    private void checkNotRefused(RobotTimeline robot, ReceivedOrder order, Violations violations) {
        history.operatorCalls().stream()
                .filter(call -> call.outcome() == History.Outcome.REFUSED
                        && call.idempotencyKey().equals(order.getIdempotencyKey()))
                .forEach(call ->
                        violations.add(Rule.DECISION_CONTRADICTED, robot.getName() + " got the order of " + call));
    }

    /** An agent that dies may not have synced the order, and may have held its only copy. */
    private void checkActivation(RobotTimeline robot, Activation activation, long orderMillis, Violations violations) {
        long crashMillis = robot.findCrashMillis(orderMillis);
        if (activation.revertStartMillis() < orderMillis || activation.startMillis() >= crashMillis) {
            return;
        }
        String description = "%s got an order for model %016x at %d ms"
                .formatted(robot.getName(), activation.modelId(), orderMillis);
        if (activation.startMillis() > orderMillis + bounds.clockToleranceMillis()
                || Math.min(activation.endMillis(), history.endMillis()) > orderMillis + bounds.revertMillis()) {
            violations.add(Rule.ORDER_IGNORED, description + ", and ran it from " + activation.startMillis() + " ms");
        }
        if (crashMillis == Activation.NEVER && !log.hasRollback(activation.modelId())) {
            violations.add(Rule.ORDER_NOT_SAVED, description + ", which the final log lacks");
        }
    }

    private static boolean coversActivation(ReceivedOrder order, Activation activation) {
        return order.getModelId() == activation.modelId()
                && (order.getCohortIdsCount() == 0 || order.getCohortIdsList().containsAll(activation.cohortIds()));
    }
}
