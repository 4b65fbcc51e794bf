package dev.koru.cli.access;

import com.fasterxml.jackson.databind.JsonNode;
import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.access.SignInOption;
import dev.koru.api.access.TokenInfo;
import dev.koru.api.client.OpenIdClient;
import dev.koru.api.endpoint.AccessEndpoints;
import dev.koru.api.json.Json;
import dev.koru.cli.common.ConnectionOptions;
import dev.koru.cli.common.LoginSession;
import dev.koru.cli.common.OutputOptions;
import java.io.IOException;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code koru login}: the device authorization grant of RFC 8628, which also works on a machine without a browser. */
@Command(name = "login", description = "Sign in at an identity provider. Later commands act under your name.")
public final class LoginCommand implements Callable<Integer> {
    /** The default interval of the RFC, and its increase after {@code slow_down}. */
    private static final int POLL_INTERVAL_SECONDS = 5;

    @Mixin
    OutputOptions output;

    @Mixin
    ConnectionOptions connection;

    @Option(
            names = "--provider",
            paramLabel = "NAME",
            description = "The identity provider, if the cluster has several.")
    @Nullable
    String providerName;

    @Override
    public Integer call() throws IOException, InterruptedException {
        SignInOption provider = selectProvider(connection
                .connectWithToken(null)
                .call(AccessEndpoints.LIST_SIGN_IN_OPTIONS)
                .items());
        LoginSession session = LoginSession.parseResponse(provider, requestTokens(provider), null);
        try {
            TokenInfo identity = connection.connectWithToken(session.idToken()).call(AccessEndpoints.GET_IDENTITY);
            output.printResult(identity, LoginCommand::describeIdentity);
        } catch (ApiException failure) {
            // The identity needs a majority, and a rollback does not.
            if (!failure.code().isRetryable()) {
                throw failure;
            }
            output.printProgress(
                    "warning: signed in, but the cluster has not confirmed your roles: " + failure.getMessage());
        }
        session.writeSession(LoginSession.getFile(connection.getClusterDirectory()));
        return 0;
    }

    private SignInOption selectProvider(List<SignInOption> options) {
        if (options.isEmpty()) {
            throw ApiException.notFound(
                    "the cluster has no identity provider with a client_id; see 'koru identity-provider set'");
        }
        List<SignInOption> matches = options.stream()
                .filter(option -> providerName == null || option.name().equals(providerName))
                .toList();
        if (matches.size() != 1) {
            throw ApiException.invalid("--provider must be one of "
                    + options.stream().map(SignInOption::name).toList());
        }
        return matches.get(0);
    }

    /** Returns the first response of the token endpoint that does not ask for another poll. */
    private JsonNode requestTokens(SignInOption provider) throws IOException, InterruptedException {
        OpenIdClient client = new OpenIdClient(provider.issuer(), provider.caCertificatePem());
        URI tokenEndpoint = client.discoverEndpoint("token_endpoint");
        JsonNode device = client.postForm(
                client.discoverEndpoint("device_authorization_endpoint"),
                Map.of("client_id", provider.clientId(), "scope", String.join(" ", provider.scopes())));
        if (device.has("error")) {
            return device;
        }
        output.printProgress("Open %s and confirm the code %s"
                .formatted(
                        device.path(
                                        device.has("verification_uri_complete")
                                                ? "verification_uri_complete"
                                                : "verification_uri")
                                .asText(),
                        device.path("user_code").asText()));
        Map<String, String> request = Map.of(
                "grant_type", "urn:ietf:params:oauth:grant-type:device_code",
                "device_code", device.path("device_code").asText(),
                "client_id", provider.clientId());
        Instant deadline = Instant.now().plusSeconds(device.path("expires_in").asLong());
        long intervalSeconds = Math.max(1, device.path("interval").asLong(POLL_INTERVAL_SECONDS));
        while (Instant.now().isBefore(deadline)) {
            TimeUnit.SECONDS.sleep(intervalSeconds);
            JsonNode response = client.postForm(tokenEndpoint, request);
            String error = response.path("error").asText();
            if (error.equals("slow_down")) {
                intervalSeconds += POLL_INTERVAL_SECONDS;
            } else if (!error.equals("authorization_pending")) {
                return response;
            }
        }
        throw new ApiException(ErrorCode.UNAUTHENTICATED, "the code has expired; run 'koru login' again");
    }

    private static String describeIdentity(TokenInfo identity) {
        return identity.grants().stream()
                .map(grant -> Json.formatEnum(grant.role())
                        + (grant.components().isEmpty() ? "" : " of " + String.join(", ", grant.components())))
                .collect(Collectors.joining("; ", "Signed in as " + identity.name() + " (", ")"));
    }
}
