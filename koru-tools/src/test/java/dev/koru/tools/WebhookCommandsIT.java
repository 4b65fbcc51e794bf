package dev.koru.tools;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import dev.koru.api.json.Json;
import dev.koru.server.local.LocalNode;
import java.net.InetAddress;
import java.net.InetSocketAddress;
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
            assertThat(kinds.poll(60, TimeUnit.SECONDS)).isEqualTo("start");
            assertThat(kinds.poll(60, TimeUnit.SECONDS)).isEqualTo("rollback");
            cluster.runCommand("webhook delete chat", 0);
        } finally {
            receiver.stop(0);
            cluster.getServers().start();
        }
    }
}
