package dev.koru.http;

import dev.koru.api.ApiException;
import dev.koru.api.ControllerApi;
import dev.koru.api.MutationContext;
import dev.koru.api.Stamp;
import dev.koru.api.access.Role;
import dev.koru.api.access.TokenInfo;
import dev.koru.api.access.TokenSecrets;
import dev.koru.api.client.EnvironmentProxySelector;
import dev.koru.api.client.KoruClient;
import dev.koru.api.client.ServerTrust;
import dev.koru.api.cluster.ClusterStatus;
import dev.koru.api.json.Json;
import dev.koru.runtime.ProxySettings;
import dev.koru.security.ApiCertificates;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.Identity;
import dev.koru.security.ServerCertificate;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import javax.net.ssl.SSLContext;

/** A real {@link ApiServer} in front of a scripted controller. The secret of each role's token is the role's name. */
public final class StubNode implements AutoCloseable {
    static final ClusterAuthority AUTHORITY = ClusterAuthority.create();
    static final String REVOKED_TOKEN = "revoked";
    static final String EXPIRED_TOKEN = "expired";
    static final SSLContext TLS =
            ServerTrust.of(AUTHORITY.getTrustRoots().node()).createTlsContext();
    private static final String HOST = "127.0.0.1";

    /** As in a server, this is initialized before the JVM's first HTTP client, which reads the property that it sets. */
    private static final EnvironmentProxySelector NO_PROXY = new EnvironmentProxySelector(new ProxySettings(Map.of()));

    private static final HttpClient HTTP =
            HttpClient.newBuilder().sslContext(TLS).proxy(NO_PROXY).build();

    private final Map<String, Function<Object[], Object>> answers = new ConcurrentHashMap<>();
    private final List<MutationContext> mutations = new CopyOnWriteArrayList<>();
    private final ApiServer server;

    public StubNode() {
        Map<String, TokenInfo> tokens = new HashMap<>();
        for (Role role : Role.values()) {
            String name = Json.formatEnum(role);
            tokens.put(
                    TokenSecrets.computeDigest(name),
                    new TokenInfo(
                            name,
                            role,
                            Instant.EPOCH,
                            "test",
                            Instant.now().plus(Duration.ofDays(1)),
                            false,
                            null,
                            List.of()));
        }
        tokens.put(
                TokenSecrets.computeDigest(REVOKED_TOKEN),
                new TokenInfo("old", Role.ADMIN, Instant.EPOCH, "test", null, true, null, List.of()));
        tokens.put(
                TokenSecrets.computeDigest(EXPIRED_TOKEN),
                new TokenInfo(
                        "expired",
                        Role.ADMIN,
                        Instant.EPOCH,
                        "test",
                        Instant.EPOCH.plusSeconds(1),
                        false,
                        null,
                        List.of()));
        setAnswer("AccessApi.findToken", arguments -> Optional.ofNullable(tokens.get((String) arguments[0])));
        setAnswer("AccessApi.confirmToken", arguments -> tokens.get(TokenSecrets.computeDigest((String) arguments[0])));
        setAnswer("MetricApi.listCustomDefinitions", arguments -> List.of());
        setAnswer(
                "ClusterApi.getStatus",
                arguments -> new ClusterStatus(
                        "test",
                        "node1",
                        "node1",
                        true,
                        new Stamp(1, 1, 1),
                        2,
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of()));
        server = startServer((ControllerApi) createProxy(ControllerApi.class), () -> true);
    }

    static ApiServer startServer(ControllerApi controller, BooleanSupplier readiness) {
        Identity identity = AUTHORITY.issueNodeCredentials("node1", HOST).identity();
        ApiCertificates certificates = new ApiCertificates(
                new ServerCertificate(identity.privateKey(), List.of(identity.certificate())), null);
        return ApiServer.start(
                controller,
                HOST,
                0,
                () -> certificates,
                AUTHORITY::getTrustRoots,
                new PrometheusMeterRegistry(PrometheusConfig.DEFAULT),
                readiness,
                readiness);
    }

    /** Scripts a method such as {@code RolloutApi.getStatus}. A method without an answer fails as not found. */
    public void setAnswer(String method, Function<Object[], Object> answer) {
        answers.put(method, answer);
    }

    public void setFailure(String method, RuntimeException failure) {
        setAnswer(method, arguments -> {
            throw failure;
        });
    }

    List<MutationContext> getMutations() {
        return mutations;
    }

    URI getUrl() {
        return URI.create("https://" + HOST + ":" + server.getPort());
    }

    /** The client tries the next endpoint only after a failure, however slow the machine is. */
    static KoruClient connect(String token, URI... endpoints) {
        return KoruClient.connect(List.of(endpoints), AUTHORITY.getTrustRoots().node(), token)
                .withRetryTimeout(Duration.ZERO)
                .withExtraDelay(Duration.ofMinutes(1));
    }

    public HttpResponse<String> send(String method, String target, String token, String body)
            throws IOException, InterruptedException {
        return sendRequest(method, getUrl().resolve(target), token, body);
    }

    static HttpResponse<String> sendRequest(String method, URI url, String token, String body)
            throws IOException, InterruptedException {
        HttpRequest.Builder request =
                HttpRequest.newBuilder(url).method(method, HttpRequest.BodyPublishers.ofString(body));
        if (token != null) {
            request.header("Authorization", "Bearer " + token);
        }
        return HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    private Object createProxy(Class<?> type) {
        return Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (proxy, method, arguments) -> type == ControllerApi.class
                        ? createProxy(method.getReturnType())
                        : answerCall(method, arguments));
    }

    private CompletableFuture<?> answerCall(Method method, Object[] arguments) {
        if (arguments != null && arguments[0] instanceof MutationContext context) {
            mutations.add(context);
        }
        Function<Object[], Object> answer =
                answers.get(method.getDeclaringClass().getSimpleName() + "." + method.getName());
        return answer == null
                ? CompletableFuture.failedFuture(ApiException.notFound("no answer is scripted"))
                : CompletableFuture.completedFuture(arguments).thenApply(answer);
    }

    @Override
    public void close() {
        server.close();
    }
}
