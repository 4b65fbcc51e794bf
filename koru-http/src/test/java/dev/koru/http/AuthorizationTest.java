package dev.koru.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.koru.api.access.Role;
import dev.koru.api.json.Json;
import java.nio.file.Files;
import java.nio.file.Path;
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

/** Calls every endpoint with every role, against the independent tables in the resource directory {@code permissions}. */
class AuthorizationTest {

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

    static Stream<Permission> listPermissions() throws Exception {
        List<String> lines = new ArrayList<>();
        try (Stream<Path> files = Files.list(
                Path.of(AuthorizationTest.class.getResource("/permissions").toURI()))) {
            for (Path file : files.sorted().toList()) {
                lines.addAll(Files.readAllLines(file));
            }
        }
        return lines.stream()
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
