package dev.koru.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.client.ApiRequest;
import dev.koru.api.client.HttpsTransport;
import dev.koru.api.client.RequestBody;
import dev.koru.api.client.ServerTrust;
import dev.koru.api.endpoint.ClusterEndpoints;
import dev.koru.api.endpoint.Endpoint;
import dev.koru.api.endpoint.ModelEndpoints;
import dev.koru.api.endpoint.ReportEndpoints;
import dev.koru.api.endpoint.RolloutEndpoints;
import dev.koru.api.json.Json;
import dev.koru.api.model.ModelRegistration;
import dev.koru.runtime.ProxySettings;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A request of any kind ends soon after its server freezes, directly and through a follower. */
class FrozenServerTest {
    /** It exceeds the socket buffers, so its sender blocks. */
    private static final RequestBody UPLOAD = RequestBody.ofBytes(new byte[48 << 20]);

    private final StubNode leader = new StubNode();
    private final StubNode follower = new StubNode();
    private final FreezableRelay relay = new FreezableRelay(leader.getUrl());
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Semaphore arrivals = new Semaphore(0);
    private final CompletableFuture<Optional<?>> tokenLookup = new CompletableFuture<>();

    FrozenServerTest() throws IOException {
        leader.setAnswer("AccessApi.findToken", arguments -> {
            arrivals.release();
            return tokenLookup.join();
        });
        follower.setFailure("AccessApi.findToken", ApiException.notLeader(relay.getUrl()));
    }

    @AfterEach
    void stopNodes() throws IOException {
        tokenLookup.complete(Optional.empty());
        relay.close();
        threads.shutdown();
        follower.close();
        leader.close();
    }

