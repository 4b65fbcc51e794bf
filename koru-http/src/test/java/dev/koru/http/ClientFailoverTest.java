package dev.koru.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.MutationContext;
import dev.koru.api.access.RobotRevocation;
import dev.koru.api.client.KoruClient;
import dev.koru.api.client.LearnedEndpoints;
import dev.koru.api.endpoint.AccessEndpoints;
import dev.koru.api.endpoint.ModelEndpoints;
import dev.koru.api.fleet.Robot;
import dev.koru.api.json.Json;
import dev.koru.api.model.ModelInfo;
import dev.koru.api.model.RecallRequest;
import dev.koru.security.ClusterAuthority;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClientFailoverTest {
    private static final String METHOD = "EnrollmentApi.revokeRobot";
    private static final String RECALL_METHOD = "ModelApi.recallModel";
    private static final Robot ROBOT = new Robot(1, "r1", 0, true);

    private final StubNode first = new StubNode();
    private final StubNode second = new StubNode();
    private final KoruClient client = StubNode.connect("admin", first.getUrl(), second.getUrl());

    @BeforeEach
    void scriptLeader() {
        second.setAnswer(METHOD, arguments -> ROBOT);
    }

    @AfterEach
    void stopNodes() {
        first.close();
        second.close();
    }

    @Test
    void skipsAnUnreachableController() {
        first.close();
        assertThat(revokeRobot(client)).isEqualTo(ROBOT);
    }

    @Test
    void remembersAListedLeader() {
        first.setFailure(METHOD, ApiException.notLeader(second.getUrl()));
        revokeRobot(client.withIdempotencyKey("key-1"));

        revokeRobot(client.withIdempotencyKey("key-2"));

        assertThat(first.getMutations())
                .extracting(MutationContext::idempotencyKey)
                .doesNotContain("key-2");
        assertThat(second.getMutations())
                .extracting(MutationContext::idempotencyKey)
                .containsExactly("key-1", "key-2");
    }

    @Test
    void reachesAnUnlistedLeaderThroughTheListedEndpoint() {
        first.setFailure(METHOD, ApiException.notLeader(second.getUrl()));
        KoruClient singleEndpointClient = StubNode.connect("admin", first.getUrl());

        revokeRobot(singleEndpointClient);
        revokeRobot(singleEndpointClient);

        assertThat(second.getMutations()).hasSize(2).doesNotHaveDuplicates();
        assertThat(first.getMutations()).hasSize(3).containsAll(second.getMutations());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reachesAListedLeaderWithoutARouteThroughAFollower(boolean listsLeaderFirst) throws Exception {
        try (FreezableRelay leader = new FreezableRelay(second.getUrl())) {
            first.setFailure(METHOD, ApiException.notLeader(leader.getUrl()));
            // The client connects before the follower does.
            leader.rejectNextConnection();
            KoruClient cutOffClient = listsLeaderFirst
                    ? StubNode.connect("admin", leader.getUrl(), first.getUrl())
                    : StubNode.connect("admin", first.getUrl(), leader.getUrl());

            assertThat(revokeRobot(cutOffClient)).isEqualTo(ROBOT);
        }
        assertThat(first.getMutations()).hasSizeGreaterThan(1);
        assertThat(second.getMutations()).hasSize(1);
    }

    @Test
    void revertingResponseDoesNotKeepARevertFromTheOtherControllers() {
        first.setFailure(RECALL_METHOD, new ApiException(ErrorCode.REVERTING, "reverting, not yet saved"));
        ModelInfo recalled = new ModelInfo("m", "", 1, Instant.EPOCH, "admin", false, true);
        second.setAnswer(RECALL_METHOD, arguments -> recalled);

        assertThat(recallModel(client)).isEqualTo(recalled);
        assertThat(second.getMutations()).hasSize(1).isEqualTo(first.getMutations());
    }

    @ParameterizedTest
    @CsvSource({"NO_MAJORITY, REVERTING", "OUTCOME_UNKNOWN, REVERTING", "FORBIDDEN, OUTCOME_UNKNOWN"})
    void revertingResponseEndsTheCallAfterOneRound(ErrorCode secondCode, ErrorCode expectedCode) {
        first.setFailure(RECALL_METHOD, new ApiException(ErrorCode.REVERTING, "reverting, not yet saved"));
        second.setFailure(RECALL_METHOD, new ApiException(secondCode, "failed"));

        assertThat(catchThrowableOfType(
                                ApiException.class, () -> recallModel(client.withRetryTimeout(Duration.ofMinutes(1))))
                        .code())
                .isEqualTo(expectedCode);
        assertThat(first.getMutations()).hasSize(1);
    }

    @Test
    void provisionalRefusalDoesNotKeepARevertFromTheOtherControllers() {
        first.setFailure(RECALL_METHOD, ApiException.conflict("no fallback").toProvisional());
        ModelInfo recalled = new ModelInfo("m", "", 1, Instant.EPOCH, "admin", false, true);
        second.setAnswer(RECALL_METHOD, arguments -> recalled);

        assertThat(recallModel(client)).isEqualTo(recalled);
        assertThat(second.getMutations()).hasSize(1).isEqualTo(first.getMutations());
    }

    @ParameterizedTest
    @CsvSource({
        "NO_MAJORITY, CONFLICT",
        "FORBIDDEN, FORBIDDEN",
        "REVERTING, REVERTING",
        "OUTCOME_UNKNOWN, OUTCOME_UNKNOWN"
    })
    void provisionalRefusalEndsTheCallAfterOneRound(ErrorCode secondCode, ErrorCode expectedCode) {
        first.setFailure(RECALL_METHOD, ApiException.conflict("no fallback").toProvisional());
        second.setFailure(RECALL_METHOD, new ApiException(secondCode, "failed"));

        assertThat(catchThrowableOfType(
                                ApiException.class, () -> recallModel(client.withRetryTimeout(Duration.ofMinutes(1))))
                        .code())
                .isEqualTo(expectedCode);
        assertThat(second.getMutations()).hasSize(1);
    }

    @Test
    void laterClientReachesALearnedLeaderAfterTheListedEndpointIsGone(@TempDir Path directory) {
        LearnedEndpoints learned = new LearnedEndpoints(directory.resolve("learned"));
        URI listed = first.getUrl();
        first.setFailure(METHOD, ApiException.notLeader(second.getUrl()));
        revokeRobot(StubNode.connect("admin", listed).withLearnedEndpoints(learned));

        first.close();

        assertThat(revokeRobot(StubNode.connect("admin", listed).withLearnedEndpoints(learned)))
                .isEqualTo(ROBOT);
    }

    @Test
    void triesTheNextControllerWhileTheFirstHasNotAnswered() {
        // The open connection lets the first node receive the request before the second is tried.
        client.call(AccessEndpoints.GET_IDENTITY);
        CompletableFuture<Robot> blockedResponse = new CompletableFuture<>();
        first.setAnswer(METHOD, arguments -> blockedResponse.join());
        second.setAnswer(METHOD, arguments -> {
            blockedResponse.completeOnTimeout(ROBOT, 100, TimeUnit.MILLISECONDS);
            throw ApiException.conflict("refused");
        });

        // The first response arrives only after the second request, and prevails over that request's refusal.
        assertThat(revokeRobot(client.withExtraDelay(Duration.ZERO))).isEqualTo(ROBOT);
    }

    @Test
    void identityNeedsTheConfirmationOfAMajority() throws Exception {
        first.setFailure("AccessApi.confirmToken", ApiException.notLeader(second.getUrl()));
        second.setFailure("AccessApi.confirmToken", ApiException.unauthenticated());

        assertThat(first.send("GET", "/v1/identity", "viewer", "").statusCode()).isEqualTo(401);
    }

    @Test
    void retriesAnUnknownOutcomeWithTheSameIdempotencyKey() {
        first.setFailure(METHOD, new ApiException(ErrorCode.OUTCOME_UNKNOWN, "leadership lost"));
        assertThat(revokeRobot(client)).isEqualTo(ROBOT);
        assertThat(second.getMutations()).hasSize(1).isEqualTo(first.getMutations());
    }

    @ParameterizedTest
    @EnumSource(names = {"NO_MAJORITY", "CONFLICT"})
    void neverReportsARefusalAfterAnUnknownOutcome(ErrorCode refusal) {
        first.setFailure(METHOD, new ApiException(ErrorCode.OUTCOME_UNKNOWN, "leadership lost"));
        second.setFailure(METHOD, new ApiException(refusal, "refused"));
        assertThat(catchFailure(client.withIdempotencyKey("key-7")))
                .hasMessageContaining("key-7")
                .returns(ErrorCode.OUTCOME_UNKNOWN, ApiException::code);
    }

    @Test
    void reportsARefusalIfNoAttemptCouldHaveTakenEffect() {
        first.close();
        second.setFailure(METHOD, ApiException.notLeader(null));
        assertThat(catchFailure(client).code()).isEqualTo(ErrorCode.NO_MAJORITY);
    }

    @Test
    void reportsTheLeadersOwnCauseInsteadOfALostMajority() {
        first.setFailure(METHOD, ApiException.notLeader(second.getUrl()));
        second.setFailure(METHOD, new ApiException(ErrorCode.UNAVAILABLE, "ingest partition 1 is down"));
        assertThat(catchFailure(client.withRetryTimeout(Duration.ZERO)))
                .hasMessage("ingest partition 1 is down")
                .returns(ErrorCode.UNAVAILABLE, ApiException::code);
    }

    @Test
    void doesNotRetryAConflict() {
        first.setFailure(METHOD, ApiException.conflict("outdated revision"));
        assertThat(catchFailure(client)).hasMessage("outdated revision");
        assertThat(second.getMutations()).isEmpty();
    }

    @Test
    void reportsARevokedToken() {
        assertThat(catchFailure(StubNode.connect(StubNode.REVOKED_TOKEN, second.getUrl()))
                        .code())
                .isEqualTo(ErrorCode.UNAUTHENTICATED);
    }

    @Test
    void sendsNothingToAServerOfAnotherCluster() {
        KoruClient foreignClient = KoruClient.connect(
                List.of(second.getUrl()),
                ClusterAuthority.create().getTrustRoots().node(),
                "admin");
        assertThat(catchFailure(foreignClient.withRetryTimeout(Duration.ZERO)).code())
                .isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(second.getMutations()).isEmpty();
    }

    @Test
    void followerForwardsTheRequestsOfOtherClients() throws Exception {
        first.setFailure(METHOD, ApiException.notLeader(second.getUrl()));
        HttpResponse<String> response = first.send("POST", "/v1/robots/revoke", "admin", "{\"robot_id\": \"r1\"}");
        assertThat(Json.MAPPER.readValue(response.body(), Robot.class)).isEqualTo(ROBOT);
        assertThat(second.getMutations()).hasSize(1).isEqualTo(first.getMutations());
    }

    private static ModelInfo recallModel(KoruClient client) {
        return client.call(
                ModelEndpoints.RECALL_MODEL.forName("m"), Json.MAPPER.convertValue(Map.of(), RecallRequest.class));
    }

    private static Robot revokeRobot(KoruClient client) {
        return client.call(AccessEndpoints.REVOKE_ROBOT, new RobotRevocation("r1", null));
    }

    private static ApiException catchFailure(KoruClient client) {
        return catchThrowableOfType(ApiException.class, () -> revokeRobot(client));
    }
}
