package dev.koru.cli.common;

import com.fasterxml.jackson.databind.JsonNode;
import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.access.SignInOption;
import dev.koru.api.client.OpenIdClient;
import dev.koru.api.json.Json;
import dev.koru.security.SecretFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@code koru login}, which the cluster directory stores.
 *
 * @param expiresAt the expiry of {@code idToken} by the local clock
 */
public record LoginSession(
        SignInOption provider,
        String idToken,
        Instant expiresAt,
        @Nullable String refreshToken) {
    /** Reads a response of the token endpoint. It has no new refresh token if {@code previousRefreshToken} stays valid. */
    public static LoginSession parseResponse(
            SignInOption provider, JsonNode response, @Nullable String previousRefreshToken) throws IOException {
        if (response.has("error")) {
            throw new ApiException(
                    ErrorCode.UNAUTHENTICATED,
                    "provider '" + provider.name() + "' answered " + OpenIdClient.describeError(response));
        }
        String idToken = response.path("id_token").asText();
        if (!idToken.matches("[\\w-]+\\.[\\w-]+\\.[\\w-]+")) {
            throw new ApiException(
                    ErrorCode.UNAUTHENTICATED, "provider '" + provider.name() + "' returned no signed ID token");
        }
        // The controllers verify the token. Only its lifetime is read here.
        JsonNode claims = Json.MAPPER.readTree(
                Base64.getUrlDecoder().decode(List.of(idToken.split("\\.", -1)).get(1)));
        return new LoginSession(
                provider,
                idToken,
                Instant.now()
                        .plusSeconds(
                                claims.path("exp").asLong() - claims.path("iat").asLong()),
                response.hasNonNull("refresh_token")
                        ? response.get("refresh_token").asText()
                        : previousRefreshToken);
    }

    public static Path getFile(Path clusterDirectory) {
        return clusterDirectory.resolve("login.json");
    }

    /** Returns the ID token of {@code file}. It contacts the provider only if that token has expired. */
    static String readToken(Path file) {
        try {
            LoginSession session = readSession(file);
            return (session.isExpired() ? renewSession(file) : session).idToken;
        } catch (IOException | ApiException e) {
            throw new ApiException(
                    ErrorCode.UNAUTHENTICATED,
                    "cannot renew the login in " + file + ": " + e.getMessage()
                            + ". Run 'koru login', or pass an API token with --token-file");
        }
    }

    public void writeSession(Path file) throws IOException {
        SecretFiles.write(file, Json.encode(this));
    }

    @Override
    public String toString() {
        return "login at " + provider.name();
    }

    private boolean isExpired() {
        return !Instant.now().isBefore(expiresAt);
    }

    private static LoginSession readSession(Path file) throws IOException {
        return Json.MAPPER.readValue(Files.readAllBytes(file), LoginSession.class);
    }

    /** A provider ends the session if a refresh token is used twice, so concurrent commands renew one at a time. */
    private static synchronized LoginSession renewSession(Path file) throws IOException {
        try (FileChannel lockFile = FileChannel.open(
                file.resolveSibling("login.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            lockFile.lock();
            LoginSession session = readSession(file);
            if (!session.isExpired()) {
                return session;
            }
            if (session.refreshToken == null) {
                throw new IOException("it has expired, and has no refresh token");
            }
            OpenIdClient client = new OpenIdClient(session.provider.issuer(), session.provider.caCertificatePem());
            JsonNode response = client.postForm(
                    client.discoverEndpoint("token_endpoint"),
                    Map.of(
                            "grant_type",
                            "refresh_token",
                            "refresh_token",
                            session.refreshToken,
                            "client_id",
                            session.provider.clientId()));
            LoginSession renewed = parseResponse(session.provider, response, session.refreshToken);
            renewed.writeSession(file);
            return renewed;
        }
    }
}
