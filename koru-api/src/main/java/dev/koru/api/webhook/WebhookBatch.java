package dev.koru.api.webhook;

import dev.koru.api.rollout.Decision;
import java.util.List;

/**
 * The oldest undelivered decisions in one of a webhook's two queues.
 *
 * @param urgent which queue it is. Neither waits for the other
 * @param notifications not empty, in log order
 */
public record WebhookBatch(WebhookSpec webhook, boolean urgent, List<Notification> notifications) {
    /**
     * A decision as receivers get it.
     *
     * @param events the decision's kind, then the other event names that apply to it
     * @param summary one line for people, with names instead of ids
     */
    public record Notification(List<String> events, String summary, Decision decision) {}
}