    @Test
    void everyKindOfRequestEndsIfTheLeaderFreezes() throws Exception {
        var direct = sendEveryKind(relay.getUrl());
        var forwarded = sendEveryKind(follower.getUrl());

        relay.freeze();
        CompletableFuture<ErrorCode> handshake = sendRequest(relay.getUrl(), Endpoint.Kind.MODEL_UPLOAD);

        for (Endpoint.Kind kind : Endpoint.Kind.values()) {
            ErrorCode expected = kind.isRead() ? ErrorCode.UNAVAILABLE : ErrorCode.OUTCOME_UNKNOWN;
            assertThat(direct.get(kind).get(90, TimeUnit.SECONDS))
                    .as("direct %s", kind)
                    .isEqualTo(expected);
            assertThat(forwarded.get(kind).get(90, TimeUnit.SECONDS))
                    .as("forwarded %s", kind)
                    .isEqualTo(expected);
        }
        assertThat(handshake.get(90, TimeUnit.SECONDS)).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void slowRequestToAResponsiveServerOutlastsTheSilenceTimeout() throws Exception {
        CompletableFuture<ErrorCode> result = sendRequest(follower.getUrl(), Endpoint.Kind.SLOW_READ);
        assertThat(arrivals.tryAcquire(60, TimeUnit.SECONDS)).isTrue();

        tokenLookup.completeOnTimeout(Optional.empty(), 13, TimeUnit.SECONDS);

        assertThat(result.get(90, TimeUnit.SECONDS)).isEqualTo(ErrorCode.UNAUTHENTICATED);
    }

    /** Other requests have a read timeout of seconds, and a repair has no leader that could be asked. */
    @Test
    void slowRequestEndsIfItsNodeFreezesBehindALoadBalancer() throws Exception {
        var results = sendEveryKind(relay.getUrl());
        try (StubNode newLeader = new StubNode()) {
            newLeader.setAnswer("ClusterApi.getSettings", arguments -> null);
            follower.setFailure("ClusterApi.getSettings", ApiException.notLeader(newLeader.getUrl()));

            relay.freeze();
            relay.selectServer(follower.getUrl());

            for (Endpoint.Kind kind : Endpoint.Kind.values()) {
                if (kind.isSlow() && kind != Endpoint.Kind.REPAIR) {
                    assertThat(results.get(kind).get(90, TimeUnit.SECONDS))
                            .as("%s", kind)
                            .isEqualTo(kind.isRead() ? ErrorCode.UNAVAILABLE : ErrorCode.OUTCOME_UNKNOWN);
                }
            }
        }
    }

    @Test
    void slowRequestContinuesIfALoadBalancerSendsItsProbesToAnotherNode() throws Exception {
        leader.setAnswer("ClusterApi.getSettings", arguments -> null);
        follower.setFailure("ClusterApi.getSettings", ApiException.notLeader(leader.getUrl()));
        CompletableFuture<ErrorCode> result = sendRequest(relay.getUrl(), Endpoint.Kind.SLOW_READ);
        assertThat(arrivals.tryAcquire(60, TimeUnit.SECONDS)).isTrue();

        relay.selectServer(follower.getUrl());
        tokenLookup.completeOnTimeout(Optional.empty(), 13, TimeUnit.SECONDS);

        assertThat(result.get(90, TimeUnit.SECONDS)).isEqualTo(ErrorCode.UNAUTHENTICATED);
    }

    /** Returns once the leader has received every request. */
    private Map<Endpoint.Kind, CompletableFuture<ErrorCode>> sendEveryKind(URI server) throws InterruptedException {
        Map<Endpoint.Kind, CompletableFuture<ErrorCode>> results = new EnumMap<>(Endpoint.Kind.class);
        for (Endpoint.Kind kind : Endpoint.Kind.values()) {
            results.put(kind, sendRequest(server, kind));
            assertThat(arrivals.tryAcquire(60, TimeUnit.SECONDS)).as("%s", kind).isTrue();
        }
        return results;
    }

    /** Each request has a transport of its own, or it could reuse the open connection of another's health probe. */
    private CompletableFuture<ErrorCode> sendRequest(URI server, Endpoint.Kind kind) {
        HttpsTransport transport = new HttpsTransport(
                ServerTrust.of(StubNode.AUTHORITY.getTrustRoots().node()), new ProxySettings(Map.of()));
        return CompletableFuture.runAsync(
                        () -> transport.send(server, createRequest(kind), Duration.ofMinutes(11)), threads)
                .handle((result, failure) ->
                        ApiException.classifyFailure(failure).code());
    }

    private static ApiRequest<?> createRequest(Endpoint.Kind kind) {
        ApiRequest<?> request = switch (kind) {
            case READ -> encodeDefaults(ClusterEndpoints.GET_SETTINGS);
            case SLOW_READ -> encodeDefaults(ClusterEndpoints.CREATE_BACKUP);
            case EXPORT -> encodeDefaults(ReportEndpoints.QUERY_REPORTS);
            case ACTION -> encodeDefaults(ClusterEndpoints.CHANGE_SETTINGS);
            case REVERT -> encodeDefaults(RolloutEndpoints.ROLL_BACK.forName("a"));
            case SLOW_ACTION -> encodeDefaults(ClusterEndpoints.REMOVE_NODE.forName("a"));
            case REPAIR -> encodeDefaults(ClusterEndpoints.REJOIN_NODE.forName("a"));
            case CSV_UPLOAD -> encodeDefaults(ReportEndpoints.IMPORT_HISTORY);
            case MODEL_UPLOAD ->
                ApiRequest.encode(
                        ModelEndpoints.REGISTER_MODEL,
                        new ModelRegistration("m", "a".repeat(64), UPLOAD.sizeBytes(), "a+b/c=", false),
                        UPLOAD,
                        "admin",
                        "key");
        };
        assertThat(request.endpoint().kind()).isEqualTo(kind);
        return new ApiRequest<>(request.endpoint(), request.target(), request.body(), "admin", "key", true);
    }

    private static <Q> ApiRequest<?> encodeDefaults(Endpoint<Q, ?> endpoint) {
        return ApiRequest.encode(
                endpoint,
                Json.MAPPER.convertValue(Map.of(), endpoint.requestType()),
                endpoint.kind().isUpload() ? UPLOAD : null,
                "admin",
                "key");
    }
}
