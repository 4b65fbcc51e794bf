package dev.koru.controller.gate;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.koru.api.rollout.Evidence;
import dev.koru.api.rollout.Explanation;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.RolloutState;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.Rollouts;
import dev.koru.controller.state.StoredJson;
import dev.koru.gate.decision.DataFreshness;
import dev.koru.gate.decision.FollowUp;
import dev.koru.gate.decision.RolloutGate;
import dev.koru.gate.decision.Verdict;
import dev.koru.gate.plan.GatePlan;
import dev.koru.gate.proto.Scores;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The gate of one rollout, the age of its input, and the operator's conditions on an advance. Not thread-safe. */
final class RolloutEvaluator {
    private static final Logger LOG = LoggerFactory.getLogger(RolloutEvaluator.class);

    private final Environment environment;
    private final EventLoop eventLoop;
    private final RolloutSpec spec;
    private final RolloutGate gate;
    /** The time that each partition's scores for the current stage reach, by partition id. */
    private final Map<Integer, Long> dataTimesMillis = new TreeMap<>();

    private ControllerState state;
    private RolloutRecord rollout;

    RolloutEvaluator(Environment environment, EventLoop eventLoop, ControllerState state, RolloutRecord rollout) {
        this.environment = environment;
        this.eventLoop = eventLoop;
        this.state = state;
        this.rollout = rollout;
        spec = StoredJson.parseSpec(rollout);
        GatePlan plan = GatePlan.fromBytes(rollout.getGatePlan().toByteArray());
        gate = rollout.getGateCheckpoint().isEmpty()
                ? new RolloutGate(plan)
                : RolloutGate.fromCheckpoint(plan, rollout.getGateCheckpoint().toByteArray());
    }

    RolloutRecord getRollout() {
        return rollout;
    }

    RolloutGate getGate() {
        return gate;
    }

    boolean isShadow() {
        return spec.shadow();
    }

    void setSavedState(ControllerState newState, RolloutRecord newRollout) {
        if (newRollout.getStageIndex() != rollout.getStageIndex()) {
            dataTimesMillis.clear();
        }
        state = newState;
        rollout = newRollout;
        gate.configure(rollout.getStageIndex(), new TreeSet<>(rollout.getRolledBackCohortIdsList()));
    }

    /** Scores that the gate ignores, such as those of a deposed partition leader, do not make the data fresher. */
    void acceptScores(int partitionId, long logIndex, ByteString scores, long dataTimeMillis) {
        try {
            if (gate.acceptScores(partitionId, logIndex, Scores.parseFrom(scores))) {
                dataTimesMillis.merge(partitionId, dataTimeMillis, Math::max);
            }
        } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
            LOG.warn(
                    "Ignoring malformed scores of partition {} for rollout {}: {}",
                    partitionId,
                    rollout.getName(),
                    e.getMessage());
        }
    }

    DataFreshness getFreshness() {
        return new DataFreshness(
                state.getTopology().getPartitionsCount(), findDataAgeMillis().orElse(Long.MAX_VALUE));
    }

    /** Lists what keeps the rollout from advancing by itself even if the gate passes. */
    List<String> listOperatorHolds() {
        List<String> holds = new ArrayList<>();
        if (rollout.getState() == RolloutRecord.State.PAUSED) {
            holds.add("The rollout is paused. Run: koru rollout resume " + rollout.getName());
        }
        if (spec.shadow()) {
            holds.add("In shadow mode, only an operator advances or rolls back.");
        } else if (Rollouts.isAwaitingApproval(rollout)) {
            holds.add("The stage needs approval. Run: koru rollout approve " + rollout.getName());
        }
        FreezeWindows.findFreeze(
                        spec,
                        state.getInventory().getTable(),
                        Rollouts.getNextCohorts(rollout),
                        environment.getWallTime())
                .ifPresent(holds::add);
        return holds;
    }

    /** Returns the findings that deserve a notice, by a key that is the same on every replica. */
    Map<String, Finding> collectNotices(dev.koru.gate.decision.Explanation explanation) {
        Map<String, Finding> notices = new LinkedHashMap<>();
        for (FollowUp followUp : explanation.followUps()) {
            if (followUp.cause() == FollowUp.Cause.LOCAL) {
                notices.put(
                        "local-cause:" + followUp.cohortId(),
                        createFinding(
                                "The cause is probably local: the rate of cohort " + formatCohort(followUp.cohortId())
                                        + " stays high on the previous model. "
                                        + followUp.evidence().summary(),
                                List.of(followUp.evidence())));
            }
        }
        if (StageTimeouts.isOverdue(rollout, spec, environment.getWallTime())) {
            notices.put(
                    "timeout:" + rollout.getStageIndex(),
                    new Finding("Stage " + (rollout.getStageIndex() + 1) + " has exceeded its timeout.", List.of()));
        }
        return notices;
    }

    /** Describes any verdict but a hold. */
    Finding describeVerdict(Verdict verdict) {
        if (verdict instanceof Verdict.RollBack alarm) {
            return createFinding(alarm.evidence().summary(), List.of(alarm.evidence()));
        }
        if (verdict instanceof Verdict.RollBackCohort alarm) {
            return createFinding(
                    formatCohort(alarm.cohortId()) + ": " + alarm.evidence().summary(), List.of(alarm.evidence()));
        }
        return createFinding(
                "Stage " + (rollout.getStageIndex() + 1) + " passed the gate.", ((Verdict.Advance) verdict).evidence());
    }

    Explanation explainVerdict() {
        dev.koru.gate.decision.Explanation explanation = gate.explain(getFreshness());
        List<String> reasons = new ArrayList<>();
        Explanation.Verdict verdict = Explanation.Verdict.ADVANCE;
        if (explanation.verdict() instanceof Verdict.Hold hold) {
            verdict = Explanation.Verdict.HOLD;
            hold.reasons().forEach(reason -> reasons.add(reason.message()));
        } else if (gate.hasAlarm()) {
            verdict = Explanation.Verdict.ROLL_BACK;
            reasons.add(describeVerdict(explanation.verdict()).reason());
        }
        reasons.addAll(listOperatorHolds());
        collectNotices(explanation).values().forEach(notice -> reasons.add(notice.reason()));
        return new Explanation(
                rollout.getName(),
                RolloutState.valueOf(rollout.getState().name()),
                rollout.getStageIndex() + 1,
                verdict,
                reasons,
                findDataAgeMillis().orElse(null),
                convertEvidence(explanation.evidence()));
    }

    private Optional<Long> findDataAgeMillis() {
        return dataTimesMillis.size() < state.getTopology().getPartitionsCount()
                ? Optional.empty()
                : Optional.of(eventLoop.getTimeMillis() - Collections.min(dataTimesMillis.values()));
    }

    private Finding createFinding(String reason, List<dev.koru.gate.decision.Evidence> evidence) {
        return new Finding(reason, convertEvidence(evidence));
    }

    private List<Evidence> convertEvidence(List<dev.koru.gate.decision.Evidence> evidence) {
        return evidence.stream()
                .map(item -> GateConversions.toApiEvidence(item, this::formatCohort))
                .toList();
    }

    private String formatCohort(int cohortId) {
        return Cohorts.formatName(state.getInventory().getTable(), cohortId);
    }
}
