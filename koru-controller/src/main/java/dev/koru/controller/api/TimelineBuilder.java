package dev.koru.controller.api;

import dev.koru.api.json.Json;
import dev.koru.api.robot.RobotTimeline;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.Origin;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.ComponentStates;
import dev.koru.controller.state.Rollouts;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.RobotStatusPage;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Matches one robot's model changes with the decisions that caused them. */
final class TimelineBuilder {
    /** Changes are dated to the second, and by another node's clock than decisions. */
    private static final long CLOCK_MARGIN_MILLIS = 2000;

    private static final Set<DecisionRecord.Kind> TO_CANDIDATE = EnumSet.of(
            DecisionRecord.Kind.START,
            DecisionRecord.Kind.ADVANCE,
            DecisionRecord.Kind.PROMOTE,
            DecisionRecord.Kind.DRAW,
            DecisionRecord.Kind.PROBE_START,
            DecisionRecord.Kind.PROBE_CLEAR,
            DecisionRecord.Kind.PROBE_UNDECIDED);
    private static final Set<DecisionRecord.Kind> FROM_CANDIDATE = EnumSet.of(
            DecisionRecord.Kind.ROLLBACK,
            DecisionRecord.Kind.COHORT_ROLLBACK,
            DecisionRecord.Kind.SUSPEND,
            DecisionRecord.Kind.RECALL,
            DecisionRecord.Kind.PROBE_START,
            DecisionRecord.Kind.PROBE_UNDECIDED,
            DecisionRecord.Kind.EXCLUDE);

    private final ControllerState state;
    private final ModelNames models;
    private final int cohortId;

    TimelineBuilder(ControllerState state, int robotId) {
        this.state = state;
        models = new ModelNames(state);
        cohortId = state.getInventory().getTable().getRobotCohortIds(robotId);
    }

    /** {@code records} has one element for each partition to which the robot has belonged. */
    RobotTimeline buildTimeline(List<RobotStatusPage.Robot> records) {
        List<RobotStatusPage.ModelChange> changes = TimelineMerger.mergeChanges(records);
        return new RobotTimeline(
                records.stream()
                        .filter(record -> cohortId != Cohorts.RETIRED && record.getCohortId() == cohortId)
                        .findFirst()
                        .map(record -> record.getConnected()
                                ? record
                                : FormerStatuses.findLastStatus(records, cohortId)
                                        .orElse(record))
                        .map(new RobotDescriber(state)::describeRobot)
                        .orElse(null),
                describeChanges(changes));
    }

    private List<RobotTimeline.ModelStart> describeChanges(List<RobotStatusPage.ModelChange> changes) {
        Map<Integer, List<DecisionRecord>> decisionsByCohortId = new HashMap<>();
        List<RobotTimeline.ModelStart> starts = new ArrayList<>();
        long previousModelId = 0;
        Optional<DecisionRecord> cause = Optional.empty();
        for (RobotStatusPage.ModelChange change : changes) {
            List<DecisionRecord> decisions =
                    decisionsByCohortId.computeIfAbsent(change.getCohortId(), this::listDecisions);
            cause = findCause(
                    change,
                    previousModelId,
                    decisions,
                    cause.map(decisions::indexOf).orElse(-1));
            starts.add(describeChange(change, cause, decisions));
            previousModelId = change.getModelId();
        }
        return starts;
    }

