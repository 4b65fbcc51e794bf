package dev.koru.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.koru.api.access.Role;
import dev.koru.api.json.Json;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Calls every endpoint with every role, against a permission table that is independent of {@code Endpoints}. */
class AuthorizationTest {
    private static final String PERMISSIONS = """
            GET  /v1/fleet                       viewer operator admin
            POST /v1/fleet                       operator admin
            GET  /v1/cohorts                     viewer operator admin
            GET  /v1/robots                      viewer operator admin
            GET  /v1/models                      viewer operator admin
            POST /v1/models                      operator admin
            POST /v1/models/{name}/recall        operator admin
            POST /v1/models/{name}/baseline      operator admin
            POST /v1/plans                       viewer operator admin
            GET  /v1/rollouts                    viewer operator admin
            POST /v1/rollouts                    operator admin
            GET  /v1/rollouts/{name}             viewer operator admin
            GET  /v1/rollouts/{name}/plan        viewer operator admin
            GET  /v1/rollouts/{name}/progress    viewer operator admin
            GET  /v1/rollouts/{name}/explanation viewer operator admin
            POST /v1/rollouts/{name}/pause       operator admin
            POST /v1/rollouts/{name}/resume      operator admin
            POST /v1/rollouts/{name}/advance     operator admin
            POST /v1/rollouts/{name}/approve     operator admin
            POST /v1/rollouts/{name}/rollback    operator admin
            POST /v1/rollouts/{name}/retry       operator admin
            GET  /v1/decisions                   viewer operator admin
            GET  /v1/reports                     viewer operator admin
            GET  /v1/reports/totals              viewer operator admin
            POST /v1/history                     operator admin
            GET  /v1/cluster                     viewer operator admin
            POST /v1/nodes                       admin
            POST /v1/nodes/{name}/remove         admin
            POST /v1/nodes/{name}/replace        admin
            POST /v1/nodes/{name}/override-restart-rule admin
            GET  /v1/settings                    viewer operator admin
            POST /v1/settings                    admin
            GET  /v1/backup                      admin
            GET  /v1/identity                    viewer operator admin
            GET  /v1/tokens                      admin
            POST /v1/tokens                      admin
            POST /v1/tokens/{name}/revoke        admin
            POST /v1/robots/enroll               enroller admin
            POST /v1/robots/renew                anonymous
            POST /v1/robots/revoke               admin
            GET  /v1/audit                       admin
            GET  /v1/webhooks                    admin
            POST /v1/webhooks                    admin
            POST /v1/webhooks/{name}/delete      admin
            """;

    private static StubNode node;

    record Permission(String method, String path, List<String> roles) {}

    @BeforeAll
    static void startNode() {
        node = new StubNode();
    }

    @AfterAll
    static void stopNode() {
        node.close();
    }

    static Stream<Permission> listPermissions() {
        return PERMISSIONS
                .lines()
                .map(line -> List.of(line.split(" +")))
                .map(words -> new Permission(words.get(0), words.get(1), words.subList(2, words.size())));
    }

    @ParameterizedTest
    @MethodSource("listPermissions")
    void admitsExactlyThePermittedRoles(Permission permission) throws Exception {
        boolean anonymous = permission.roles().contains("anonymous");
        for (Role role : Role.values()) {
            String token = Json.formatEnum(role);
            assertThat(requestAccess(permission, token))
                    .as(token)
                    .isEqualTo(anonymous || permission.roles().contains(token) ? "admitted" : "403");
        }
        for (String token : Arrays.asList(null, "unknown", StubNode.REVOKED_TOKEN, StubNode.EXPIRED_TOKEN)) {
            assertThat(requestAccess(permission, token))
                    .as("token %s", token)
                    .isEqualTo(anonymous ? "admitted" : "401");
        }
    }

    @Test
    void permissionTableCoversEveryEndpoint() throws Exception {
        List<String> served = new ArrayList<>();
        for (Map.Entry<String, JsonNode> path : Json.MAPPER
                .readTree(node.send("GET", "/openapi.json", null, "").body())
                .get("paths")
                .properties()) {
            path.getValue()
                    .fieldNames()
                    .forEachRemaining(method -> served.add(method.toUpperCase(Locale.ROOT) + " " + path.getKey()));
        }
        assertThat(listPermissions().map(permission -> permission.method() + " " + permission.path()))
                .containsExactlyInAnyOrderElementsOf(served);
    }

    /** An admitted request succeeds, fails validation, or reaches an unscripted controller method. */
    private static String requestAccess(Permission permission, String token) throws Exception {
        int status = node.send(permission.method(), permission.path().replace("{name}", "example"), token, "")
                .statusCode();
        return Set.of(200, 400, 404).contains(status) ? "admitted" : Integer.toString(status);
    }
}
