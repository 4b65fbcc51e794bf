package dev.koru.controller.gate;

import dev.koru.api.json.Json;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.Models;
import dev.koru.controller.state.Rollouts;
import dev.koru.protocol.wire.FleetTable;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Describes decisions for people: in log lines and notifications. */
public final class DecisionSummaries {
    private static final int MAX_NAMED_COHORT_COUNT = 3;
    private static final Set<DecisionRecord.Kind> SUSPICION_KINDS =
            EnumSet.of(DecisionRecord.Kind.PROBE_START, DecisionRecord.Kind.PAGE, DecisionRecord.Kind.ALARM);
    private static final Pattern CONTROL_CHARACTERS = Pattern.compile("\\p{Cc}+");

    private DecisionSummaries() {}

    /** Returns one line. */
    public static String summarizeDecision(ControllerState state, DecisionRecord decision) {
        String summary = "%s: %s by %s%s. %s"
                .formatted(
                        describeSubject(state, decision),
                        Json.formatEnum(decision.getKind()).replace('_', ' '),
                        decision.getOrigin().getActor(),
                        describeCohorts(state.getInventory().getTable(), decision.getCohortIdsList()),
                        decision.getReason() + describeSuspicion(state, decision));
        return CONTROL_CHARACTERS.matcher(summary).replaceAll(" ").strip();
    }

    private static String describeSubject(ControllerState state, DecisionRecord decision) {
        if (!Rollouts.hasRollout(decision)) {
            return "Model "
                    + Models.getModel(state, decision.getModelDigest())
                            .getManifest()
                            .getName();
        }
        RolloutRecord rollout = state.getRollouts(decision.getRolloutIndex());
        return "Rollout %s (model %s), stage %d"
                .formatted(rollout.getName(), rollout.getModel().getName(), decision.getStageIndex() + 1);
    }

    /** The saved reason of a rollback has its evidence in words, but that of a probe or page does not. */
    private static String describeSuspicion(ControllerState state, DecisionRecord decision) {
        return SUSPICION_KINDS.contains(decision.getKind()) && decision.getGateEvidenceCount() > 0
                ? " "
                        + EvidenceText.summarizeEvidence(
                                new EvidenceDescriber(state.getInventory().getTable())
                                        .describeEvidence(decision.getGateEvidence(0)))
                : "";
    }

    private static String describeCohorts(FleetTable table, List<Integer> cohortIds) {
        if (cohortIds.isEmpty()) {
            return "";
        }
        int unnamedCount = cohortIds.size() - MAX_NAMED_COHORT_COUNT;
        return cohortIds.stream()
                .limit(MAX_NAMED_COHORT_COUNT)
                .map(cohortId -> Cohorts.formatName(table, cohortId))
                .collect(Collectors.joining(
                        ", ", " for ", unnamedCount > 0 ? " and " + unnamedCount + " more cohorts" : ""));
    }
}
