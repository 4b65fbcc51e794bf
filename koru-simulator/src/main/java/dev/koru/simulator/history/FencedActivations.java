package dev.koru.simulator.history;

import dev.koru.api.Stamp;
import dev.koru.api.rollout.Decision;
import dev.koru.simulator.wire.ReceivedDirective;
import dev.koru.simulator.wire.ReceivedGrant;
import dev.koru.simulator.wire.RobotEvent;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * P2: robots reject outdated commands, and run no model that their cohort's last saved decision forbids.
 *
 * <p>A grant of the leader that saves a rollback may be used for {@code grant_ttl} after it. A grant of an earlier
 * leader may not be used after it at all. The same holds for a period of a probe that returns the cohort to the old model.
 */
record FencedActivations(DecisionLog log, Bounds bounds) implements Invariant {
    @Override
    public void checkRobot(RobotTimeline robot, Violations violations) {
        for (Activation activation : robot.getActivations()) {
            findDefect(robot, activation)
                    .ifPresent(defect -> violations.add(
                            Rule.STALE_ACTIVATION,
                            "%s activated model %016x at %d ms %s"
                                    .formatted(
                                            robot.getName(), activation.modelId(), activation.startMillis(), defect)));
        }
        checkGrantRequests(robot, violations);
    }

    private Optional<String> findDefect(RobotTimeline robot, Activation activation) {
        if (activation.resumed()) {
            return Optional.empty();
        }
        ReceivedGrant grant = activation.grant();
        if (grant == null) {
            return Optional.of("without a grant of the newest epoch that it knew");
        }
        long grantAgeMillis = activation.startMillis() - grant.getNonceSentMillis();
        if (grantAgeMillis > bounds.grantTtlMillis() + bounds.clockToleranceMillis()) {
            return Optional.of("with a grant that it had requested " + grantAgeMillis + " ms earlier");
        }
        Stamp stamp = DecisionLog.getStamp(grant.getDirective());
        CohortAssignment assignment = log.getAssignment(grant.getDirective().getCohortId(), stamp);
        boolean assigned = RobotTimeline.isKnownGoodGrant(grant)
                ? assignment.isPromoted(activation.modelId())
                : grant.getDirective().getPinned()
                        ? log.hasPin(robot.getName(), activation.modelId(), stamp)
                        : assignment.allowsCandidate(activation.modelId());
        if (!assigned) {
            return Optional.of("although no decision through " + stamp + " assigns it");
        }
        return Stream.concat(
                        log.findRollback(activation).map(Decision::stamp).stream(), log.findOldArm(activation).stream())
                .flatMap(withdrawal -> findLateUse(activation, stamp, withdrawal).stream())
                .findFirst();
    }

    private Optional<String> findLateUse(Activation activation, Stamp grant, Stamp withdrawal) {
        boolean sameLeader = withdrawal.generation() == grant.generation() && withdrawal.epoch() == grant.epoch();
        long delayMillis = activation.startMillis() - log.getFirstSeenMillis(withdrawal);
        return delayMillis > (sameLeader ? bounds.grantTtlMillis() : 0) + bounds.clockToleranceMillis()
                ? Optional.of("with a grant at %s, %d ms after its withdrawal at %s"
                        .formatted(grant, delayMillis, withdrawal))
                : Optional.empty();
    }

    /** A request for a model that only an outdated directive names shows that the robot accepted that directive. */
    private static void checkGrantRequests(RobotTimeline robot, Violations violations) {
        ReceivedDirective newest = ReceivedDirective.getDefaultInstance();
        Set<Long> outdatedCandidateIds = new HashSet<>();
        for (RobotEvent event : robot.getEvents()) {
            ReceivedDirective directive = RobotTimeline.findDirective(event).orElse(newest);
            if (event.getAgentRunning()) {
                newest = ReceivedDirective.getDefaultInstance();
                outdatedCandidateIds.clear();
            } else if (DecisionLog.getStamp(directive).compareTo(DecisionLog.getStamp(newest)) < 0) {
                outdatedCandidateIds.add(directive.getCandidateModelId());
            } else {
                newest = directive;
            }
            long modelId = event.getGrantRequestedModelId();
            if (event.hasGrantRequestedModelId()
                    && outdatedCandidateIds.contains(modelId)
                    && modelId != newest.getCandidateModelId()
                    && modelId != newest.getKnownGoodModelId()) {
                violations.add(
                        Rule.STALE_DIRECTIVE_ACCEPTED,
                        "%s requested model %016x at %d ms, which its directive at %s does not name"
                                .formatted(
                                        robot.getName(), modelId, event.getTimeMillis(), DecisionLog.getStamp(newest)));
            }
        }
    }
}
