package dev.koru.http.webhook;

import dev.koru.api.webhook.WebhookSpec;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The body of a delivery to an incoming webhook of Slack.
 *
 * @param mrkdwn always false, so that {@code *} and {@code _} in a name or reason stay text
 */
record SlackMessage(String text, boolean mrkdwn) {
    private static final Map<String, String> PREFIXES = Map.of(
            WebhookSpec.URGENT_EVENT,
            ":rotating_light: ",
            WebhookSpec.AWAITING_APPROVAL_EVENT,
            "Awaiting approval. ",
            WebhookSpec.HELD_EVENT,
            "Held. ");

    static SlackMessage of(List<WebhookEvent> events) {
        return new SlackMessage(
                events.stream().map(SlackMessage::formatEvent).collect(Collectors.joining("\n\n")), false);
    }

    /** The summary is escaped, so that a name or reason cannot mention a channel or forge a link. */
    private static String formatEvent(WebhookEvent event) {
        return event.events().stream()
                        .map(name -> PREFIXES.getOrDefault(name, ""))
                        .collect(Collectors.joining())
                + event.summary().replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;")
                + (event.url() == null ? "" : " " + event.url());
    }
}
