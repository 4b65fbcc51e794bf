package dev.koru.controller.api;

import dev.koru.api.json.Json;
import dev.koru.api.rollout.DecisionQuery;
import dev.koru.api.webhook.WebhookBatch;
import dev.koru.api.webhook.WebhookSpec;
import dev.koru.controller.gate.DecisionSummaries;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.state.Rollouts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Derives the two queues of a webhook from the decision log and its cursors. */
final class WebhookQueues {
    private static final int MAX_BATCH_SIZE = 20;
    private static final Set<DecisionRecord.Kind> URGENT_KINDS = EnumSet.of(
            DecisionRecord.Kind.ROLLBACK,
            DecisionRecord.Kind.COHORT_ROLLBACK,
            DecisionRecord.Kind.SUSPEND,
            DecisionRecord.Kind.RECALL,
            DecisionRecord.Kind.PAGE);

    private static final Set<DecisionRecord.Kind> ENDING_KINDS = EnumSet.of(
            DecisionRecord.Kind.PROMOTE,
            DecisionRecord.Kind.ROLLBACK,
            DecisionRecord.Kind.SUSPEND,
            DecisionRecord.Kind.RECALL);

    private WebhookQueues() {}

    static Optional<WebhookBatch> findBatch(ControllerState state, WebhookSpec webhook, boolean urgent, long cursor) {
        List<WebhookBatch.Notification> notifications = new ArrayList<>();
        for (int index = (int) cursor;
                index < state.getDecisionsCount() && notifications.size() < MAX_BATCH_SIZE;
                index++) {
            DecisionRecord decision = state.getDecisions(index);
            if (URGENT_KINDS.contains(decision.getKind()) != urgent) {
                continue;
            }
            List<String> events = listEvents(state, index);
            if (webhook.events().isEmpty() || !Collections.disjoint(webhook.events(), events)) {
                notifications.add(new WebhookBatch.Notification(
                        events,
                        DecisionSummaries.summarizeDecision(state, decision),
                        Decisions.selectDecisions(state, new DecisionQuery(null, null, index, 1))
                                .get(0)));
            }
        }
        return notifications.isEmpty()
                ? Optional.empty()
                : Optional.of(new WebhookBatch(webhook, urgent, notifications));
    }

    private static List<String> listEvents(ControllerState state, int decisionIndex) {
        DecisionRecord decision = state.getDecisions(decisionIndex);
        DecisionRecord.Kind kind = decision.getKind();
        List<String> events = new ArrayList<>(List.of(Json.formatEnum(kind)));
        if (URGENT_KINDS.contains(kind)) {
            events.add(WebhookSpec.URGENT_EVENT);
        }
        if (!Rollouts.hasRollout(decision)) {
            return events;
        }
        RolloutRecord rollout = state.getRollouts(decision.getRolloutIndex());
        if ((kind == DecisionRecord.Kind.START || kind == DecisionRecord.Kind.ADVANCE)
                && rollout.getStages(decision.getStageIndex()).getRequiresApproval()) {
            events.add(WebhookSpec.AWAITING_APPROVAL_EVENT);
        }
        if (decision.getNoticeKey().startsWith("timeout:")
                || (kind == DecisionRecord.Kind.COHORT_ROLLBACK && !followsEndOfRollout(state, decisionIndex))) {
            events.add(WebhookSpec.HELD_EVENT);
        }
        return events;
    }

    /** The rollout's present state would give a decision other events at each attempt to deliver it. */
    private static boolean followsEndOfRollout(ControllerState state, int decisionIndex) {
        int rolloutIndex = state.getDecisions(decisionIndex).getRolloutIndex();
        for (int index = decisionIndex - 1; index >= 0; index--) {
            DecisionRecord earlier = state.getDecisions(index);
            if (earlier.getRolloutIndex() == rolloutIndex) {
                if (earlier.getKind() == DecisionRecord.Kind.START) {
                    return false;
                }
                if (ENDING_KINDS.contains(earlier.getKind())) {
                    return true;
                }
            }
        }
        return false;
    }
}
