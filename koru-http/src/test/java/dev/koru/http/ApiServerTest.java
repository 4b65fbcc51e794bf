package dev.koru.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.koru.api.ErrorCode;
import dev.koru.api.ErrorResponse;
import dev.koru.api.cluster.Settings;
import dev.koru.api.cluster.SiteCacheAddress;
import dev.koru.api.endpoint.ClusterEndpoints;
import dev.koru.api.json.Json;
import dev.koru.api.robot.RobotCounts;
import io.swagger.v3.parser.OpenAPIV3Parser;
import io.swagger.v3.parser.core.models.SwaggerParseResult;
import java.net.URI;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ApiServerTest {
    private final StubNode node = new StubNode();

    @AfterEach
    void stopNode() {
        node.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            POST | /v1/rollouts               | {"name": "a"}                              | model: a value is required
            POST | /v1/rollouts               | null                                       | must be a JSON object
            POST | /v1/rollouts               | {"name"                                    | end-of-input
            POST | /v1/rollouts/a/advance     | {}                                         | expected_revision: a value is required
            POST | /v1/rollouts/a/advance     | {"expected_revision": 1, "override": true} | override requires a reason
            POST | /v1/rollouts/a/rollback?c=1 | {}                                        | not in the query string
            POST | /v1/rollouts               | {"name": "a", "model": "m", "stages": [{"percent": 100, "require_approval": ""}]} | stages[0].require_approval: expected true or false
            POST | /v1/rollouts               | {"name": "a", "model": "m", "watch_seconds": " "} | watch_seconds: expected an integer
            POST | /v1/settings               | {"site_caches": [{"robot_id": "c", "address": "[:1]:7400"}]} | the host of a site cache must be
            POST | /v1/nodes                  | {"name": "n", "host": ":::", "base_port": 7400, "roles": ["gateway"]} | host must be
            POST | /v1/nodes/a/replace        | {"name": "n", "host": "1::2::3", "base_port": 7400, "roles": ["gateway"]} | host must be
            POST | /v1/enrollment/gateways    | {"gateways": ["[::1]:7400", "[:::]:7400"]} | but is ':::'
            GET  | /v1/rollouts/a%20b         | ''                                         | name must be
            GET  | /v1/decisions?limit=x      | ''                                         | limit: expected an integer
            GET  | /v1/decisions?limti=1      | ''                                         | limti: unknown field
            GET  | /v1/reports?from=yesterday | ''                                         | from: expected an ISO 8601 time
            """)
    void namesTheCauseOfAnInvalidRequest(String method, String target, String body, String expectedMessage)
            throws Exception {
        HttpResponse<String> response = node.send(method, target, "admin", body);
        assertThat(response.statusCode()).isEqualTo(400);
        assertThat(Json.MAPPER.readValue(response.body(), ErrorResponse.class).message())
                .contains(expectedMessage);
        assertThat(node.getMutations()).isEmpty();
    }

    @Test
    void listsAndRemovesASavedSiteCacheWithAMalformedHost() {
        node.setAnswer(
                "ClusterApi.changeSettings",
                arguments -> new Settings(
                        null, null, null, null, List.of(SiteCacheAddress.of("other", ":1", 7400, "")), null, null));
        Settings removal = new Settings(null, null, null, null, List.of(new SiteCacheAddress("cache", "")), null, null);

        assertThat(StubNode.connect("admin", node.getUrl())
                        .call(ClusterEndpoints.CHANGE_SETTINGS, removal)
                        .siteCaches())
                .containsExactly(new SiteCacheAddress("other", "[:1]:7400"));
    }

    @Test
    void answersAnUnknownPathWithJson() throws Exception {
        assertThat(Json.MAPPER
                        .readValue(node.send("GET", "/v1/unknown", "admin", "").body(), ErrorResponse.class)
                        .error())
                .isEqualTo(ErrorCode.NOT_FOUND);
    }

    @Test
    void hidesTheDetailsOfAnInternalError() throws Exception {
        node.setFailure("FleetApi.getSummary", new IllegalStateException("private detail"));
        HttpResponse<String> response = node.send("GET", "/v1/fleet", "admin", "");
        assertThat(response.statusCode()).isEqualTo(500);
        assertThat(response.body()).contains("\"refused\":false").doesNotContain("private detail");
    }

    @Test
    void downloadsABackupUnchanged() {
        byte[] backup = {0, -1, 10, 13};
        node.setAnswer("ClusterApi.createBackup", arguments -> backup);
        assertThat(StubNode.connect("admin", node.getUrl()).call(ClusterEndpoints.CREATE_BACKUP))
                .isEqualTo(backup);
    }

    @Test
    void servesAValidOpenApiDocument() throws Exception {
        SwaggerParseResult result = new OpenAPIV3Parser()
                .readContents(node.send("GET", "/openapi.json", null, "").body());
        assertThat(result.getMessages()).isEmpty();
        assertThat(result.getOpenAPI().getComponents().getSchemas())
                .containsKeys("RolloutSpec", "DecisionList", "Evidence");
    }

    @Test
    void describesEveryFieldAndParameter() throws Exception {
        JsonNode document =
                Json.MAPPER.readTree(node.send("GET", "/openapi.json", null, "").body());
        Map<String, String> descriptions = new TreeMap<>();
        for (Map.Entry<String, JsonNode> schema :
                document.at("/components/schemas").properties()) {
            schema.getValue()
                    .get("properties")
                    .properties()
                    .forEach(field -> descriptions.put(
                            schema.getKey() + "." + field.getKey(),
                            field.getValue().path("description").asText()));
        }
        for (JsonNode operation : document.get("paths").findParents("operationId")) {
            operation
                    .get("parameters")
                    .forEach(parameter -> descriptions.put(
                            operation.get("operationId").asText() + "."
                                    + parameter.get("name").asText(),
                            parameter.path("description").asText()));
        }

        assertThat(descriptions.keySet())
                .filteredOn(name -> descriptions.get(name).isEmpty())
                .isEmpty();
        assertThat(descriptions)
                .containsEntry("Decision.cohorts", "Names of the first 20 of `cohort_ids`")
                .containsEntry("get_reports.cursor", "`next_cursor` of the previous page");
    }

    @Test
    void metricsNameSitesOnlyForAViewer() throws Exception {
        node.setAnswer(
                "RobotApi.countRobots",
                arguments -> List.of(new RobotCounts("bonn", null, null, null, 3, 2, 1, 0, 0, List.of())));

        assertThat(node.send("GET", "/metrics", "viewer", "").body())
                .contains("koru_site_connected_robots{site=\"bonn\"} 2.0");
        for (String token : Arrays.asList(null, "enroller", StubNode.REVOKED_TOKEN)) {
            assertThat(node.send("GET", "/metrics", token, "").body())
                    .contains("koru_site_connected_robots{site=\"#1\"} 2.0")
                    .doesNotContain("bonn");
        }
    }

    @ParameterizedTest
    @CsvSource({"false, 503", "true, 200"})
    void probesAnswerHeadLikeGet(boolean ready, int expectedStatus) throws Exception {
        try (ApiServer server = StubNode.startServer(null, () -> ready)) {
            for (String path : List.of("/readyz", "/startupz")) {
                assertThat(StubNode.sendRequest(
                                        "HEAD", URI.create("https://127.0.0.1:" + server.getPort() + path), null, "")
                                .statusCode())
                        .isEqualTo(expectedStatus);
            }
        }
    }

    @Test
    void nodeWithoutControllerServesOnlyHealthReadinessAndMetrics() throws Exception {
        try (ApiServer server = StubNode.startServer(null, () -> false)) {
            List<Integer> statuses = new ArrayList<>();
            for (String path : List.of("/healthz", "/readyz", "/metrics", "/v1/cluster", "/")) {
                statuses.add(StubNode.sendRequest(
                                "GET", URI.create("https://127.0.0.1:" + server.getPort() + path), "admin", "")
                        .statusCode());
            }
            assertThat(statuses).containsExactly(200, 503, 200, 404, 404);
        }
    }
}
