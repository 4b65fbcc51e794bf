package dev.koru.api.access;

import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a client needs to sign a person in at an identity provider.
 *
 * @param name the name of the provider
 * @param issuer the URL under which the provider serves its OpenID configuration
 * @param clientId a public client, which has no secret
 * @param scopes the scopes to request
 * @param caCertificatePem the authorities of the provider's HTTPS certificate; absent for the public ones
 */
public record SignInOption(
        String name,
        URI issuer,
        String clientId,
        List<String> scopes,
        @Nullable String caCertificatePem) {
    /** Returns empty for a provider of workloads. */
    public static Optional<SignInOption> fromProvider(IdentityProvider provider) {
        List<String> scopes = Stream.concat(Stream.of("openid"), provider.scopes().stream())
                .distinct()
                .toList();
        return Optional.ofNullable(provider.clientId())
                .map(clientId -> new SignInOption(
                        provider.name(), provider.issuer(), clientId, scopes, provider.caCertificatePem()));
    }
}
