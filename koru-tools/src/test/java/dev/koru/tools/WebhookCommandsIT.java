package dev.koru.tools;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import dev.koru.api.json.Json;
import dev.koru.cli.common.ExitCodes;
import dev.koru.server.local.LocalNode;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs the {@code webhook} commands against server processes. */
class WebhookCommandsIT {
    @RegisterExtension
    static final ClusterExtension cluster = new ClusterExtension();

    @Test
    void deliversPendingWebhookEventsAfterTheLeaderIsKilled() throws Exception {
        AtomicBoolean accepting = new AtomicBoolean();
        BlockingQueue<String> kinds = new LinkedBlockingQueue<>();
        Set<String> eventIds = ConcurrentHashMap.newKeySet();
        HttpServer receiver = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        receiver.createContext("/", exchange -> {
            JsonNode event = Json.MAPPER.readTree(exchange.getRequestBody());
            boolean accepted = accepting.get();
            if (accepted && eventIds.add(event.get("id").asText())) {
                kinds.add(event.at("/decision/kind").asText());
            }
            exchange.sendResponseHeaders(accepted ? 204 : 503, -1);
            exchange.close();
        });
        receiver.start();
        try {
            cluster.createRelease("oslo");
            cluster.runCommand(
                    "webhook create chat --secret-file ./chat.secret --url http://localhost:"
                            + receiver.getAddress().getPort(),
                    0);
            cluster.runCommand("rollout start ./oslo.yaml", 0);
            String leaderName = cluster.runCommand("cluster status --json", 0)
                    .parseJson()
                    .get("leader")
                    .asText();
            LocalNode leader = cluster.getServers().listNodes().stream()
                    .filter(node -> node.spec().name().equals(leaderName))
                    .findFirst()
                    .orElseThrow();
            leader.kill();
            accepting.set(true);
            cluster.runCommand("rollout rollback oslo", 0);
            assertThat(Arrays.asList(kinds.poll(60, TimeUnit.SECONDS), kinds.poll(60, TimeUnit.SECONDS)))
                    .containsExactlyInAnyOrder("start", "rollback");
            cluster.runCommand("webhook delete chat", 0);
        } finally {
            receiver.stop(0);
            cluster.getServers().start();
        }
    }

    @Test
    void sendsATestAndTheSelectedEventsToSlack() throws Exception {
        BlockingQueue<String> texts = new LinkedBlockingQueue<>();
        HttpServer receiver = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        receiver.createContext("/slack", exchange -> {
            texts.add(
                    Json.MAPPER.readTree(exchange.getRequestBody()).get("text").asText());
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        });
        receiver.start();
        try {
            cluster.createRelease("rome");
            cluster.runCommand(
                    "webhook create slack --format slack --events urgent --secret-file ./slack.secret --url http://localhost:"
                            + receiver.getAddress().getPort() + "/slack",
                    0);
            cluster.runCommand("webhook test slack", 0);
            cluster.runCommand("rollout start ./rome.yaml", 0);
            cluster.runCommand("rollout rollback rome --reason collision", 0);

            assertThat(texts.poll()).startsWith("Test event from Koru, requested by admin.");
            String summary = "Rollout rome (model rome), stage 1: rollback by admin for rome/rev-a/";
            assertThat(texts.poll(60, TimeUnit.SECONDS)).contains(summary, "collision", "/#rome");
            Path logFile = cluster.getServers().listNodes().get(0).getLogFile();
            assertThat(Polling.pollUntil(
                            () -> Files.readString(logFile),
                            log -> log.contains(summary),
                            Duration.ofMillis(100),
                            Duration.ofMinutes(1)))
                    .contains(summary);
        } finally {
            receiver.stop(0);
        }
        assertThat(cluster.runCommand("webhook test slack", ExitCodes.CONFLICT).errors())
                .contains("did not accept the test event");
    }
}
