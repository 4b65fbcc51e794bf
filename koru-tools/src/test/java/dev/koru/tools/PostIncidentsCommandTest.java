package dev.koru.tools;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.ErrorResponse;
import dev.koru.api.access.Role;
import dev.koru.api.access.TokenInfo;
import dev.koru.api.endpoint.AccessEndpoints;
import dev.koru.api.endpoint.Endpoint;
import dev.koru.api.endpoint.ReportEndpoints;
import dev.koru.api.json.Json;
import dev.koru.api.report.IncidentSummary;
import dev.koru.cli.common.ExitCodes;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.Pem;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Posts a file of two batches to a scripted server, which answers {@code unavailable} once it has no response left. */
class PostIncidentsCommandTest {
    private static final String HOST = "127.0.0.1";
    private static final ErrorResponse OUTAGE =
            ErrorResponse.of(new ApiException(ErrorCode.UNAVAILABLE, "there is no leader"));

    private final Queue<Object> previewResponses = new ConcurrentLinkedQueue<>();
    private final Queue<Object> postResponses = new ConcurrentLinkedQueue<>();

    @TempDir
    Path directory;

    private HttpsServer server;

    @BeforeEach
    void startServer() throws Exception {
        ClusterAuthority authority = ClusterAuthority.create();
        Files.writeString(
                directory.resolve("ca.crt"),
                Pem.formatCertificate(authority.getTrustRoots().node()));
        Files.writeString(directory.resolve("token"), "secret");
        Files.writeString(
                directory.resolve("incidents.csv"),
                IntStream.rangeClosed(0, 1000)
                        .mapToObj(index -> "riga-pick,takeover,%s,key-%d\n".formatted(Instant.EPOCH, index))
                        .collect(Collectors.joining("", "robot_id,metric,time,idempotency_key\n", "")));
        server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setHttpsConfigurator(new HttpsConfigurator(
                RawRobotConnection.createTlsContext(authority.issueNodeCredentials("node1", HOST))));
        server.createContext(
                AccessEndpoints.GET_IDENTITY.path(),
                exchange -> sendResponse(
                        exchange,
                        new TokenInfo("test", Role.OPERATOR, Instant.EPOCH, "test", null, false, null, List.of())));
        bindResponses(ReportEndpoints.PREVIEW_INCIDENTS, previewResponses);
        bindResponses(ReportEndpoints.POST_INCIDENTS, postResponses);
        server.start();
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @Test
    void outageAfterACountedBatchIsAnUnknownOutcome() throws IOException {
        previewResponses.add(new IncidentSummary(1, 0));
        postResponses.add(new IncidentSummary(1000, 0));

        JsonNode error = postIncidents(ExitCodes.OUTCOME_UNKNOWN);

        assertThat(error.get("refused").asBoolean()).isFalse();
        assertThat(error.get("message").asText()).contains("first 1000 of 1001 rows", OUTAGE.message());
    }

    @Test
    void outageAfterABatchOfDuplicatesIsARefusal() throws IOException {
        previewResponses.add(new IncidentSummary(1, 0));
        postResponses.add(new IncidentSummary(0, 1000));

        assertThat(postIncidents(ExitCodes.UNAVAILABLE).get("refused").asBoolean())
                .isTrue();
        assertThat(postResponses).isEmpty();
    }

    @Test
    void outageDuringThePreviewPostsNothing() throws IOException {
        postResponses.add(new IncidentSummary(1000, 0));

        postIncidents(ExitCodes.UNAVAILABLE);

        assertThat(postResponses).hasSize(1);
    }

    private JsonNode postIncidents(int expectedExitCode) throws IOException {
        return CommandResult.run(
                        "report",
                        "post-incidents",
                        directory.resolve("incidents.csv").toString(),
                        "--endpoint=https://" + HOST + ":" + server.getAddress().getPort(),
                        "--ca-certificate=" + directory.resolve("ca.crt"),
                        "--token-file=" + directory.resolve("token"),
                        "--retry-seconds=0",
                        "--json")
                .expectExitCode(expectedExitCode)
                .parseJson();
    }

    private void bindResponses(Endpoint<?, ?> endpoint, Queue<Object> responses) {
        server.createContext(
                endpoint.path(),
                exchange -> sendResponse(exchange, Objects.requireNonNullElse(responses.poll(), OUTAGE)));
    }

    private static void sendResponse(HttpExchange exchange, Object response) throws IOException {
        try (exchange) {
            exchange.getRequestBody().readAllBytes();
            byte[] body = Json.MAPPER.writeValueAsBytes(response);
            exchange.getResponseHeaders().set("Content-Type", "application/json");
            exchange.sendResponseHeaders(
                    response instanceof ErrorResponse error ? error.error().httpStatus() : 200, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
