package dev.koru.simulator.history;

import dev.koru.simulator.wire.PlacedHold;
import dev.koru.simulator.wire.ReceivedDirective;
import dev.koru.simulator.wire.RobotEvent;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * A hold takes a robot off its model at once. The robot returns only after a directive has named the hold or revoked the model, and
 * then with a new grant. The rollback or recall of its fallback overrides both rules.
 */
record ObeyedHolds(DecisionLog log, Bounds bounds) implements Invariant {
    /** Returns whether the robot has a hold on the model that no directive before {@code timeMillis} has released. One that only its upload shows can be older. */
    static boolean isHeld(RobotTimeline robot, long modelId, long timeMillis) {
        return robot.getEvents().stream()
                .filter(event -> event.hasHold() && event.getHold().getModelId() == modelId)
                .filter(event ->
                        event.getTimeMillis() <= timeMillis || !event.getHold().getReverts())
                // A release that arrives just before a power loss is forgotten.
                .anyMatch(event -> {
                    long releaseMillis = findDirectiveMillis(robot, event, directive -> releases(directive, event));
                    return releaseMillis >= timeMillis || robot.findCrashMillis(releaseMillis) <= timeMillis;
                });
    }

    @Override
    public void checkRobot(RobotTimeline robot, Violations violations) {
        List<RobotEvent> events = robot.getEvents();
        for (int index = 0; index < events.size(); index++) {
            if (events.get(index).getHold().getReverts()) {
                checkRevert(robot, events.get(index), violations);
                checkReturn(robot, events.get(index), events.subList(index, events.size()), violations);
            }
        }
    }

    private void checkRevert(RobotTimeline robot, RobotEvent placement, Violations violations) {
        long holdMillis = placement.getTimeMillis();
        robot.getActivations().stream()
                .filter(activation ->
                        activation.modelId() == placement.getHold().getModelId()
                                && activation.startMillis() < holdMillis
                                && activation.revertStartMillis() > holdMillis + bounds.clockToleranceMillis())
                .forEach(activation ->
                        violations.add(Rule.HOLD_IGNORED, describeHold(robot, placement) + ", and kept it"));
    }

    /** Judges the first return to the model. After a detour over other models, the fallback must still be one that the robot may run. */
    private void checkReturn(RobotTimeline robot, RobotEvent placement, List<RobotEvent> later, Violations violations) {
        PlacedHold hold = placement.getHold();
        long fallbackId = hold.getFallbackModelId();
        boolean saved = false;
        boolean detoured = false;
        for (RobotEvent event : later) {
            saved |= event.getSavedHoldId() == hold.getHoldId();
            long modelId = event.getSwitchStartedModelId();
            if (event.hasAgentRunning() && !saved) {
                return;
            }
            if (modelId == hold.getModelId()) {
                if (!log.hasRollback(fallbackId) && (!detoured || isUsable(robot, fallbackId, event.getTimeMillis()))) {
                    checkRelease(robot, placement, event.getTimeMillis(), violations);
                }
                return;
            }
            detoured |= modelId != 0 && modelId != fallbackId;
        }
    }

    /** Returns whether the robot does not hold the model, and its newest directive lists it. */
    private static boolean isUsable(RobotTimeline robot, long modelId, long timeMillis) {
        return !isHeld(robot, modelId, timeMillis)
                && findNewestDirective(robot, timeMillis)
                        .filter(directive -> directive.getKnownGoodModelId() == modelId
                                || directive.getFallbackModelIdsList().contains(modelId))
                        .isPresent();
    }

    private void checkRelease(RobotTimeline robot, RobotEvent placement, long returnMillis, Violations violations) {
        long modelId = placement.getHold().getModelId();
        long endMillis = findDirectiveMillis(
                robot,
                placement,
                directive -> releases(directive, placement)
                        || directive.getRevokedModelIdsList().contains(modelId));
        if (endMillis > returnMillis) {
            violations.add(
                    Rule.HOLD_IGNORED, describeHold(robot, placement) + ", and returned at " + returnMillis + " ms");
        } else if (runsFallback(robot, placement.getHold(), returnMillis)
                && !isOldArm(robot, placement.getHold(), returnMillis)
                && robot.getEvents().stream()
                        .noneMatch(event -> event.getGrant().getModelId() == modelId
                                && event.getTimeMillis() >= endMillis
                                && event.getTimeMillis() <= returnMillis)) {
            violations.add(
                    Rule.STALE_ACTIVATION,
                    describeHold(robot, placement) + ", and returned at " + returnMillis + " ms without a grant");
        }
    }

    /** A switch to a candidate may have been under way. The way back from that is a revert, which needs no grant. */
    private static boolean runsFallback(RobotTimeline robot, PlacedHold hold, long timeMillis) {
        return robot.getActivations().stream()
                .filter(activation -> activation.startMillis() < timeMillis)
                .reduce((earlier, later) -> later)
                .map(activation -> activation.modelId() == hold.getFallbackModelId())
                .orElse(true);
    }

    /** A probe of a later promotion reverts the robot to the released model, which needs no grant. */
    private boolean isOldArm(RobotTimeline robot, PlacedHold hold, long timeMillis) {
        return findNewestDirective(robot, timeMillis)
                .filter(directive -> directive.getKnownGoodModelId() == hold.getModelId())
                .map(directive -> log.getAssignment(directive.getCohortId(), DecisionLog.getStamp(directive)))
                .filter(assignment -> assignment.isPromoted(hold.getFallbackModelId())
                        && assignment.allowsCandidate(hold.getFallbackModelId()))
                .isPresent();
    }

    private static Optional<ReceivedDirective> findNewestDirective(RobotTimeline robot, long timeMillis) {
        return robot.getEvents().stream()
                .filter(event -> event.getTimeMillis() <= timeMillis)
                .flatMap(event -> RobotTimeline.findDirective(event).stream())
                .max(Comparator.comparing(DecisionLog::getStamp));
    }

    private static boolean releases(ReceivedDirective directive, RobotEvent placement) {
        return directive.getReleasedHoldIdsList().contains(placement.getHold().getHoldId());
    }

    private static long findDirectiveMillis(
            RobotTimeline robot, RobotEvent placement, Predicate<ReceivedDirective> filter) {
        return robot.getEvents().stream()
                .filter(event -> event.getTimeMillis() >= placement.getTimeMillis()
                        && RobotTimeline.findDirective(event).filter(filter).isPresent())
                .mapToLong(RobotEvent::getTimeMillis)
                .findFirst()
                .orElse(Activation.NEVER);
    }

    private static String describeHold(RobotTimeline robot, RobotEvent placement) {
        return "%s held model %016x at %d ms"
                .formatted(robot.getName(), placement.getHold().getModelId(), placement.getTimeMillis());
    }
}
