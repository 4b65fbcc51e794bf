package dev.koru.http.webhook;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.koru.api.ApiException;
import dev.koru.api.client.EnvironmentProxySelector;
import dev.koru.api.json.Json;
import dev.koru.api.webhook.WebhookSpec;
import dev.koru.runtime.ProxySettings;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Signs and posts events. It follows no redirects and ignores response bodies. */
final class WebhookSender {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration BODY_TIMEOUT = Duration.ofSeconds(1);
    private static final String ALGORITHM = "HmacSHA256";

    private final EnvironmentProxySelector proxies;
    private final HttpClient client;

    WebhookSender(ProxySettings proxySettings) {
        proxies = new EnvironmentProxySelector(proxySettings);
        // With an Authenticator, the JDK would replace the statuses 401 and 407 with exceptions that name neither.
        client = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(proxies)
                .build();
    }

    /** Sends {@code events} in order, and passes the index of the last one of each accepted request to {@code onAccepted}. */
    CompletableFuture<Void> sendEvents(WebhookSpec webhook, List<WebhookEvent> events, IntConsumer onAccepted) {
        // An invalid proxy variable makes postBody throw, which must fail only this webhook's future.
        CompletableFuture<Void> sent = CompletableFuture.allOf();
        if (webhook.format() == WebhookSpec.Format.SLACK) {
            return sent.thenCompose(start -> postBody(webhook, Json.encode(SlackMessage.of(events))))
                    .thenRun(() -> onAccepted.accept(events.size() - 1));
        }
        for (int index : IntStream.range(0, events.size()).toArray()) {
            sent = sent.thenCompose(previous -> postBody(webhook, Json.encode(events.get(index))))
                    .thenRun(() -> onAccepted.accept(index));
        }
        return sent;
    }

    /** Returns a future that succeeds if a 2xx status arrives within the timeout, whatever follows that status. */
    private CompletableFuture<Void> postBody(WebhookSpec webhook, byte[] body) {
        String timestamp = Long.toString(Instant.now().getEpochSecond());
        HttpRequest.Builder request = HttpRequest.newBuilder(webhook.url())
                .timeout(TIMEOUT)
                .header("Content-Type", "application/json")
                .header("Koru-Timestamp", timestamp)
                .header("Koru-Signature", "v1=" + computeSignature(webhook.secret(), timestamp, body))
                .POST(HttpRequest.BodyPublishers.ofByteArray(body));
        // The JDK sends this header with CONNECT, and not through the tunnel.
        proxies.findAuthorization(webhook.url()).ifPresent(value -> request.header("Proxy-Authorization", value));
        AtomicInteger receivedStatus = new AtomicInteger();
        CompletableFuture<Integer> status = new CompletableFuture<>();
        CompletableFuture<HttpResponse<Void>> exchange = client.sendAsync(request.build(), headers -> {
            // Reading a short body lets the connection be reused.
            status.completeOnTimeout(headers.statusCode(), BODY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
            receivedStatus.set(headers.statusCode());
            return HttpResponse.BodySubscribers.discarding();
        });
        exchange.whenComplete((response, failure) -> {
            if (failure == null) {
                status.complete(response.statusCode());
            } else if (receivedStatus.get() != 0) {
                status.complete(receivedStatus.get());
            } else if (isNoContentWithLength(failure)) {
                status.complete(HttpURLConnection.HTTP_NO_CONTENT);
            } else {
                status.completeExceptionally(failure);
            }
        });
        return status.thenAccept(WebhookSender::checkStatus)
                .orTimeout(TIMEOUT.plus(BODY_TIMEOUT).toMillis(), TimeUnit.MILLISECONDS)
                .whenComplete((result, failure) -> exchange.cancel(true));
    }

    /** Several frameworks send a length with 204. The JDK reports that status only in the message of its failure. */
    private static boolean isNoContentWithLength(Throwable failure) {
        return ApiException.classifyFailure(failure).getMessage().contains("header with 204 response");
    }

    private static void checkStatus(int statusCode) {
        if (statusCode / 100 != 2) {
            String party = statusCode == HttpURLConnection.HTTP_PROXY_AUTH ? "the proxy" : "the receiver";
            throw new CompletionException(new IOException(party + " answered with HTTP status " + statusCode));
        }
    }

    private static String computeSignature(String secret, String timestamp, byte[] body) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(secret.getBytes(UTF_8), ALGORITHM));
            mac.update((timestamp + ".").getBytes(UTF_8));
            return HexFormat.of().formatHex(mac.doFinal(body));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot compute " + ALGORITHM, e);
        }
    }
}
