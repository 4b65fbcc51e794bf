package dev.koru.simulator.history;

import dev.koru.simulator.wire.ReceivedDirective;
import dev.koru.simulator.wire.RobotEvent;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiPredicate;

/**
 * Only a decision or a hold changes a robot's known-good model, no revoked model returns, a robot follows a probe to the old model,
 * and no rollback stops it unless a move has just left it without a usable model. No simulated operator orders a stop.
 *
 * @param forcedSwitches whether a requirement between components forces a switch of the named robot
 */
record DecidedModels(History history, DecisionLog log, Bounds bounds, BiPredicate<String, RobotEvent> forcedSwitches)
        implements Invariant {
    @Override
    public void checkRobot(RobotTimeline robot, Violations violations) {
        ReceivedDirective newest = ReceivedDirective.getDefaultInstance();
        // A gateway sends each revocation once per connection, so the newest directive does not list them all.
        Set<Long> revokedModelIds = new HashSet<>();
        boolean crashed = false;
        for (RobotEvent event : robot.getEvents()) {
            ReceivedDirective directive = RobotTimeline.findDirective(event).orElse(newest);
            if (event.hasAgentRunning()) {
                newest = ReceivedDirective.getDefaultInstance();
                revokedModelIds.clear();
            } else if (DecisionLog.getStamp(directive).compareTo(DecisionLog.getStamp(newest)) > 0) {
                checkOldArm(robot, newest, directive, event.getTimeMillis(), violations);
                newest = directive;
                revokedModelIds.remove(directive.getKnownGoodModelId());
                directive.getFallbackModelIdsList().forEach(revokedModelIds::remove);
                revokedModelIds.addAll(directive.getRevokedModelIdsList());
            }
            if (event.hasAgentRunning() || event.hasControlProcessCrashed()) {
                crashed = !event.getAgentRunning();
            } else if (event.hasSwitchStartedModelId()) {
                crashed &= event.getSwitchStartedModelId() == 0;
                if (!crashed) {
                    checkSwitch(robot, event, newest, revokedModelIds, violations);
                }
            }
        }
    }

    private void checkSwitch(
            RobotTimeline robot,
            RobotEvent event,
            ReceivedDirective directive,
            Set<Long> revokedModelIds,
            Violations violations) {
        long modelId = event.getSwitchStartedModelId();
        Rule brokenRule = null;
        if (modelId == 0) {
            brokenRule = lacksModelAfterMove(robot, event.getTimeMillis()) ? null : Rule.ROBOT_STOPPED;
        } else if (namesModel(directive, modelId)) {
            return;
        } else if (revokedModelIds.contains(modelId)) {
            brokenRule = Rule.REVOKED_MODEL_ACTIVATED;
        } else if (robot.getActivations().stream()
                .anyMatch(activation -> activation.revertStartMillis() == event.getTimeMillis()
                        && hasAccepted(robot, activation.modelId(), event.getTimeMillis() - bounds.revertMillis())
                        && activation.modelId() == directive.getKnownGoodModelId()
                        && !(ObeyedHolds.isHeld(robot, activation.modelId(), event.getTimeMillis())
                                && isFallback(robot, directive, modelId))
                        && !log.hasRollback(activation.modelId()))) {
            brokenRule = Rule.SWITCH_WITHOUT_DECISION;
        }
        if (brokenRule == Rule.REVOKED_MODEL_ACTIVATED
                || (brokenRule != null && !forcedSwitches.test(robot.getName(), event))) {
            violations.add(
                    brokenRule,
                    "%s switched to model %016x at %d ms, with its directive at %s"
                            .formatted(
                                    robot.getName(), modelId, event.getTimeMillis(), DecisionLog.getStamp(directive)));
        }
    }

    /**
     * Returns whether the robot must leave its model so soon after a move that it may not have downloaded its new cohort's
     * models, and that cohort can use none of those that it has stored for the former one or has run since.
     */
    private boolean lacksModelAfterMove(RobotTimeline robot, long timeMillis) {
        ReceivedDirective newest = ReceivedDirective.getDefaultInstance();
        Set<Long> storedModelIds = new HashSet<>();
        Set<Long> revokedModelIds = new HashSet<>();
        long formerKnownGoodId = 0;
        long runningModelId = 0;
        long moveMillis = Long.MIN_VALUE;
        for (RobotEvent event : robot.getEvents()) {
            if (event.getTimeMillis() > timeMillis) {
                break;
            }
            ReceivedDirective directive = RobotTimeline.findDirective(event).orElse(newest);
            if (DecisionLog.getStamp(directive).compareTo(DecisionLog.getStamp(newest)) > 0) {
                if (newest.hasStamp() && directive.getCohortId() != newest.getCohortId()) {
                    moveMillis = event.getTimeMillis();
                    formerKnownGoodId = newest.getKnownGoodModelId();
                    storedModelIds = new HashSet<>(newest.getFallbackModelIdsList());
                    storedModelIds.add(formerKnownGoodId);
                    revokedModelIds.clear();
                }
                newest = directive;
            }
            if (directive.getCohortId() == newest.getCohortId()) {
                revokedModelIds.addAll(directive.getRevokedModelIdsList());
            }
            if (event.hasOrder()) {
                revokedModelIds.add(event.getOrder().getModelId());
            }
            if (event.getSwitchCompletedModelId() != 0) {
                runningModelId = event.getSwitchCompletedModelId();
                storedModelIds.add(runningModelId);
            }
        }
        storedModelIds.removeAll(revokedModelIds);
        CohortAssignment assignment = log.getAssignment(newest.getCohortId(), DecisionLog.getStamp(newest));
        ReceivedDirective last = newest;
        // A copy of a later promotion would be the known-good model.
        storedModelIds.removeIf(modelId -> assignment.isPromotedOnlyElsewhere(modelId)
                && (isAbsentFromHistory(last, modelId)
                        || assignment.isSuperseded(last.getKnownGoodModelId(), modelId)));
        // A probe has withdrawn these from the new cohort.
        storedModelIds.removeIf(modelId -> assignment.isProbed(modelId) && !namesModel(last, modelId));
        return moveMillis >= timeMillis - bounds.revertMillis()
                && (revokedModelIds.contains(runningModelId) || revokedModelIds.contains(formerKnownGoodId))
                && storedModelIds.stream()
                        .noneMatch(modelId -> assignment.isInHistory(
                                modelId, robot.getHistory().getInstalledModelId()));
    }

    /** Returns whether the robot's last request for the model got a timely grant as known-good before {@code timeMillis}. */
    private boolean hasAccepted(RobotTimeline robot, long modelId, long timeMillis) {
        return robot.getEvents().stream()
                .filter(event -> event.getTimeMillis() < timeMillis
                        && (event.getGrant().getModelId() == modelId || event.getGrantRequestedModelId() == modelId))
                .reduce((earlier, later) -> later)
                .filter(event -> event.hasGrant()
                        && RobotTimeline.isKnownGoodGrant(event.getGrant())
                        && event.getTimeMillis() - event.getGrant().getNonceSentMillis() < bounds.grantTtlMillis() / 2)
                .isPresent();
    }

    /**
     * A robot must leave a model that its directive no longer names, unless a later one names it again. The change from a
     * known-good model to a later promotion is no revert: it needs a download and a grant, so it has no deadline.
     * A pin excuses nothing, and a hold only the lack of any model to go to.
     */
    private void checkOldArm(
            RobotTimeline robot,
            ReceivedDirective previous,
            ReceivedDirective next,
            long timeMillis,
            Violations violations) {
        long deadlineMillis = timeMillis + bounds.revertMillis();
        CohortAssignment assignment = log.getAssignment(next.getCohortId(), DecisionLog.getStamp(next));
        for (Activation activation : robot.getActivations()) {
            long modelId = activation.modelId();
            if (activation.startMillis() <= timeMillis
                    && Math.min(activation.revertStartMillis(), history.endMillis()) > deadlineMillis
                    && namesModel(previous, modelId)
                    && !namesModel(next, modelId)
                    && assignment.allowsCandidate(modelId)
                    && !holdsEveryOldModel(robot, next, deadlineMillis)
                    && !(modelId == previous.getKnownGoodModelId()
                            && assignment.isSuperseded(modelId, next.getKnownGoodModelId()))
                    && robot.getEvents().stream()
                            .noneMatch(event -> event.getTimeMillis() >= timeMillis
                                    && event.getTimeMillis() <= deadlineMillis
                                    && namesModel(event.getDirective(), modelId))) {
                violations.add(
                        Rule.OLD_ARM_IGNORED,
                        "%s kept model %016x after a probe withdrew it at %d ms"
                                .formatted(robot.getName(), modelId, timeMillis));
            }
        }
    }

    private boolean isFallback(RobotTimeline robot, ReceivedDirective directive, long modelId) {
        return !isAbsentFromHistory(directive, modelId)
                && log.getAssignment(directive.getCohortId(), DecisionLog.getStamp(directive))
                        .isInHistory(modelId, robot.getHistory().getInstalledModelId());
    }

    /** A robot need not have stored a fallback that it has never run. */
    private static boolean holdsEveryOldModel(RobotTimeline robot, ReceivedDirective directive, long timeMillis) {
        return ObeyedHolds.isHeld(robot, directive.getKnownGoodModelId(), timeMillis)
                && directive.getFallbackModelIdsList().stream()
                        .limit(1)
                        .filter(modelId -> !directive.getRevokedModelIdsList().contains(modelId))
                        .filter(modelId -> robot.getEvents().stream()
                                .anyMatch(event -> event.getTimeMillis() < timeMillis
                                        && event.getSwitchCompletedModelId() == modelId))
                        .allMatch(modelId -> ObeyedHolds.isHeld(robot, modelId, timeMillis));
    }

    /** A directive with fewer than two fallbacks lists its cohort's whole history. */
    private static boolean isAbsentFromHistory(ReceivedDirective directive, long modelId) {
        return directive.getFallbackModelIdsCount() < 2
                && modelId != directive.getKnownGoodModelId()
                && !directive.getFallbackModelIdsList().contains(modelId);
    }

    private static boolean namesModel(ReceivedDirective directive, long modelId) {
        return modelId == directive.getKnownGoodModelId() || modelId == directive.getCandidateModelId();
    }
}
