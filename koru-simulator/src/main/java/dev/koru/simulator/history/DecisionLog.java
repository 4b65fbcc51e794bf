package dev.koru.simulator.history;

import dev.koru.api.Stamp;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionKind;
import dev.koru.protocol.ModelDigests;
import dev.koru.simulator.wire.ReceivedDirective;
import dev.koru.simulator.wire.ReceivedGrant;
import dev.koru.simulator.wire.RobotEvent;
import dev.koru.simulator.wire.RobotHistory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** The final decision log of a history, with the time at which a client first saw each decision. */
public final class DecisionLog {
    private static final Set<DecisionKind> ASSIGNMENTS = EnumSet.of(DecisionKind.START, DecisionKind.ADVANCE);
    private static final Set<DecisionKind> ROLLBACKS =
            EnumSet.of(DecisionKind.ROLLBACK, DecisionKind.COHORT_ROLLBACK, DecisionKind.SUSPEND, DecisionKind.RECALL);

    private final List<Decision> decisions;
    private final Map<Integer, List<Decision>> decisionsByCohort = new HashMap<>();
    /** The earliest time at which a client held each stamp. */
    private final NavigableMap<Stamp, Long> firstSeenMillis = new TreeMap<>();

    public DecisionLog(History history) {
        List<History.LogRead> reads = history.logReads();
        if (reads.isEmpty()) {
            throw new IllegalArgumentException("logReads must end with a read of the final decision log");
        }
        decisions = reads.get(reads.size() - 1).decisions();
        for (Decision decision : decisions) {
            for (int cohortId : decision.cohortIds()) {
                decisionsByCohort
                        .computeIfAbsent(cohortId, unused -> new ArrayList<>())
                        .add(decision);
            }
        }
        for (History.LogRead read : reads) {
            read.decisions()
                    .forEach(decision -> firstSeenMillis.merge(
                            decision.stamp(), read.interval().endMillis(), Math::min));
        }
        for (RobotHistory robot : history.robots()) {
            for (RobotEvent event : robot.getEventsList()) {
                RobotTimeline.findDirective(event)
                        .ifPresent(directive ->
                                firstSeenMillis.merge(getStamp(directive), event.getTimeMillis(), Math::min));
            }
        }
    }

    public static boolean isRollback(Decision decision) {
        return ROLLBACKS.contains(decision.kind());
    }

    public static boolean isFullRollback(Decision decision) {
        return isRollback(decision) && decision.kind() != DecisionKind.COHORT_ROLLBACK;
    }

    static Stamp getStamp(ReceivedDirective directive) {
        return new Stamp(
                directive.getStamp().getGeneration(),
                directive.getStamp().getEpoch(),
                directive.getStamp().getIndex());
    }

    public List<Decision> getDecisions() {
        return decisions;
    }

    /** Returns every stamp that a client saw, in stamp order. */
    Set<Stamp> getSeenStamps() {
        return firstSeenMillis.keySet();
    }

    /** Returns an upper bound of the commit time: when a client first held the decision's stamp or a later one. */
    public long getFirstSeenMillis(Decision decision) {
        return Collections.min(firstSeenMillis.tailMap(decision.stamp()).values());
    }

    /** Returns the candidate that the decisions through {@code stamp} assign to a cohort, or 0. */
    long getCandidateModelId(int cohortId, Stamp stamp) {
        long modelId = 0;
        for (Decision decision : decisionsByCohort.getOrDefault(cohortId, List.of())) {
            if (decision.stamp().compareTo(stamp) > 0) {
                break;
            }
            if (ASSIGNMENTS.contains(decision.kind())) {
                modelId = getModelId(decision);
            } else if ((isRollback(decision) || decision.kind() == DecisionKind.PROMOTE)
                    && modelId == getModelId(decision)) {
                modelId = 0;
            }
        }
        return modelId;
    }

    /** Returns whether the decisions through {@code stamp} have promoted the model, and not withdrawn it from the cohort. */
    boolean isPromoted(long modelId, int cohortId, Stamp stamp) {
        boolean promoted = false;
        boolean withdrawn = false;
        for (Decision decision : decisions) {
            if (getModelId(decision) == modelId && decision.stamp().compareTo(stamp) <= 0) {
                promoted =
                        decision.kind() == DecisionKind.PROMOTE || (promoted && decision.kind() != DecisionKind.RECALL);
                if (decision.cohortIds().contains(cohortId)) {
                    withdrawn = isRollback(decision) || (withdrawn && !ASSIGNMENTS.contains(decision.kind()));
                }
            }
        }
        return promoted && !withdrawn;
    }

    /** Returns the first decision that withdraws the model of {@code activation} from its robot. */
    public Optional<Decision> findRollback(Activation activation) {
        return decisions.stream()
                .filter(decision -> isRollback(decision) && appliesTo(decision, activation))
                .filter(decision -> decision.kind() != DecisionKind.COHORT_ROLLBACK
                        || decision.cohortIds().containsAll(activation.cohortIds()))
                .findFirst();
    }

    /** A known-good grant can carry the id of a later rollout, namely that of the cohort's candidate. */
    private static boolean appliesTo(Decision decision, Activation activation) {
        ReceivedGrant grant = activation.grant();
        return (grant != null && RobotTimeline.isKnownGoodGrant(grant))
                ? getModelId(decision) == activation.modelId()
                        && decision.stamp().compareTo(getStamp(grant.getDirective())) > 0
                : HexFormat.fromHexDigitsToLong(decision.rolloutId()) == activation.getRolloutId();
    }

    private static long getModelId(Decision decision) {
        return ModelDigests.toModelId(decision.modelDigest());
    }
}
