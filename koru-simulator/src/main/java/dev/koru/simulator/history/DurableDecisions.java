package dev.koru.simulator.history;

import dev.koru.api.Stamp;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionKind;
import dev.koru.simulator.wire.ReceivedDirective;
import dev.koru.simulator.wire.RobotEvent;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** P1: a saved decision is never lost or contradicted, and robots are told saved decisions only. */
record DurableDecisions(History history, DecisionLog log) implements Invariant {
    @Override
    public void checkOperators(Violations violations) {
        history.logReads().forEach(read -> checkRead(read, violations));
        history.operatorCalls().forEach(call -> checkCall(call, violations));
        checkRollbacksAreFinal(violations);
        checkStampsFormOneLog(violations);
    }

    @Override
    public void checkRobot(RobotTimeline robot, Violations violations) {
        for (RobotEvent event : robot.getEvents()) {
            RobotTimeline.findDirective(event).ifPresent(directive -> checkDirective(robot, directive, violations));
        }
    }

    private void checkRead(History.LogRead read, Violations violations) {
        List<Decision> saved = log.getDecisions();
        int decisionCount = read.decisions().size();
        if (decisionCount > saved.size()) {
            return; // The final read is reported below, as shorter than this one.
        }
        if (!saved.subList(0, decisionCount).equals(read.decisions())) {
            violations.add(
                    Rule.DECISION_CONTRADICTED,
                    "the log read during %s is not a prefix of the final log".formatted(read.interval()));
        }
        history.logReads().stream()
                .filter(earlier ->
                        earlier.interval().endMillis() < read.interval().startMillis()
                                && earlier.decisions().size() > decisionCount)
                .findFirst()
                .ifPresent(earlier -> violations.add(
                        Rule.DECISION_LOST,
                        "the log had %d decisions during %s and %d during %s"
                                .formatted(
                                        earlier.decisions().size(),
                                        earlier.interval(),
                                        decisionCount,
                                        read.interval())));
    }

    private void checkCall(History.OperatorCall call, Violations violations) {
        long entryCount = log.getDecisions().stream()
                .filter(decision -> call.idempotencyKey().equals(decision.idempotencyKey()))
                .map(Decision::stamp)
                .distinct()
                .count();
        boolean missing = history.logReads().stream()
                        .filter(read ->
                                read.interval().startMillis() > call.interval().endMillis())
                        .anyMatch(read -> lacksEffect(read.decisions(), call))
                || lacksEffect(log.getDecisions(), call);
        if (call.outcome() == History.Outcome.SAVED && missing) {
            violations.add(Rule.DECISION_LOST, call + " is missing from a later read of the log");
        } else if (entryCount > (call.outcome() == History.Outcome.REFUSED ? 0 : 1)) {
            violations.add(Rule.DECISION_CONTRADICTED, call + " has " + entryCount + " entries in the final log");
        }
    }

    /** The rollback of a rollout that is already rolled back succeeds without a decision of its own. */
    private static boolean lacksEffect(List<Decision> decisions, History.OperatorCall call) {
        return decisions.stream()
                .noneMatch(decision -> call.idempotencyKey().equals(decision.idempotencyKey())
                        || (call.kind() == DecisionKind.ROLLBACK
                                && decision.rollout().equals(call.rollout())
                                && DecisionLog.isFullRollback(decision)));
    }

    private void checkRollbacksAreFinal(Violations violations) {
        Set<String> endedRolloutIds = new HashSet<>();
        for (Decision decision : log.getDecisions()) {
            boolean advances = decision.kind() == DecisionKind.ADVANCE || decision.kind() == DecisionKind.PROMOTE;
            if (advances && endedRolloutIds.contains(decision.rolloutId())) {
                violations.add(
                        Rule.DECISION_CONTRADICTED,
                        "decision %d (%s) follows the rollback of %s"
                                .formatted(decision.sequence(), decision.kind(), decision.rollout()));
            }
            if (DecisionLog.isFullRollback(decision)) {
                endedRolloutIds.add(decision.rolloutId());
            }
        }
    }

    /** A later epoch that reuses a committed index has overwritten a committed entry. */
    private void checkStampsFormOneLog(Violations violations) {
        Stamp previous = null;
        for (Stamp stamp : log.getSeenStamps()) {
            if (previous != null && previous.generation() == stamp.generation() && stamp.index() <= previous.index()) {
                violations.add(
                        Rule.DECISION_CONTRADICTED,
                        "both %s and %s were published as committed".formatted(previous, stamp));
            }
            previous = stamp;
        }
    }

    private void checkDirective(RobotTimeline robot, ReceivedDirective directive, Violations violations) {
        Stamp stamp = DecisionLog.getStamp(directive);
        CohortAssignment assignment = log.getAssignment(directive.getCohortId(), stamp);
        // For an agent that ignores revert orders, a gateway removes and revokes the candidate ahead of the log.
        boolean masked = directive.getCandidateModelId() == 0
                && directive.getRevokedModelIdsList().stream()
                        .anyMatch(modelId -> assignment.allowsCandidate(modelId) && log.hasRollback(modelId));
        boolean pinned = directive.getPinned() && log.hasPin(robot.getName(), directive.getCandidateModelId(), stamp);
        if (!masked && !pinned && !assignment.allowsCandidate(directive.getCandidateModelId())) {
            violations.add(
                    Rule.DIRECTIVE_NOT_SAVED,
                    "%s got candidate %016x at %s, which the log does not give to cohort %d"
                            .formatted(
                                    robot.getName(), directive.getCandidateModelId(), stamp, directive.getCohortId()));
        }
        // A robot enters a fallback without a grant, so nothing else checks that a decision allows it.
        Stream.concat(Stream.of(directive.getKnownGoodModelId()), directive.getFallbackModelIdsList().stream())
                .filter(modelId -> modelId != 0
                        && modelId != robot.getHistory().getInstalledModelId()
                        && !assignment.isPromoted(modelId))
                .forEach(modelId -> violations.add(
                        Rule.DIRECTIVE_NOT_SAVED,
                        "%s got known-good or fallback model %016x at %s, where it is not promoted"
                                .formatted(robot.getName(), modelId, stamp)));
    }
}
