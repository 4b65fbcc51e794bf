package dev.koru.simulator.history;

import static java.util.Objects.requireNonNull;

import dev.koru.api.Stamp;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionKind;
import dev.koru.protocol.ModelDigests;
import dev.koru.simulator.wire.ReceivedDirective;
import dev.koru.simulator.wire.ReceivedGrant;
import dev.koru.simulator.wire.RobotEvent;
import dev.koru.simulator.wire.RobotHistory;
import java.time.Instant;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;

/** The final decision log of a history, with the time at which a client first saw each decision. */
public final class DecisionLog {

    private static final Set<DecisionKind> ROLLBACKS =
            EnumSet.of(DecisionKind.ROLLBACK, DecisionKind.COHORT_ROLLBACK, DecisionKind.SUSPEND, DecisionKind.RECALL);

    private record CohortStamp(int cohortId, Stamp stamp) {}

    private final List<Decision> decisions;
    private final List<Decision> componentDecisions;
    private final List<Decision> rollbacks;
    private final IdentityHashMap<Decision, BitSet> cohortsByDecision = new IdentityHashMap<>();
    private final Map<CohortStamp, CohortAssignment> assignments = new ConcurrentHashMap<>();

    /** The earliest time at which a robot had a revert order, by model id. */
    private final Map<Long, Long> firstOrderMillis = new ConcurrentHashMap<>();

    /** The earliest wall time of an issuer of such an order, by model id. */
    private final Map<Long, Long> firstIssueEpochMillis = new ConcurrentHashMap<>();

    /** The directives that robots received, by cohort id and stamp. */
    private final Map<Integer, NavigableMap<Stamp, ReceivedDirective>> directives = new ConcurrentHashMap<>();
    /** The earliest time at which a client held each stamp. */
    private final NavigableMap<Stamp, Long> firstSeenMillis = new ConcurrentSkipListMap<>();

    public DecisionLog(History history) {
        this(history, digest -> true);
    }

    /** Only the decisions about models that {@code isOwnDigest} accepts change what the robots of {@code history} may run. */
    public DecisionLog(History history, Predicate<String> isOwnDigest) {
        List<History.LogRead> reads = history.logReads();
        if (reads.isEmpty()) {
            throw new IllegalArgumentException("logReads must end with a read of the final decision log");
        }
        decisions = reads.get(reads.size() - 1).decisions();
        componentDecisions = decisions.stream()
                .filter(decision -> isOwnDigest.test(decision.modelDigest()))
                .toList();
        rollbacks = componentDecisions.stream().filter(DecisionLog::isRollback).toList();
        for (Decision decision : decisions) {
            cohortsByDecision.put(
                    decision, decision.cohortIds().stream().collect(BitSet::new, BitSet::set, BitSet::or));
        }

        for (History.LogRead read : reads) {
            read.decisions()
                    .forEach(decision -> firstSeenMillis.merge(
                            decision.stamp(), read.interval().endMillis(), Math::min));
        }
        history.forEachRobot(this::indexEvents);
    }

    private void indexEvents(RobotHistory robot) {
        for (RobotEvent event : robot.getEventsList()) {
            RobotTimeline.findDirective(event).ifPresent(directive -> {
                keepMinimum(firstSeenMillis, getStamp(directive), event.getTimeMillis());
                directives
                        .computeIfAbsent(directive.getCohortId(), absent -> new ConcurrentSkipListMap<>())
                        .putIfAbsent(getStamp(directive), directive);
            });
            if (event.hasOrder()) {
                keepMinimum(firstOrderMillis, event.getOrder().getModelId(), event.getTimeMillis());
            }
            if (event.getOrder().getIssueEpochMillis() > 0) {
                keepMinimum(
                        firstIssueEpochMillis,
                        event.getOrder().getModelId(),
                        event.getOrder().getIssueEpochMillis());
            }
        }
    }

