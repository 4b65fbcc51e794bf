package dev.koru.api.webhook;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.koru.api.Validation;
import dev.koru.api.json.Json;
import dev.koru.api.rollout.DecisionKind;
import java.net.URI;
import java.util.List;
import java.util.stream.Stream;

/**
 * A receiver of decisions.
 *
 * @param name identifies the webhook
 * @param url the receiver, an HTTP or HTTPS URL
 * @param secret HMAC-SHA256 key that signs each delivery
 * @param format {@link Format#JSON} if absent
 * @param events the events to deliver; all if empty
 */
public record WebhookSpec(
        String name,
        URI url,
        String secret,
        @JsonSetter(nulls = Nulls.SET) Format format,
        List<String> events) {
    /** A decision that takes a model off robots or needs attention at once. */
    public static final String URGENT_EVENT = "urgent";

    public static final String AWAITING_APPROVAL_EVENT = "awaiting_approval";
    public static final String HELD_EVENT = "held";

    private static final List<String> EVENT_NAMES = Stream.concat(
                    Stream.of(URGENT_EVENT, AWAITING_APPROVAL_EVENT, HELD_EVENT),
                    Stream.of(DecisionKind.values()).map(Json::formatEnum))
            .toList();

    /** The form of the request body. */
    public enum Format {
        /** One decision per request. */
        JSON,
        /** The text of a Slack message, with one paragraph for each pending decision. */
        SLACK
    }

    public WebhookSpec {
        Validation.requireName("name", name);
        Validation.require(
                ("https".equals(url.getScheme()) || "http".equals(url.getScheme()))
                        && url.getHost() != null
                        && url.getUserInfo() == null,
                "url must be an http or https URL with a host and no user information");
        Validation.requireRange("the length of secret", secret.length(), 16, 256);
        format = requireNonNullElse(format, Format.JSON);
        for (String event : events) {
            Validation.require(
                    EVENT_NAMES.contains(event),
                    "unknown event " + Validation.quote(event) + "; expected one of " + String.join(", ", EVENT_NAMES));
        }
    }

    /** Creates a receiver of all events as JSON. */
    public WebhookSpec(String name, URI url, String secret) {
        this(name, url, secret, Format.JSON, List.of());
    }

    /** Omits the secret and the URL, whose path may also be a credential. */
    @Override
    public String toString() {
        return "WebhookSpec[name=" + name + "]";
    }
}