    /**
     * A decision within the margin of a change may have followed it, and a probe leaves some of its cohorts on their model. So
     * of the decisions that the robot had not obeyed yet, one that certainly asked for the change prevails, and else the first
     * within the margin.
     */
    private Optional<DecisionRecord> findCause(
            RobotStatusPage.ModelChange change,
            long previousModelId,
            List<DecisionRecord> decisions,
            int previousCauseIndex) {
        long changeMillis = 1000 * change.getEpochSeconds();
        // What preceded the last assignment of the previous model cannot have ended it.
        int firstIndex = findLast(decisions, changeMillis, decision -> startsCandidate(decision, previousModelId))
                .map(decisions::indexOf)
                .orElse(0);
        Predicate<DecisionRecord> fitsChange = decision -> startsCandidate(decision, change.getModelId())
                || (getCandidateId(decision) == previousModelId && FROM_CANDIDATE.contains(decision.getKind()));
        long maxMillis = changeMillis + CLOCK_MARGIN_MILLIS;
        return findLast(decisions.subList(firstIndex, decisions.size()), maxMillis, fitsChange)
                .map(last -> {
                    List<DecisionRecord> pending = decisions.stream()
                            .skip(Math.max(firstIndex, previousCauseIndex + 1))
                            .filter(fitsChange.and(decision -> decision.getRolloutIndex() == last.getRolloutIndex()))
                            .toList();
                    return findLast(pending, changeMillis, decision -> !isInBothDirections(decision))
                            .or(() -> pending.stream()
                                    .filter(decision ->
                                            Math.abs(getEffectiveMillis(decision.getOrigin()) - changeMillis)
                                                    <= CLOCK_MARGIN_MILLIS)
                                    .findFirst())
                            .orElse(last);
                });
    }

    private static boolean isInBothDirections(DecisionRecord decision) {
        return TO_CANDIDATE.contains(decision.getKind()) && FROM_CANDIDATE.contains(decision.getKind());
    }

    private RobotTimeline.ModelStart describeChange(
            RobotStatusPage.ModelChange change, Optional<DecisionRecord> cause, List<DecisionRecord> decisions) {
        Optional<DecisionRecord> approval = cause.filter(found -> startsCandidate(found, change.getModelId()))
                .flatMap(found -> findLast(
                        decisions,
                        found.getOrigin().getEpochMillis(),
                        decision -> decision.getKind() == DecisionRecord.Kind.APPROVE
                                && decision.getRolloutIndex() == found.getRolloutIndex()));
        return new RobotTimeline.ModelStart(
                Instant.ofEpochSecond(change.getEpochSeconds()),
                models.getName(change.getModelId()),
                models.findDigest(change.getModelId()),
                cause.map(decision -> getRollout(decision).getName()).orElse(null),
                cause.map(decision -> Json.formatEnum(decision.getKind())).orElse(null),
                cause.map(decision -> decision.getOrigin().getActor()).orElse(null),
                approval.map(decision -> decision.getOrigin().getActor()).orElse(null));
    }

    private boolean startsCandidate(DecisionRecord decision, long modelId) {
        return getCandidateId(decision) == modelId && TO_CANDIDATE.contains(decision.getKind());
    }

    private long getCandidateId(DecisionRecord decision) {
        return ModelDigests.toModelId(getRollout(decision).getModel().getDigest());
    }

    private List<DecisionRecord> listDecisions(int pastCohortId) {
        return state.getDecisionsList().stream()
                .filter(decision ->
                        Rollouts.hasRollout(decision) && ComponentStates.isSelected(state, getRollout(decision)))
                .filter(decision -> decision.getCohortIdsCount() == 0
                        ? pastCohortId >= 0
                                && Rollouts.getTargetCohorts(getRollout(decision))
                                        .get(pastCohortId)
                        : decision.getCohortIdsList().contains(pastCohortId))
                .toList();
    }

    private RolloutRecord getRollout(DecisionRecord decision) {
        return state.getRollouts(decision.getRolloutIndex());
    }

    private static Optional<DecisionRecord> findLast(
            List<DecisionRecord> decisions, long maxEpochMillis, Predicate<DecisionRecord> condition) {
        return decisions.stream()
                .filter(decision ->
                        getEffectiveMillis(decision.getOrigin()) <= maxEpochMillis && condition.test(decision))
                .reduce((earlier, later) -> later);
    }

    /** Robots obey the order of a revert before its decision is saved. */
    private static long getEffectiveMillis(Origin origin) {
        return origin.getOrderEpochMillis() == 0 ? origin.getEpochMillis() : origin.getOrderEpochMillis();
    }
}
