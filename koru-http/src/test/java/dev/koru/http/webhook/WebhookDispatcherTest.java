package dev.koru.http.webhook;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.koru.api.Stamp;
import dev.koru.api.json.Json;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionKind;
import dev.koru.api.webhook.Webhook;
import dev.koru.api.webhook.WebhookBatch;
import dev.koru.api.webhook.WebhookSource;
import dev.koru.api.webhook.WebhookSpec;
import dev.koru.http.StubNode;
import dev.koru.runtime.ProxySettings;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class WebhookDispatcherTest {
    private static final String SECRET = "0123456789abcdef";

    private final BlockingQueue<Delivery> deliveries = new LinkedBlockingQueue<>();
    private final AtomicLong cursor = new AtomicLong();
    private final AtomicLong urgentCursor = new AtomicLong(4);
    private final AtomicLong rejectedSequence = new AtomicLong();
    private HttpServer receiver;

    private record Delivery(WebhookEvent event, String signedText, String signature) {}

    @BeforeEach
    void startReceiver() throws IOException {
        receiver = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        receiver.createContext("/events", exchange -> {
            String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            WebhookEvent event = Json.MAPPER.readValue(body, WebhookEvent.class);
            exchange.sendResponseHeaders(event.decision().sequence() == rejectedSequence.get() ? 503 : 204, -1);
            deliveries.add(new Delivery(
                    event,
                    exchange.getRequestHeaders().getFirst("Koru-Timestamp") + "." + body,
                    exchange.getRequestHeaders().getFirst("Koru-Signature")));
            exchange.close();
        });
        receiver.start();
    }

    @AfterEach
    void stopReceiver() {
        receiver.stop(0);
    }

    @Test
    void deliversSignedDecisionsInOrderWhileAnotherReceiverFails() throws Exception {
        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec(SECRET.getBytes(UTF_8), "HmacSHA256"));
        try (StubNode leader = new StubNode()) {
            scriptWebhooks(leader);
            for (long sequence = 1; sequence <= 3; sequence++) {
                Delivery delivery = awaitDelivery();
                assertThat(delivery.event().decision()).isEqualTo(createDecision(sequence));
                assertThat(delivery.signature())
                        .isEqualTo("v1="
                                + HexFormat.of()
                                        .formatHex(mac.doFinal(
                                                delivery.signedText().getBytes(UTF_8))));
            }
        }
    }

    @Test
    void newLeaderResumesAFailingDelivery() throws Exception {
        rejectedSequence.set(2);
        try (StubNode oldLeader = new StubNode()) {
            scriptWebhooks(oldLeader);
            assertThat(List.of(awaitDelivery(), awaitDelivery(), awaitDelivery()))
                    .extracting(delivery -> delivery.event().id())
                    .containsExactly("test/1/1", "test/1/2", "test/1/2");
        }
        assertThat(cursor).hasValue(1);
        rejectedSequence.set(0);
        try (StubNode newLeader = new StubNode()) {
            scriptWebhooks(newLeader);
            Set<String> eventIds = new LinkedHashSet<>();
            while (!eventIds.contains("test/1/3")) {
                eventIds.add(awaitDelivery().event().id());
            }
            assertThat(eventIds).containsExactly("test/1/2", "test/1/3");
        }
    }

    @Test
    void urgentDecisionPassesARoutineOneThatKeepsFailing() throws Exception {
        rejectedSequence.set(1);
        try (StubNode leader = new StubNode()) {
            scriptWebhooks(leader);
            awaitDelivery();

            urgentCursor.set(3);

            assertThat(List.of(awaitDelivery(), awaitDelivery(), awaitDelivery()))
                    .extracting(delivery -> delivery.event().id())
                    .contains("test/1/4");
            assertThat(cursor).hasValue(0);
        }
    }

    @Test
    void slackMessageCombinesEventsAndEscapesTheirText() {
        WebhookEvent event = new WebhookEvent(
                1,
                "id",
                "test",
                List.of("rollback", "urgent"),
                "<!channel> & more",
                URI.create("https://koru/#picker"),
                null);

        assertThat(SlackMessage.of(List.of(event, event)).text().split("\n\n", -1))
                .hasSize(2)
                .containsOnly(":rotating_light: &lt;!channel&gt; &amp; more https://koru/#picker");
        assertThat(Json.MAPPER
                        .valueToTree(SlackMessage.of(List.of(event)))
                        .get("mrkdwn")
                        .asText())
                .isEqualTo("false");
    }

    @ParameterizedTest
    @CsvSource({"picker, https://koru/#picker", "'', https://koru/#/fleet"})
    void linksToTheRolloutOrElseTheFleet(String rollout, URI expectedUrl) {
        Decision recall = new Decision(
                1,
                new Stamp(1, 1, 1),
                Instant.EPOCH,
                DecisionKind.RECALL,
                "admin",
                null,
                "",
                rollout,
                0,
                0,
                "digest",
                List.of(),
                "",
                List.of(),
                "model",
                List.of());

        WebhookEvent event = WebhookEvent.of(
                new WebhookSource("cluster", URI.create("https://koru")),
                new WebhookBatch.Notification(List.of("recall"), "summary", recall));

        assertThat(event.url()).isEqualTo(expectedUrl);
    }

    @ParameterizedTest
    @EnumSource
    void invalidProxyVariableFailsOnlyTheDelivery(WebhookSpec.Format format) {
        WebhookSender sender = new WebhookSender(new ProxySettings(Map.of("all_proxy", "socks5://localhost:1")));
        WebhookSpec webhook =
                new WebhookSpec("proxied", URI.create("http://receiver.invalid/events"), SECRET, format, List.of());
        WebhookEvent event = WebhookEvent.createTest(new WebhookSource("cluster", null), "admin");

        assertThat(sender.sendEvents(webhook, List.of(event), index -> {}))
                .failsWithin(Duration.ofSeconds(30))
                .withThrowableThat()
                .withMessageContaining("all_proxy must have the form");
    }

    @Test
    void sendsThroughTheProxyOfTheEnvironment() throws Exception {
        WebhookSender sender = new WebhookSender(new ProxySettings(
                Map.of("HTTP_PROXY", "localhost:" + receiver.getAddress().getPort())));
        WebhookSpec webhook = new WebhookSpec("proxied", URI.create("http://receiver.invalid/events"), SECRET);
        WebhookEvent event = WebhookEvent.of(
                new WebhookSource("test", null),
                createBatch(webhook, false, 0, 1).notifications().get(0));

        sender.sendEvents(webhook, List.of(event), index -> {}).join();

        assertThat(awaitDelivery().event()).isEqualTo(event);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            204 | Content-Length: 4          | true
            204 | Transfer-Encoding: chunked | true
            200 | Content-Length: 4          | true
            200 | Server: without-length     | true
            503 | Content-Length: 4          | false
            """)
    void statusDecidesAlthoughTheBodyNeverArrives(int status, String header, boolean expectedAccepted)
            throws Exception {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            WebhookSpec webhook =
                    new WebhookSpec("raw", URI.create("http://127.0.0.1:" + listener.getLocalPort()), SECRET);
            CompletableFuture<Boolean> accepted = new WebhookSender(new ProxySettings(Map.of()))
                    .sendEvents(
                            webhook,
                            List.of(WebhookEvent.createTest(new WebhookSource("test", null), "admin")),
                            index -> {})
                    .handle((sent, failure) -> failure == null);
            try (Socket connection = listener.accept()) {
                assertThat(connection.getInputStream().read()).isEqualTo('P');
                connection
                        .getOutputStream()
                        .write("HTTP/1.1 %d X\r\n%s\r\n\r\n"
                                .formatted(status, header)
                                .getBytes(UTF_8));

                assertThat(accepted.get()).isEqualTo(expectedAccepted);
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            http  | false | 401 | WWW-Authenticate: Basic realm="a"   | the receiver
            http  | false | 401 | Server: without-challenge           | the receiver
            http  | true  | 401 | WWW-Authenticate: Basic realm="a"   | the receiver
            http  | true  | 407 | Proxy-Authenticate: Basic realm="a" | the proxy
            https | true  | 407 | Proxy-Authenticate: Basic realm="a" | the proxy
            https | true  | 407 | Server: without-challenge           | the proxy
            """)
    void refusalNamesItsStatusAndItsSender(
            String scheme, boolean proxied, int status, String header, String expectedParty) throws Exception {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            String address = "127.0.0.1:" + listener.getLocalPort();
            URI url = URI.create(scheme + "://" + (proxied ? "receiver.invalid" : address));
            CompletableFuture<Void> sent = new WebhookSender(
                            new ProxySettings(proxied ? Map.of("all_proxy", "user:secret@" + address) : Map.of()))
                    .sendEvents(
                            new WebhookSpec("raw", url, SECRET),
                            List.of(WebhookEvent.createTest(new WebhookSource("test", null), "admin")),
                            index -> {});
            try (Socket connection = listener.accept()) {
                List<String> requestHeaders = new BufferedReader(
                                new InputStreamReader(connection.getInputStream(), UTF_8))
                        .lines()
                        .takeWhile(line -> !line.isEmpty())
                        .toList();
                connection
                        .getOutputStream()
                        .write("HTTP/1.1 %d X\r\n%s\r\nContent-Length: 0\r\n\r\n"
                                .formatted(status, header)
                                .getBytes(UTF_8));

                assertThat(sent)
                        .failsWithin(Duration.ofSeconds(30))
                        .withThrowableThat()
                        .withMessageContaining(expectedParty + " answered with HTTP status " + status);
                assertThat(requestHeaders.contains("Proxy-Authorization: Basic dXNlcjpzZWNyZXQ="))
                        .isEqualTo(proxied);
            }
        }
    }

    @Test
    void apiNeverReturnsTheSecret() throws Exception {
        try (StubNode node = new StubNode()) {
            scriptWebhooks(node);
            assertThat(node.send("GET", "/v1/webhooks", "admin", "").body())
                    .contains("/events")
                    .doesNotContain(SECRET);
        }
    }

    private void scriptWebhooks(StubNode node) {
        URI url = URI.create("http://localhost:" + receiver.getAddress().getPort());
        WebhookSpec failing = new WebhookSpec("failing", url.resolve("/missing"), SECRET);
        WebhookSpec working = new WebhookSpec("working", url.resolve("/events"), SECRET);
        node.setAnswer("WebhookApi.getSource", arguments -> new WebhookSource("test", null));
        node.setAnswer("WebhookApi.saveCursor", arguments -> {
            ((Boolean) arguments[1] ? urgentCursor : cursor).set((Long) arguments[2]);
            return null;
        });
        node.setAnswer(
                "WebhookApi.listWebhooks", arguments -> List.of(new Webhook(failing, 0), new Webhook(working, 0)));
        node.setAnswer(
                "WebhookApi.listPendingBatches",
                arguments -> Stream.of(
                                createBatch(failing, false, 0, 3),
                                createBatch(working, false, cursor.get(), 3),
                                createBatch(working, true, urgentCursor.get(), 4))
                        .filter(batch -> !batch.notifications().isEmpty())
                        .toList());
    }

    private static WebhookBatch createBatch(
            WebhookSpec webhook, boolean urgent, long afterSequence, long lastSequence) {
        return new WebhookBatch(
                webhook,
                urgent,
                LongStream.rangeClosed(afterSequence + 1, lastSequence)
                        .mapToObj(sequence ->
                                new WebhookBatch.Notification(List.of("advance"), "summary", createDecision(sequence)))
                        .toList());
    }

    private Delivery awaitDelivery() throws InterruptedException {
        return requireNonNull(deliveries.poll(60, TimeUnit.SECONDS), "no delivery within 60 s");
    }

    private static Decision createDecision(long sequence) {
        return new Decision(
                sequence,
                new Stamp(1, 1, sequence),
                Instant.EPOCH,
                DecisionKind.ADVANCE,
                "gate",
                null,
                "00000000000000ab",
                "picker",
                sequence,
                1,
                "a".repeat(64),
                List.of(4),
                "passed",
                List.of(),
                "v2",
                List.of("bonn/rev-a/pick"));
    }
}
