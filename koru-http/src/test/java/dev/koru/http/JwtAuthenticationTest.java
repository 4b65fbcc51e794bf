package dev.koru.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.MutationContext;
import dev.koru.api.access.Grant;
import dev.koru.api.access.IdentityProvider;
import dev.koru.api.access.IdentityProvider.RoleRule;
import dev.koru.api.access.Role;
import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.AccessEndpoints;
import dev.koru.security.Pem;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class JwtAuthenticationTest {
    private static final String ROLLBACK_PATH = "/v1/rollouts/picker/rollback";
    private static final List<RoleRule> RULES = List.of(
            new RoleRule(List.of("groups=grasping"), Role.OPERATOR, List.of("grasping")),
            new RoleRule(List.of("groups=safety"), Role.APPROVER, List.of("navigation")),
            new RoleRule(List.of("groups=staff"), Role.VIEWER, List.of()),
            new RoleRule(List.of("ci.example.repository=acme/main", "protected=true"), Role.OPERATOR, List.of()));

    private final StubNode node = new StubNode();
    private StubProvider provider;
    private ECKey key;

    @BeforeEach
    void startProvider() throws Exception {
        provider = new StubProvider();
        key = StubProvider.generateKey("first");
        provider.publishKeys(key);
        String authority =
                Pem.formatCertificate(StubNode.AUTHORITY.getTrustRoots().node());
        setProviders(List.of(new IdentityProvider(
                "corp", provider.getIssuer(), "koru", List.of(), List.of(), "email", authority, RULES)));
        assertThat(requestIdentity(signJwt(createClaims())).body()).contains("corp:alice@example.com");
    }

    @AfterEach
    void stopServers() {
        node.close();
        provider.close();
    }

    @Test
    void refusesForgedTokens() throws Exception {
        JWTClaimsSet claims = createClaims().build();
        ECKey forgedKey = StubProvider.generateKey("first");

        assertRefused(new PlainJWT(claims).serialize(), "has the algorithm 'none'");
        assertRefused(
                signJwt(
                        new JWSHeader.Builder(JWSAlgorithm.HS256).keyID("first"),
                        claims,
                        new MACSigner(key.toECPublicKey().getEncoded())),
                "has the algorithm 'HS256'");
        assertRefused(signJwt(createClaims(), forgedKey), "has an invalid signature");
        assertRefused(
                signJwt(
                        new JWSHeader.Builder(JWSAlgorithm.ES256).jwk(forgedKey.toPublicJWK()),
                        claims,
                        new ECDSASigner(forgedKey)),
                "has an invalid signature");
        assertRefused("eyJ.e30.", "is malformed");
        assertRefused("eyJ9..", "is malformed");
    }

    @Test
    void refusesInvalidClaims() throws Exception {
        assertRefused(signJwt(createClaims().claim("exp", 1000)), "expired at 1970-01-01T00:16:40Z");
        assertRefused(signJwt(createClaims().claim("exp", null).serializeNullClaims(true)), "has no expiry");
        assertRefused(signJwt(createClaims().claim("nbf", Instant.now().getEpochSecond() + 600)), "before use time");
        assertRefused(signJwt(createClaims().audience("wiki")), "has the audience [wiki], expected one of [koru]");
        assertRefused(signJwt(createClaims().claim("aud", null)), "has the audience []");
        assertRefused(signJwt(createClaims().issuer("other")), "has the issuer 'other'");
        assertRefused(signJwt(createClaims().claim("email_verified", false)), "no verified claim 'email'");
        assertRefused(signJwt(createClaims().claim("email", "alice\nadmin")), "no verified claim 'email'");
        assertRefused(signJwt(createClaims().claim("groups", List.of("grasping-guests"))), "matches no rule");
        setProviders(List.of());
        assertRefused(signJwt(createClaims()), "no identity provider of this cluster");
    }

    @Test
    void clientReportsTheCauseOfARefusal() throws Exception {
        KoruClient client = StubNode.connect(signJwt(createClaims().audience("wïki\r\n")), node.getUrl());

        assertThatThrownBy(() -> client.call(AccessEndpoints.GET_IDENTITY))
                .hasMessageContaining("has the audience [w?ki??]");
        assertThatThrownBy(() -> client.call(AccessEndpoints.REVOKE_TOKEN.forName("old")))
                .hasMessageContaining("has the audience [w?ki??]");
    }

    @Test
    void appliesEachRoleOnlyInItsOwnComponents() throws Exception {
        String jwt = signJwt(createClaims().claim("groups", List.of("staff", "grasping", "safety")));

        node.send("POST", ROLLBACK_PATH, jwt, "{}");
        node.send("POST", "/v1/rollouts/picker/approve", jwt, "{\"expected_revision\": 1}");

        assertThat(node.getMutations()).extracting(MutationContext::actor).containsOnly("corp:alice@example.com");
        assertThat(node.getMutations())
                .extracting(MutationContext::grant)
                .containsExactly(
                        new Grant(Role.OPERATOR, List.of("grasping")),
                        new Grant(Role.OPERATOR, List.of("grasping", "navigation")));
        assertThat(node.send("GET", "/v1/tokens", jwt, "").statusCode()).isEqualTo(403);
        assertThat(node.send("POST", "/v1/fleet", jwt, "").body()).contains("limited to components");
    }

    @Test
    void ruleNeedsAllOfItsClaims() throws Exception {
        JWTClaimsSet.Builder claims =
                createClaims().claim("groups", null).claim("ci.example", Map.of("repository", "acme/main"));

        assertRefused(signJwt(claims.claim("protected", false)), "matches no rule");
        assertThat(requestIdentity(signJwt(claims.claim("protected", true))).statusCode())
                .isEqualTo(200);
    }

    @Test
    void acceptsTwoHundredGroups() throws Exception {
        List<String> groups = IntStream.range(0, 200)
                .mapToObj(index -> index == 0 ? "staff" : "%036d".formatted(index))
                .toList();

        assertThat(requestIdentity(signJwt(createClaims().claim("groups", groups)))
                        .statusCode())
                .isEqualTo(200);
    }

    @Test
    void followsAKeyRotation() throws Exception {
        ECKey nextKey = StubProvider.generateKey("second");
        provider.publishKeys(nextKey);

        assertThat(requestIdentity(signJwt(createClaims(), nextKey)).statusCode())
                .isEqualTo(200);
        assertRefused(signJwt(createClaims()), "a key that provider 'corp' does not publish");
    }

    @Test
    void rollsBackWhileTheProviderHangsAndNoLeaderExists() throws Exception {
        CompletableFuture<Void> hungRequest = provider.stopAnswering();
        node.setFailure("AccessApi.listProviders", new ApiException(ErrorCode.NO_MAJORITY, "no majority"));
        String unknownKeyJwt = signJwt(createClaims(), StubProvider.generateKey("second"));
        ExecutorService clients = Executors.newCachedThreadPool();
        List<Future<HttpResponse<String>>> responses = new ArrayList<>();
        // More requests than the lane of rollbacks has threads.
        for (int index = 0; index < 30; index++) {
            responses.add(clients.submit(() -> node.send("POST", ROLLBACK_PATH, unknownKeyJwt, "{}")));
        }
        clients.shutdown();
        hungRequest.get(1, TimeUnit.MINUTES);

        node.send("POST", ROLLBACK_PATH, "operator", "{}");
        node.send("POST", ROLLBACK_PATH, signJwt(createClaims()), "{}");

        assertThat(node.getMutations())
                .extracting(MutationContext::actor)
                .containsExactly("operator", "corp:alice@example.com");
        for (Future<HttpResponse<String>> response : responses) {
            assertThat(response.get().statusCode()).isEqualTo(503);
            assertThat(response.get().body()).contains("the keys of provider 'corp' are unavailable");
        }
    }

    private void setProviders(List<IdentityProvider> providers) {
        node.setAnswer("AccessApi.listAppliedProviders", arguments -> providers);
        node.setAnswer("AccessApi.listProviders", arguments -> providers);
    }

    private JWTClaimsSet.Builder createClaims() {
        return new JWTClaimsSet.Builder()
                .issuer(provider.getIssuer().toString())
                .audience("koru")
                .claim("exp", Instant.now().getEpochSecond() + 3600)
                .claim("email", "alice@example.com")
                .claim("groups", List.of("grasping"));
    }

    private String signJwt(JWTClaimsSet.Builder claims) throws JOSEException {
        return signJwt(claims, key);
    }

    private static String signJwt(JWTClaimsSet.Builder claims, ECKey signingKey) throws JOSEException {
        return signJwt(
                new JWSHeader.Builder(JWSAlgorithm.ES256).keyID(signingKey.getKeyID()),
                claims.build(),
                new ECDSASigner(signingKey));
    }

    private static String signJwt(JWSHeader.Builder header, JWTClaimsSet claims, JWSSigner signer)
            throws JOSEException {
        SignedJWT jwt = new SignedJWT(header.build(), claims);
        jwt.sign(signer);
        return jwt.serialize();
    }

    /** Like a client, repeats the request while the keys are unavailable, which a slow machine can cause. */
    private HttpResponse<String> requestIdentity(String jwt) throws Exception {
        Instant deadline = Instant.now().plusSeconds(60);
        HttpResponse<String> response;
        do {
            response = node.send("GET", "/v1/identity", jwt, "");
        } while (response.statusCode() == 503 && Instant.now().isBefore(deadline));
        return response;
    }

    private void assertRefused(String jwt, String cause) throws Exception {
        HttpResponse<String> response = requestIdentity(jwt);
        assertThat(response.body()).contains(cause);
        assertThat(response.statusCode()).isEqualTo(401);
    }
}