    /** Reads before it writes, because all threads have the same few keys. */
    private static <K> void keepMinimum(Map<K, Long> minimums, K key, long value) {
        if (value < minimums.getOrDefault(key, Long.MAX_VALUE)) {
            minimums.merge(key, value, Math::min);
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

    /** Returns an upper bound of the commit time: when a client first held {@code stamp} or a later one. */
    public long getFirstSeenMillis(Stamp stamp) {
        return Collections.min(firstSeenMillis.tailMap(stamp).values());
    }

    /** Returns when a robot first had a revert order for the model, or {@link Activation#NEVER}. */
    public long getFirstOrderMillis(long modelId) {
        return firstOrderMillis.getOrDefault(modelId, Activation.NEVER);
    }

    /** Returns when the first revert order for the model that reached a robot was issued. */
    public Optional<Instant> findFirstOrderTime(long modelId) {
        return Optional.ofNullable(firstIssueEpochMillis.get(modelId)).map(Instant::ofEpochMilli);
    }

    CohortAssignment getAssignment(int cohortId, Stamp stamp) {
        return assignments.computeIfAbsent(
                new CohortStamp(cohortId, stamp),
                absent -> new CohortAssignment(componentDecisions, decision -> listsCohort(decision, cohortId), stamp));
    }

    private boolean listsCohort(Decision decision, int cohortId) {
        return cohortId >= 0 && requireNonNull(cohortsByDecision.get(decision)).get(cohortId);
    }

    /** Returns the stamp at which a probe or swap first took a leased {@code activation} off its robot's only cohort. */
    Optional<Stamp> findOldArm(Activation activation) {
        ReceivedGrant grant = activation.grant();
        if (grant == null
                || RobotTimeline.isKnownGoodGrant(grant)
                || activation.cohortIds().size() > 1) {
            return Optional.empty();
        }
        return requireNonNull(directives.get(grant.getDirective().getCohortId()))
                .tailMap(getStamp(grant.getDirective()), false)
                .values()
                .stream()
                .filter(directive -> directive.getCandidateModelId() != activation.modelId())
                .findFirst()
                .filter(directive -> directive.getKnownGoodModelId() != activation.modelId()
                        && !directive.getRevokedModelIdsList().contains(activation.modelId()))
                .map(DecisionLog::getStamp);
    }

    /** Returns whether a decision through {@code stamp} has pinned the robot to the model, or to any if {@code modelId} is 0. */
    boolean hasPin(String robotName, long modelId, Stamp stamp) {
        return decisions.stream()
                .anyMatch(decision -> decision.stamp().compareTo(stamp) <= 0
                        && decision.reason().startsWith("Robot " + robotName + " is pinned")
                        && (modelId == 0 || getModelId(decision) == modelId));
    }

    boolean hasRollback(long modelId) {
        return rollbacks.stream().anyMatch(decision -> getModelId(decision) == modelId);
    }

    /** Returns the first decision that withdraws the model of {@code activation} from its robot. */
    public Optional<Decision> findRollback(Activation activation) {
        return rollbacks.stream()
                .filter(decision -> appliesTo(decision, activation))
                .filter(decision -> decision.kind() != DecisionKind.COHORT_ROLLBACK
                        || activation.cohortIds().stream().allMatch(cohortId -> listsCohort(decision, cohortId)))
                .findFirst();
    }

    /** A known-good grant can carry the id of a later rollout, namely that of the cohort's candidate. */
    private static boolean appliesTo(Decision decision, Activation activation) {
        ReceivedGrant grant = activation.grant();
        if (grant == null) {
            return activation.resumed() && getModelId(decision) == activation.modelId();
        }
        return RobotTimeline.isKnownGoodGrant(grant)
                ? getModelId(decision) == activation.modelId()
                        && decision.stamp().compareTo(getStamp(grant.getDirective())) > 0
                : HexFormat.fromHexDigitsToLong(decision.rolloutId()) == activation.getRolloutId();
    }

    static long getModelId(Decision decision) {
        return ModelDigests.toModelId(decision.modelDigest());
    }
}
