package dev.koru.controller.api;

import dev.koru.api.json.Json;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.Evidence;
import dev.koru.api.rollout.Explanation;
import dev.koru.api.rollout.RolloutState;
import dev.koru.controller.gate.EvidenceDescriber;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.DecisionRecord.Kind;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.state.Rollouts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** What the saved decisions of one rollout say about its outcome and its alarms. They outlast the gate and the reports. */
final class SavedFindings {
    private static final Set<Kind> ROLLBACK_KINDS = EnumSet.of(Kind.ROLLBACK, Kind.SUSPEND, Kind.RECALL);
    private static final Set<Kind> SUSPICION_KINDS =
            EnumSet.of(Kind.PROBE_START, Kind.PROBE_UNDECIDED, Kind.PAGE, Kind.ALARM);

    private final RolloutRecord rollout;
    private final List<DecisionRecord> decisions;
    private final EvidenceDescriber describer;

    SavedFindings(ControllerState state, RolloutRecord rollout) {
        this.rollout = rollout;
        int index = Rollouts.getIndex(state, Rollouts.formatId(rollout));
        decisions = state.getDecisionsList().stream()
                .filter(decision -> decision.getRolloutIndex() == index)
                .toList();
        describer = new EvidenceDescriber(state.getInventory().getTable());
    }

    /** Explains a rollout that has no gate by the decision that ended it, which later notices do not replace. */
    Explanation explainOutcome() {
        // A baseline can promote a rollout that a restore has ended.
        long promotionRevision = decisions.stream()
                .filter(decision -> decision.getKind() == Kind.PROMOTE)
                .mapToLong(DecisionRecord::getRevision)
                .max()
                .orElse(0);
        DecisionRecord outcome = decisions.stream()
                .filter(decision -> decision.getRevision() >= promotionRevision)
                .filter(decision -> switch (rollout.getState()) {
                    case ROLLED_BACK -> ROLLBACK_KINDS.contains(decision.getKind());
                    case PROMOTED -> decision.getKind() == Kind.PROMOTE;
                    default -> false;
                })
                .findFirst()
                .orElse(decisions.get(decisions.size() - 1));
        // The last stage has no controls, so a promotion saves no tests.
        Optional<DecisionRecord> lastComparison = decisions.stream()
                .filter(decision -> outcome.getKind() == Kind.PROMOTE
                        && describer.describeDecision(outcome).isEmpty())
                .filter(decision -> decision.getKind() == Kind.ADVANCE && decision.getGateEvidenceCount() > 0)
                .reduce((earlier, later) -> later);
        return addAlarms(new Explanation(
                rollout.getName(),
                RolloutState.valueOf(rollout.getState().name()),
                outcome.getStageIndex() + 1,
                switch (rollout.getState()) {
                    case PROMOTED -> Explanation.Verdict.ADVANCE;
                    case ROLLED_BACK -> Explanation.Verdict.ROLL_BACK;
                    default -> Explanation.Verdict.HOLD;
                },
                Stream.concat(
                                decisions.stream()
                                        .filter(decision -> decision.getRevision() == outcome.getRevision()
                                                || (decision.getRevision() > outcome.getRevision()
                                                        && decision.getKind() == Kind.PAGE))
                                        .map(SavedFindings::formatReason),
                                lastComparison.stream()
                                        .map(decision -> "The tests are those at the end of stage "
                                                + decision.getStageIndex() + "."))
                        .toList(),
                null,
                describer.describeDecision(lastComparison.orElse(outcome)),
                List.of()));
    }

    /** Puts the saved alarms first in the evidence. Each replaces the row of its test. */
    Explanation addAlarms(Explanation explanation) {
        Map<List<Object>, Evidence> tests = new LinkedHashMap<>();
        listAlarms().forEach(alarm -> tests.put(getTestKey(alarm), alarm));
        return explanation.withEvidence(Stream.concat(
                        tests.values().stream(),
                        explanation.evidence().stream().filter(test -> !tests.containsKey(getTestKey(test))))
                .toList());
    }

    /**
     * Gives each open probe of a measured metric the worst sites and cohorts of its start, if that had any. The sums of such a
     * metric are not kept by model, so a harmed cohort looks healthy once the probe has it on the old model.
     */
    Explanation restoreWorstScopes(Explanation explanation) {
        Map<List<Object>, Evidence> suspicions = new HashMap<>();
        decisions.stream()
                .filter(decision -> decision.getKind() == Kind.PROBE_START)
                .flatMap(decision -> describer.describeDecision(decision).stream())
                .forEach(test -> suspicions.put(getTestKey(test), test));
        return explanation.withProbes(explanation.probes().stream()
                .map(probe -> {
                    Evidence suspicion = suspicions.get(getTestKey(probe.evidence()));
                    return suspicion == null
                                    || !suspicion.series().isEmpty()
                                    || suspicion.worstCohorts().isEmpty()
                            ? probe
                            : probe.withEvidence(probe.evidence().withWorstScopesOf(suspicion));
                })
                .toList());
    }

    /**
     * Returns the tests that caused rollbacks, newest first. A rollout that was rolled back also has the suspicions that
     * no probe had cleared, because an operator may have acted on them.
     */
    List<Evidence> listAlarms() {
        Map<List<Object>, Evidence> alarms = new LinkedHashMap<>();
        for (DecisionRecord decision : decisions) {
            Kind kind = decision.getKind();
            boolean changesSuspicion = SUSPICION_KINDS.contains(kind) || kind == Kind.PROBE_CLEAR;
            if (kind == Kind.ROLLBACK
                    || kind == Kind.COHORT_ROLLBACK
                    || (changesSuspicion && rollout.getState() == RolloutRecord.State.ROLLED_BACK)) {
                for (Evidence test : describer.describeDecision(decision)) {
                    alarms.remove(getTestKey(test));
                    if (test.rule() != null && kind != Kind.PROBE_CLEAR) {
                        alarms.put(getTestKey(test), test);
                    }
                }
            }
        }
        List<Evidence> newestFirst = new ArrayList<>(alarms.values());
        Collections.reverse(newestFirst);
        return newestFirst;
    }

    private static List<Object> getTestKey(Evidence test) {
        return List.of(test.metric(), test.scope(), test.scopeName());
    }

    private static String formatReason(DecisionRecord decision) {
        String actor = decision.getOrigin().getActor();
        return actor.equals(Decision.GATE_ACTOR)
                ? decision.getReason()
                : "Decision '%s' by %s. %s"
                        .formatted(Json.formatEnum(decision.getKind()), actor, decision.getReason())
                        .strip();
    }
}
